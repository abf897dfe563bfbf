# Diverged logs crashed registry nodes, or replaced each other

**Found by** an independent tester (a model), as a lead. Two sites were restored from a backup while the third kept newer data, which exceeds the fault budget.
Nodes exited with `conflicts with committed index`. With equal terms the third site could follow the restored ledger, and with a higher one win its election.

**Cause.** Raft identifies an entry by index and term, which two histories can share or order arbitrarily.

**Fix.** R12.9. Each message has the term and a digest of the nonces at its sender's commit index. The node with the higher commit index compares them, and both then ignore each other until one has a new nonce.
A node that differs from a quorum exits with code 4 and names the peers. On real processes, the third site's three nodes did so, and its stores kept the release that the restored sites had cancelled.

**Tests.** `tests/raft/test_divergence.py`. The mutation that drops a snapshot's nonces now ends in a refusal instead of a stall.

**Cost.** About 20 bytes and one lookup for each Raft message, in the unreleased wire format.

**Limits.** A log that only extends the others' has not diverged, and may win, as after a restore of old disks. A node that has compacted its log beyond a peer's commit index can compare only terms.
Requiring a voter's nonce in the snapshot was rejected: a new leader may record an outdated nonce, so that would refuse a correct node.
So a rehearsal on a copy of stamped data can still win (`tests/known_bugs/test_rehearsals.py`).

**Failed attempts against the rehearsal.** Three rules were built, each with new fields in the log's frames and in the vote messages. A vote counts as blank if:

| Rule | Correct clusters in which it elected no leader |
| --- | --- |
| 1. The candidate has committed a nonce that is missing from the voter's stored list of its own | Within the fault budget: a node is wiped and repaired, a new leader records the nonce of its lost disk, and another node stops. Also one restored site while the third is lost, and the case of rule 3 |
| 2. The voter is at the candidate's site, and its log ends before a committed index that the whole site had acknowledged. A recovering candidate also needs its own site's quorum | A site whose nodes are restored from backups of different times |
| 3. Both 1 and 2 | The same, if the nodes rebooted between those backups |

Each rule kept the rehearsal's directory from winning, with one site and with three. Rule 3 also passed 200 seeds of the Raft simulator for each topology, 30 of the cluster simulation, and 247 of 250 tests of Raft,
identity, replacement and outages. The other three are mutations of R12.6, whose violation it masked. So no test showed the blocked cases; `tests/raft/test_old_disks.py` now has them, except rule 2's without a reboot.
All three rules were discarded, and none ran on real processes.

**Why the rehearsal stays open.** Copy all directories, reboot, commit entries, and then start one node on its later directory and the others on the copies. That is a rehearsal if the later run was separate.
It is a restore from backups of different times, which the runbook allows, if the later run was the cluster's own. The files are equal, so no rule that reads only them can stop the first and allow the second.
A fix needs an input from the operator: a command that gives a rehearsal's copy a new identity, or rule 3 with a refusal that names the cause and a command that accepts the newest directory.
