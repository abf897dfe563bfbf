# Photometry in the synthetic pipeline

## Problem

Fluxes measured on a stack of 8 x 8 pixel images must be unbiased, with correct errors, at depths from a few images to
thousands. Each image is an input of about ten patches, so resampling must cost under a microsecond per input.

## Design

Each pixel is added to the nearest bin of a grid that is about four times finer. That rounding widens the PSF and adds
noise in proportion to the flux. Both have closed forms if the rounding errors are independent, and the fit includes
them. Interpolation was not tried.

## Making the rounding errors independent

About 2,900 stars at depth 50, in five fields that include both poles and RA 0. Every exposure has the same pointing
and no rotation, as in a real table of repeated fields. The pull is the standard deviation of
(flux - true flux) / flux_error, and should be 1.

| Bins per pixel | Seeded dither | Mean flux / true flux | Pull |
| --- | --- | --- | --- |
| 4.21 | none | 1.0088 | 5.32 |
| 4 | shift | within 0.005 of 1 | 0.83 (300 stars) |
| 4 | shift and rotation | 1.0003 | 0.91 |
| 4.21 | shift | 1.0005 | 1.03 |
| **4.21** | **shift and rotation** | 1.0003 | 0.98 |

Without a dither every exposure repeats the same error, so depth does not reduce it. With exactly four bins per pixel,
all pixels of an unrotated image move by the same amount, the errors cancel across the PSF, and the reported error is
too large. The first guess, that a rotation dither alone would remove this, was half right. The correlation of two
rounding errors a fraction f of a bin apart is 1 - 6f(1 - f), which is 0 at f = 0.21.

| Depth, with random pointings | 4 | 16 | 256 | 2,048 |
| --- | --- | --- | --- | --- |
| Scatter x sqrt(depth) | 119 | 121 | 125 | 126 |
| Pull | 0.95 | 0.98 | 1.01 | 1.02 |

A published release of 472,500 images across RA 0 had 4,443 injected rows, a mean ratio of 1.001 and a pull of 0.97.

## Cost

On a loaded AMD EPYC virtual machine, rendering and calibrating took 2.8 to 4.0 µs per image in batches of 4,096. A
patch with 1,900 inputs and 100 rows took 0.9 to 1.6 ms. Accumulating 65,536 pixels with two `bincount` calls, for sums
and counts, took 275 µs. One `add.at` that carries the count in the high bits of the sum took 127 µs, but the gain for
a whole patch was smaller than the variation between runs.
