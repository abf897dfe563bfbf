# One check of the code for all finished jobs

**Problem.** [Isolation](attempt-isolation.md) slowed `outage.toml`. Commands, children and `in_worker` each checked the code themselves, and an
`in_worker` generator was suspended at every yield until the next check. The benchmarks also skipped environment inspection.

## Where the check runs

The slots now hold every result, check each pipeline's files once, and then accept or give back all that they hold. A generator never waits.
The two snapshots of a pipeline's files became one, which halves the calls of `stat`.

The first version made a child's reader wait for that check, to keep its outbox reservation. A slow filesystem could then have let the timeout of
that child's next call expire, so the reservation now moves to the check instead.

Each row is one run on an eight-core machine. `outage.toml` leaves such a machine no idle time, so its makespan there follows CPU time.

| Scenario | Machine | Build | Makespan, s | Workers' CPU, s | Stores' | Registries' |
| --- | --- | --- | --- | --- | --- | --- |
| `outage.toml` | A | Before | 679.1 | 3,341 | 1,068 | 668 |
| | A | `8d9315b`, this change | 658.2 | 3,344 | 970 | 653 |
| | B | `a5ad806` | 652.3 | 3,188 | 843 | 611 |
| | B | `a3534bf`, with inspection | 656.8 | 3,308 | 939 | 648 |
| `outage-small.toml` | B | `a5ad806` | 197.2 | 396 | 124 | 160 |
| | B | With inspection | 195.6 | 466 | 168 | 205 |

`8d9315b` also has an incremental index of seals in the registry, so the gain is not this change's alone. Slot time in useful jobs, which only
the worker affects, fell from 610.3 to 602.4 s per slot, where 596.5 s is ideal.

## Inspecting the synthetic pipeline

| Option | Verdict |
| --- | --- |
| `[pipeline.synthetic]` declares an `environment` | Not built. The digest would name no container, and stored pipelines would differ from their files |
| Inspect it, and let both stages share one reading of their libraries | Chosen. It halved the CPU time of an inspection, for an astropy pipeline too |
| Trust `RECORD` for small files whose ctime is older | Not built. uv's hard links change the ctime |

On `outage-small.toml` the first job is done after 4.4 s, against 3.4 s at `a5ad806`. `benchmarks.campaigns` did not pin its pipelines, so `cpu_bound`
and `function_overhead` had skipped both the inspection and the checks of the code.

## T12

A fixed number of iterations made the rates follow the host's speed, and the ratio ranged from 0.82 to 1.12. Jobs now spin for a fixed CPU time.
That hides a slowdown through shared caches, but not lost slot time.

Between jobs, a function's slot is idle for about 3 ms. A command's is idle for about 35 ms against the pool's 13 ms, both with its interpreter's start.

| Option for commands | Verdict |
| --- | --- |
| Run them from a function's child, without two forks per job | Not built. Outputs would count against the job's memory limit, and leftover processes could still write them |
| Open the next supervisor while a job runs | Not built. It would hide about a third of a child's cost, and needs a second pool |
| Resolve `prctl` before the fork | Kept, but it showed no gain |

## Not regained

An empty function took 31.6, 37.2 and 35.5 µs of the workers' CPU time, against 31.8, 37.7 and 37.4 µs before in alternating runs, both with pinned
pipelines. Building jobs with fewer calls therefore gained nothing measurable. The system calls after each job stay, since R19 needs them.

Private copies of large inputs are unchanged. The spool and the cache stay separate, for the [measured reasons](attempt-isolation.md#input-files).
