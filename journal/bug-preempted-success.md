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

**A script's `kill 0`.** An independent tester (a model) showed that `trap "kill 0" EXIT` signals the function that runs the script, so its jobs never finished.
The first remedy took a signal that recurred for the job's own. A review of the changed tests showed that it accepted a partial output after two such signals,
and from then on after one. That guess is removed: if SIGTERM reaches a function with subprocesses but not its supervisor, no result counts. The job runs once more,
and if the signal recurs, the attempt fails with the remedy, a separate session for the script.
Tests: `test_partial_output_does_not_count_if_a_function_is_terminated_in_two_runs`, `test_only_the_job_that_signals_its_function_fails` and
`test_function_whose_script_signals_a_separate_process_group_succeeds`. The cost is that such a pipeline, which 8131c54 ran, needs that change.

**Failed attempt: identifying the sender.** Python's handlers get no `si_pid`, and a function cannot block SIGTERM, because its subprocesses would inherit the mask.
A prototype put a process with `sigwaitinfo` in the function's group. When an outside process terminated the function and its script, the script's trap ran `kill 0`,
and the prototype saw the job as the sender in 48 of 50 runs, so it would accept the partial output. In 5 of 300 correct runs the sender had already been reaped.

**A signal that reaches only a subprocess** stayed open until [tracing](tracing-attempts.md), and for unobserved jobs [longer](unobserved-signals.md). Linux reports a process's end only to its parent, which here ignores it, and to a tracer.
A prototype ran four jobs under a tracer that recorded each SIGTERM:

| Job | Output | What the tracer saw |
| --- | --- | --- |
| The test's `kill $$` between two writes | Partial | The shell is killed by its own signal |
| `trap "kill 0" EXIT` | Complete | The same |
| A watchdog that `kill $!` ends, and `timeout` | Complete | A process is killed by its parent's signal |

So no observer can tell the test's case from correct jobs, and discarding on any such death would stall those. A tracer could recognize a sender outside the job,
but Linux ignores setuid under it, which breaks container runtimes, and a job could not use a debugger. The job must check its subprocesses' exit codes.

**A pipeline's own handler.** A tester (a model) of the last fix published a partial output with a module that installs a SIGTERM handler, which replaced the child's.
The child now wraps every handler that `signal.signal` installs (`test_signal_counts_although_the_pipeline_handles_it`).

**The wrapper failed correct pipelines.** Another tester (a model) passed `signal.signal` as a spawn pool's initializer, which could not pickle the wrapper, and used the keyword `signalnum`.
It now has the original's name and parameters (`test_signal_function_keeps_its_parameters_and_can_be_pickled`).

**`SIG_IGN` and compiled handlers.** The same tester set SIGTERM to `SIG_IGN`, which is not wrapped, so a subprocess that handled the signal left a partial output.
Each function's process group now has an idle process that blocks all signals, and `/proc` shows whether SIGTERM is pending there
(`test_group_signal_counts_although_python_does_not_handle_it`). It costs two forks for each child, and a function that ignores SIGTERM to send it to its own group now fails like `kill 0`.
The wrapper stays, because that process misses a signal to the function's pid. If such a signal meets `SIG_IGN` or a compiled handler, it is as invisible as one that reaches only a subprocess.

**Failed attempts: recording an ignored signal.** The kernel discards it on delivery. Both ways to keep it broke correct jobs in a prototype (`tests/known_bugs/test_pipelines.py` has the case):

- With a recording handler instead of `SIG_IGN`, subprocesses no longer inherit the disposition, and SIGTERM killed one that should survive it.
- With the signal blocked as well, so that it stays pending, subprocesses inherit the mask, and `terminate()` no longer reached one that has its own handler.

A compiled handler replaces any of ours without a call that Python can wrap.
