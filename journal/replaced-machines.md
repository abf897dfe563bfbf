# Excluding a replaced machine

R12.6 assumed that the old machine never returns, and `cluster replace-node --decommissioned` left that to the operator.
A site's nodes share one key per role, so nothing distinguished a returning machine from its replacement.

## What went wrong

One run of each case, with 9 registry nodes, 9 stores and one worker as real processes on loopback. A, B and C are one
site's registry nodes, and C is replaced.

| Case | Before | After |
| --- | --- | --- |
| B keeps the old cluster file. A and the new C commit for 6 s without B, and stop. B and the old C resume, then the others | B and the old C elected a leader. The done count fell from 2,424 to 2,272, and A exited with an error | The old C exited, B waited for A, and the count stayed at 2,392 |
| The old C reboots beside its replacement, for 20 s | Its pre-votes alternated with the replacement's replies. The leaders appended 158 nonce entries to the registry's log and 84 to the ledger's; each resets C's match index | No entry |
| An old store boots beside its replacement, for 20 s | The contents token alternated, which caused 4 audits of the whole site | No audit. The old store exited |

In the last two cases after the change, all nodes of another site had the old file. That campaign then published and
verified.

The first case needs a peer with the old address, because Raft replies are one-way messages to the configured address.
The old machine need not have stayed up: after a reboot, a leader with the old file promotes it again, while the
replacement remains a voter. `reboot_replaced_machine` in `tests/raft/counterexamples.py` has that schedule.

A store is never counted twice, because writers count holders by name. But a copy on the old machine is invisible to
processes with the new file, and its heartbeats would hide a failure of the replacement. These follow from the code, and
were not reproduced.

## Options

| Option | Result |
| --- | --- |
| Accept Raft traffic only from the process at the configured address | Rejected unbuilt. It ends the alternation, but in the first case B's configured address is the old machine |
| Per-node certificates, revoked by serial number | Rejected unbuilt. A revocation list becomes stale like the cluster file, and each replacement would need the CA key |
| An incarnation that peers compare with their own file | Rejected unbuilt, for the same stale file |
| An incarnation that peers learn only from messages, in memory | Unsafe in 7 of 1,000 seeds. A file of them would not suffice, since B may never hear the replacement |
| A blank node raises its own incarnation | Rejected unbuilt. An old machine with a corrupt disk would take the name back |
| An incarnation inside the nonce | Built |

R12.4 already commits a node's nonce before the node votes, and snapshots already keep nonces. With the incarnation in
the nonce, that entry is a single-node membership change, and no stored format changes. Only the replacement's own file
needs the number. The cost is one comparison per message (74 ns), and 48 instead of 63 random bits in a replacement's
nonces.

Two ways to give both machines one incarnation remained. The old machine may receive the new file, so a used Raft
directory keeps its incarnation. A second replacement may be made from a copy of the file that lacks the first, so the
command also asks the registry nodes for the highest incarnation that they know.

The registry leader keeps stores' incarnations only in memory. A new leader may accept the old store until it hears the
replacement; the token then changes, which triggers an audit. The first version missed that this audit can still count
the old store's copies, through connections that stay open until its next heartbeat. Rejecting a store that was serving
now triggers another audit.

## Random search

`tests/raft/test_replacement.py` adds replacements within the fault budget to the Raft simulator, and switches at random
between each node's last three machines.

| Variant | Topology | Failed seeds of 1,000 |
| --- | --- | --- |
| No incarnations | 3 | 78 |
| Learned only from messages | 3 | 7 |
| Also learned from entries and snapshots | 3, 5 and 3x3 | 0 each |

## Review

A later review found no defect. On a real cluster with data from `2c162ad`, it replaced a registry node at the same address
and a store at a new one, and `cluster check` passed. With its predecessor's directory restored, the registry node exited
with `was replaced by incarnation 2`. The number was 2 because each `replace-node` without `--address` raises it, which is
harmless.

## Remaining limits

- The number does not revoke keys. A malicious old machine is outside the fault model.
- A store's incarnation comes only from the file, so two machines that bind one address with one file are not
  distinguished. Neither are two replacements of a store that were made from different copies of the file.
- An old registry machine to which no peer sends is ignored, but receives no rejection and keeps running.
