# Worker slots, flush pacing and cost per job

## Problem

One worker design must serve a single slot that runs tens of thousands of jobs per second, and 5,000 slots whose
jobs sleep for 4 s. The first case is limited by CPU per job, the second by idle time between jobs.

## Method

One worker on uvloop, with the leader's real lease sizing and the in-memory stores of `tests/worker/site.py` in the
same process. The figures include that fake site, and exclude TLS. The machine was a 32-core AMD EPYC virtual machine
with a load average of 12 to 79 from other work, and the load matters: one `sha256` of 100 bytes took 0.40 µs in one
run and 0.69 to 0.75 µs in three others. Each figure is one run unless it is a range.

## Refilling the slots of an async generator

Slots are freed one at a time, but a call of the synthetic image stage costs 0.3 to 0.5 ms even for ten jobs.
Utilisation is the specified sleep time divided by the slot time.

| 5,000 slots, 4 s jobs | Calls/s | Cores | Utilisation |
| --- | --- | --- | --- |
| Refill at once | 555 | 0.83 | 0.9982 |
| **Refill at most every 8 ms** | 122 | 0.48 | 0.9983 |

| 50 slots, 0.2 s jobs | Calls/s | Cores | Utilisation |
| --- | --- | --- | --- |
| Interval of 0.5% of a job's duration | 201 | 0.37 | 0.984 |
| **Interval of 2%** | 160 | 0.35 | 0.978 |

The interval is 2% of a job, and at most 8 ms. That gives up 0.6% on 0.2 s jobs for fewer calls, a choice made for
several workers that share two cores; that case was not measured. 200 slots with 0.1 s jobs reach 0.969 on 0.24 cores.

The first version needed 0.78 to 0.86 cores for 5,000 slots.

| Change, applied in this order | Cores | Kept |
| --- | --- | --- |
| Compute small batches on the event loop instead of in a thread | 0.54 | Yes. Context switches fell from 99,000 to 16,000 |
| Reuse the star search between consecutive batches | 0.48 | Yes |
| Round sleep deadlines up to 4 ms, so that batches share wake-ups | 0.49 | No. The guess that wake-ups dominate was wrong |
| `gc.freeze()` and higher collection thresholds | 0.47 | No. Nodes later raised the threshold; see [slot utilisation](slot-utilisation.md) |

## A `function` per job

A slot runs consecutive jobs for up to 50 ms in one thread call, and converts their outputs together. On 18,900
empty jobs with five outputs, one thread call per job cost 440 µs of CPU per job and the time slice 70 µs.
A time limit needs no estimate of the duration, so a long job after many short ones is harmless.

| 94,500 empty jobs, including expansion, hashing, packs and reports | CPU per job |
| --- | --- |
| `def`, 1 slot | 31 to 33 µs |
| `def`, 8 slots | 52 µs |
| `async def`, 1 slot | 28 to 29 µs |
| `async def` that sleeps, 5,000 slots | 207 to 211 µs |

The last row misses the target of 50 µs. Each of its jobs has its own task, timer and result columns. Higher
collection thresholds, together with a concatenation that allocates fewer objects, gave 161 µs. Both are now in use.

## Flush delay

| Delay, with 5,000 slots | Completions/s | Cores |
| --- | --- | --- |
| 0.25 s | 28.8 | 0.56 |
| **1 s** | 9.2 | 0.48 |
| 4 s | 3.2 | 0.48 |

Each completion is one Raft entry and two packs. A delay over 1 s saves the worker nothing, and loses more work when it
dies. The last job that a worker holds of a block is flushed at once, because sealing may be waiting for it.

## Tiny batch jobs

472,500 images and their 3,956 patches on one slot, in µs of CPU per image:

| Variant | Image stage | Patch stage | Total |
| --- | --- | --- | --- |
| **Calls of up to 4,096 jobs** (4 runs) | 17.2 to 19.5 | 27.3 to 31.8 | 44 to 51 |
| Calls of up to 256 jobs | 29.1 | 31.0 | 60 |
| Process pinned to one core (3 runs) | 9.8 to 14.4 | 21.3 to 28.0 | 34 to 40 |

The aim of 20 µs is missed. The profile has no single peak: stacking and photometry have 24% of the samples,
rendering 14%, SHA-256 10%, plan expansion 10% and Parquet leaves 8%.

Pinning cut context switches from 111,000 to 9,000, and was also faster in wall time. The slot, fetch and flush
threads share the interpreter lock, so a second core adds little but hand-overs. A worker is pinned only with `--core`,
because only its launcher knows which cores are free.

Two wrong guesses: higher glibc trim and mmap thresholds removed the image stage's page faults in isolation but left
the total at 50 µs, and Arrow's system allocator gave 44.6 µs against 45.6 µs.

## Patch inputs

`read()` is synchronous, and must also work in `async def` functions and on the simulated loop. In both, a read that
waited for the network would deadlock. The worker therefore fetches and verifies all inputs of a lease before its jobs
start, which also means that pipeline code can never swallow a read error. Inputs beyond 1 GiB go to a temporary file.
For 6 GB of inputs, as 100,000 x 60 kB and as 300 x 20 MB, the peak resident set was 276 MB. The price is temporary
disk space, and that a job cannot overlap its own fetch. Fetching on demand was not built.
