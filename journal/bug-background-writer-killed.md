# Section 3, lead: an output written through `>(gzip)` was truncated

**Found by** an independent tester (a model) of workers, by reading. A test confirmed it.

**Cause.** bash does not wait for a process substitution. The supervisor killed it when bash exited with code 0, and the partial file counted.

**Fix.** After a success, remaining processes get 0.2 s, and up to 10 s while one has an output open for writing. If it still has, or an output
changes while they are killed, the attempt fails and names the file. A process that would open an existing output only later looks like a daemon, and is killed.

**Tests.** The two tests of background writers in `tests/worker/test_suspect_outcomes.py`.

**Cost.** 0.2 s for a command that leaves a process behind.

**Regression, fixed.** An independent tester (a model) showed that the `sleep` of a killed watchdog subshell, which has inherited an output, failed the attempt.
`sleep` never writes, so it is now ignored (`test_sleep_that_inherited_an_output_is_no_writer`). Any other idle process may still write, and fails the attempt.
