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
