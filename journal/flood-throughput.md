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

CPU is from the bare pool, in µs per job of the campaign, unless noted. Time is that on 32 cores, or on the named resource.

| Stage | Cost | Time at the limit | In the system |
| --- | --- | --- | --- |
| Planning | Projects every image once | Not derived | 0.6 s, and 1.4 s to submit |
| Leasing | 1,184 blocks; expanding them costs 4.2 µs | 1.5 s | About 13% of worker samples; several workers expand each block |
| Pipeline | 4.2 µs for images, 15.3 µs for patches | 7.0 s | 31% of worker samples |
| Hashing | 4.8 µs, mostly call overhead | 1.7 s | 14% of worker samples, input checks included |
| Pack replication | 4.3 GB, twice | 5.7 s at 1.5 GB/s | |
| Row replication | 2.3 GB, three times | 4.6 s at 1.5 GB/s | The busiest leader uses 0.4 cores |
| Sealing | 0.74 µs (measured alone); 1.9 GB, twice | 2.5 s at 1.5 GB/s | 5% of store samples |
| Reading a patch's inputs | 0.2 µs, unverified | 0.1 s | Verification has 4% of worker samples |
| Handoff | 2.2 GB, written twice; about 0.5 GB on the busiest link | 4 s at 1 Gbit/s | The busiest emulator uses 0.15 cores |
| Catalog writing | 4.8 µs, or 0.8 ms per leaf | 1.7 s | 7% of worker samples |
| Export | 2.1 GB, of which about a third crosses two links | About 3 s | 19 s, in one process; not optimised |
| `verify` | Hashes 2.1 GB and expands every shard | About 1.5 s | 4.1 s |

Two totals rule out 28 s. The disk needs about 32 s for 23 GB. The nodes use 900 CPU-seconds where the pool uses 370, which is
28 s of all cores, besides 4.5 s of submission and publication. A faster pipeline would lower the ratio, since the pool gains more.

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

The final comparison is in [baseline.md](baseline.md): a median of 44.9 s against 47.8 s. That is worse than the 38 s of the best
runs above. In the last seven runs, stores used 260 to 310 CPU-seconds instead of about 220, and in six of them under a third of the
jobs were accepted until the image stage ended, so that the disk held about 23 GB instead of 15 GB. Those runs are the first with pinning and
with the transfer window of `d310eba`. One unpinned run behaved the same, which points to the window. It was not bisected.

## The registry's falling rate

Over 200M rows the rate fell from 2.00M rows/s in the first tenth to 1.25M in the last, for a mean of 1.50M. I guessed at the
checkpoint planner, which visited every unaccepted block every 20 ms, and made its interval proportional to their number.
That gave 2.01M, 1.51M and a mean of 1.77M. The first run also had page release off, so the gain is not isolated, and most of the
decline remains. Site reports, compaction and the unaccepted limit also visit every block or entry, and are the next suspects.

## Several Raft groups against offloading

Neither was built. In `flood.toml` one process is not the limit: the busiest registry node uses 18 to 19 CPU-seconds in 42 to 53 s.
With all 24 workers at one site, all nine registry nodes together use 1.4 to 1.7 cores.

It is the limit in `benchmarks.registry`, where the leader uses 0.98 cores at 1.77M rows/s and followers 0.42. That is 354,000
jobs/s at one site. Reports of 4,096 jobs, which is nearer to what busy workers send, reach 4.5M rows/s without sealing.
[Sending rows around the leader](row-replication.md) was the only offload measured.
