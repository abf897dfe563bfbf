# A job's append hid another process's change

It was a known issue, with an expected failure.

**How it showed.** A job read a shared file, opened it to append, and read it again after another process had rewritten it. The attempt counted, with both states.

**Cause.** The tracer sees no write. Discarding an attempt for its own append would repeat for ever, so any change of such a file was taken for the job's.

**Fix.** Two kinds of change cannot be the job's, and discard the attempt: one between its read and its first `open` for writing, and, if it only appends, one that alters the bytes that it read.

**Open.** Another process's append after the job's `open` is still taken for the job's own. The result is never reused, and it conflicts with any result that read another state first.

| Option | Why not |
| --- | --- |
| Stop at every `write` | The seccomp filter is fixed before the job starts and cannot know the descriptor, so all jobs would pay two stops for each write |
| Duplicate the descriptor with `pidfd_getfd`, and compare its offset with the size | The duplicate keeps the job's `flock`. The offset also misses an append before the job's last one |
| Discard for any growth | A job that appends to its own shared log and searches it would be discarded on every retry |

These were ruled out on paper.

**Cost.** Such a file is hashed a second time if it has changed. A job that opens a file with `a+` and then truncates it is discarded like one that uses `r+`, until the file is unchecked.

**Tests.** `test_change_that_the_jobs_own_append_does_not_explain_discards_the_attempt`. The open case is in `tests/known_bugs/test_software.py`.
