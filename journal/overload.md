# Disk and memory on an overloaded machine

## Problem

Rubin's first year (41.4M jobs) had published in 109 s with 43 GB of disk. At `8423d90`, on a heavily shared machine, it
filled 77 GB and failed. After 160 s, 37.4M jobs were done and 1.6M accepted. By the end, a store had reached 5.4 GB of
memory and a worker 6.1 GB. I suspected a regression since the release, `a5ad806`, and found none.

## Comparison with the release

Builds ran alternately on 32 cores. `flood.toml` was stopped at publication, so those runs are not verified. The busy host
withheld 950 to 3,000 CPU-seconds per run, and the quiet one at most 21. `352abcc` has front ends and the two fixes below.

| Scenario | Host | Build | Makespan, s | Peak disk, GB |
| --- | --- | --- | --- | --- |
| `flood.toml` | Busy | `a5ad806` | 123.2, 75.4 | 23.2, 23.4 |
| | | `9cd9c53` | 93.9, 85.5 | 23.5, 19.3 |
| | Quiet | `a5ad806` | 44.8, 46.0, 37.2 | 18.2, 18.5, 15.8 |
| | | `352abcc` | 41.4, 38.0, 51.9 | 16.7, 15.5, 17.0 |
| Rubin | Busy | `a5ad806` | Stopped at 236, with 60% accepted | 49.0 |
| | | `9cd9c53` | All accepted at 229, stopped before publication | 44.6 |
| | Quiet | `352abcc` | 165.6, verified | 38.1 |

On the quiet host, `flood.toml` took a median of 935 CPU-seconds against the release's 887. The cost of front ends alone was not
measured. In the 51.9 s run, progress stopped for at least 4 s at 97% done, for an unknown reason.

## Late acceptance

On the busy host, both builds accepted under 7% of `flood.toml` until 96% was done. `max_unaccepted_jobs` was never exceeded:
it applies to each site, and the largest had about 16M of its 20M in the failed run.

To reproduce this, I ran `flood.toml` with 10,000 exposures (1.9M jobs), order 8 patches of 20 rows, three workers and
10 Mbit/s links, so that jobs outrun their manifests. Each row is one run on a shared machine.

| Variant | Accepted at 75% of the makespan | Makespan, s |
| --- | --- | --- |
| Unchanged | 15% | 73.5 |
| Frontier packs before large manifests; small frontier offers without a window, and ranked with small manifests | 10% | 70.9 |
| Also those offers before all manifests, and a block's packs before later manifests | 12% | 70.6 |
| The first of those changes only, with a target that is reselected during congestion (`78d4c63`, measured at `4a75afb`) | 47% | 85.2 |

My guess that priorities starved the frontier was wrong for this case. The frozen target was accepted nearly all at once, and
the next one took everything sealed meanwhile, so each was a multiple of the last. Reselection removes that. Its run sent 2% more
bytes; its jobs also ran slower, and I did not separate that from the machine's load.

Only the first priority change is kept, because a strict priority for large manifests can starve what a checkpoint waits for.
Its gain was not measured by itself: most manifests of this scenario are too small for it to apply.

## Memory

Under load alone, no store exceeded 777 MB. The growth comes from retries against full disks. An exception that passes through a
future forms a cycle with its traceback, whose frames hold the request's megabytes, and Python collects by object count.

There are many such paths, so instead of breaking each cycle, a node collects when its resident memory has doubled and grown by
256 MiB. In these single runs of 766,000 jobs, five of nine stores had full disks for 84 s.

| Build | Largest store, MB | Largest worker, MB |
| --- | --- | --- |
| `a5ad806` | 1,075 | 1,511 |
| Before | 1,530 | 1,754 |
| With collection on growth | 825 | 444 |

After 29 s, the last row was 560 and 448 MB. The worker has therefore reached its bound, which these runs do not show for the store.

## Workers' CPU time

`report.json` showed half of the workers' CPU time once functions ran in child processes. Adding running descendants was not enough:
children that had exited were also lost while the fork server ignored SIGCHLD. With both fixed, the small scenario reports 87 s instead of 39.
