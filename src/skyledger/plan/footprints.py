"""The footprints of a batch of images, and their bounding boxes, which determine each image's block.

A *box* is a rectangle of cells in one face, packed into an integer. An image's *extent* is the tuple of its
boxes, one for each face that it may touch. Many images share an extent, so readers are computed per extent.
"""

import itertools
from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan import limits
from skyledger.plan.arrays import IntArray, expand_ranges, factorize_values, sort_unique
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.healpix import encode_cells
from skyledger.plan.projection import QuadLimitError, Quads, find_candidate_faces, project_images
from skyledger.plan.raster import rasterize_quads
from skyledger.plan.sphere import compute_dot_products

Extent = tuple[int, ...]

_NO_BOX = -1
_CHUNK_PARTS = 24_000  # Bounds the temporary arrays.
_CELL_BITS = 2 * MAX_PATCH_ORDER + 4
_COORDINATE_BITS = MAX_PATCH_ORDER
_MAX_COORDINATE = (1 << _COORDINATE_BITS) - 1
_COLUMN_BITS = encode_cells(0, np.arange(1 << _COORDINATE_BITS), 0, _COORDINATE_BITS).astype(np.int32)


class Footprints:
    """`quads` holds the projection of the images onto each face that they may touch."""

    def __init__(
        self,
        exposures: Exposures,
        camera: Camera,
        exposure_index: IntArray,
        detector: IntArray,
        box_order: int | None = None,
    ) -> None:
        """With `box_order`, the only valid use is `group_by_extent` at that order."""
        self._exposures, self._camera = exposures, camera
        self._exposure_index, self.detector = exposure_index, detector
        indexes, exposure = factorize_values(exposure_index)
        axes = exposures.compute_axes(indexes).astype(np.float32)
        corners = camera.corner_vectors.astype(np.float32).take(detector, axis=-1)
        corner_vectors = compute_dot_products(axes.take(exposure, axis=-1)[:, :, None], corners)
        candidate_faces = find_candidate_faces(axes[2], camera.field_radius)
        self.image_count = len(exposure)
        self.quads: dict[int, Quads] = {}
        for face in np.flatnonzero(candidate_faces.any(axis=1)).tolist():
            image = np.flatnonzero(candidate_faces[face].take(exposure))
            vectors = (
                corner_vectors if len(image) == self.image_count else corner_vectors.take(image, axis=-1)
            )
            self.quads[face] = project_images(
                image, vectors, camera.max_edge_length, face, camera.max_aspect_ratio, box_order
            )

    def find_overlaps(self, order: int, window_cell: int, window_order: int) -> tuple[IntArray, IntArray]:
        """Return (image, cell) for each cell of `order` in `window_cell` that has the image as an input.

        Pairs may repeat.
        """
        if (face := window_cell >> 2 * window_order) not in self.quads:
            return np.empty(0, np.int64), np.empty(0, np.int64)
        images, cells = rasterize_quads(self.quads[face], order, window_cell, window_order)
        if (parts := self._camera.margin_parts) is None or not len(images):
            return images, cells
        part_count = parts.detector_count // self._camera.detector_count
        part_images = np.repeat(distinct := sort_unique(images), part_count)
        part = self.detector[part_images].astype(np.int64) * part_count
        part += np.tile(np.arange(part_count), len(distinct))
        exposure_index, keys = self._exposure_index[part_images], []
        for chunk, footprints in project_in_chunks(
            self._exposures, parts, exposure_index, part, _CHUNK_PARTS
        ):
            rows, part_cells = footprints.find_overlaps(order, window_cell, window_order)
            keys.append(sort_unique(part_images[chunk][rows].astype(np.int64) << _CELL_BITS | part_cells))
        # A part's own padding may reach beyond the image's extent, into a shard that does not read its block.
        is_near = np.isin(images.astype(np.int64) << _CELL_BITS | cells, np.concatenate(keys))
        return images[is_near], cells[is_near]

    def group_by_extent(self, order: int) -> tuple[list[Extent], IntArray]:
        """Return the distinct extents in cells of `order`, and each image's index into them."""
        extents: list[Extent] = []
        labels: IntArray = np.empty(0, np.int64)
        for face, bounds in self._bounds.items():
            boxes, box_labels = factorize_values(pack_boxes(face, bounds >> (_COORDINATE_BITS - order)))
            suffixes = [() if box == _NO_BOX else (box,) for box in boxes.tolist()]
            if extents:
                pairs, labels = factorize_values(labels * len(boxes) + box_labels)
                extents = [
                    extents[pair // len(boxes)] + suffixes[pair % len(boxes)] for pair in pairs.tolist()
                ]
            else:
                extents, labels = list(suffixes), box_labels
        return extents, labels

    def compute_sort_keys(self) -> IntArray:
        """Return the cell at the centre of each image's bounding box, which defines the sky order."""
        keys = np.zeros(self.image_count, np.int64)
        for face, bounds in self._bounds.items():
            np.copyto(keys, compute_center_cells(face, np.add(*bounds)), where=bounds[1, 0] >= 0)
        return keys

    @cached_property
    def _bounds(self) -> dict[int, IntArray]:
        return {face: _compute_bounds(quads, self.image_count) for face, quads in self.quads.items()}


def project_in_chunks(
    exposures: Exposures,
    camera: Camera,
    exposure_index: IntArray,
    detector: IntArray,
    max_chunk_size: int,
    box_order: int | None = None,
) -> Iterator[tuple[slice, Footprints]]:
    """Yield consecutive chunks. They shrink where images need many quadrilaterals, such as on a pole."""
    start, chunk_size = 0, max_chunk_size
    while start < len(detector):
        chunk = slice(start, min(start + chunk_size, len(detector)))
        try:
            footprints = Footprints(exposures, camera, exposure_index[chunk], detector[chunk], box_order)
        except QuadLimitError:
            if chunk.stop - start == 1:
                raise
            chunk_size = (chunk.stop - start + 3) // 4
            continue
        yield chunk, footprints
        start, chunk_size = chunk.stop, min(chunk_size + chunk_size // 8 + 1, max_chunk_size)


def compute_center_cells(face: int, sums: IntArray) -> IntArray:
    """Return each box's central cell, given the sums of its first and last (x, y) at MAX_PATCH_ORDER."""
    x_bits, y_bits = _COLUMN_BITS.take(sums >> 1, mode="clip")
    return np.asarray(x_bits | y_bits << 1 | face << 2 * _COORDINATE_BITS)


def list_extent_cells(extents: Sequence[Extent], order: int) -> tuple[IntArray, IntArray]:
    """Return (extent index, cell) for each cell of each extent, in ascending order of the index."""
    boxes = np.fromiter(itertools.chain.from_iterable(extents), np.int64)
    extent_index = np.repeat(np.arange(len(extents)), np.fromiter(map(len, extents), np.int64))
    box_index, cells = list_box_cells(boxes, order)
    return extent_index[box_index], cells


def list_box_cells(boxes: IntArray, order: int) -> tuple[IntArray, IntArray]:
    """Return (box index, cell) for each cell of each box, in ascending order of the index."""
    face, first_x, first_y, last_x, last_y = (
        (boxes >> (field * _COORDINATE_BITS)) & _MAX_COORDINATE for field in reversed(range(5))
    )
    limits.EXTENT_CELLS.check_count(((last_x - first_x + 1) * (last_y - first_y + 1)).sum())
    box, y = expand_ranges(first_y, last_y - first_y + 1)
    row, x = expand_ranges(first_x[box], (last_x - first_x + 1)[box])
    return box[row], encode_cells(face[box][row], x, y[row], order)


def _compute_bounds(quads: Quads, image_count: int) -> IntArray:
    """Return each image's first and last (x, y), with shape (2, 2, image). The last is -1 if it has none."""
    scaled = np.array([quads.lower, quads.upper]) * (1 << _COORDINATE_BITS)
    quad_bounds: IntArray = np.clip(scaled, 0, _MAX_COORDINATE).astype(np.int32)
    if np.array_equal(quads.image, np.arange(image_count)):
        return quad_bounds
    bounds = np.empty((2, 2, image_count), np.int32)
    bounds[0], bounds[1] = _MAX_COORDINATE, -1
    for axis in range(2):
        np.minimum.at(bounds[0, axis], quads.image, quad_bounds[0, axis])
        np.maximum.at(bounds[1, axis], quads.image, quad_bounds[1, axis])
    return bounds


def pack_boxes(face: int | IntArray, bounds: IntArray) -> IntArray:
    """Pack (face, first x, first y, last x, last y). A last y of -1 sets every bit, giving `_NO_BOX`."""
    first, last = (bounds[:, 0] << _COORDINATE_BITS) | bounds[:, 1]
    first |= face << (2 * _COORDINATE_BITS)
    return np.asarray((first.astype(np.int64) << (2 * _COORDINATE_BITS)) | last)
