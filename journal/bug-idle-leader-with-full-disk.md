# A full disk under an idle leader stopped the campaign (2.5)

**Found by** an independent tester (a model), on durability.

**Symptom.** No job was accepted, and `status` blamed seven healthy nodes. It never named a full registry disk.

**Cause.** Only the group whose write failed paused. With its ledger replica paused, the site's leader had nothing to copy, so its own group never wrote.
A node's status omitted the pause.

**Fix.** Either group's pause is a disk failure of the node. `status` names it, and the [handover rule](bug-unfit-leader-keeps-leading.md) moves both leaderships away.

**Tests.** The two full-disk tests of `tests/simulation/test_handover.py`.

**Cost.** That of the rule. A full disk is named only once a write to a log has failed.
