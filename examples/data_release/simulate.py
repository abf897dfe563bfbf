"""Writes raw FITS images of known stars and zero points, the exposure table, and the true values."""

import hashlib
from pathlib import Path

import numpy as np
from astropy.io import fits
from astropy.table import Table
from photometry import compute_flux, create_wcs

FIELD_CENTER = (150.0, 2.0)
BANDS = ("g", "r")
EXPOSURES_PER_BAND = 5
DETECTOR_PIXELS = 200  # Each pixel is one arcsecond wide.
DETECTOR_OFFSETS = (-105, 105)  # Of each detector's centre from the boresight, in pixels.
MAX_DITHER_PIXELS = 60
PHOTOMETRIC_ZERO_POINT = 30.0  # The magnitude of one count without clouds.
SKY_COUNTS = 400.0
STAR_SPACING_PIXELS = 30  # Stars are on a jittered grid, so no aperture contains two.


def draw_stars(generator: np.random.Generator) -> Table:
    grid = np.array(np.meshgrid(np.arange(-10, 11), np.arange(-6, 7))).reshape(2, -1)
    x, y = STAR_SPACING_PIXELS * grid + generator.uniform(-6, 6, grid.shape)
    ra, dec = create_wcs(*FIELD_CENTER).pixel_to_world_values(x, y)
    r_magnitude = generator.uniform(17.0, 19.5, len(ra))
    g_magnitude = r_magnitude + generator.uniform(-0.2, 0.6, len(ra))
    return Table(
        {"ra": ra, "dec": dec, "g_flux": compute_flux(g_magnitude), "r_flux": compute_flux(r_magnitude)}
    )


def render_image(stars: Table, exposure: dict, ra: float, dec: float, generator) -> fits.PrimaryHDU:
    wcs = create_wcs(ra, dec, origin=(-(DETECTOR_PIXELS - 1) / 2,) * 2)
    sigma = exposure["seeing"] / 2.355
    offsets = (
        np.arange(DETECTOR_PIXELS) - np.array(wcs.world_to_pixel_values(stars["ra"], stars["dec"]))[..., None]
    )
    x_profiles, y_profiles = np.exp(-0.5 * (offsets / sigma) ** 2) / (np.sqrt(2 * np.pi) * sigma)
    counts = stars[f"{exposure['band']}_flux"].data / compute_flux(exposure["zero_point"])
    pixels = generator.poisson(SKY_COUNTS + (y_profiles.T * counts) @ x_profiles)
    return fits.PrimaryHDU(pixels.astype(np.int32), wcs.to_header())


def write_survey(directory: Path) -> None:
    generator = np.random.default_rng(1)
    stars, exposures, images = draw_stars(generator), [], []
    for name in ("raw", "truth"):
        (directory / name).mkdir(exist_ok=True)
    for index, band in enumerate(BANDS * EXPOSURES_PER_BAND):
        is_photometric = index < len(BANDS)
        extinction = 0.0 if is_photometric else generator.uniform(0.1, 0.8)
        exposure = {
            "exposure_id": 101 + index,
            "band": band,
            "seeing": generator.uniform(2.6, 3.4),
            "zero_point": PHOTOMETRIC_ZERO_POINT - extinction,
        }
        exposures.append(exposure)
        x, y = generator.uniform(-MAX_DITHER_PIXELS, MAX_DITHER_PIXELS, 2)
        for detector, offset in enumerate(DETECTOR_OFFSETS):
            ra, dec = map(float, create_wcs(*FIELD_CENTER).pixel_to_world_values(x + offset, y))
            path = directory.resolve() / f"raw/{exposure['exposure_id']}-{detector}.fits"
            render_image(stars, exposure, ra, dec, generator).writeto(path, overwrite=True)
            images.append(
                {
                    "exposure_id": exposure["exposure_id"],
                    "detector": detector,
                    "ra": ra,
                    "dec": dec,
                    "rotation": 0.0,
                    "band": band,
                    "sky_condition": "photometric" if is_photometric else "cloudy",
                    "path": str(path),
                    "sha256": hashlib.sha256(path.read_bytes()).hexdigest(),
                }
            )
    Table(images).write(directory / "exposures.csv", overwrite=True)
    Table(exposures).write(directory / "truth/exposures.csv", overwrite=True)
    stars.write(directory / "truth/stars.csv", overwrite=True)


if __name__ == "__main__":
    write_survey(Path())
