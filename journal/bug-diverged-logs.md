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
So a rehearsal on a copy of stamped data can still win (`tests/known_bugs/test_rehearsals.py`). A vote could count as blank if the candidate has committed a nonce that the voter never drew.
That was not built: each node would need a permanent list of its nonces, or an outdated one that it has compacted would block an election.

**Why the rehearsal stays open.** If the cluster has not run since the copy, its files equal those of another run, in which the whole cluster ran on and its other directories were then restored from older backups.
No node can tell the two apart, so a fix must stop both, and only the vote above does that. It changes elections and the stored format, and an error in it would block a correct cluster.
A fix is therefore possible in principle, but time ran out before it could be built and tested.
