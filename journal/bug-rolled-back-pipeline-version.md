# Results of a rolled-back pipeline version entered the release

**Found by** an independent tester (a model) of operations. A worker outlived a restore of all sites, and reported results of a version that the restored ledger lacked.
The release failed `verify`, or passed it with wrong images once the label was used again.

**Cause.** Workers and leaders identified a plan by its campaign's name and a pipeline by its label, and the leader did not check even those.

**Fix.** Polls and reports carry a digest of the plan and the whole `PipelineSpec`. The leader refuses a report with an unknown digest, and announces its pipeline to a worker with another.
Publication refuses a label that an earlier build accepted and that the ledger lacks.

Reading showed three more facts that a worker carries across a restore. The leader now refuses a leased exclusion of a job that is neither excluded nor out of attempts.
A store generation starts from the wall clock, because a restore repeats terms, and an equal generation skips the check of a report's packs. A schema conflict resets the worker's belief that the schema is final.
The last two have no test of their own.

**Tests.** `tests/simulation/test_rolled_back_ledger.py` and `test_worker_loads_and_reports_another_pipeline_with_the_same_version`.

**Cost.** 16 bytes in each report, and the numbers of its excluded jobs. No stored format changes. Wrong results that an earlier build accepted under a label that was used again cannot be detected.

**Second round.** An independent tester (a model) of the fix published an exclusion that a restore had undone, because `_check_ledger_facts` accepts any exhausted job.
A report now has each leased exclusion's reason, and whether the policy made it. An operator's needs that job and reason in the ledger; the policy's needs
an exhausted job and `on_exhausted = "exclude"`. The tests are `test_exhausted_job_gets_no_exclusion_that_the_ledger_lacks` and `tests/registry/test_exclusions.py`.
