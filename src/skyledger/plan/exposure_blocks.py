"""Divides the exposures into the blocks of an exposure stage.

It calls libm, so the plan stores the result and no other machine repeats it (R1).
"""

from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import FloatArray, IntArray, sort_unique, split_chunks
from skyledger.plan.camera import Camera
from skyledger.plan.candidates import compute_cell_vectors, compute_extent_radius
from skyledger.plan.exposures import Exposures
from skyledger.plan.healpix import compute_cells
from skyledger.plan.shards import Shards
from skyledger.plan.sphere import compute_lengths, compute_unit_vectors, convert_to_degrees

_CHUNK_PAIRS = 4_000_000  # Bounds the temporary arrays.
_GRID_STEPS = 4  # A shard is sampled at the centres of this many squares along each side.
_SAMPLE_RADIUS_FACTOR = 1.1  # A square's curved edge is at most this much farther away than its corners.


class ExposureBlocks(NamedTuple):
    row_blocks: IntArray  # For each row of the exposures.
    job_counts: list[int]
    shards: list[int]
    overlaps: list[tuple[int, ...]]


def divide_exposures(exposures: Exposures, camera: Camera, shards: Shards) -> ExposureBlocks:
    """An exposure belongs to the shard that has its first row's centre, or else to the nearest one."""
    samples, sample_radii = _sample_shards(shards)
    centers = samples.mean(axis=1)
    centers /= compute_lengths(centers)
    vectors = compute_unit_vectors(exposures.ra, exposures.dec)
    cells = compute_cells(
        convert_to_degrees(exposures.ra), convert_to_degrees(exposures.dec), shards.max_order
    )
    row_shards = shards.find_shards(cells, shards.max_order)
    for rows in split_chunks(np.flatnonzero(row_shards < 0), _CHUNK_PAIRS // len(shards) + 1):
        row_shards[rows] = (vectors[:, rows].T @ centers).argmax(axis=1)
    row_shards = row_shards[exposures.first_rows]
    own_shards = sort_unique(row_shards)
    row_blocks = own_shards.searchsorted(row_shards)

    # Chords obey the triangle inequality, and none is longer than its angle.
    reach = camera.field_radius + compute_extent_radius(camera)
    shard_radii = compute_lengths(samples - centers[:, None]).max(axis=0) + sample_radii
    block_radii = np.zeros(len(own_shards))
    np.maximum.at(block_radii, row_blocks, compute_lengths(vectors - centers.take(row_shards, axis=1)))
    overlaps = []
    for shard, radius in zip(own_shards.tolist(), (block_radii + reach).tolist(), strict=True):
        center = centers[:, shard]
        near = np.flatnonzero(2 - 2 * (center @ centers) <= (shard_radii + radius) ** 2)
        distances = compute_lengths(samples[:, :, near] - center[:, None, None]).min(axis=0)
        overlaps.append(tuple(near[distances <= sample_radii[near] + radius].tolist()))
    is_first = exposures.first_rows == np.arange(len(exposures))
    return ExposureBlocks(
        row_blocks, np.bincount(row_blocks[is_first]).tolist(), own_shards.tolist(), overlaps
    )


def _sample_shards(shards: Shards) -> tuple[FloatArray, FloatArray]:
    """Return points with shape (3, sample, shard), and a chord within which they cover each shard."""
    first_cells, _ = shards.compute_cell_ranges(shards.max_order)
    step = (1 << (shards.max_order - shards.orders)) / _GRID_STEPS
    x, y = np.indices((_GRID_STEPS, _GRID_STEPS)).reshape(2, -1, 1)

    def compute_points(dx: float, dy: float) -> FloatArray:
        return compute_cell_vectors(first_cells, shards.max_order, (x + dx) * step, (y + dy) * step)

    samples = compute_points(0.5, 0.5)
    chords = [compute_lengths(compute_points(dx, dy) - samples) for dx in (0, 1) for dy in (0, 1)]
    return samples, _SAMPLE_RADIUS_FACTOR * np.max(chords, axis=(0, 1))
