# 3.4: a full TMPDIR truncated outputs, or excluded good jobs

**Found by** an independent tester (a model) of workers.

**How it showed.** `ndarray.tofile` ignores the error of its last write, so a function returned files of 4,096 instead of 6,400 bytes,
and the release verified. Jobs that failed with numpy's "N requested and M written" or "Not enough free space" were excluded by the policy.

**Cause.** A function's success was never checked for free space, and its failure only after the child had deleted the job's files.
A command was checked once, at its end, so any process could free the space first.

**Fix.** In `worker/processes/space.py`:

- The child checks before it removes a job's files, whatever the outcome. The check also writes 4 KiB, which reveals an exhausted quota.
- A thread of the worker samples the free space, more often as it shrinks, down to 1 ms. No outcome counts if a sample during the call was full.
- Full means within a margin of 32 MiB, or a sixteenth of a smaller disk. Writing 32 MiB takes several samples.
- numpy and astropy refuse a large write without filling the disk, so their messages count as the system's do.

`max_file_bytes` truncated outputs in the same way, because Python ignores SIGXFSZ. The limit is now one byte higher, and an output of that size fails.

A quota that is exhausted and freed within one job stays invisible: only the writer gets that error, and `statvfs` shows no user quota.
The probe was not run against a real quota.

**Tests.** `tests/worker/test_suspect_outcomes.py`.

**Cost.** One job that fills TMPDIR voids all running attempts of its worker. None uses an attempt. A worker calls `statvfs` ten times
a second, and a job that used its directory writes one more small file.

**Second round.** An independent tester (a model) of the fix published truncated outputs from a `TMPDIR` without free inodes. Those are now sampled too
(`test_tmpdir_without_free_inodes_is_full`).
