# Every plain function in a forked child

**Problem.** A `def` function ran in a thread of its worker. Twelve jobs that each held the interpreter lock for 10 s silenced
their workers, and the campaign never finished. Slots also shared one core, so the manual asked for a worker, and a copy of the
plan, on every core. Two child protocols existed already: one [for timeouts](child-processes.md) and one [for suspects](worker-crashes.md).

## How a child starts

| Option | Verdict |
| --- | --- |
| A new interpreter per slot, as for `timeout_s` | Importing the call loop takes 0.54 s and 78 MB: 23 GB for 300 slots |
| Fork the worker | Not built: it has threads, TLS connections and the plan |
| A fork server that imports the pipeline first | Not built: all slots would draw the same numbers from a module-level generator, and share file offsets |
| A fork server with only skyledger, numpy and pyarrow | Chosen. 300 slots took 6.7 MB each (PSS, with their supervisors), and started in 5.9 s at a load average near 70 |

The cost is that each child imports the pipeline's own libraries, and that the first call waits about a second for the server.

The earlier belief that isolation costs 200 times the plain path came from sending one job per message. A call now carries 50 ms
of jobs, and exposure rows travel still compressed. `def` batch functions moved too, which removed the worker's slot threads.
Async functions stay on the event loop, because thousands of sleeping slots cannot each have a process.

Bisection no longer needs its own queue and slot reservations. A call keeps its slots, and moves to one of two successors of the
crashed process. Among 3,780 sleeping jobs on 2,000 slots, exactly the one that crashed was exhausted.

## Against a5ad806

Single alternating runs of `benchmarks.function_overhead` with one worker, at load averages of 30 to 50. They include start-up,
and only large differences mean anything.

| Slot time per job | a5ad806 | Children |
| --- | --- | --- |
| Empty function, one slot, two pairs | 41, 80 µs | 34, 77 µs |
| Empty function, four slots, two pairs | 212, 381 µs | 278, 339 µs |
| Empty command, two pairs | 96, 98 ms | 62, 74 ms |
| 20 MB output inside the pickle, four slots | 325 ms | 577 ms |
| 20 MB output as an out-of-band buffer | 548 ms | 613 ms |

Large outputs were the worst gap: pickling, the stream reader and unpickling each copied them. Now only the socket does.
More slots do not speed up empty functions in either build.

A tenth of `flood.toml` on five workers took 11.4 s before and 12.4 s after, in one pair.
