"""Short plain functions with the imports of a typical pipeline."""

import time

import numpy as np
import pyarrow as pa
from astropy.io import fits
from astropy.stats import sigma_clip

import skyledger


def calibrate_image(job: skyledger.ImageJob) -> dict[str, bytes]:
    time.sleep(0.1)
    pixels = sigma_clip(np.full((8, 8), job.detector, np.float32)).filled(0)
    return {"image": fits.PrimaryHDU(pixels).data.tobytes()}


def stack_patch(job: skyledger.PatchJob) -> dict[str, pa.Table]:
    time.sleep(0.1)
    flux = sum(float(np.frombuffer(image.read("image"), np.float32).sum()) for image in job.inputs)
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "flux": [flux]})}
