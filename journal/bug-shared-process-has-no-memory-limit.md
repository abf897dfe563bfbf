# An async generator and a shared child had no memory limit

**Found by** an independent tester (a model) of pipelines and workers.

**How it showed.** A generator's only job used six times `max_memory_gb`, and was not killed.

**Cause.** A process got its limit at its start, so one with concurrent jobs got none.

**Fix.** The worker raises the limit to the sum of the running jobs' reservations. It never lowers it, because freed memory may stay resident.
After a kill the jobs are bisected as after any crash, and only one that exceeds its limit alone is charged.

**Cost.** One job can still use the reservations of the others in its process. `memory_gb` must now also cover the pipeline's import, as for any other function.

**Test.** `test_jobs_of_one_process_have_the_sum_of_their_limits`.
