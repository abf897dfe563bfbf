# S7: jobs inherit the worker's process state

Found by an independent tester (a model) of the tracer. Three of its five cases are fixed here.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A function hung in `join` after `terminate` | A fork had the function server's Python handler of SIGTERM until its first Python code, and Python clears pending signals after a fork | SIGTERM is blocked across the fork, and unblocked once it has its default action. A handler of the job's own is now inherited, as in a plain interpreter |
| `_thread.interrupt_main` did nothing | SIGINT had `SIG_DFL` | Functions get Python's handler |
| A function that needs 183 MiB exceeded 1 GiB | It inherited `gc.set_threshold(50000)` | The threshold and the switch interval are restored before the pipeline's import |

The three scripts exit with 0, in one run each. `tests/worker/test_plain_functions.py` has both tests; one raises the signal from a C at-fork handler, so it needs no race.

**Still open:** a file on tmpfs is hashed at each `open`, and a `vfork` child's memory counts twice. Jobs also keep glibc's trim threshold of 256 MiB, because setting any value disables its dynamic one.

## The expected failure that passed

The first case is a race, and its script was S7's strict expected failure. It passed once by chance, which failed a whole CI run.
A script must now pass three times before its bug counts as fixed, and S7's case is the tmpfs one, which needs no race.
