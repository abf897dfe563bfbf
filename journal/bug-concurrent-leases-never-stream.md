# Concurrent leases filled `TMPDIR` instead of streaming

**Found by** an independent tester (a model) of pipelines and workers.

**How it showed.** Four patch jobs in four leases each needed 59% of `TMPDIR`. They discarded each other and none finished. With half the space, the campaign completed.

**Cause.** The decision to stream counted one lease's inputs, and the free space of the cache's first use.

**Fix.** It counts all leases that use the cache. Their plain sum would also stream for leases that only wait, so it takes the largest jobs up to the limit of staged jobs.
After a file did not fit, the free space is measured again, which covers other workers and campaigns in the same `TMPDIR`.

**Cost.** Inputs that two leases share count twice. A lower measurement lasts until the next failed write or the end of the campaign, so later leases may stream needlessly.

**Tests.** `tests/worker/test_cache_demands.py`.
