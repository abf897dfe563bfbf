# Finding an exposure's job numbers

## Problem

A job's number is its rank in its block, in sky order. `jobs exclude` needs these numbers, and found them by expanding
each block. An exposure of the year's deepest field lies in 149 blocks with 6.9M jobs, and every expansion tested the
same 48,000 exposures. `jobs why` bounded that work instead: with every block partly done, it resolved 10 of the 189
detectors and reported the others as `mixed`.

`trace` was wrongly suspected. It names images by exposure and detector, and expands nothing. A store finds one row in
the field's largest manifest, of 77,481 jobs, in 4 to 6 ms.

All figures are for `scenarios/year.toml` on four cores of a shared 32-core machine, at load averages of 11 to 62. Equal
runs differ by up to a factor of two.

## Options

Single runs, without decoding the plan. The 50 random exposures touch 1,113 blocks with 24.6M jobs.

| Method | Deepest exposure | 50 exposures |
| --- | ---: | ---: |
| Expand each block | 14.9, 16.1 s | 21.8, 26.9 s |
| Expand neighbouring blocks in one pass over a coarser cell | 3.4 s | 15.1 s |
| The same, with memoized classification, and four processes for the 50 | 2.6 s | 9.1 s |
| Count ranks from estimated boxes | 0.75 s | 11.9 s |
| The same, projecting an undecided image only if its centre is in a reader's shard; cores oversubscribed | 1.6 s | 11.0 s |
| The same, with a branchless search of the bins, and four processes for the 50 (**chosen**) | 0.59 s | 4.0 s |

Merely projecting and grouping the field's 9.1M images took 0.72 s on the idle machine, and 0.80 to 2.7 s on four
threads. That is the floor of any exact pass, so the two merged-pass variants were dropped.

A rank needs no sort, only each image's block and its side of each given image. Sixteen points per exposure give every
corner by interpolation, within a few arcseconds. An image is counted from that estimate only if the whole tolerance
interval gives one answer. The others are projected as in expansion, so plans and job numbers are unchanged (R1).

## Result

Three alternating runs of the operations in `benchmarks/planning.py`, which include decoding:

| Operation | Before | After |
| --- | ---: | ---: |
| All jobs of a typical exposure | 0.39, 0.56, 0.40 s | 0.24, 0.22, 0.29 s |
| All jobs of an exposure in the deepest field | 20.6, 16.0, 15.6 s | 0.64, 0.90, 0.87 s |
| 50 scattered exposures | 26.5, 21.9, 19.9 s | 4.1, 6.0, 4.8 s |
| Peak memory of the parent process for those 50 | 221 MB | 365 MB |

`jobs why` now resolves every detector. In its worst case that takes 0.54 s, where the partial answer took 0.19 s.
Near a pole, across a face's border and for very wide cameras there are no estimates, and every candidate is projected.

## Removing the estimates

The commit "Count job numbers with exact geometry, and share one process setup" projected every candidate, which saved about 190 lines.
Three alternating runs of `python -m benchmarks.planning scenarios/year.toml` on an idle eight-core virtual machine:

| Operation | With estimates | Without |
| --- | ---: | ---: |
| All jobs of a typical exposure | 0.27, 0.17, 0.26 s | 0.53, 0.39, 0.62 s |
| All jobs of an exposure in the deepest field | 0.59, 0.49, 0.80 s | 2.94, 2.97, 3.56 s |
| 50 scattered exposures | 4.2, 3.4, 3.6 s | 6.5, 6.0, 6.7 s |

`jobs why --exposure` already has a median of 0.78 s under load, against a target of 1 s. Even ordinary sky would miss that, so the next commit restored the estimates.

## A tolerance that was too small

The first version agreed with expansion on the year, yet gave a wrong number on the eighth random plan. Inside a polar
cap, the exact projection adds 0.54 arcseconds of padding even far from the cap's boundary. With Rubin's camera, slack
in the interpolation bound hid the omission. The check of each block's total did not notice, since only the order
was wrong. A test now compares estimates with exact boxes for four camera sizes.

After the fix, the largest error over 3,000 random cameras and pointings was 74% of the tolerance. Job numbers equalled
those of expansion on 213 random plans. For 300,000 random images of the year, the totals of all 26,470 blocks were
right, as were the 17,066 numbers in the 1,500 blocks that were also expanded.

## Independent comparison

A review expanded every block of each plan below, and compared blocks and job numbers for random images and for whole
exposures nearest to the poles and to RA 0 and 180. None differed.

| Plan | Images | Numbers compared |
| --- | ---: | ---: |
| Rubin OpSim baseline v2.0, first year, with and without `readable_at` | 40.9M | 1.0M each |
| High Cadence Transient Survey with DECam, with and without `readable_at` | 95,587 | 192,031 each |
| The same pointings with Rubin's camera and `readable_at` | 296,163 | 594,335 |
| Rubin Data Preview 1 sample, and ten ObsCore plates | 6,801 | 14,236 |
| 135 random plans with scaled, off-centre and one-detector cameras, also at poles and face vertices | Up to about 10,000 each | 1.6M |

One random plan was never built. With 9,885 exposures of one 0.03 by 8 degree detector on the north pole, planning had
reached 31 GB when it was stopped. Such an image is subdivided into tens of thousands of quadrilaterals, and a chunk's
size counts images and patches, not quadrilaterals. This is not fixed.
