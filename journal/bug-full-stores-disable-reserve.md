# Full stores disabled the free space reserve (2.19)

**Found by** a second reader (a model) in the simulator, and by an independent tester (a model) of [the first fix](bug-stores-fill-up.md) on real processes.

**Symptom.** With no fault, a site with small stores stalled at "0 writable store(s)".

**Cause.** Imports and other sites' copies filled the stores for a moment. With fewer than `pack_copies` writable stores, the leader took the free space for infinite,
on the wrong guess that workers would take no more jobs. It leased several more shards, whose results took all space that was freed later.

**Fix.** If too few stores are writable, the leader uses the last reports of all.

**Test.** `test_campaign_finishes_with_small_disks`, whose three cases stalled.
