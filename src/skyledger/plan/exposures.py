"""The exposure table as the plan stores it."""

import zlib
from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.sphere import compute_camera_axes


@dataclass(frozen=True, eq=False)
class Exposures:
    """Columns in ascending order of `ids`. Angles are quantised as `sphere.quantize_angles` does."""

    ids: NDArray[Any]  # int64 or str. Unique, unless `detector_codes` is set.
    ra: NDArray[np.int32]
    dec: NDArray[np.int32]
    rotation: NDArray[np.int32]
    mjd: NDArray[np.float64]  # NaN if unknown.
    band_codes: NDArray[np.uint16]  # Indexes into `band_names`.
    band_names: tuple[str, ...]  # "" if unknown.
    # The sites that can read each exposure's raw images, as indexes into `site_sets`. None means every site.
    site_codes: NDArray[np.uint16] | None = None
    site_sets: tuple[tuple[str, ...], ...] = ()
    # Set if each row is one image with its own position: its detector, as an index into the camera's names.
    detector_codes: NDArray[np.uint16] | None = None
    # For each row, a little-endian bitmap of the detectors that have no job, being outside `[sky] cone`.
    omitted_detectors: np.ndarray[Any, np.dtype[np.uint8]] | None = None

    def __len__(self) -> int:
        return len(self.ids)

    @cached_property
    def first_rows(self) -> IntArray:
        """For each row, the first one with the same id, which stands for the exposure in its job's key."""
        rows = np.arange(len(self), dtype=np.int32)
        if self.detector_codes is not None:
            rows[1:] *= self.ids[1:] != self.ids[:-1]
            np.maximum.accumulate(rows, out=rows)
        return rows

    @cached_property
    def id_hashes(self) -> NDArray[np.uint16]:
        """The low half of the CRC-32 of each id's text. It selects the part of a split block."""
        checksums = map(zlib.crc32, map(str.encode, map(str, self.ids.tolist())))
        return np.fromiter(checksums, np.uint32, len(self)).astype(np.uint16)

    def restrict_sites(self, sites: Sequence[tuple[str, ...]]) -> "Exposures":
        """Return a copy in which exposure `i` is readable only at the sorted `sites[i]`."""
        codes = {site_set: code for code, site_set in enumerate(sorted(set(sites)))}
        site_codes = np.fromiter(map(codes.get, sites), np.uint16)
        return replace(self, site_codes=site_codes, site_sets=tuple(codes))

    def get_bands(self, indexes: IntArray) -> NDArray[np.str_]:
        return np.array(self.band_names).take(self.band_codes[indexes])

    def get_detector_codes(self, indexes: IntArray, detector: IntArray) -> IntArray:
        """Return each image's index into the camera's names."""
        return detector if self.detector_codes is None else self.detector_codes[indexes]

    def has_jobs(self, indexes: IntArray, detector: IntArray) -> BoolArray:
        """Return whether each image has a job. The arguments broadcast."""
        if self.omitted_detectors is None:
            return np.ones(np.broadcast_shapes(indexes.shape, detector.shape), np.bool_)
        return np.asarray(self.omitted_detectors[indexes, detector >> 3] >> (detector & 7) & 1 == 0)

    def list_images(self, indexes: IntArray, detector_count: int) -> tuple[IntArray, IntArray]:
        """Return the images that have a job, each as a position in `indexes` and a detector."""
        positions, detector = np.nonzero(self.has_jobs(indexes[:, None], np.arange(detector_count)))
        return positions, detector.astype(np.int16)

    def list_omitted_images(self, detector_count: int) -> IntArray:
        """Return the ascending `row * detector_count + detector` of the images without a job."""
        if self.omitted_detectors is None:
            return np.empty(0, np.int64)
        rows = np.flatnonzero(self.omitted_detectors.any(axis=1))
        positions, detector = np.nonzero(
            np.unpackbits(self.omitted_detectors[rows], axis=1, bitorder="little")
        )
        return np.asarray(rows[positions] * detector_count + detector)

    def get_site_codes(self, indexes: IntArray) -> IntArray:
        return np.zeros(len(indexes), np.uint16) if self.site_codes is None else self.site_codes[indexes]

    @property
    def site_code_count(self) -> int:
        return max(len(self.site_sets), 1)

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
            site_codes=None if self.site_codes is None else self.site_codes[indexes],
            site_sets=self.site_sets,
            detector_codes=None if self.detector_codes is None else self.detector_codes[indexes],
            omitted_detectors=None if self.omitted_detectors is None else self.omitted_detectors[indexes],
        )
