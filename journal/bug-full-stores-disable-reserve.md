# Full stores disabled the free space reserve (2.19)

**Found by** a second reader (a model) in the simulator, and by an independent tester (a model) of [the first fix](bug-stores-fill-up.md) on real processes.

**Symptom.** With no fault, a site with small stores stalled at "0 writable store(s)".

**Cause.** Imports and other sites' copies filled the stores for a moment. With fewer than `pack_copies` writable stores, the leader took the free space for infinite,
on the wrong guess that workers would take no more jobs. It leased several more shards, whose results took all space that was freed later.

**Fix.** If too few stores are writable, the leader uses the last reports of all.

**Test.** `test_campaign_finishes_with_small_disks`, whose three cases stalled.

**Open.** Imports and other sites' copies still ignore the reserve. In 18 further simulations, all 12 with 1,000 kB or more for each store finished. With 800 kB, where the largest shard's inputs
take over half of a site's space, 3 of 6 stalled: both with all three sites that small, and one with a 20 s cut. `test_sites_whose_stores_hold_two_large_shards_finish` is the expected failure.
A fix must move accepted borders out of a full site; time ran out for that.

**Failed attempt.** A site near its reserve refused the offered blocks that none of its jobs read. With 800 kB at the only site that starts with jobs, seeds 0 and 2 stalled as before, at "0 writable store(s)".
It could also stop all acceptance if every site is near its reserve.

**Schedules.** A seed replays exactly, so these tests are deterministic for one commit, but any change to the calls alters the schedule. With one small site, 2 of 7 seeds stalled at 800 kB,
and none of 4 at 700 kB, of 6 at 900 kB and of 5 at 1,000 kB. `test_only_site_with_jobs_finishes_with_very_small_disks` is a strict expected failure that tries twelve seeds until one stalls.
