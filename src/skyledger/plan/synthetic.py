"""Generates the exposure table of `[exposures.synthetic]`."""

import math

import numpy as np

from skyledger.config.campaign import DeepField, SyntheticExposures
from skyledger.plan.arrays import FloatArray
from skyledger.plan.exposures import Exposures
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.sphere import compute_camera_axes, compute_dot_products, quantize_angles

_BAND_NAMES = ("u", "g", "r", "i", "z", "y")
_DITHER_RADIUS = math.radians(0.2)
_FIRST_MJD = 61_000.0
_CADENCE_DAYS = 1 / 2048  # 42 s. A power of two has constant deltas, which compress well.


def generate_exposures(config: SyntheticExposures) -> Exposures:
    random = np.random.default_rng(config.seed)
    ra_start, ra_stop = config.ra
    ra_width = ra_stop - ra_start if ra_start <= ra_stop else ra_stop - ra_start + 360
    ra = ra_start + ra_width * random.random(config.count)
    z_start, z_stop = np.sin(np.radians(config.dec))
    dec = np.degrees(np.arcsin(random.uniform(z_start, z_stop, config.count)))

    # Rounding the cumulative fractions keeps the total within `count`.
    fractions = np.cumsum([0.0, *(field.fraction for field in config.deep_fields)])
    offsets = np.rint(fractions * config.count).astype(np.int64)
    deep_indexes = random.choice(config.count, offsets[-1], replace=False)
    for field, start, stop in zip(config.deep_fields, offsets[:-1], offsets[1:], strict=True):
        indexes = deep_indexes[start:stop]
        ra[indexes], dec[indexes] = _generate_dithers(field, len(indexes), random)

    ids = np.arange(config.count, dtype=np.int64)
    return Exposures(
        ids=ids,
        ra=quantize_angles(ra),
        dec=quantize_angles(dec),
        rotation=quantize_angles(random.uniform(0, 360, config.count)),
        mjd=_FIRST_MJD + ids * _CADENCE_DAYS,
        band_codes=(ids % len(_BAND_NAMES)).astype(np.uint16),
        band_names=_BAND_NAMES,
    )


def _generate_dithers(
    field: DeepField, count: int, random: np.random.Generator
) -> tuple[FloatArray, FloatArray]:
    """Draw (ra, dec) uniformly from a disc around the field's centre."""
    radius = _DITHER_RADIUS * np.sqrt(random.random(count))
    angle = random.uniform(0, math.tau, count)
    offsets = np.array([radius * np.cos(angle), radius * np.sin(angle), np.ones(count)])
    axes = compute_camera_axes(*quantize_angles([[field.ra], [field.dec], [0.0]]))
    return convert_to_ra_dec(compute_dot_products(axes, offsets))
