"""Assigns images to blocks: an image's extent gives its readers, and its exposure its sites and part."""

from collections.abc import Sequence

import numpy as np

from skyledger.plan.arrays import BoolArray, IntArray, sort_unique
from skyledger.plan.footprints import Extent, Footprints, pack_boxes
from skyledger.plan.plan import Plan

OTHER_BLOCK = -1
MAX_BOX_ORDER = 10  # For `classify_small_boxes`, whose table then has 16 MB per face.
_UNKNOWN_LABEL = -1
_TILE_SIDE = 16


class ImageClassifier:
    def __init__(self, plan: Plan, blocks: list[int]) -> None:
        self._plan = plan
        self._box_labels: dict[int, IntArray] = {}  # By face.
        self._extent_labels: dict[Extent, int] = {}
        readers = dict.fromkeys(plan.graph.image_shards[block] for block in blocks)
        self._labels = {item: label for label, item in enumerate(readers)}
        # Indexed by label, site code and hash. The last label stands for all other readers.
        parts = [plan.graph.image_parts.get(block, range(block, block + 1)) for block in blocks]
        shape = len(readers) + 1, plan.exposures.site_code_count, max(map(len, parts), default=1)
        self._table = np.full(shape, OTHER_BLOCK, np.int32)
        for index, (block, siblings) in enumerate(zip(blocks, parts, strict=True)):
            label = self._labels[plan.graph.image_shards[block]]
            hashes = slice(block - siblings.start, None, len(siblings))  # Each length is a power of two.
            self._table[label, plan.graph.get_site_set_index(block), hashes] = index

    def classify_images(self, footprints: Footprints, exposure_index: IntArray) -> IntArray:
        """Return the index of each image's block in `blocks`, or OTHER_BLOCK."""
        extents, extent_index = footprints.group_by_extent(self._plan.shards.max_order)
        labels = self._label_extents(extents).take(extent_index)
        return self._classify_labels(labels, exposure_index, footprints.detector)

    def classify_small_boxes(
        self, face: int, boxes: IntArray, is_valid: BoolArray, exposure_indexes: IntArray
    ) -> IntArray:
        """Do as `classify_images` for whole exposures. The result is arbitrary where `is_valid` is False.

        `boxes` has each image's first and last (x, y) in cells of the finest shards' order. A valid box has
        at most 2 x 2 cells, so the sums of these coordinates identify it and can index a table.
        """
        side_bits = self._plan.shards.max_order + 1
        if face not in self._box_labels:
            self._box_labels[face] = np.full(1 << 2 * side_bits, _UNKNOWN_LABEL, np.int32)
        x, y = boxes[0] + boxes[1]
        slots = (y << side_bits | x) * is_valid
        labels = self._box_labels[face].take(slots)
        if labels.min() == _UNKNOWN_LABEL:
            self._label_boxes(face, sort_unique(slots[labels == _UNKNOWN_LABEL]))
            labels = self._box_labels[face].take(slots)
        labels = labels.reshape(len(exposure_indexes), -1)
        return self._classify_labels(labels, exposure_indexes[:, None], np.arange(labels.shape[1])).ravel()

    def _label_boxes(self, face: int, slots: IntArray) -> None:
        """Fill the whole tile around each of `slots`, because the next exposures are nearby."""
        side = 2 << self._plan.shards.max_order
        origins = np.unique(np.array([slots % side, slots // side]) & -_TILE_SIDE, axis=1)
        tiles = origins[:, :, None, None] + np.indices((_TILE_SIDE, _TILE_SIDE))[:, None]
        sums = np.minimum(tiles.reshape(2, -1), side - 2)
        boxes = pack_boxes(face, np.array([sums >> 1, (sums + 1) >> 1]))
        self._box_labels[face][sums[1] * side + sums[0]] = self._label_extents(
            [(box,) for box in boxes.tolist()]
        )

    def _label_extents(self, extents: Sequence[Extent]) -> IntArray:
        """Return a non-negative label for the readers of each extent."""
        shards, known = self._plan.shards, self._extent_labels
        if new_extents := [extent for extent in extents if extent not in known]:
            readers = shards.find_readers(new_extents, shards.max_order)
            known.update(
                zip(new_extents, (self._labels.get(item, len(self._labels)) for item in readers), strict=True)
            )
        return np.fromiter(map(known.__getitem__, extents), np.int64, len(extents))

    def _classify_labels(self, labels: IntArray, exposure_index: IntArray, detector: IntArray) -> IntArray:
        if self._plan.exposures.omitted_detectors is not None:
            labels = np.where(
                self._plan.exposures.has_jobs(exposure_index, detector), labels, len(self._labels)
            )
        if (site_codes := self._plan.exposures.site_codes) is not None:
            labels = labels * self._plan.exposures.site_code_count + site_codes[exposure_index]
        if (hash_count := self._table.shape[-1]) > 1:
            labels = labels * hash_count + self._plan.exposures.id_hashes[exposure_index] % hash_count
        return self._table.take(labels)
