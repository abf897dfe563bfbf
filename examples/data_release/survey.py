"""The seven stages of campaign.toml."""

import numpy as np
import photometry
import pyarrow as pa
from photometry import Image

import skyledger

BANDS = ("g", "r")
MATCH_RADIUS_DEG = 2 / 3600
MARGIN_PIXELS = 16  # Around a patch, so that it and its neighbour measure a star on their border alike.
BORDER_TOLERANCE_PIXELS = 2  # A patch's edges are not exactly straight.


def calibrate_detector(job: skyledger.ImageJob) -> dict:
    image = photometry.read_raw_image(job.external_inputs["raw"])
    ra, dec = photometry.detect_stars(image, job.parameters["threshold"])
    counts, counts_error = photometry.measure_fluxes(image, ra, dec)
    sources = pa.table({"ra": ra, "dec": dec, "counts": counts, "counts_error": counts_error})
    return {"source": sources, "stars": sources.filter(counts > 50 * counts_error)}


def summarize_exposure(job: skyledger.ExposureJob) -> dict:
    detectors = job.inputs["calibrate.stars"]
    stars = pa.concat_tables(detector.read_table() for detector in detectors)
    is_photometric = job.row["sky_condition"] == "photometric"
    visit = {"detector_count": len(detectors), "star_count": len(stars), "is_photometric": is_photometric}
    return {"stars": stars, "visit": pa.Table.from_pylist([visit])}


def fit_zero_points(job: skyledger.SurveyJob) -> dict:
    """Give each star one magnitude in all exposures of a band. Photometric exposures fix the scale."""
    rows = []
    for band in BANDS:
        exposures = [item for item in job.inputs["summarize.stars"] if item.band == band]
        zero_points = _solve_relative_zero_points([item.read_table() for item in exposures])
        is_photometric = [item.read_table("visit")["is_photometric"][0].as_py() for item in exposures]
        zero_points += job.parameters["photometric_zero_point"] - zero_points[is_photometric].mean()
        for item, zero_point in zip(exposures, zero_points, strict=True):
            rows.append({"exposure_id": item.exposure_id, "zero_point": zero_point})
    return {"zero_point": pa.Table.from_pylist(rows)}


def reprocess_detector(job: skyledger.ImageJob) -> dict:
    fit = job.inputs["fit.zero_point"][0].read_table().to_pydict()
    flux_per_count = photometry.compute_flux(fit["zero_point"][fit["exposure_id"].index(job.exposure_id)])
    raw = photometry.read_raw_image(job.external_inputs["raw"])
    image = Image(raw.pixels * flux_per_count, raw.variance * flux_per_count**2, raw.wcs)
    return {"image": image.encode_fits()}


def stack_band(job: skyledger.PatchBandJob) -> dict:
    """All patches share one pixel grid, so neighbours stack identical pixels."""
    center = job.parameters["grid_center"]
    corners = np.array(photometry.create_wcs(*center).world_to_pixel_values(*np.transpose(job.corners)))
    origin = np.floor(corners.min(axis=1)) - MARGIN_PIXELS
    width, height = (np.ceil(corners.max(axis=1)) + MARGIN_PIXELS - origin).astype(int)
    wcs = photometry.create_wcs(*center, origin)
    warps = [
        photometry.resample_image(Image.decode_fits(item.read()), wcs, (height, width))
        for item in job.inputs["reprocess.image"]
    ]
    return {"image": photometry.average_images(warps).encode_fits()}


def measure_objects(job: skyledger.PatchJob) -> dict:
    coadds = {item.band: Image.decode_fits(item.read()) for item in job.inputs["coadd.image"]}
    detection_image = photometry.average_images(list(coadds.values()))
    ra, dec = photometry.detect_stars(detection_image, job.parameters["threshold"])
    is_kept = _is_near_patch(job, detection_image, ra, dec)
    columns = {"ra": ra[is_kept], "dec": dec[is_kept]}
    for band in BANDS:
        columns[f"{band}_flux"], columns[f"{band}_flux_error"] = (
            photometry.measure_fluxes(coadds[band], columns["ra"], columns["dec"])
            if band in coadds
            else np.full((2, is_kept.sum()), np.nan)
        )
    return {"catalog": pa.table(columns)}


def force_photometry(job: skyledger.PatchJob) -> dict:
    """Measure each object of the patch's catalog on every image that covers it."""
    objects = job.inputs["measure.catalog"][0].read_table()
    if not len(objects):
        return {"forced_source": pa.table({})}
    tables = []
    for item in job.inputs["reprocess.image"]:
        image = Image.decode_fits(item.read())
        flux, flux_error = photometry.measure_fluxes(
            image, objects["ra"].to_numpy(), objects["dec"].to_numpy()
        )
        keys = {name: [getattr(item, name)] * len(flux) for name in ("exposure_id", "detector", "band")}
        table = pa.table({"object_id": objects["object_id"], **keys, "flux": flux, "flux_error": flux_error})
        tables.append(table.filter(np.isfinite(flux)))
    return {"forced_source": pa.concat_tables(tables)}


def _solve_relative_zero_points(exposure_stars: list[pa.Table]) -> np.ndarray:
    """Solve star magnitude - zero point = instrumental magnitude, by weighted least squares."""
    ra, dec, counts, counts_error = (column.to_numpy() for column in pa.concat_tables(exposure_stars).columns)
    separations = np.hypot((ra - ra[:, None]) * np.cos(np.radians(dec)), dec - dec[:, None])
    _, stars = np.unique((separations < MATCH_RADIUS_DEG).argmax(axis=1), return_inverse=True)
    exposures = np.repeat(np.arange(len(exposure_stars)), list(map(len, exposure_stars)))
    design = np.hstack([-np.eye(len(exposure_stars))[exposures], np.eye(stars.max() + 1)[stars]])
    weights = counts / counts_error
    solution = np.linalg.lstsq(design * weights[:, None], -2.5 * np.log10(counts) * weights)[0]
    return solution[: len(exposure_stars)]


def _is_near_patch(job: skyledger.PatchJob, image: Image, ra: np.ndarray, dec: np.ndarray) -> np.ndarray:
    """Farther from the patch, its coadd lacks images. skyledger drops the remaining rows outside it."""
    corners = np.transpose(image.wcs.world_to_pixel_values(*np.transpose(job.corners))) @ [1, 1j]
    stars = np.transpose(image.wcs.world_to_pixel_values(ra, dec)) @ [1, 1j]
    edges = np.roll(corners, -1) - corners
    distances = ((stars[:, None] - corners) * np.abs(edges) / edges).imag  # Negative inside.
    return (distances < BORDER_TOLERANCE_PIXELS).all(axis=1)
