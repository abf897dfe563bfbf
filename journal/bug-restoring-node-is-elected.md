# A node that could not restore its spool was elected (2.3)

**Found by** an independent tester (a model), on the core.

**Symptom.** A follower returned on a disk too small for its spool. After the leader's restart it won the election, and the site served nothing
although two voters ran. `status` had shown no problem before.

**Cause.** A node that is not a voter must be able to lead, or a rebooted site could not start. It serves only as a voter, and nothing replaced it meanwhile.

**Fix.** Not being a voter is a fault under the [handover rule](bug-unfit-leader-keeps-leading.md). A restoring node that has followed a leader also
campaigns five election timeouts late, so that it is rarely elected at all. A ban would not do, because its log may be the longest. `status` names a restore that fails.

**Tests.** The two spool tests of `tests/simulation/test_handover.py`, and `test_status_names_a_node_that_cannot_restore_its_spool`.

**Cost.** An election that only a restoring node can win takes about 2 s longer.
