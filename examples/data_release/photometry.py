"""Detection, aperture photometry and resampling, in numpy. Fluxes are in nJy once they are calibrated."""

import io
from dataclasses import dataclass

import numpy as np
from astropy.io import fits
from astropy.wcs import WCS
from numpy.lib.stride_tricks import sliding_window_view

APERTURE_PIXELS = 6  # The radius, which contains over 99.9% of a star in the worst seeing.
NANOJANSKY_MAGNITUDE = 31.4
_OFFSETS = np.arange(-APERTURE_PIXELS, APERTURE_PIXELS + 1)
_APERTURE = np.hypot(_OFFSETS, _OFFSETS[:, None]) <= APERTURE_PIXELS + 0.5


@dataclass
class Image:
    """Its background is 0. Both arrays are NaN where there is no data."""

    pixels: np.ndarray
    variance: np.ndarray
    wcs: WCS

    def encode_fits(self) -> bytes:
        file = io.BytesIO()
        fits.writeto(file, np.array([self.pixels, self.variance], np.float32), self.wcs.to_header())
        return file.getvalue()

    @classmethod
    def decode_fits(cls, contents: bytes) -> "Image":
        planes, header = fits.getdata(io.BytesIO(contents), header=True)
        return cls(*planes.astype(np.float64), WCS(header, naxis=2))


def compute_flux(magnitude):
    return 10 ** (0.4 * (NANOJANSKY_MAGNITUDE - magnitude))


def create_wcs(ra: float, dec: float, origin=(0, 0)) -> WCS:
    """Return a grid of one arcsecond, tangent at (ra, dec). Its first pixel is at `origin` from there."""
    wcs = WCS(naxis=2)
    wcs.wcs.ctype = ["RA---TAN", "DEC--TAN"]
    wcs.wcs.crval, wcs.wcs.cdelt, wcs.wcs.crpix = (ra, dec), (-1 / 3600, 1 / 3600), 1 - np.array(origin)
    return wcs


def read_raw_image(path: str) -> Image:
    counts, header = fits.getdata(path, header=True)
    background = counts.ravel()
    for _ in range(3):  # Stars would bias a plain median.
        median = np.median(background)
        background = background[np.abs(background - median) < 3 * np.sqrt(median)]
    return Image(counts - background.mean(), counts.astype(np.float64), WCS(header))


def detect_stars(image: Image, threshold: float) -> tuple[np.ndarray, np.ndarray]:
    """Return the centroids' ra and dec. They are NaN for a star whose aperture is not covered."""
    padded = np.pad(np.nan_to_num(image.pixels), APERTURE_PIXELS)
    maxima = sliding_window_view(padded, _APERTURE.shape).max(axis=(2, 3))
    y, x = np.nonzero((image.pixels == maxima) & (image.pixels > threshold * np.sqrt(image.variance)))
    cutouts = _cut_apertures(image.pixels, x, y)
    dx, dy = (cutouts.sum(axis=axis) @ _OFFSETS / cutouts.sum(axis=(1, 2)) for axis in (1, 2))
    return image.wcs.pixel_to_world_values(x + dx, y + dy)


def measure_fluxes(image: Image, ra: np.ndarray, dec: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the flux and its error at each position. They are NaN if the aperture is not covered."""
    x, y = np.rint(np.nan_to_num(image.wcs.world_to_pixel_values(ra, dec), nan=-1)).astype(int)
    flux, variance = (
        _cut_apertures(plane, x, y).sum(axis=(1, 2)) for plane in (image.pixels, image.variance)
    )
    return flux, np.sqrt(variance)


def resample_image(image: Image, wcs: WCS, shape: tuple[int, int]) -> Image:
    """Interpolate bilinearly onto a grid with the same pixel scale."""
    x, y = image.wcs.world_to_pixel_values(*wcs.pixel_to_world_values(*np.indices(shape)[::-1]))
    left, bottom = np.floor([x, y]).astype(int)
    planes = [
        sum(
            (1 - abs(x - column)) * (1 - abs(y - row)) * _read_pixels(plane, column, row)
            for column in (left, left + 1)
            for row in (bottom, bottom + 1)
        )
        for plane in (image.pixels, image.variance)
    ]
    return Image(*planes, wcs)


def average_images(images: list[Image]) -> Image:
    """Images of one grid get equal weights, since weights that follow the stars' noise would bias fluxes."""
    counts = np.isfinite([image.pixels for image in images]).sum(axis=0)
    counts = np.where(counts > 0, counts, np.nan)
    pixels = np.nansum([image.pixels for image in images], axis=0) / counts
    variance = np.nansum([image.variance for image in images], axis=0) / counts**2
    return Image(pixels, variance, images[0].wcs)


def _cut_apertures(plane: np.ndarray, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """The shape is (star, y, x)."""
    cutouts = _read_pixels(plane, x[:, None, None] + _OFFSETS, y[:, None, None] + _OFFSETS[:, None])
    return np.where(_APERTURE, cutouts, 0)


def _read_pixels(plane: np.ndarray, x: np.ndarray, y: np.ndarray) -> np.ndarray:
    """Pixels outside `plane` are NaN."""
    height, width = plane.shape
    return np.pad(plane, 1, constant_values=np.nan)[y.clip(-1, height) + 1, x.clip(-1, width) + 1]
