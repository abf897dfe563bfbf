# A grown registry lost its done jobs with two of five disks

**Found by** an independent tester (a model) of recorded suspicions. The manual had admitted it, after a simulated loss.

**Symptom.** A registry grew to five nodes, and `cluster check` passed. Two old nodes lost their disks, and all 28,200 done jobs ran again.

**Cause.** Spooled rows are on a majority of the nodes that existed when they were reported: two. Other nodes copied them only while a holder was down.

**Fix.** The holders of a file are those in its entry, plus as many of the last nodes as a majority of the current members needs. The added node therefore restores those files before it votes (R12.8),
so `cluster check` waits for the copy, and scrubs and repairs cover it. A log entry that names new holders was not needed: every node derives the same list, also in a registry that an earlier release grew.

**Cost.** The last node stores one copy of the site's unaccepted spooled rows.

**Not changed.** The ledger's members are still the first three nodes. If two of those are lost, the site has no vote until they have caught up from the other two sites.

**Test.** `test_rows_from_before_the_growth_survive_the_loss_of_any_two_disks` in `tests/simulation/test_resizing.py`.
