# Decoding a year's plan and expanding a shard

## Problem

A thousand workers and every `trace` or `jobs why` decode the 27 MB plan, and every worker with a lease in a shard
expands it. All figures are for `scenarios/year.toml` on one core of a 32-core machine at load averages of 20 to 30,
where equal runs differ by up to a factor of two.

## Start-up

The guess was that decompression dominated. It was the smaller part: decoding took 0.14 to 0.23 s, and the first
expansion 0.20 to 0.41 s, most of it to compute and sort 2.2 million boresights for a spatial index.

| Change | Before | After |
| --- | ---: | ---: |
| No index: compare the int32 dec and ra columns with a box on each query. First expansion | 0.20-0.41 s | 0.10-0.13 s |
| Pointings used in place; deltas in the narrowest type, and omitted if constant. Decoding | 0.14-0.23 s | 0.06-0.22 s |
| Both. Peak resident memory | 235 MB | 145 MB |

Most of the remaining decoding time is the first write to 50 MB of ids, times and patches. Lazy columns were not
built, because a worker needs all of them for its first leases. Table rows are lazy: chunks of 32 rows cost 25 µs per
row read and 5.2 bytes per value on an OpSim table of 11 columns. At that rate 45 columns of a year would be 500 MB
per worker, so the planner refuses more than 20 million values and names `keep_columns`.

## Expansion

Candidates were the images within 2.6 detector radii of a shard, the worst case for a bounding box. A deep shard is
only 2.8 radii wide, so most candidates were projected and discarded. The bound is now one radius across each edge,
and loose only along it. Within about 5.5 degrees of a pole the old bound remains. The same change made the
half-space test a matrix product and the overlap keys 32 bits; the three were measured together.

| Expanded | Images | Candidates before | After | CPU before | After |
| --- | ---: | ---: | ---: | ---: | ---: |
| Median shard | 76,661 | 127,036 | 81,954 | 61-91 ms | 54-74 ms |
| Deepest shard | 504,521 | 1,604,301 | 586,528 | 449-659 ms | 264-349 ms |
| Largest image block | 77,481 | 698,569 | 113,448 | 158-252 ms | 68-92 ms |

The deepest shard's peak allocation fell from 60 to 38 MB. A missed candidate fails the block's count check. It passed
for all 7,251 shards of the year, and for 1,336 shards of 137 random plans with detectors of 0.003 to 10 degrees.

Finding the jobs of one exposure no longer expands their blocks: see [job-numbers.md](job-numbers.md).
