# Which process traces an attempt

**Problem.** Observed software needs a tracer for every job. A stage's libraries are imported once, in a server that forks the supervisors, and belong to every job's record.

| Option | Verdict |
| --- | --- |
| One tracer for a stage's server and all its descendants | Not built: one thread would serve all slots, so one large hash or hung mount would stop them all |
| No preloading: each slot imports everything under its own tracer | Not built: the import's time and memory for each slot, and for each job that a fork cannot isolate |
| Filter only the server's importing thread, and fork from another | Not built: the forks would lose thread-local state, such as the floating-point mode |
| Each supervisor traces its job. The server's start is traced without a seccomp filter, and then detached | Chosen. A filter cannot be removed, and a supervisor that inherited one could not open a file |

A record has three layers: the server's start, the child's import, and the job. The tracer's `PTRACE_O_EXITKILL` also ends every process of a killed supervisor.

## Mistakes

- The child's event loop was uvloop. libuv sets up an `io_uring`, so every async function's record was opaque. Children now use asyncio's loop.
- The worker resolved a command's program on `PATH`, where no tracer saw it, so a new program in an earlier directory left the record valid. The job now searches again.
- `variables` removed `PYTHONPATH` from the record, although a function has the worker's `sys.path`.
- A setuid program first only added a hint to a failure. A job that ignores the exit code would publish another result, so it always fails.

## Signals

The tracer sees each sender, which replaces the observer process and the wrapper around `signal.signal`. SIGKILL has no sender, and the kernel sends it to a job
that exhausts the memory in every run. Discarding each such attempt would never end, so the job runs once more and then fails.
An unobserved function has lost one check: a signal to its group now goes unnoticed if the pipeline has replaced the handler of SIGTERM.

## Measurements

Alternating runs at a load average of 50 to 77 on 32 cores. 673fd7c itself reaches 96 to 99% in T12 on a quiet machine.

T12: `python -m benchmarks.cpu_bound --slots 6 --jobs-per-slot 15`, on eight cores. 24 slots and HyperQueue were not measured.

| Job | 673fd7c: rate over the pool's | Now | 673fd7c: % of slot time in jobs | Now |
| --- | --- | --- | --- | --- |
| Function | 0.92, 0.90, 0.96 | 0.88, 0.89, 0.92 | 92.7, 93.6, 92.8 | 88.7, 88.9, 89.6 |
| Command | 0.91, 0.93, 0.88 | 0.95, 0.82, 0.86 | 88.6, 89.9, 90.5 | 82.6, 85.4, 84.9 |

The target of 95% is missed. Tracing `python -S -c pass` takes 220 stops and 40 ms of CPU time, and no function dominates the profile.

T23: a one-slot worker whose two stages import astropy, pandas and scipy, on four cores. The bare import took 2.0, 2.1, 1.5 and 1.8 CPU-seconds.

| | 673fd7c | Now |
| --- | --- | --- |
| CPU-seconds until the first job | 13.6, 11.2, 11.4, 11.3 | 11.8, 9.7, 9.3, 10.8 |
| CPU-ms for each job of 1 s | 204, 139, 147, 154 | 57, 45, 46, 53 |
| Of that, in the worker's main process | 200, 136, 144, 151 | 24, 18, 19, 22 |
| Four slots: CPU-seconds until the first jobs, one run | 17.1 | 17.2 |

Both targets are missed: 4.7 to 6 times the bare import, against 2, and about 20 ms against 10. A machine's later workers were not measured.
The load imports each stage once without a tracer, and the child again with one. Letting the first child serve as the load's check would save two of the three imports.
