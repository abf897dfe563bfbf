# Throughput on flood.toml

## Problem

`flood.toml` must finish in 45.6 s for 250,000 jobs/s, and in 28 s for half the rate of a bare process pool.
The baseline took 48 to 71 s. It ran nearly all image jobs first, limited by the disk, and only then the patch jobs,
limited by the CPU. Leaders refused reports, which workers then sent again.

## Method and noise

Runs are on an otherwise idle 32-core machine. They vary more than most changes gain, for three reasons:

- The host withheld between 2 and 456 CPU-seconds per run ("steal" below).
- The disk writes 1.2 to 1.6 GB/s for about 12 GB, then 420 MB/s (`dd`, direct, ten files of 2 GB). The runs of 38 s never
  fell to the lower rate. Many slower ones spent 10 to 15 s at it, with half of the cores idle.
- The first run on a fresh machine has up to twice the system time, probably from first touches of memory.

## Rooflines

CPU is from the bare pool, in µs per job of the campaign, unless noted. Time at the limit is calculated from the cost, on 32 cores
or on the named resource. The pool's costs and the system's seconds are medians of three runs at `1c3faa4`. Shares of samples,
sealing's cost and the byte counts are from the earlier runs below.

| Stage | Cost | Time at the limit | In the system |
| --- | --- | --- | --- |
| Planning | 0.029 µs | 0.3 s on one core | 0.7 s, and 1.4 s to submit |
| Leasing | 1,184 blocks; expanding them costs 3.2 µs | 1.2 s | About 13% of worker samples; several workers expand each block |
| Pipeline | 4.4 µs for images, 13.8 µs for patches | 6.5 s | 31% of worker samples |
| Hashing | 5.4 µs, mostly call overhead | 1.9 s | 14% of worker samples, input checks included |
| Pack replication | 4.3 GB, twice | 5.7 s at 1.5 GB/s | Not timed alone; stores use 235 CPU-seconds for all their work, or 7.3 s |
| Row replication | 2.3 GB, three times | 4.6 s at 1.5 GB/s | The busiest leader uses 0.4 cores |
| Sealing | 0.74 µs (measured alone); 1.9 GB, twice | 2.5 s at 1.5 GB/s | 5% of store samples |
| Reading a patch's inputs | 0.19 µs, unverified | 0.1 s | Verification has 4% of worker samples |
| Handoff | 2.2 GB, written twice; about 0.5 GB on the busiest link | 4 s at 1 Gbit/s | The busiest emulator uses 0.11 cores |
| Catalog writing | 5.6 µs, or 1.0 ms per leaf | 2.0 s | 7% of worker samples |
| Export | 2.1 GB, of which about a third crosses two links | About 3 s, an estimate | 18.8 s, in one process; not optimised |
| `verify` | Hashes 2.1 GB and expands every shard | About 1.5 s, an estimate | 5.1 s |

Two totals rule out 28 s. The disk needs about 32 s for 23 GB. The nodes use 800 CPU-seconds where the pool uses 380, which is
25 s of all cores, besides 4 s of planning, submission and publication. A faster pipeline would lower the ratio, since the pool gains more.

The profiles are py-spy samples at a quarter of the size, on a busy machine. A store has no peak: 22% of its samples are in the
event loop and socket reads, 23% in thread hand-overs, 13% in fsync, 8% in file reads and writes, and 7% in TLS.

## Changes

Each figure is one run. Steal, in CPU-seconds, is in parentheses where it exceeds 100.

| Change | Without, s | With, s | Decision |
| --- | --- | --- | --- |
| No repeated reports, page release and allocator settings, together | 70.6 (123, first run) | 44.1 | The first was not measured alone |
| Allocator settings | 67.9 (431) | 66.4 (456) | Kept for memory: stores fell from 1,417 to 485 MB, workers from 912 to 452 MB |
| Releasing cached pages | 45.4, 50.2 (111), 46.2 (137), 41.8 | 44.1, 50.5, 66.4 (456), 49.3 (144) | No gain here, and over 10 GB of extra reads. Kept only on a microbenchmark on a busy machine: 1,346 to 1,957 against 785 to 1,212 MB/s |
| 16 concurrent seals per store instead of 4 | 48.5 (first run) | 45.1 | Kept |
| At most 32,768 unreported jobs per worker | 45.1 | 38.3 | Kept. The stages overlap, no report is refused, and leaders fell from 1,017 to 322 MB |
| That limit at 98,304 | | 50.5, and 38.4 to 50.2 with other changes | Rejected: leaders use twice the memory |
| That limit at 16,384 | 49.3 (144, first run) | 44.0 | Within the noise; worth repeating |
| Adding 20 µs to the durations that size leases | 50.7 (first run), 44.3 | 38.5, 48.3 | Kept as the truer estimate; the gain is within the noise |
| A switch interval of 5 ms instead of 0.2 ms | 38.3 | 39.7 | Rejected |
| Pinning each worker to a core | 38.3, 55.6 | 47.5, 49.3 (144) | Up to 14% less worker CPU, but no shorter. Kept for [slot utilisation](slot-utilisation.md) |
| `map` instead of a comprehension in `hash_ranges` | 0.64 µs per value | 0.66 µs | Rejected |

The comparison after these changes is in [baseline.md](baseline.md): a median of 44.9 s against 47.8 s. That is worse than the 38 s of the best
runs above. In the last seven runs, stores used 260 to 310 CPU-seconds instead of about 220, and in six of them under a third of the
jobs were accepted until the image stage ended, so that the disk held about 23 GB instead of 15 GB. Those runs are the first with pinning and
with the transfer window of `d310eba`. One unpinned run behaved the same, which points to the window. It was not bisected.

## Stalled acceptance

A trace of every handoff reply showed the cause. On busy hosts the median reply takes 0.3 to 0.5 s in the first 15 s, with nearly
idle links. The window took that for a queue and stayed near 1 MB. Handoffs were then slow, which also keeps the frontier window
small. Little was accepted, so little was deleted, and the disk fell to 420 MB/s with two thirds of the cores idle.

These runs skip export and verification. Steal is in parentheses as above. The two groups ran on different hosts.

| Variant | Makespan, s | Peak disk, GB |
| --- | --- | --- |
| Unchanged | 49.6, 43.7 | 23.2, 20.7 |
| No page release | 59.4 (first run), 39.5 | 17.8, 21.6 |
| No page release, and the sender's service time subtracted from latencies | 36.5 | 18.8 |
| The target latency from before `d310eba` | 37.4 | 18.6 |
| Second group: that target for small windows only (kept) | 57.6 (164), 36.7 | 22.6, 19.7 |
| The same, with a minimum frontier window of 30 MB instead of 4 MB | 44.2 (158, first run), 44.4 (107), 35.8 | 16.8, 18.3, 15.3 |
| The same, with the default garbage collection threshold | 44.3 | 19.2 |

I had suspected slow reads at the sender, but its median service time was only about 30 ms. The old target costs retransmissions on
real links, so the chosen one equals it at 1 MB and is unchanged at 16 MiB. A fixed 30 MB is 15 s of a 16 Mbit/s link, so the frontier
window is now at least what the link delivered in the last 2 s. `edge.toml` took 73.1, 73.6 and 86.5 s with that rule, and 73.0,
73.5 and 88.3 s without, alternately on a shared machine.

Verified runs with that rule took 47.4 (190), 52.3 and 50.5 s, against 81.4 (281, first run), 48.5 and 56.1 (112) for the baseline.
Peak disk use fell to 16 to 19 GB, but the makespan did not. The 52.3 s run had little steal, and its progress slowed from 22 s on,
as when the disk is throttled. Disk rates were not recorded there, and the final frontier rule was not timed by itself.

At `1c3faa4`, runs took 44.5, 49.3 and 38.8 s, against 65.2 (first run), 46.7 and 45.7 s for the baseline. Runs of `edge.toml`
lay between them, which may have let the disk return to its higher rate.

At `a401e85`, they took 38.3, 41.7 and 33.7 s. The bare pool was 32% faster than before too, so this shows a quieter host,
not a faster system. The share of the pool's rate fell from 33% to 29%.

## Tunings that had shown no gain

| Tuning | Measured by itself | Decision |
| --- | --- | --- |
| Page release | No gain on a warm machine, where it adds 500 MB/s of reads. First runs on fresh machines took 44 to 51 s with it and 59 to 71 s without, at different commits | Kept, on that weak evidence |
| Garbage collection threshold | Workers used 55, 52 and 54 CPU-seconds with it, and 58, 54 and 56 without | Kept |
| Lease reserve of 2 s instead of 0.5 s | 799 to 912 speculative slot-seconds instead of 2,455 to 3,459, beside 489,000 useful ones | Kept |

The last two ran alternately with 4 s jobs on three workers of 5,000 slots, and all three leaders killed once. Neither changed the makespan.

[The leader's CPU](leader-cpu.md) covers the registry by itself.

## Rubin's first year

`rubin-year-one.toml` took 124 s and 39.4 GB of disk before the changes for 1,000 machines and for operators, and 140.5 s and
42 GB at `1c3faa4`. At `a401e85` it took 109.0 s with no change aimed at it, so the host's load probably explains the differences.
Each is one run.
