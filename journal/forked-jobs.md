# A fork for each job of a function

**Problem.** A child ran one job after another, and [hashed the pipeline's globals](bug-module-state-reaches-next-job.md) in between.
That took 660 lines with a rule for each compiled class, and could not see a library's state.

| Option | Verdict |
| --- | --- |
| One server for the stage imports the pipeline, and forks all slots' jobs | Not built: concurrent jobs would share file offsets, and an import that a fork cannot copy would have to repeat the libraries too |
| Each slot's child imports the pipeline, and forks its jobs in turn | Chosen. Offsets can be restored, and the child is replaced cheaply, because the libraries are preloaded |
| Reseed a module's generators in each fork | Not built: a generator does not tell whether its seed was fixed. The first fork equals a new import, so it compares the generators afterwards, and only a job that drew ends the child |

## What a fork breaks

| State of the import | Handling |
| --- | --- |
| OpenBLAS's and Arrow's threads | They restart after a fork. Arrow's have no names, so a trial fork shows how many the same operation leaves |
| Other threads, sockets, pipes, shared memory, a file open for reading and writing | Each job repeats the import. libgomp's pool was detected so |
| A file open for reading; buffered writes | The offset is restored; they are flushed before the first fork and after each job |

Wrong guess: that reading Parquet from a buffer starts both of Arrow's pools. It starts only one, so a reference table counted as a foreign thread. The trial now reads a CSV stream.
pyarrow imports pandas on its first conversion of a list, which each fork would repeat. After one such job, the stage's children import it first.

## Tiny jobs

One slot against a fake site, on two or three cores at a load average of 50 to 70. The function is empty. Milliseconds for each job, in three runs; the first and fourth rows alternated with 673fd7c.
A run has 600 forked jobs or 12,000 others, and includes a final poll of about a second, which is 1.8 or 0.09 ms of each figure.

| Mode | 673fd7c | Now |
| --- | --- | --- |
| Default | 2.1, 2.2, 2.0 | 23.0, 23.9, 23.7 |
| `observe = false` | | 16.1, 18.0, 15.5 |
| `shares_module_state`, `observe = false` | | 0.125, 0.132, 0.130 |
| `shares_module_state`, first version | 0.127, 0.136, 0.126 | 1.20, 1.21, 1.08 |
| `shares_module_state` | | 0.49, 0.51, 0.48 |

So a fork costs about 14 ms, and its observation 7 ms more. In one process, the tracer stopped the two listings of the working directory after each job.
They are now skipped once its ctime is too old for a change to share it. Two calls of `stat` remain.
`benchmarks.function_overhead` gave no usable comparison on four such cores: several runs exceeded their timeout of 90 s.

## The cost of a worker's start

A one-slot worker whose module imports astropy, pandas and scipy (1.3 CPU-s alone) used 11.5 CPU-s before its first job. For each stage it imported the module
in an inspection, and again under the tracer, which triples the cost: 48,000 stops at about 55 µs, over half of that in the kernel. A job that built an Arrow array then imported pandas,
and its child imported everything once more. With several slots, the server also imported the pipeline under the tracer, only to list its libraries.

| Change | CPU-s to the first job, one run each on a busy machine |
| --- | --- |
| Before | 11.5 |
| The inspection lists the libraries. Every server preloads them and pandas, and serves all stages of its module that have equal variables | 12.9 and 13.5: worse, because both stages' inspections now traced every Python call |
| One inspection for a module, a trace function that returns early, and a search for `TMPDIR` in batches | 9.3 |

Later stages of a module now start without any import of a library. A one-slot worker pays for pandas even if no job needs it.

Not built: sharing a server's observation within a machine, so that later workers check its facts and import without a tracer. It would save about 4 of the 9.3 CPU-s.

Three alternating runs on a contended host with 32 cores, all verified. The small campaign has 262 empty jobs in two stages, whose module imports astropy, and three one-slot workers.

| Commit | Small campaign, s | Its workers' CPU-s | `flood.toml`, jobs/s | Its workers' CPU-s | Wait for the host's CPUs, s |
| --- | --- | --- | --- | --- | --- |
| 673fd7c | 12.9, 10.9, 9.7 | 29, 19, 17 | 142,581, 168,485, 172,360 | 814, 735, 655 | 678, 321, 139 |
| a0db7820 | 24.2, 20.7, 20.8 | 52, 47, 47 | 209,281, 150,654, 156,247 | 750, 881, 838 | 84, 380, 285 |

The small campaign still takes twice as long. Besides the traced import, each job's fork and exit cost about 25 ms, of which 21 are in the kernel; its tracer and its worker take 4 ms each.
I guessed that forks repeat lazy imports, but an image job had none, and a patch job one small module. A profile of a tenth of the flood showed no software check: its stages have no observer.
