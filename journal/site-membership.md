# More sites, and their life cycle

A real release runs at four sites or more, and a destroyed site could never return. The ledger was one Raft group of every
registry node. Four voting sites tolerate no more losses than three, and online membership changes conflict with R12, so
the voters stay fixed and everything else is a ledger entry (R25).

## Following the ledger

| Option | Result |
| --- | --- |
| Raft replicas that count in no quorum | Least code, but each added site changes every member's peers, and the leader streams to up to 65 more nodes. Not built |
| Poll for deltas, as the dashboard does | Adds half a poll interval to every barrier, and cannot tell a rolled-back ledger from a current one. Not built |
| A held read of the changes, and a linearizable read for freshness | Chosen. One stream for each site, and a decision arrives half a round trip after its commit |

The first plan was to check a copy with Raft's fingerprint (R12.9). Below the snapshot that compares only terms, which suffices
for a node that exits at the first contradiction. A following site stays up, so its diverged copy would have been accepted
again after the next compaction. Each entry now has its leader's token instead, and the state machine keeps each leader's first index.
The check is exact at any age, for one item per leader that committed a command.

## Rebuilding a voting site

Its ledger replicas start blank, with node incarnations of 256 times the site's. R12.6 then excludes each old machine when the
entry with the new nonce is appended, so Raft needed no change. Until then an old machine is still a correct voter.
The ledger refuses its site's proposals and receipts from the rebuild entry on.

The registry must start non-blank, which is safe only once. Seeds cannot show that, because a replacement machine has them too.
So the nodes agree on a random token, and the ledger takes the first token of each incarnation.

Site changes go to the ledger's leader, not through the operator's registry. That registry may be the destroyed one, and a retiring one
never copies the entry that ends it, so the command would have failed after taking effect.

## Adding a site without a restart

Rejected for now. The TLS contexts, link budgets, placements and leader services are all built from the site list at a process's start, and
adding stores already needs the same rolling restart. `site add` refuses while a node has another cluster file.

## What assumed three sites, beyond the review's list

- A drain never ended with four sites: each other site waited to hold *all* of the drained site's blocks.
- An overdue offer always went to the first other site, and a failed check at publication asked all remaining sites to copy the block.
- Relayed reports grow with the square of the site count. Above three sites, a poll omits those heard directly within 1 s.
- A frozen view had no counts for a site that was added later, and the totals omitted one that had left the file.

## A site that only votes

It was first left out, because nothing can be accepted while one of two storing sites is away. But without it, losing the one voter loses the ledger, and `site rebuild` is impossible.

| Option | Result |
| --- | --- |
| An ordinary site whose stores are always down | About 50 places iterate over the sites to read, offer, repair or count, and each would need an exception. Not built |
| `load_cluster` moves it out of `sites` | Chosen. Only connections, formation and the deployment commands use `all_sites`, so forgetting it cannot lose a copy |

Its nodes run the ledger and an empty registry group, which keeps stamps, backups and rebuilds unchanged. It sends no reports, so the fence timer never runs; a takeover would only revoke done jobs. The other sites poll its nodes instead.
The first build allowed further storing sites. Its second reader found that a lost voter was then never fenced, and that a drain ended although the silent third voter left no quorum. Both need its reports, so such a cluster has exactly three sites.

## A ledger that is restored to before a rebuild

The rebuilt registry waited for an entry that no longer existed, and said nothing. A voter whose replica still had the undone entries already exited
by R12.9, which the first reproduction showed; the silent case needs a replica without them, or a site that does not vote.

Each such node now reads its site's record once after its start, and exits unless the ledger has its incarnation and token. Staying up with a
problem in `status` was rejected, because the site would serve a copy of another history. The other sites name it from their cluster files.
`site rebuild` then skips to above the file's number. Reusing it would give the new machines the old ones' Raft incarnations and storage directory.
If the backup is from between the entry and the formation, the number is reused, and only the token tells the two registries apart.

## Later findings

- `site rebuild` trusted the ledger's holders. On real processes, a site that was restored from an older backup than the ledger lacked eight blocks and said so, and the command still gave up their only other holder. It now reads the reports too.
- On real processes, a voter's old machines ran on after a rebuild at new addresses. They changed nothing, but Raft's rejection goes to a node's current address. A replica without a leader now asks the ledger by RPC.
- A lone site's services waited for other sites' reports, so a backlog of several checkpoints stalled. It now has a timer instead.
- The first split of a seven-stage plan with 15M jobs takes 0.04 to 0.07 s for 3 to 16 sites, and overloads none by over 2.7%.
- In a simulation of ten sites, four gave work to the same recipient within a second, which then owned 77 of 212 jobs. Each owner
  assumes that it alone fills the recipient's spare capacity. The cost in makespan is not measured.
