# Planning speed

## Problem

Planning counts towards the makespan, and needs the exact job count of every block, so it visits every image.
Figures are single runs of `build_plan` for the flood scenario (11.3M images) on a 32-core AMD EPYC virtual machine
with other load. Differences under about 15% are noise.

## Threads or processes

The first guess was that threads would scale, because numpy releases the interpreter lock. They were slower than
one core: an array operation lasts tens of microseconds, and each can end in a context switch.

| Executor | Images per chunk | Time | Notes |
| --- | ---: | ---: | --- |
| 1 thread | 8,000 | 5.45 s | |
| 1 thread | 48,000 | 3.64 s | |
| 8 threads | 48,000 | 9.38 s | 166,000 context switches, 6.9 s of system time |
| 8 threads | 150,000 | 4.34 s | With malloc trimming disabled |
| 1 thread | 24,000 | 2.67 s | This row and those below include the first change in the next table |
| 8 processes | 24,000 | 1.18 s | |
| 16 processes | 24,000 | 1.07 s | |
| 32 processes | 24,000 | 1.23 s | |

The planner uses one process per 700,000 images, from 3 million images on. About 0.5 s of the remaining time is
the fork server's imports. Plain `fork` would avoid that, but the caller has other threads, whose locks a child would inherit.

## Single-core changes

| Change | Result |
| --- | --- |
| A hash table for labelling boxes (binary search was 15% of the profile), the camera's edge length in place of each image's (8%), and raised malloc thresholds; measured together | 3.64 s to 2.45 s |
| Contiguous operands in place of a broadcast with an inner axis of 189 | 2.55 s to 2.40 s of CPU |
| Smaller chunks, to stay in the CPU cache | Worse: 3.74, 2.67, 2.45 and 2.42 s for 12,000, 24,000, 48,000 and 96,000 images |

With glibc's default thresholds, one run with chunks of 32,000 took 556,000 page faults and 1.7 s of system time.
Runs with raised thresholds take about 14,000 faults.

The list of patches would need every image rasterised. Instead, a sample of two exposures per sky cell is rasterised
first, and the other images only where that left a patch uncovered.

## Expansion on a worker

One pass classifies all images near a shard and caches its interior, border and corner blocks. Median CPU time for
a block of the year's plan, with an empty cache:

| Requested block | Its jobs | Time | Also cached |
| --- | ---: | ---: | --- |
| Interior | 39,000 | 43 ms | Four borders and four corners |
| Border | 7,500 | 20 ms | Two corners |
| Corner | 1,500 | 15 ms | |

The largest cost of a small block is testing all 189 detectors of every nearby exposure against the shards' edges.
Testing only two diagonal shards cut a corner from 21 to 15 ms. Making exposures the inner axis was 2.5 times faster
in isolation, but within noise overall. Testing rafts before detectors has not been tried.

## Shard size on a link-bound campaign

Planned counts for the edge scenario; these are not timed runs. They predate the
[change to the first split](borders-and-shard-size.md#the-first-split), which lowered the 6,997 to 4,597.

| `shard_order` | Shards | Blocks | Images on the busiest link | Split of image jobs |
| --- | ---: | ---: | ---: | --- |
| 4 | 17 | 64 | 8,699 | 39.8 / 34.9 / 25.3 |
| 5 | 57 | 231 | 5,084 | 39.3 / 35.4 / 25.2 |
| absent | 107 | 531 | 6,997 | 40.0 / 35.3 / 24.6 |
| 6 | 186 | 821 | 5,950 | 40.7 / 34.7 / 24.7 |
| 7 | 669 | 3,058 | 6,076 | 40.4 / 34.8 / 24.8 |

Smaller shards were expected to load the links more. Input traffic shows no such trend, because it depends on where
the boundary between sites runs. Checkpoint traffic is not included here.

## The year: estimates in place of projections

Planning was 21 to 24 s of the 35 s before the year's first job. A block's count needs only each image's bounding cells, so two
filters now avoid the exact projection. Both give the same extents, and the plans of the year and of flood kept their SHA-256.

1. The [bounded estimates](job-numbers.md) decide an image whose whole tolerance lies in one box of cells.
2. A quadrilateral is not subdivided once its bounding cells are final.

I expected the first to suffice. A profile in one process then had half of the scan in the remaining projections: an image on a polar
cap's boundary or near the pole is subdivided for several levels. The two were timed on an idle machine only together.

Seconds to import, plan, encode, decode and assign blocks, alternating on an 8-core virtual machine:

| Scenario | Before | After |
| --- | --- | --- |
| `year.toml` | 21.5, 22.6, 24.5 | 13.9, 11.1, 14.0 |
| Its scan | 19.0, 19.4, 21.9 | 10.8, 8.9, 10.9 |
| `flood.toml` | 1.33, 1.31, 1.37 | 1.15, 1.12, 1.13 |

Encoding takes 0.1 s and decoding 0.05 s, so neither matters. The graph, the first split and sorting the exposures take up to 1 s each, on
one core. Estimating all images is about 11 CPU-seconds in the profile, so this design's floor on 8 cores is about 1.5 s, plus 3 s of serial steps.
Not tried: extents as arrays instead of a `Counter` of tuples, smaller tasks near the pole, and estimates within 16 degrees of it.
Jobs cannot start before the scan ends, because the shards, and so all block numbers, depend on every count.
