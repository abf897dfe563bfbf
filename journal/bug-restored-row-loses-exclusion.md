# A restored row lost its exclusion

**Found by** an independent tester (a model) of reuse, as a lead from reading. A simulated cluster confirmed it.

**Symptom.** An operator excluded an exposure, one successor dropped its row, and the next restored it. The exposure then ran, and entered the release.

**Cause.** Exclusions carried over only from the direct predecessors, and a campaign stores none for a job that it lacks.

**Fix.** `submit` follows the predecessors back to one with `keep_exclusions = false`. An earlier exclusion applies to a job that no campaign in between had.
Where one had the job, its decision stands. The refusal for an uncertain new id still considers only direct predecessors, since it would otherwise repeat in every successor.

**Tests.** `test_exclusion_applies_to_a_row_that_was_dropped_and_restored` and `test_distant_exclusion_applies_only_to_jobs_that_the_later_campaign_lacked`.

**Cost.** `submit` reads the records of every predecessor, and the plans of those back to the earliest exclusion, even if they are pruned.
