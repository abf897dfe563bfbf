# 5.12: a held pilot stopped all submissions, and a requeued one was never stopped

Found by an independent tester (a model) of the worker fleet.

**Causes.** After a failure, the pool submitted nothing while any pilot was pending, and a held one is pending for ever.
It also remembered stopped pilots by job id, which Slurm keeps when it requeues a job, and it took COMPLETING for the end.

**Fix.** Only a young running pilot, or the one that the backoff itself submitted, delays the next; the latter not if it is held or has waited 15 minutes.
A pilot is stopped once for each run, which is told by its state and start time. A completing pilot counts as draining.

**Rejected.** `--no-requeue`, which would not cover the pilots of an earlier command or `scontrol requeue`.

**Test.** `tests/deploy/test_pilots.py`.

**Cost.** `--count 0` waits while a pilot is COMPLETING.

A tester (a model) of this fix found that a pilot held as `SPECIAL_EXIT` still stopped submissions, and that a draining pilot was cancelled when Slurm suspended it. Both are corrected.
