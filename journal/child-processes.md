# Commands, and functions in child processes

[Forked children](forked-children.md) later replaced the protocol and the costs below.

**Problem.** A real pipeline crashes, hangs, forks and writes without end, and its worker can be killed at any time.
Each must cost one attempt and leave nothing behind.

## Who cleans up

| Option | Verdict |
| --- | --- |
| The worker kills the job's process group | Not built: misses `setsid` daemons, and does nothing if the worker is killed |
| `PR_SET_PDEATHSIG` alone | Not built: kills one process, and removes no files |
| A cgroup or PID namespace per job | Not built: needs privileges that a pilot may lack |
| A subreaper process that watches a socket to the worker | Chosen |

After SIGKILL of three workers with four job directories between them, no directory and no daemon was left 0.4 s later.
If the supervisor is killed too, the program dies, but its descendants stay, and so does its directory unless the
worker survives.

| Empty job, one slot, shared machine | Slot time | Worker CPU |
| --- | --- | --- |
| Function before this change, three alternating runs | 30.7, 41.3, 38.1 µs | 39.7, 50.4, 48.4 µs |
| Function after it, with a lazy `job.row` | 34.2, 39.9, 41.5 µs | 43.7, 49.9, 52.5 µs |
| Function with `timeout_s`, one short run that includes the child's start | 7.2 ms | 4.7 ms |
| Command, one short run | 48 ms | 7.5 ms |

Isolation costs about 200 times the plain path, so functions get it only with `timeout_s`. A plain function that
crashes [ends two workers](worker-crashes.md). The child's import has its own timeout, so that a slow import does not fail a short job.

## Memory

One run each of `benchmarks.worker_memory`, with 4 slots; the worker's peak RSS in MB:

| Case | Function | `timeout_s` | Command |
| --- | --- | --- | --- |
| 60 outputs of 100 MB, read by one patch | 885 | 512 | 508 |
| 100,000 inputs of 10 kB | 1,638 | 612 | 628 |

The 1,638 is near the worst case for that count: the 1.0 GB of inputs is just below the limit for spooling.
Inputs stream in 32 MiB parts. Outputs do not stream within a job: the store client takes a buffer, so one job's
outputs are loaded at a time. That bound does not depend on the slots, but an output of 3 GB needs 3 GB.

## Allowing commands

A list of program names would allow `python3 -c ANYTHING`, and a prefix would allow any further option. A site
therefore allows the whole argument list, before substitution. Text values may not start an argument with `-` or `@`.

## Versions

Checking the digest only at load would record a script that was edited in place under the old version. The worker
compares the files' inode, size and ctime before and after each child job, and hashes them again on a change.
Python validates bytecode by whole seconds and size, so a reload also deletes bytecode older than its source.

## Objects on patch borders

The SWarp example measures each patch with a margin, on one pixel grid. Its rows were compared with one mosaic:

| Source Extractor's options | Mosaic rows | Patch rows | Same position | Magnitude differs by over 0.001 |
| --- | --- | --- | --- | --- |
| Fixed background and weights | 6,352 | 6,344 | 6,331 | 795 |
| Also no masking or cleaning | 7,119 | 7,119 | 7,117 | 55 |
| No masking or deblending | 5,220 | 5,217 | 5,215 | 46 |
| None of the three | 5,893 | 5,894 | 5,893 | 49 |
| Also no interpolation, and a margin around the mosaic | 5,881 | 5,881 | 5,881 | 6 |

The wrong guess was that peak pixels alone would make deblended objects agree. Most of the 49 were the mosaic's own
truncated edge. The last 6 differ by at most 0.007. For the worst one, the patch's stack and weights equal the mosaic's
exactly, so the cause is inside Source Extractor; it was not found.
