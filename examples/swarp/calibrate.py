"""The image job: scales a raw image to the zero point, subtracts its background and warps it to the grid."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
from astropy.io import fits

EXCLUDE_EXIT_CODE = 3


def calibrate_image(raw_path, parameters):
    """Write warp.fits and warp.weight.fits."""
    pixels, header = fits.getdata(raw_path, header=True)
    if "MAGZP" not in header:
        print("the image has no photometric zero point (MAGZP)")
        sys.exit(EXCLUDE_EXIT_CODE)
    scale = 10 ** (0.4 * (parameters["zero_point"] - header["MAGZP"]))
    inverse_variance = np.isfinite(pixels) / (scale * header["SKYSIG"]) ** 2
    fits.writeto("scaled.fits", np.nan_to_num(pixels) * scale, header)
    fits.writeto("scaled.weight.fits", inverse_variance.astype(np.float32), header)
    options = {
        "CENTER_TYPE": "MANUAL",
        "CENTER": f"{parameters['ra']:f},{parameters['dec']:f}",
        "PIXELSCALE_TYPE": "MANUAL",
        "PIXEL_SCALE": f"{parameters['pixel_scale']:f}",
        "BACK_SIZE": "32",
        "WEIGHT_TYPE": "MAP_WEIGHT",
        "RESCALE_WEIGHTS": "N",
        "COMBINE": "N",
        "NTHREADS": "1",
    }
    arguments = [argument for key, value in options.items() for argument in (f"-{key}", value)]
    subprocess.run(["SWarp", "scaled.fits", *arguments], check=True)
    Path("scaled.resamp.fits").rename("warp.fits")
    Path("scaled.resamp.weight.fits").rename("warp.weight.fits")


if __name__ == "__main__":
    job = json.loads(Path(sys.argv[1]).read_text())
    calibrate_image(Path(job["external_inputs"]["raw"]), job["parameters"])
