# Publication waited while two sites each lacked a store (2.15)

**Found** in our own runs, and reproduced by an independent tester (a model) of histories. Each site had two stores, and one was dead at each of two sites.

**Why it stayed open.** A release's documents are new files, and could have only 2 + 1 + 1 copies. The [fault model](../docs/guarantees.md#fault-model) allows the site with two copies to be destroyed,
and the [fault budget](../docs/guarantees.md#fault-budget) allows each other site to lose one store's data. A store that is merely down has used none of that budget, so the lost store can be the one with the copy.
[The first fix](release.md#one-copy-per-site-lost) committed such releases. We then concluded that no fix keeps both promises. That was wrong: it counted only stores, and a site's registry has its own budget.

| Option | Decision |
| --- | --- |
| Count a store that is down as lost | No: it weakens the budget |
| Derive the documents again after a loss | No: every later build, with any pyarrow, would have to write the same bytes |
| Put them in the ledger's `Publish` entry | No: every site and snapshot would keep them, and removing them needs another ledger entry |
| A site that lacks a store keeps them in its own log, until its stores have `pack_copies` copies | Yes |

**Earlier files** need no such copy. A site that the ledger lists as a block's holder, or that has recorded the plan, once had `pack_copies` copies. Each is still on its store, or its loss has used the budget.
The attempt still rereads a whole copy there. A replica that the attempt itself creates with one copy does not count.

A restore can remove every copy, and a repair beside a dead store then fetches only one. So this rule applies only if a store has reported the token of the last complete audit,
which a restore would have changed. The cost: after all of a site's nodes have restarted, it waits for a store that has not returned. A flag in the log would be exact, but a site can rejoin before it has a leader to commit one.

**Only as a last step.** The publisher first asks the holders and then the other sites, as before. It asks a site to do without a store only for files that are still short, and only while a store there is down.
Those files are therefore read twice. A site whose stores are all up, but full, still waits.

**Limit.** A site's log keeps at most 64 MiB of documents, because they are in memory and in each snapshot. A larger release still needs `pack_copies` working stores at two sites.

**Also found.** A failed reread was forgotten if the file had too few copies, which was harmless only while such a file never counted.

**Tests.** `tests/simulation/test_down_stores.py`. One case destroys the publishing site, and wipes the live store and the registry leader at both others, so that no store has any document.

**Not changed.** Publication first restores a failed store's copies, which took over a minute in the year's run.
