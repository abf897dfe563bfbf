# 3.4: a preempted job's partial output counted

**Found by** an independent tester (a model) of workers.

**How it showed.** SIGTERM to every process of a pilot ended a function's two `multiprocessing` processes. The function joined them
without reading `exitcode`, and its flux of 10 instead of 60 reached a verified release.

**Cause.** A function's process ignores SIGTERM so that it can finish, but its subprocesses do not. Only failures were discarded after a signal.
A shell script with a `trap` had the same fault.

**Fix.** The supervisor and the function's process record the signal in one shared byte. A command's success then does not count. A function's does not
if the job has had a subprocess, which `RUSAGE_CHILDREN` shows even after it was reaped. The job runs again without using an attempt.
A signal that reaches only a subprocess is visible to its parent alone, which must check the exit code, as outside skyledger.

**Rejected.** Discarding every result after a drain would waste the work that a drain exists to save.

**Tests.** `test_success_does_not_count_if_a_signal_ended_a_subprocess` and `test_signalled_function_without_subprocesses_finishes`.

**Cost.** A command that survives the signal and finishes correctly runs again too.

**Open regression.** An independent tester (a model) showed that a script's `trap "kill 0" EXIT` signals the function that runs it, so its jobs are given back
(`tests/known_bugs/workers/script_cleanup_signal_discards_jobs.py`). Python's handlers do not learn the sender. Counting only the supervisor's signals would again accept
partial outputs, which is worse than this visible stall, so the fix stays.
