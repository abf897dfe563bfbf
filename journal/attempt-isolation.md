# One isolated path for every attempt (R19)

**Problem.** Isolation depended on the form of a stage. Only commands and functions with `timeout_s` had their own directory and a check
of their code, so two functions wrote `image.tmp` and one exposure got the other's pixels. Large inputs were symbolic links to shared files and
small ones were copies, so `tar` archived nothing above 256 KiB. Async functions and `jobs run` each had a path of their own.

## Input files

| Option | Verdict |
| --- | --- |
| [Shared files, and compare their times afterwards](input-cache.md) | Wrong. On tmpfs a write through `mmap` changes no time |
| Hard links | Not built. They are regular files, but root can still write to them under a concurrent reader |
| A new copy for each job | Not built. Twelve commands on the same images would write them 16 times, stores included |
| A copy for each job, which a later job gets if its bytes are equal | Chosen. The same commands wrote them 5 times, against 4 with links |

Equal bytes were not enough: a function can keep a writable mapping after its job ends. A write lease (`F_SETLEASE`) succeeds only if
no process has the file open or mapped, so it decides whether a copy may be used again. Where leases are unsupported, every job gets a new copy.

The two input stores stay separate. Each row is one run, with the threshold between them moved to one extreme.

| Store | Workload | With both | With only this one |
| --- | --- | --- | --- |
| A spool for each lease | 300 images of 20 MB | 49 to 62 s, each byte read 2.1 times | 204 s, 9.4 times |
| A cached file for each value | 94,500 tiny images | 23 s | 98% done when stopped at 100 s |

## Async functions

A working directory belongs to a process, and thousands of sleeping slots should not each need one.

| Option | Verdict |
| --- | --- |
| Stay in the worker, and change its directory and environment | Not built. The calls would still share one directory, and the worker needs its credentials |
| Change the directory whenever a task resumes | Not built. It misses threads |
| Share a child until its directory's time changes or it has a child process; then void the running calls and stop sharing | Chosen, above 64 slots |

Voiding costs one job's duration for each slot and worker, which a short pilot might never recover. Smaller workers therefore never share.
No job can now crash its worker, so the loss counts that moved suspects into children left the worker.

## Cleaning up between jobs

A fork for each job would cost milliseconds, and repeat the pipeline's import. A child instead checks after each job what is left. It removes
files, and is replaced if it finds a process, thread, task or subdirectory. Removing those in place is what broke `multiprocessing`, which
remembers its fork server and its directory. The checks, with a copy of `parameters`, cost about 15 µs for each job.

## Code that changes

Hashing after a call misses an edit that was undone during it. Any change of inode, size or times now ends the loaded version. That includes
the ctime, since `mv gain old; ...; mv old gain` changes nothing else. The price is that a job which hard-links a covered file never counts.
One scan serves every call that ended before it began.

## Sharing imports

The wrong guess was that only the pipeline's own imports were repeated. The first `pa.table(...)` of a list also imports pandas, with 343
modules, in every child. The fork server now does that once.

Importing the whole pipeline before the fork would share its random generators, file offsets and temporary paths. A temporary process
therefore imports it and lists the installed libraries, the server imports only those, and each child imports the pipeline's own modules. If a
library leaves such state, the server starts again without them. The first version always did, because it counted `tempfile`'s own generator.
A library that a function imports in its body is still imported by each child.

## Against 1ef9322

Alternating runs on machines with eight cores, one machine for each workload, before the check for leftover threads was added.

| Workload | Measure | 1ef9322 | Now |
| --- | --- | --- | --- |
| `benchmarks/functions/scenario.toml`: 82,765 jobs on 240 slots | Makespan, s | 72.7, 78.4, 73.6 | 60.2, 60.5, 54.9 |
| | Workers' CPU, s | 414, 446, 419 | 296, 303, 268 |
| | Machine's memory in use, GiB | 17.1, 17.1, 16.5 | 8.6, 8.8, 8.8 |
| A third of `flood.toml`, on six workers | Makespan, s | 37.5, 34.0, 34.3 | 37.3, 33.1, 34.9 |
| `bytes.toml` with 300 images | Bytes read / written | 2.26, 2.16, 2.13 | 2.09, 2.02, 2.15 |
| | All CPU, s | 261, 240, 307 | 297, 242, 231 |
| Empty functions, `function_overhead --scale 0.1` | Workers' CPU, µs per job | 20.5, 24.0, 20.6 | 34.7, 37.9, 39.3 |
| | Slot time with start-up, µs per job | 33, 43, 34 | 43, 51, 55 |

T12 ran on six slots, where the bare pool's own rate varied by a quarter between runs. The ratios of medians were 0.92 and 0.98 for a function,
and 0.97 for a command; 1ef9322 got 0.81 for a function, so these ratios decide nothing. The share of slot time spent in jobs was steady:
97.6 to 98.4% for a function and 97.0 to 97.5% for a command, against the pool's 97.5 to 99.1%.

## Review

Each fault was reproduced on real child processes before its fix.

| Fault | Fix |
| --- | --- |
| A library was imported before the pipeline's `os.environ[...] = ...` or `library.set(...)`, and silently kept its default | The temporary import is traced, and ends at the first side effect outside the libraries. Comparing environments afterwards would miss the second form |
| A returned table that viewed a reused numpy array got the next job's values | Tables are copied, as buffers were |
| A file beside `get_path`'s copy was shared by all jobs of a child | A directory for each job |
| A job's umask or directory mode failed the later jobs of an unprivileged worker | The umask is restored, and another mode replaces the child |
| An executor's idle thread replaced the child after each call, as for every async patch function on up to 64 slots | Only busy threads count |
| 2,000 async slots that each opened a temporary file used 19 GB, against 1.4 GB at 1ef9322 | At most one such call per 20 MiB of the worker's memory |
| Each reply of a shared child took two iterations of the worker's event loop | Reads and writes are batched. The wrong guess was pickling, whose fix saved 5% of the CPU and no time |
| A job that hard-linked a covered file stalled the campaign without a problem in `status` | The worker reports it. Ignoring the ctime would miss an edit that `cp -p` undid |

These times are from one eight-core machine for each row.

| Workload | Measure | 1ef9322 | Before the review | After |
| --- | --- | --- | --- | --- |
| 50,000 async jobs of 3 s on 10,000 slots | Makespan, s | 21.7 | 37.7 | 30.6 |
| 10,000 such jobs with a temporary file, on 2,000 slots | Makespan, s | 20.2 | 30.3 | 31.9 |
| 300 images of 20 MB on six slots, read with `get_path` | Makespan, s | 32.5, 32.0 | 51.9, 46.2 | 43.2, 43.2 |
| The same, read by a command | Makespan, s | 43.7, 41.2 | 58.8, 50.6 | 53.5, 48.5 |
| T12's function on 24 slots | Share of core time in jobs, relative to the pool's | 0.962 | | 0.943 |
| T12's command | The same | 0.941 | | 0.949 |

Concurrent neighbouring patches each need their own copy, so the large images dirty 47 to 53 GB of pages instead of 23 GB. Those jobs only
compute a checksum, which is the worst case. T12's ratio of rates ranged from 0.82 to 1.12 with the host's speed, so the benchmark now
reports the share of core time. The testbed's other nodes used the same eight cores.

The synthetic pipeline's async functions still ran in the worker after this review. In a shared child, they cost this:

| Scenario | Makespan in the worker, s | In a child | All CPU in the worker, s | In a child |
| --- | --- | --- | --- | --- |
| `outage-small.toml` | 194.8 | 196.1 | 786 | 1,148 |
| `edge.toml`, before messages were batched | 86.7 | 127.0 | 674 | 1,018 |

## One rule for async functions

The module's name and `--count` decided where an async function ran, so the benchmarks did not measure what a user got.
Each time is one run on one of four eight-core machines.

| Design | `edge.toml`, s | `outage.toml`, s | 10,000 slots of 3 s, s |
| --- | --- | --- | --- |
| 1ef9322 | 84.2, 89.6, 88.3, 81.7 | 657.4 | 21.3, 21.3 |
| The exception by module name | 83.8 | | |
| Generators always share a child, which batches replies for 4% of a job's duration | 133.6 | | 22.7 |
| The same with 8% | 126.6 | | |
| 4%, and the code is checked without a thread | 132.8 | | |
| Batches for 6, 12 and 24 round trips to the worker | 111.3, 103.2, 126.9 | | |
| 12 round trips, and socket buffers of 2 MiB | 114.4 | 24% done at 228 s, against 33% | |
| The same, with the child in the worker's session. This is the default | 103.6 | 668.9 | 23.7 |
| `in_worker = true`, which `[pipeline.synthetic]` sets | 86.3, 87.0 | 670.5 | 23.7 |
| A user's copy of the synthetic pipeline with that key | 92.6 | | |
| The same with a declared `environment` | 87.9 | | |

- The wrong guesses were the thread switch, a quarter of the worker's profile, and the socket buffers. Neither showed a gain by itself.
- Under Linux's autogroup scheduling, `setsid` gave each child as much CPU time as all the testbed's nodes together. Leaders were deposed,
  and patch jobs waited three times as long for inputs. Unshared children keep their sessions: a `flood.toml` of 25,000 exposures took
  49.0 to 66.5 s without them, 47.4 to 52.7 s with them, 44.1 to 53.7 s before this change, and 47.8 to 59.0 s at 1ef9322.
- A child still costs `edge.toml` 0.5 ms of CPU time per job, and a round trip per slot. A queue of jobs in the child would hide the
  latter, but not the former, and was not built.
- Starting every async function in the worker was rejected. A crash would end the worker, and no audit hook sees compiled code that writes
  a fixed name under `TMPDIR`. These two remain the conditions of `in_worker` that nothing enforces.
- The synthetic pipeline still skips the inspection of its environment (R18.1), as a stage with a declared `environment` does.
- The workers of `--count` share one pool of children, so that 1,000 workers need no 1,000 fork servers.

### Preloading, again

The list of side effects missed `x = library.configure()`, decorators, and reads such as `GAIN = library.GAIN`. It is now a list of inert
syntax. `sys.modules` is in the order in which imports *end*, so a library was preloaded before the library that configured and imported it.
A library's `numpy.random.seed` was undone by the child's own. pandas is now preloaded only if the rest of the import changes neither the
environment nor `sys.path`. The example and the benchmark pipeline still share astropy and pandas.

## The cost on `outage.toml`

Three eight-core machines each ran `7245de5` and then `1ef9322`: 664.8 against 654.9 s, 674.1 against 663.2 s, and 675.5 against 662.6 s.
At `b26872b`, whose synthetic pipeline still skipped the checks of `in_worker`, one pair took 660.4 and 659.9 s. Those checks are therefore
the likely cause of the 1.7%, but no profile or ablation confirms it.
