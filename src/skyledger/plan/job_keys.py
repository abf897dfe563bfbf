"""The keys of some jobs of one stage, as columns."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray
from skyledger.plan.plan import Plan

_MINOR_BITS = 16  # For a detector or a band code.


@dataclass(frozen=True, eq=False)
class JobKeys:
    """A column is None unless the stage's dimension has it."""

    count: int
    exposure_index: IntArray | None = None  # A row of `Plan.exposures`. For an exposure job, its first row.
    detector: IntArray | None = None  # The planner's index. `describe_keys` gives the number.
    patch: IntArray | None = None
    band_code: IntArray | None = None  # Patch-band jobs only. An index into `Exposures.band_names`.

    def __len__(self) -> int:
        return self.count

    @property
    def columns(self) -> tuple[IntArray | None, ...]:
        return self.exposure_index, self.detector, self.patch, self.band_code

    def select_rows(self, rows: IntArray) -> "JobKeys":
        return JobKeys(len(rows), *(None if column is None else column[rows] for column in self.columns))

    def encode_keys(self) -> NDArray[np.int64]:
        """Return one integer for each job, in the order of (exposure, detector) or (patch, band code)."""
        major = self.patch if self.exposure_index is None else self.exposure_index
        minor = self.band_code if self.detector is None else self.detector
        keys = np.zeros(self.count, np.int64) if major is None else major.astype(np.int64) << _MINOR_BITS
        if minor is not None:
            keys |= minor
        return keys

    def describe_keys(self, plan: Plan) -> dict[str, NDArray[Any]]:
        """Return the dimension's `key_columns` as users see them, and `band` wherever a job has one."""
        columns: dict[str, NDArray[Any]] = {}
        if self.exposure_index is not None:
            columns["exposure_id"] = plan.exposures.ids[self.exposure_index]
            if self.detector is not None:
                columns["detector"] = plan.get_detector_numbers(self.exposure_index, self.detector)
            columns["band"] = plan.exposures.get_bands(self.exposure_index)
        if self.patch is not None:
            columns["patch"] = self.patch
        if self.band_code is not None:
            columns["band"] = np.array(plan.exposures.band_names).take(self.band_code)
        return columns


def concatenate_keys(parts: list[JobKeys]) -> JobKeys:
    columns = zip(*(part.columns for part in parts), strict=True)
    return JobKeys(
        sum(map(len, parts)), *(None if column[0] is None else np.concatenate(column) for column in columns)
    )


def list_patch_bands(masks: IntArray) -> tuple[IntArray, IntArray]:
    """Return the ascending (index, band code) of each bit that is set in values of `Plan.patch_bands`."""
    indexes, codes = np.nonzero(masks[:, None] >> np.arange(int(masks.max()).bit_length()) & 1)
    return indexes, codes.astype(np.uint16)
