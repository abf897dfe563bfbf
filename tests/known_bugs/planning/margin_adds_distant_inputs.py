#!/usr/bin/env python
"""IN3, PI3: with `input_margin_arcsec`, an image is an input of patches up to 1.41 margins from its corners.

The promise allows the margin and one more arcminute. The distances come from hpgeom and astropy.
"""

import hpgeom
import numpy as np
from astropy.coordinates import SkyCoord
from astropy.wcs import WCS
from support import publish_images, run_check

RA, DEC, HALF_SIDE_DEG = 150.0, -27.1, 0.05
EXPECTED = "no input beyond the margin and 60 arcseconds"


def measure_distance_arcsec(patch):
    """Return a lower bound on the distance from the patch to the image."""
    projection = WCS({"NAXIS": 2, "CTYPE1": "RA---TAN", "CTYPE2": "DEC--TAN", "CRVAL1": RA, "CRVAL2": DEC})
    boundary = SkyCoord(*hpgeom.boundaries(512, patch, step=256), unit="deg")
    offsets = np.array(projection.all_world2pix(boundary.ra.deg, boundary.dec.deg, 1))
    nearest = SkyCoord(*projection.all_pix2world(*offsets.clip(-HALF_SIDE_DEG, HALF_SIDE_DEG), 1), unit="deg")
    return (
        boundary.separation(nearest).arcsec.min() - 2
    )  # The boundary's samples are under 2 arcseconds apart.


def build_margin_case(directory, is_control):
    margin = 0 if is_control else 1200
    (directory / "visits.csv").write_text(f"id,ra,dec\n1,{RA},{DEC}\n")

    def describe_inputs():
        [image] = publish_images(directory, "visits.csv", sections=f"[sky]\ninput_margin_arcsec = {margin}")
        excesses = np.array([measure_distance_arcsec(patch) for patch in image["patches"]]) - margin
        if excesses.max() < 60:
            return EXPECTED
        return f"{(excesses >= 60).sum()} of {len(excesses)} patches, up to {excesses.max():.0f} arcseconds beyond the margin"

    return EXPECTED, describe_inputs


run_check([build_margin_case], allow_refusal=False)
