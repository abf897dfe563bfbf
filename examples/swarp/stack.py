"""The patch job: stacks the images around a patch with SWarp, and measures them with Source Extractor."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
from astropy.io import fits
from astropy.table import Table
from astropy.wcs import WCS

EXCLUDE_EXIT_CODE = 3
APERTURE_RADIUS_PIXELS = 4
OVERLAP_PIXELS = 4  # Neighbours both return these objects, so that publication can compare them.
ZERO_POINTS_PATH = Path(__file__).with_name("zero_points.json")  # Corrections in magnitudes, by exposure id.

# Neither tool may estimate the background or the noise, which would differ between neighbouring patches.
SWARP_OPTIONS = """
    -RESAMPLE N -SUBTRACT_BACK N -COMBINE_TYPE WEIGHTED -WEIGHT_TYPE MAP_WEIGHT -RESCALE_WEIGHTS N -NTHREADS 1
"""
# Deblending, cleaning and masking are off, because their results depend on the rest of the image.
EXTRACTOR_OPTIONS = """
    -BACK_TYPE MANUAL -BACK_VALUE 0 -DEBLEND_MINCONT 1 -CLEAN N -MASK_TYPE NONE -INTERP_TYPE NONE
    -WEIGHT_TYPE MAP_WEIGHT -WEIGHT_IMAGE coadd.weight.fits -RESCALE_WEIGHTS N -WEIGHT_GAIN N
    -DETECT_THRESH 3 -ANALYSIS_THRESH 3 -FILTER N -PHOT_APERTURES 8
    -PARAMETERS_NAME columns.txt -CATALOG_TYPE ASCII_VOTABLE -CATALOG_NAME sources.xml
"""
# `ra` and `dec` decide which patch keeps an object, so they are those of its peak pixel. A centroid would
# differ between two patches for an object that extends beyond the margin.
COLUMNS = {
    "ALPHAPEAK_J2000": "ra",
    "DELTAPEAK_J2000": "dec",
    "ALPHAWIN_J2000": "centroid_ra",
    "DELTAWIN_J2000": "centroid_dec",
    "FLUX_MAX": "peak_flux",
    "MAG_APER": "mag",
    "MAGERR_APER": "mag_error",
    "FLAGS": "flags",
}


def write_coadd_header(image_path, corners, margin_pixels):
    """Make SWarp stack the box around `corners`, on the pixel grid of the warped image at `image_path`."""
    grid = WCS(fits.getheader(image_path))
    pixels = grid.wcs_world2pix(corners, 0).round().astype(int)
    grid.wcs.crpix += margin_pixels - pixels.min(axis=0)
    width, height = np.ptp(pixels, axis=0) + 2 * margin_pixels + 1
    header = fits.Header({"NAXIS": 2, "NAXIS1": width, "NAXIS2": height}) + grid.to_header()
    header.totextfile("coadd.head", endcard=True)


def measure_images(list_path, parameters, flux_scales=(1.0,)):
    """Write coadd.fits and catalog.ecsv."""
    scale_options = ["-FSCALE_KEYWORD", "NONE", "-FSCALE_DEFAULT", ",".join(map(str, flux_scales))]
    subprocess.run(["SWarp", f"@{list_path}", *SWARP_OPTIONS.split(), *scale_options], check=True)
    Path("columns.txt").write_text("\n".join(COLUMNS))
    options = [*EXTRACTOR_OPTIONS.split(), "-MAG_ZEROPOINT", f"{parameters['zero_point']:f}"]
    subprocess.run(["source-extractor", "coadd.fits", *options], check=True)
    catalog = Table.read("sources.xml", table_id=0, use_names_over_ids=True)
    catalog.rename_columns(list(COLUMNS), list(COLUMNS.values()))
    catalog.write("catalog.ecsv")


def trim_catalog(corners):
    """Remove the objects far outside the patch, where the stack lacks images and its edge cuts stars."""
    catalog, grid = Table.read("catalog.ecsv"), WCS(fits.getheader("coadd.fits"))
    if len(catalog):
        vertices = grid.wcs_world2pix(corners, 0) @ [1, 1j]
        objects = np.transpose(grid.wcs_world2pix(catalog["ra"], catalog["dec"], 0)) @ [1, 1j]
        edges = np.roll(vertices, -1) - vertices
        distances = ((objects[:, None] - vertices) * np.abs(edges) / edges).imag  # Negative inside.
        catalog[(distances < OVERLAP_PIXELS).all(axis=1)].write("catalog.ecsv", overwrite=True)


def measure_forced_sources(inputs, flux_scales):
    """Write forced_source.ecsv: the aperture flux of each object in each image that covers it."""
    catalog, rows, radius = Table.read("catalog.ecsv"), [], APERTURE_RADIUS_PIXELS
    aperture = np.hypot(*np.mgrid[-radius : radius + 1, -radius : radius + 1]) <= radius
    for image, scale in zip(inputs, flux_scales, strict=True):
        pixels, header = fits.getdata(image["paths"]["image"], header=True)
        weights = fits.getdata(image["paths"]["weight"])
        centers = np.rint(WCS(header).wcs_world2pix(catalog["ra"], catalog["dec"], 0)).astype(int).T
        for index, (x, y) in enumerate(centers):
            box = np.s_[y - radius : y + radius + 1, x - radius : x + radius + 1]
            if min(x, y) >= radius and np.count_nonzero(weights[box]) == aperture.size:
                rows.append((index, image["exposure_id"], scale * pixels[box][aperture].sum()))
    names, types = ("catalog_row", "exposure_id", "flux"), (int, str, float)
    Table(rows=rows or None, names=names, dtype=types).write("forced_source.ecsv")


if __name__ == "__main__":
    job = json.loads(Path(sys.argv[1]).read_text())
    if not job["inputs"]:
        print("every image of the patch is excluded")
        sys.exit(EXCLUDE_EXIT_CODE)
    parameters = job["parameters"]
    write_coadd_header(job["inputs"][0]["paths"]["image"], job["corners"], parameters["margin_pixels"])
    corrections = json.loads(ZERO_POINTS_PATH.read_text())
    flux_scales = [10 ** (-0.4 * corrections.get(image["exposure_id"], 0)) for image in job["inputs"]]
    measure_images(sys.argv[2], parameters, flux_scales)
    trim_catalog(job["corners"])
    measure_forced_sources(job["inputs"], flux_scales)
