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

**Regression, fixed.** An independent tester (a model) showed that a script's `trap "kill 0" EXIT` signals the function that runs it, so its jobs never finished.
Python's handlers do not learn the sender. If the signal reached the function but not its supervisor, the worker now waits 1 s for a drain, and runs the job again.
A signal that recurs is the job's own, and that stage's results then count unless the supervisor or the worker is signalled too.
Tests: `test_function_whose_script_signals_its_process_group_succeeds` and `test_signal_to_a_function_and_its_subprocess_discards_that_run`.
Such a stage costs one rerun for each slot, and 1 s and a new child for each job.

**Open: a signal that reaches only a subprocess** (`tests/known_bugs/test_pipelines.py`). Linux reports a process's end only to its parent, which here ignores it, and to a tracer.
A prototype ran four jobs under a tracer that recorded each SIGTERM:

| Job | Output | What the tracer saw |
| --- | --- | --- |
| The test's `kill $$` between two writes | Partial | The shell is killed by its own signal |
| `trap "kill 0" EXIT` | Complete | The same |
| A watchdog that `kill $!` ends, and `timeout` | Complete | A process is killed by its parent's signal |

So no observer can tell the test's case from correct jobs, and discarding on any such death would stall those. A tracer could recognize a sender outside the job,
but Linux ignores setuid under it, which breaks container runtimes, and a job could not use a debugger. The job must check its subprocesses' exit codes.

**Open: a signal that recurs.** A review of the changed tests found that the regression's fix accepts a partial output if SIGTERM reaches a function and its subprocess,
but not the supervisor or the worker, in two successive runs. From then on that worker accepts the stage's results after a single such signal.
The function cannot tell this from `kill 0`. `test_partial_output_does_not_count_if_a_function_is_terminated_in_two_runs` is the expected failure.
