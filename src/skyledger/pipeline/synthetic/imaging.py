"""The image stage: renders a raw detector image of the seeded sky, and calibrates it.

Pixel arrays have the shape (y, x, jobs), so that numpy's inner loops run over the long axis.
Every output starts with the attempt's noise seed, so no two attempts give the same bytes unless they
have the same seed.
"""

import functools
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.pipeline import ImageBatch
from skyledger.pipeline.synthetic import sky
from skyledger.pipeline.synthetic.draws import Seeds, Stream, draw_bits, draw_normal, draw_uniform
from skyledger.plan.arrays import FloatArray
from skyledger.plan.sphere import compute_dot_products

NOISE_SIGMA = 60.0

_MAX_SHIFT = sky.DETECTOR_SIDE / 16
_MAX_ROTATION = 1 / 8  # Moves a pixel by half a bin of the stack, relative to its neighbour.
_VIGNETTING = 0.06
_DETECTION_THRESHOLD = 3 * NOISE_SIGMA
_CHUNK_BYTES = 1 << 18  # Of finished images; keeps the temporary arrays in the CPU cache.

Records = NDArray[np.void]


@functools.cache
def get_output_dtypes(pixel_count: int, image_bytes: int) -> dict[str, np.dtype[np.void]]:
    """Return the record layout of each output, for images of `pixel_count` x `pixel_count` pixels."""
    shape = (pixel_count, pixel_count)
    seed = ("seed", "<u8")
    # `frame` is the astrometric solution: the sky vectors of the x axis, the y axis and the centre.
    image: list[Any] = [seed, ("frame", "<f4", (3, 3)), ("pixels", "<i2", shape)]
    padding_bytes = max(0, image_bytes - np.dtype(image).itemsize)
    return {
        "image": np.dtype([*image, ("padding", "u1", (padding_bytes,))]),
        "variance": np.dtype([seed, ("pixels", "<i2", shape)]),
        "mask": np.dtype([seed, ("is_detected", "u1", ((pixel_count**2 + 7) // 8,))]),
        "psf": np.dtype([seed, ("sigma", "<f4")]),
        "sources": np.dtype([seed, ("peak_pixel", "<u4"), ("peak_value", "<f4")]),
    }


def process_images(batch: ImageBatch, job_seeds: Seeds, noise_seeds: Seeds) -> dict[str, Records]:
    dtypes = get_output_dtypes(batch.parameters["image_pixels"], batch.parameters["image_bytes"])
    outputs = {name: np.empty(len(batch), dtype) for name, dtype in dtypes.items()}
    frames = _compute_detector_frames(batch, job_seeds)
    stars = _project_stars(frames)
    outputs["image"]["frame"] = frames.transpose(2, 0, 1)
    chunk_size = max(1, _CHUNK_BYTES // dtypes["image"].itemsize)
    for start in range(0, len(batch), chunk_size):
        chunk = slice(start, start + chunk_size)
        bias, flat = _model_detectors(batch.detector[chunk], batch.parameters["image_pixels"])
        raw = _render_raw_images(stars[..., chunk], bias, flat, noise_seeds[chunk])
        records = {name: column[chunk] for name, column in outputs.items()}
        _fill_outputs(records, (raw - bias) / flat, np.square(NOISE_SIGMA / flat), noise_seeds[chunk])
    return outputs


def _compute_detector_frames(batch: ImageBatch, job_seeds: Seeds) -> FloatArray:
    east, north, outward = sky.compute_frames(batch.ra, batch.dec)
    # Without a dither, repeated pointings would repeat their resampling error instead of averaging it out.
    dither = 2 * draw_uniform(job_seeds, Stream.DITHER, 3) - 1
    dx, dy = dither[:2] * _MAX_SHIFT
    rotation = np.radians(batch.rotation) + dither[2] * _MAX_ROTATION
    sine, cosine = np.sin(rotation), np.cos(rotation)
    east, north, center = east - dx * outward, north - dy * outward, outward + dx * east + dy * north
    return np.array([east * cosine - north * sine, east * sine + north * cosine, center])


def _project_stars(frames: FloatArray) -> FloatArray:
    """Return x, y and flux of the stars that light each detector, with the shape (3, stars, jobs)."""
    vectors, flux = sky.find_nearby_stars(frames[2])
    x, y = (compute_dot_products(vectors, axis) for axis in frames[:2, :, :, None].astype(np.float32))
    x_gap, y_gap = (np.maximum(np.abs(values) - sky.DETECTOR_SIDE / 2, 0) for values in (x, y))
    is_visible = (x_gap * x_gap + y_gap * y_gap < sky.PSF_RADIUS**2) & (flux > 0)
    star_counts = is_visible.sum(axis=1, keepdims=True)
    is_used = np.arange(star_counts.max()) < star_counts
    sources, targets = np.flatnonzero(is_visible), np.flatnonzero(is_used)
    stars = np.zeros((3, is_used.size), np.float32)
    for column, values in zip(stars, (x, y, flux), strict=True):
        column[targets] = values.take(sources)
    return np.ascontiguousarray(stars.reshape(3, *is_used.shape).transpose(0, 2, 1))


def _model_detectors(detector: NDArray[np.int16], pixel_count: int) -> tuple[FloatArray, FloatArray]:
    """Return each detector's bias level, and its flat field, whose mean is about 1."""
    phase = detector.astype(np.float32)
    squares = np.square(sky.compute_pixel_centers(pixel_count, 1 / pixel_count))
    illumination = 1 + _VIGNETTING * (1 / 6 - squares[:, None] - squares)
    return 1000 + 50 * np.sin(phase), illumination[:, :, None] * (1 + 0.02 * np.cos(phase))


def _render_raw_images(stars: FloatArray, bias: FloatArray, flat: FloatArray, seeds: Seeds) -> FloatArray:
    pixel_count = len(flat)
    centers = sky.compute_pixel_centers(pixel_count, sky.DETECTOR_SIDE / pixel_count)
    x_profiles, y_profiles = sky.evaluate_profile(stars[:2, :, None] - centers[:, None], sky.PSF_SIGMA)
    y_profiles *= stars[2, :, None]
    raw = np.zeros_like(flat)
    # A matrix product would sum in an order that depends on the batch, and so would the rounded pixels.
    for x_profile, y_profile in zip(x_profiles, y_profiles[:, :, None], strict=True):
        raw += y_profile * x_profile
    raw *= flat
    raw += bias
    raw += NOISE_SIGMA * draw_normal(seeds, Stream.NOISE, pixel_count**2).reshape(raw.shape)
    return raw


def _fill_outputs(
    outputs: dict[str, Records], pixels: FloatArray, variance: FloatArray, seeds: Seeds
) -> None:
    for records in outputs.values():
        records["seed"] = seeds
    images = np.ascontiguousarray(np.rint(pixels).astype(np.int16).transpose(2, 0, 1))
    outputs["image"]["pixels"] = images
    if padding_bytes := outputs["image"]["padding"].shape[1]:
        padding = np.ascontiguousarray(draw_bits(seeds, Stream.PADDING, (padding_bytes + 7) // 8).T)
        outputs["image"]["padding"] = padding.view(np.uint8)[:, :padding_bytes]
    outputs["variance"]["pixels"] = variance.astype(np.int16).transpose(2, 0, 1)
    rows = images.reshape(len(seeds), -1)
    outputs["mask"]["is_detected"] = np.packbits(rows > int(_DETECTION_THRESHOLD), axis=1)
    outputs["psf"]["sigma"] = sky.PSF_SIGMA
    peak_pixels = rows.argmax(axis=1)
    outputs["sources"]["peak_pixel"] = peak_pixels
    outputs["sources"]["peak_value"] = rows[np.arange(len(rows)), peak_pixels]
