# An external input was swapped and restored under a job

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** A job read a trial flat field, which was rolled back before it ended. Its result was published under the original's digest.

**Cause.** The check ignored the ctime, because a job's hard link sets it. Reading it showed that a restored symbolic link or directory leaves even the ctime as it is.

| Option | Verdict |
| --- | --- |
| Ignore the ctime only if the link count has changed | A job's link is gone by the check, so such jobs would never finish |
| Run again once, and then accept | Every such job would run twice |
| Ask the tracer whether the job has made a hard link | Chosen. For an unobserved job, the file's directory must be unchanged instead |

**Fix.** The worker also compares each directory and link on the way to the file. A restored one discards the attempt, which does not count as a failure.

**A false alarm of that fix,** which another tester (a model) showed: I took any directory whose ctime exceeds its mtime for a renamed one, so `cp -a` into an archive discarded every running job.
A directory now counts as renamed only if it keeps its mtime and its parent has changed too. One that is swapped back and then gets a new entry is missed.

**Cost.** Two `lstat` calls for each component of a path. A `chmod` of the file discards running attempts. A job that makes a hard link still misses a restored file, and an unobserved one misses an overwrite whose mtime is restored too.

**Tests.** `test_restored_external_input_discards_the_attempt` and `test_restored_path_is_found`.
