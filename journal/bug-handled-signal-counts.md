# A function that stopped early at SIGTERM was published

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** A function's handler ended its iterations at a preemption's SIGTERM. Its partial result reached a verified release.

**Cause.** A function's process ignores SIGTERM so that a drain keeps its work, and every outside signal to a job without subprocesses or errors was therefore exempt, whoever handled it.

| Option | Verdict |
| --- | --- |
| Discard after any signal | It wastes the running jobs of every drain by a batch system |
| Exempt the signal if skyledger's handler ran | A job may stop early, restore that handler and raise the signal again. Kept only for untraced jobs, where nothing else is known |
| The tracer sees each `sigaction` for SIGTERM | Chosen |

**Fix.** Only a SIGTERM to a process that has never replaced skyledger's handler is exempt, and only if it shortens no read or write. Any other outside signal discards the attempt.
An untraced job's success does not count once its supervisor has been signalled, unless skyledger's handler took the signal.

**Cost.** One more stop for each `sigaction` of SIGTERM. A function that uses such a handler, even briefly, runs again after a drain.
An untraced function with its own handler still counts if the signal reaches only its process.

**Test.** `test_function_that_stops_early_at_a_signal_does_not_count`.
