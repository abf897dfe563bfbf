# A worker's start, and the overhead of a short job

**Problem.** `skyledger run` of a small astropy campaign took 21 to 24 s, against 10 to 13 s at 673fd7c, and a worker's first job cost up to 7 times the bare import (T23).

The profiles are single runs of one slot against a fake site, on one core of a host that stole 25 to 60% of the CPU time. Only their ratios mean anything.
The module imports astropy, pandas and scipy, which alone took 2.7 CPU-s in the first run.

| Process | CPU-s to the first job, before | After |
| --- | --- | --- |
| The inspection, with its own servers | 4.1 | 0.1 |
| The jobs' server | 4.1 | 3.6 |
| Its tracer | 2.3 | 2.4 |
| The worker, without its own imports, and the rest | 0.8 | 0.5 |

## One import

The inspection imported everything in a throwaway server, only to list the libraries that the jobs' server then imported again.

| Option | Verdict |
| --- | --- |
| Cache the list for each machine | Not built: the first worker gains nothing, and a list can outlive its libraries |
| The jobs' server imports the pipeline's module itself, stops at the first statement that is not inert, and forks the inspection | Chosen |

Two wrong guesses cost as much as the import itself.

- I took the trace function for cheap, and the first version gained almost nothing: 10.7 CPU-s instead of 11.3. The libraries now load inside the trace function's own call, where Python suspends tracing: 1.39 s against a bare 1.33.
- The search for `TMPDIR` among the libraries' objects took 1.7 s, because `id` raises an audit event, and the server has an audit hook. Without `id` and one large join it takes 0.4 s.

The server no longer imports pandas in advance. A stage with tables imports it in each slot, so a stage without them forks a smaller process.

**What remains** is the tracer: 60,000 stops, since the server [cannot have a seccomp filter](tracing-attempts.md). About half of the calls are `stat`, and the recorder takes 40% of the tracer's own time.
Not built: giving a machine's later workers the first one's observation. They would publish a record of reads that nobody saw, and checking its 8,000 facts before and after the import would take back about a third of the gain.
One server for all of a machine's workers would run one pilot's jobs in another's cgroup.

## Short jobs

An empty job took 65 CPU-ms: 20 for the fork, 32 in the child, 5 in the tracer and 9 in the worker. The tutorial has 3,262 such jobs on three slots.

| Option | Result |
| --- | --- |
| One listing of the job's directory fewer, and no reset of the memory peak in a fork | Kept; not measured alone |
| `MADV_COLLAPSE` of the heap before the first fork | A fork and exit cost 15 to 35% less, but the call takes 0.1 to 0.3 s, and in a slot's child it would unshare the libraries. Rejected |
| Fork the next job while the current one runs | Not built: it saves no CPU time, and at-fork handlers would run during another job's record |
| No fork for the synthetic and gathering stages | Kept; not measured alone |
| A [stateless](bug-module-state-reaches-next-job.md) function keeps its fifth fork, while its jobs take under 2 s and read the same files | Chosen: 11 CPU-ms for an image job, and 19 instead of 84 for a patch job |

A function that can reach state, such as any that calls astropy, still pays for a fork.

## Measured and left alone

- **T22, the worker's side.** 60 one-slot workers in one process took 9.4 CPU-ms for each job with five 4 kB outputs. The profile is flat: the event loop and its sends have 40% of the samples, and no function of ours over 7%. Threads take 28% of the CPU time.
- **T3, hashing.** A value of 64 bytes takes 0.51 to 0.63 µs with `hashlib`, with copies of an empty hash, or with CPython's own SHA-256. It is call overhead, which only compiled code or fewer digests would remove.

## Against 673fd7c

Three alternating runs of 673fd7c and 4eb2bb86 on 32 cores of an EPYC virtual machine, with four measurements at once on separate cores. The host was contended, and much more so in the newer build's runs, so this is no clean comparison.

| | 673fd7c | 4eb2bb86 |
| --- | --- | --- |
| Wait for the host's CPUs, s | 899, 56, 10 | 1,131, 421, 111 |
| `benchmarks/small_campaigns.py`: `astropy_import`, s | 52, 23, 22 | 72, 41, 36 |
| `astropy_jobs`, s | 34, 24, 20 | 49, 36, 28 |
| `tutorial`, s | 57, 24, 22 | 101, 68, 49 |
| CPU-s to a worker's first job; the bare import took 1.4 to 2.1 | 9.9; two runs' output was lost | 22.1, 16.4; one was lost |
| T13, CPU-s per GB of the worker, its children and the stores: shared storage | 20.1, 4.9, 4.7 | 25.2, 5.8, 4.9 |
| Of that, the worker | 14.3, 3.3, 3.2 | 4.1, 3.0, 2.6 |
| Local stores | 18.4, 15.9, 11.4 | 40.5, 16.5, 13.9 |

**Small campaigns are still slower, and T23 and T13 are missed.** My profiles ran on one core, which hid the largest cost: on several, each ptrace stop wakes two idle virtual CPUs, and waits for the host each time.
For large outputs, the worker's gain is offset by the children, probably because a fork's outputs need fresh pages.

## Tried, and not yet adopted: one CPU for the server and its tracer

At each stop, the tracer pinned itself and the tracee to its current CPU. It restored both affinities at `sched_getaffinity`, `sched_setaffinity`, every form of `clone` and its own exit, and every 2,048 stops so that the pair could move.
A library, its subprocess and the job all saw the worker's CPUs. Two alternating runs against a fake site, on two cores of a contended host, where the bare import took 1.8 CPU-s:

| To the first job, without the worker's own imports | Unpinned | Pinned |
| --- | --- | --- |
| Wall time, s | 10.4, 10.0 | 7.3, 6.8 |
| CPU-s | 7.5, 7.5 | 6.3, 5.8 |

It needs testing under cpusets, with many workers on a machine, and on aarch64. It would not reach T23 alone.
