"""Assigns images to blocks: an image's extent gives its readers, and its exposure gives its sites."""

from collections.abc import Sequence

import numpy as np

from skyledger.plan.arrays import IntArray
from skyledger.plan.footprints import Extent, Footprints
from skyledger.plan.plan import Plan

OTHER_BLOCK = -1


class ImageClassifier:
    def __init__(self, plan: Plan, blocks: list[int]) -> None:
        self._plan = plan
        readers = dict.fromkeys(plan.graph.readers[block] for block in blocks)
        self._labels = {item: label for label, item in enumerate(readers)}
        # Indexed by label and site code. The last label stands for all other readers.
        self._table = np.full((len(readers) + 1, plan.exposures.site_code_count), OTHER_BLOCK, np.int32)
        for index, block in enumerate(blocks):
            self._table[self._labels[plan.graph.readers[block]], plan.graph.get_site_set_index(block)] = index

    def classify_images(self, footprints: Footprints, exposure_index: IntArray) -> IntArray:
        """Return the index of each image's block in `blocks`, or OTHER_BLOCK."""
        extents, extent_index = footprints.group_by_extent(self._plan.shards.max_order)
        labels = self._label_extents(extents).take(extent_index)
        if (site_codes := self._plan.exposures.site_codes) is not None:
            labels = labels * self._plan.exposures.site_code_count + site_codes[exposure_index]
        return self._table.take(labels)

    def _label_extents(self, extents: Sequence[Extent]) -> IntArray:
        """Return a non-negative label for the readers of each extent."""
        readers = self._plan.shards.find_readers(extents, self._plan.shards.max_order)
        return np.array([self._labels.get(item, len(self._labels)) for item in readers])
