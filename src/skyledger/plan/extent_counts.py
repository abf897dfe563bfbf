"""Counts of images by extent and site code, in a form that is cheap to send between processes and to add."""

import itertools
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from skyledger.plan import limits
from skyledger.plan.arrays import IntArray, factorize_values
from skyledger.plan.footprints import Extent


@dataclass(frozen=True, eq=False)
class ExtentCounts:
    """Extents of one box, which nearly all are, are in three columns. The rest are in `other_counts`."""

    boxes: IntArray
    site_codes: IntArray
    image_counts: IntArray
    other_counts: Counter[tuple[Extent, int]]

    def __len__(self) -> int:
        return len(self.boxes) + len(self.other_counts)

    def build_counter(self) -> Counter[tuple[Extent, int]]:
        keys = zip(zip(self.boxes.tolist()), self.site_codes.tolist(), strict=True)
        counts: dict[tuple[Extent, int], int] = dict(zip(keys, self.image_counts.tolist(), strict=True))
        return Counter(counts | self.other_counts)


def count_boxes(boxes: IntArray, image_counts: IntArray, site_code: int) -> ExtentCounts:
    """`boxes` are distinct extents of one box each."""
    return ExtentCounts(boxes, np.full(len(boxes), site_code), image_counts, Counter())


def count_extents(extents: Sequence[Extent], image_counts: IntArray, site_code: int) -> ExtentCounts:
    """`extents` are distinct."""
    is_single = np.fromiter(map(len, extents), np.int64) == 1
    boxes = np.array([box for (box,) in itertools.compress(extents, is_single.tolist())], np.int64)
    counts = count_boxes(boxes, image_counts[is_single], site_code)
    for index in np.flatnonzero(~is_single).tolist():
        counts.other_counts[extents[index], site_code] = image_counts.item(index)
    return counts


def merge_counts(parts: Sequence[ExtentCounts]) -> ExtentCounts:
    """Raises `InputError` above the limit for distinct extents."""
    boxes, box_labels = factorize_values(np.concatenate([part.boxes for part in parts]))
    site_codes = np.concatenate([part.site_codes for part in parts])
    site_count = int(site_codes.max(initial=0)) + 1
    pairs, labels = factorize_values(box_labels * site_count + site_codes)
    image_counts = np.bincount(labels, np.concatenate([part.image_counts for part in parts]))
    other_counts: Counter[tuple[Extent, int]] = Counter()
    for part in parts:
        other_counts.update(part.other_counts)
    counts = ExtentCounts(
        boxes[pairs // site_count], pairs % site_count, image_counts.astype(np.int64), other_counts
    )
    limits.EXTENTS.check_count(len(counts))
    return counts
