"""The exposure table as the plan stores it."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.sphere import compute_camera_axes, compute_unit_vectors

_CHUNK_EXPOSURES = 16_384


@dataclass(frozen=True, eq=False)
class Exposures:
    """Columns in ascending order of `ids`. Angles are quantised as `sphere.quantize_angles` does."""

    ids: NDArray[Any]  # Unique; int64 or str.
    ra: NDArray[np.int32]
    dec: NDArray[np.int32]
    rotation: NDArray[np.int32]
    mjd: NDArray[np.float64]  # NaN if unknown.
    band_codes: NDArray[np.uint16]  # Indexes into `band_names`.
    band_names: tuple[str, ...]  # "" if unknown.

    def __len__(self) -> int:
        return len(self.ids)

    def compute_boresights(self) -> FloatArray:
        """Returns float32 unit vectors, with shape (3, exposure)."""
        vectors = np.empty((3, len(self)), np.float32)
        for start in range(0, len(self), _CHUNK_EXPOSURES):
            chunk = slice(start, start + _CHUNK_EXPOSURES)
            vectors[:, chunk] = compute_unit_vectors(self.ra[chunk], self.dec[chunk])
        return vectors

    def compute_axes(self, indexes: IntArray) -> FloatArray:
        return compute_camera_axes(self.ra[indexes], self.dec[indexes], self.rotation[indexes])

    def select_rows(self, indexes: IntArray) -> "Exposures":
        return Exposures(
            ids=self.ids[indexes],
            ra=self.ra[indexes],
            dec=self.dec[indexes],
            rotation=self.rotation[indexes],
            mjd=self.mjd[indexes],
            band_codes=self.band_codes[indexes],
            band_names=self.band_names,
        )
