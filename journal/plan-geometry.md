# Reproducible geometry

## Problem

The year has about three billion image-to-patch edges, so workers derive them. R1 requires the same result on
every CPU. An overlap must never be missed, and a near miss must be within one arcminute.

## Options

Only the last was built. The others were rejected on estimates.

| Option | Assessment |
| --- | --- |
| A library's polygon query per image | Calls libm, and needs a Python call per image |
| Sample points in a padded image | To hit every clipped patch corner with under 1 arcminute of padding takes about 1,600 points per image |
| Separating-axis test of image against patch on the sphere | Patch edges are curved, so the error grows with patch size, which the user chooses |
| Project the image to HEALPix face coordinates and rasterise | Patches are exact squares at every order. The error depends only on the image, which can be subdivided |

## Design

- The plan stores each pointing as three 32-bit angles. Sine, cosine and arctangent are polynomials, so expansion
  uses only integer operations, comparisons and elementwise IEEE arithmetic.
- Each projected quadrilateral is padded by a bound on its own error, and subdivided if that exceeds 12 arcseconds.
  This one mechanism covers the poles, the boundary of the polar caps and large detectors.
- An image's readers are the shards that its bounding box in face coordinates intersects. That is exact along a
  border and a superset at a vertex, where the three-shard blocks merge into the four-shard one. No separate
  merging step was needed: the year has 5.1 blocks per shard.
- The plan stores each block's job count and the list of patches. Expansion fails if it disagrees with either.

## Checks

- A one-off random search built 189 plans around both poles, RA 0, face vertices and a cap boundary, with detectors
  of 0.01 to 10 degrees. Against cdshealpix at 2,000 points per edge, none of 28,350 images missed a patch. Of 540,388
  edges, 2.4% were near misses, the farthest at 26 arcseconds. The analytic bound is 53.
- That search reduced the candidate filter's margin to its analytic minimum of 2.3 detector radii, and no block lost
  a job. The code uses 2.6.
- The expansion digest is the same with numpy's SIMD dispatch disabled, and with other chunk sizes. A test pins it.
  It has been run only on x86-64.

## Cost

Subdivision is the slow case. Single runs of `expand_shard` on the year's plan, with an empty cache:

| Shard | Images | Time | Peak RSS of the process |
| --- | ---: | ---: | ---: |
| Mean of 20 random shards | about 76,000 | 0.12 s | |
| Deepest (121,237 inputs in one patch) | 472,001 | 0.46 s | 225 MB |
| On the cap boundary | 74,703 | 0.39 s | |
| At the south pole | 75,608 | 1.13 s | 360 MB |

The last two kinds are a small part of the sky, so they have no specialised code.
