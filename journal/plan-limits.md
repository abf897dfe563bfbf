# Limits of planning

Times are single runs on a busy 32-core machine, under a 6 GB address space limit.

## Long detectors on a pole

10,000 such exposures took over 30 GB. Projection quartered each inaccurate quadrilateral, so a strip was divided across its
width as often as along its length.

| Design | 10 x 0.001 degrees | 10 x 0.1 degrees |
| --- | --- | --- |
| Shrink a chunk that exceeds a million quadrilaterals | 556 MB, stopped after 40 s | 555 MB, stopped after 40 s |
| Also halve only the long side, above an aspect ratio of 3 | 90 MB, 1.7 s | 165 MB, 6.4 s |

The first changes no result, and applies to every plan. The second can change which near misses are inputs, so a plan stores the
ratio, and format 2 has an infinite one. Three plans written by a5ad806, two with strips, expand to the same digests in both builds.

## Size limits

Patches are counted during the scan, because the covered area is unknown before it. Refusing 2,000 exposures at order 13 took
14.6 s and 2.7 GB, and 10.7 s and 1.5 GB with 32-bit patches.

A limit on shards was not enough. With 51,395 shards under one exposure, the first assignment listed every pair of a block's
readers, and was stopped after 40 s at 3 GB. With a chain for blocks of more than 16 readers, it takes 3.2 s and 137 MB.

The year plans in 22.4, 19.7 and 17.6 s, against 24.3, 19.8 and 19.5 s at a5ad806 (alternating runs).
