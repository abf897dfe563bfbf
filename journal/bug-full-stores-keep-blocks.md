# A site with full stores kept its last blocks (2.19)

**Found by** `test_campaign_finishes_with_small_disks`, after another change had shifted its schedule.

**Cause.** Blocks that other sites read never wait for space, and they filled the stores. One started block then lacked room for its next pack, so two of three stores stayed unwritable.
Its other packs could go only after an acceptance or a revocation. The site would have given it up after twice `fence_after_s`, here two hours, while two sites idled to save 3 s of jobs.

**Fix.** If the stores are up but full, the site waits only as long as the idle sites would need to repeat its unaccepted jobs, and at least 30 s. The loss is then never larger than the wait.

**A wrong first version** applied that to a site with no writable store too. A briefly full shared filesystem then voided done jobs, and `test_outage_is_a_problem_and_voids_no_job` failed.
Such a site keeps the long timeout.

**Not fixed.** The stores can still fill. With no other site that can work, the campaign waits for an operator.
