"""The patch stage: stacks every input by sky position, and measures fluxes on the stack."""

import math

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_arrow
from skyledger.pipeline import PatchBatch, PatchJob
from skyledger.pipeline.synthetic import sky
from skyledger.pipeline.synthetic.draws import Seeds, Stream, draw_normal, draw_uniform
from skyledger.pipeline.synthetic.imaging import NOISE_SIGMA, Records, get_output_dtypes
from skyledger.plan.arrays import BoolArray, FloatArray
from skyledger.plan.healpix import MAX_CELL_RADIUS, compute_cell_side, compute_cells, compute_positions

MAX_INJECTED_ROWS = 4

# With 4.21 bins per default pixel, the rounding errors of neighbouring pixels are uncorrelated.
_MIN_BIN_SIDE = sky.DETECTOR_SIDE / 8 / 4.21
_OVERSAMPLING = 4  # Bins of the stack per pixel of the coadd, on each axis.
_MAX_COADD_PIXELS = 128
_MIN_INJECTED_DEPTH = 0.5  # A star outside the images is not flagged.
_MAX_FLUX_ERROR = 1e6  # That of a position which no image covers. Its flux is about 0.
_CHUNK_VALUES = 1 << 16  # Keeps the temporary arrays in the CPU cache.
# Added to each pixel, so that one pass accumulates both the sum and the count of a bin.
_COUNT_UNIT = 2.0**30
_CATALOG_SCHEMA = pa.schema(
    pa.field(name, column_type, metadata=metadata)
    for name, column_type, metadata in [
        ("ra", pa.float64(), None),
        ("dec", pa.float64(), None),
        ("flux", pa.float32(), {"unit": "ct", "ucd": "phot.count", "description": "PSF flux on the stack"}),
        ("flux_error", pa.float32(), {"unit": "ct", "ucd": "stat.error;phot.count"}),
        ("injected", pa.bool_(), {"ucd": "meta.code", "description": "A star of known flux is here"}),
    ]
)


class Stack:
    """Sums and counts of image pixels, in square bins on the plane tangent to the patch's centre."""

    def __init__(self, job: PatchJob) -> None:
        self._axes = sky.compute_frames(job.ra, job.dec)[:2]
        width = 2 * (MAX_CELL_RADIUS * compute_cell_side(job.order) + sky.PSF_RADIUS)
        self._bin_side = max(_MIN_BIN_SIDE, width / (_MAX_COADD_PIXELS * _OVERSAMPLING))
        self._bin_count = _OVERSAMPLING * math.ceil(width / self._bin_side / _OVERSAMPLING)
        # A border of one bin collects the pixels that fall outside.
        self._padded_planes = np.zeros((2, self._bin_count + 2, self._bin_count + 2))
        self._planes = self._padded_planes[:, 1:-1, 1:-1]

    def add_images(self, images: Records) -> None:
        pixels = images["pixels"].transpose(1, 2, 0)
        centers = sky.compute_pixel_centers(len(pixels), sky.DETECTOR_SIDE / len(pixels))[:, None]
        side = self._bin_count + 2
        projected = (self._axes / self._bin_side) @ images["frame"].transpose(1, 2, 0).astype(float, "C")
        x_step, y_step, origin = projected.astype(np.float32)[:, :, None]
        coordinates = (y_step * centers + (origin + side / 2))[:, :, None] + (x_step * centers)[:, None]
        column, row = coordinates.clip(0, side - 1, out=coordinates).astype(np.int32)
        row *= side
        row += column
        sums, counts = self._padded_planes.reshape(2, -1)
        totals = np.zeros(side * side)
        np.add.at(totals, row.ravel().astype(np.intp), np.add(pixels, _COUNT_UNIT, order="C").ravel())
        new_counts = np.rint(totals / _COUNT_UNIT)
        counts += new_counts
        sums += totals - new_counts * _COUNT_UNIT

    def measure_fluxes(self, ra: FloatArray, dec: FloatArray) -> FloatArray:
        """Fit the PSF at each position. Return the rows flux, flux error and depth in images."""
        positions = (self._axes @ sky.compute_vectors(ra, dec)).astype(np.float32)
        centers = sky.compute_pixel_centers(self._bin_count, self._bin_side)
        # Moving a pixel to the centre of its bin widens the PSF, and adds noise in proportion to the flux.
        binning_variance = self._bin_side**2 / 12
        sigma = math.sqrt(sky.PSF_SIGMA**2 + binning_variance)
        x_profile, y_profile = sky.evaluate_profile(positions[:, None] - centers[:, None], sigma)
        sums, counts = self._planes.astype(np.float32)
        signal = (sums @ x_profile * y_profile).sum(axis=0)
        weight = (counts @ np.square(x_profile) * np.square(y_profile)).sum(axis=0)
        weight += (NOISE_SIGMA / _MAX_FLUX_ERROR) ** 2
        flux = signal / weight
        relative_variance = binning_variance * sky.PSF_SIGMA**4 / (math.pi**2 * sigma**6)
        variance = NOISE_SIGMA**2 + relative_variance * np.square(flux.clip(0, sky.MAX_FLUX))
        return np.array([flux, np.sqrt(variance / weight), math.pi * weight])

    def encode_coadd(self) -> bytes:
        """Return two square float32 planes: the mean and the number of the pixels at each position."""
        pixel_count = self._bin_count // _OVERSAMPLING
        rows = self._planes.reshape(2, pixel_count, _OVERSAMPLING, -1).sum(axis=2)
        sums, counts = rows.reshape(2, pixel_count, pixel_count, _OVERSAMPLING).sum(axis=3)
        return np.array([sums / np.maximum(counts, 1), counts], "<f4").tobytes()


def process_patches(
    batch: PatchBatch, job_seeds: Seeds, noise_seeds: Seeds
) -> dict[str, list[bytes | pa.Table]]:
    row_count = batch.parameters["rows_per_patch"]
    chunk_size = max(1, _CHUNK_VALUES // max(1, 8 * row_count))
    coadds, catalogs = [], []
    for start in range(0, len(batch), chunk_size):
        indexes = np.arange(start, min(start + chunk_size, len(batch)))
        chunk, seeds = batch.select_jobs(indexes), noise_seeds[indexes]
        ra, dec, is_star = _choose_positions(chunk, job_seeds[indexes], row_count)
        # Far below the flux error; it stands for a real pipeline's irreproducible rounding.
        jitter = 1e-3 * draw_normal(seeds, Stream.NOISE, row_count).T
        for index, job in enumerate(chunk):
            stack = _stack_inputs(job)
            coadds.append(seeds[index].tobytes() + stack.encode_coadd())
            catalogs.append(_build_catalog(stack, ra[index], dec[index], is_star[index], jitter[index]))
    return {"coadd": coadds, "catalog": catalogs}


def _stack_inputs(job: PatchJob) -> Stack:
    pixel_count = job.parameters["image_pixels"]
    dtype = get_output_dtypes(pixel_count, job.parameters["image_bytes"])["image"]
    chunk_size = max(1, _CHUNK_VALUES // pixel_count**2)
    stack = Stack(job)
    for inputs in job.read_batches("image"):
        images = inputs.view_data(dtype)
        for start in range(0, len(images), chunk_size):
            stack.add_images(images[start : start + chunk_size])
    return stack


def _choose_positions(
    batch: PatchBatch, seeds: Seeds, row_count: int
) -> tuple[FloatArray, FloatArray, BoolArray]:
    """Return ra, dec and whether a star is there, each with the shape (jobs, row_count)."""
    patches = batch.patch[:, None]
    # The margin keeps rounding from moving a position into the next patch.
    offsets = 0.001 + 0.998 * draw_uniform(seeds, Stream.POSITION, 2 * row_count).T
    ra, dec = compute_positions(patches, batch.order, offsets[:, :row_count], offsets[:, row_count:])

    shift = 2 * (sky.STAR_ORDER - batch.order)
    cell_count = 1 << max(shift, 0)
    star_count = min(MAX_INJECTED_ROWS, cell_count, row_count)
    first_cells = patches << shift if shift >= 0 else patches >> -shift
    cells = first_cells + np.arange(star_count) * (cell_count // MAX_INJECTED_ROWS)
    star_ra, star_dec, _ = (column.reshape(cells.shape) for column in sky.generate_stars(cells.ravel()))
    is_inside = compute_cells(star_ra, star_dec, batch.order) == patches
    is_star = np.zeros(ra.shape, np.bool_)
    is_star[:, :star_count] = is_inside
    ra[is_star], dec[is_star] = star_ra[is_inside], star_dec[is_inside]
    return ra, dec, is_star


def _build_catalog(
    stack: Stack, ra: FloatArray, dec: FloatArray, is_star: BoolArray, jitter: FloatArray
) -> pa.Table:
    measurements = np.empty((3, len(ra)), np.float32)
    chunk_size = _CHUNK_VALUES // 64
    for start in range(0, len(ra), chunk_size):
        rows = slice(start, start + chunk_size)
        measurements[:, rows] = stack.measure_fluxes(ra[rows], dec[rows])
    flux, flux_error, depth = measurements
    is_injected = is_star & (depth >= _MIN_INJECTED_DEPTH)
    columns = [convert_to_arrow(column) for column in (ra, dec, flux + jitter * flux_error, flux_error)]
    columns.append(convert_to_arrow(is_injected.view(np.uint8)).cast(pa.bool_()))
    return pa.Table.from_arrays(columns, schema=_CATALOG_SCHEMA)
