"""Image jobs' rows of the exposure table. A row is read on first use, so other jobs do not pay for it."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray
from skyledger.plan.rows import ExposureRows


@dataclass(frozen=True, slots=True, eq=False)
class RowColumn:
    """Indexed like a numpy array of mappings. A child process receives only these rows, still compressed."""

    rows: ExposureRows
    exposure_index: IntArray
    detector: NDArray[np.int16]

    def __len__(self) -> int:
        return len(self.detector)

    def __getitem__(self, index: int | IntArray) -> Any:
        if isinstance(index, np.ndarray):
            return RowColumn(self.rows, self.exposure_index[index], self.detector[index])
        return _Row(self.rows, self.exposure_index.item(index), self.detector.item(index))

    def __reduce__(self) -> tuple[Any, ...]:
        return RowColumn, (*self.rows.select_rows(self.exposure_index, self.detector), self.detector)


@dataclass(slots=True, eq=False, repr=False)
class _Row(Mapping[str, Any]):
    _rows: ExposureRows
    _exposure_index: int
    _detector: int
    _values: dict[str, Any] | None = None

    def __getitem__(self, column: str) -> Any:
        return self._get_values()[column]

    def __iter__(self) -> Iterator[str]:
        return iter(self._get_values())

    def __len__(self) -> int:
        return len(self._get_values())

    def __repr__(self) -> str:
        return repr(self._get_values())

    def _get_values(self) -> dict[str, Any]:
        if self._values is None:
            self._values = self._rows.get_row(self._exposure_index, self._detector)
        return self._values
