# Hung jobs kept their leases (3.13)

**Found by** an independent tester (a model) of workers. The missing copy (H8) was a known issue.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `jobs exclude`, the other jobs of a hung batch never finished | A lease was cancelled only if none of its jobs was needed | A late lease that runs an excluded job is cancelled |
| An update that set `timeout_s` left the job hung | The old attempts had no timeout, and had used all three copies | A lease from before an update is cancelled at the new timeout, and may get another copy |
| A hung job got no copy before its stage had a success | Lateness needed an estimate | Idle slots copy it after 15 min, 2 h and 16 h, on at most 5% of the slots. The first attempt, with 60 s, copied healthy jobs of ten minutes, which an existing failover test caught |
| An async job that cancelled its own task never ended | Any cancellation counted as the worker's | A child asks whether it cancelled that call, and otherwise fails the attempt. With `in_worker` the stage moves to children |

Cancelling every lease that exceeds `timeout_s` would loop on slow inputs, because a lease's age includes their transfer. A new leader cannot tell
which version a lease runs, so in an updated campaign it treats each recovered lease as earlier, once.

**Tests.** The last four in `tests/registry/test_stragglers.py`, and `test_job_that_cancels_its_own_task_fails`.

**Cost.** A stage's first jobs may get copies if they take over a minute while slots are idle.
