"""What a pipeline's functions receive and return. Angles are in degrees."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.pipeline.external import expand_paths
from skyledger.pipeline.inputs import InputBatch, PatchInputs
from skyledger.pipeline.rows import RowColumn
from skyledger.plan.arrays import IntArray
from skyledger.plan.healpix import compute_corners
from skyledger.specs.pipeline import ExternalInputSpec

OutputColumn: TypeAlias = "Sequence[bytes | Path | pa.Table | None] | NDArray[Any] | pa.Array"
_IMAGE_COLUMNS = ("exposure_id", "detector", "band", "ra", "dec", "rotation", "mjd")


class ExcludeJob(Exception):  # noqa: N818
    """The job can never be processed. The message is recorded in the release as the reason."""


@dataclass(slots=True)
class ImageJob:
    """One detector of one exposure."""

    exposure_id: int | str
    detector: int  # The survey's number for the detector.
    band: str  # "" if unknown.
    ra: float  # The detector's centre.
    dec: float
    rotation: float  # The position angle of the camera's y axis, east of north.
    mjd: float  # NaN if unknown.
    site: str
    attempt: int  # From 1.
    parameters: Mapping[str, Any]
    # The job's row of the exposure table, by column name.
    row: Mapping[str, Any] = field(default_factory=dict)
    detector_name: str = ""
    external_inputs: Mapping[str, str] = field(default_factory=dict)  # Paths, by name.


@dataclass(slots=True, eq=False)
class ImageBatch:
    """The fields of many `ImageJob`s, as columns."""

    exposure_id: NDArray[Any]  # int64 or str.
    detector: NDArray[np.int16]
    band: NDArray[np.str_]
    ra: NDArray[np.float64]
    dec: NDArray[np.float64]
    rotation: NDArray[np.float64]
    mjd: NDArray[np.float64]
    site: str
    attempt: int
    parameters: Mapping[str, Any]
    row: RowColumn | NDArray[np.object_] | None = None
    detector_names: Mapping[int, str] = field(default_factory=dict)  # By `detector`.
    external_input_specs: Mapping[str, ExternalInputSpec] = field(default_factory=dict)
    stage_name: str = "image"

    def __len__(self) -> int:
        return len(self.detector)

    def __getitem__(self, index: int) -> ImageJob:
        job = ImageJob(
            self.exposure_id.item(index),
            detector := self.detector.item(index),
            self.band.item(index),
            self.ra.item(index),
            self.dec.item(index),
            self.rotation.item(index),
            self.mjd.item(index),
            self.site,
            self.attempt,
            self.parameters,
            {} if self.row is None else self.row[index],
            self.detector_names.get(detector, ""),
        )
        if self.external_input_specs:
            job.external_inputs = expand_paths(self.external_input_specs, job, self.site)
        return job

    def __iter__(self) -> Iterator[ImageJob]:
        return map(self.__getitem__, range(len(self)))

    def select_jobs(self, indexes: IntArray) -> "ImageBatch":
        """Return a copy that has only the jobs at `indexes`."""
        indexes = _convert_selection(indexes, len(self))
        columns = {name: getattr(self, name)[indexes] for name in _IMAGE_COLUMNS}
        return replace(self, **columns, row=None if self.row is None else self.row[indexes])


@dataclass(slots=True, eq=False)
class PatchJob:
    """One nested HEALPix cell, with every detector image within the input margin that is not excluded."""

    patch: int
    ra: float  # The patch's centre.
    dec: float
    inputs: PatchInputs  # Ordered by exposure id and detector.
    order: int
    site: str
    attempt: int  # From 1.
    parameters: Mapping[str, Any]
    external_inputs: Mapping[str, str] = field(default_factory=dict)  # Paths, by name.

    @property
    def corners(self) -> list[tuple[float, float]]:
        """The (ra, dec) of the patch's north, west, south and east vertex."""
        return [(ra, dec) for ra, dec in compute_corners(self.patch, self.order).tolist()]

    def read_batches(self, name: str) -> Iterator[InputBatch]:
        """Stream the output `name` of all `inputs`, in order and in batches of bounded size."""
        return self.inputs.read_batches(name)


@dataclass(slots=True, eq=False)
class PatchBatch:
    """The fields of many `PatchJob`s, as columns."""

    patch: NDArray[np.int64]
    ra: NDArray[np.float64]
    dec: NDArray[np.float64]
    inputs: Sequence[PatchInputs]
    order: int
    site: str
    attempt: int
    parameters: Mapping[str, Any]
    external_input_specs: Mapping[str, ExternalInputSpec] = field(default_factory=dict)
    # For the worker: every input lies within this distance of its patch's centre.
    input_radius_deg: float = 180.0
    stage_name: str = "patch"

    @property
    def corners(self) -> NDArray[np.float64]:
        """The shape is (job, 4, 2)."""
        return compute_corners(self.patch, self.order)

    def __len__(self) -> int:
        return len(self.patch)

    def __getitem__(self, index: int) -> PatchJob:
        patch, ra, dec = self.patch.item(index), self.ra.item(index), self.dec.item(index)
        job = PatchJob(
            patch, ra, dec, self.inputs[index], self.order, self.site, self.attempt, self.parameters
        )
        if self.external_input_specs:
            job.external_inputs = expand_paths(self.external_input_specs, job, self.site)
        return job

    def __iter__(self) -> Iterator[PatchJob]:
        return map(self.__getitem__, range(len(self)))

    def select_jobs(self, indexes: IntArray) -> "PatchBatch":
        """Return a copy that has only the jobs at `indexes`."""
        indexes = _convert_selection(indexes, len(self))
        patch, ra, dec = self.patch[indexes], self.ra[indexes], self.dec[indexes]
        return replace(self, patch=patch, ra=ra, dec=dec, inputs=[self.inputs[index] for index in indexes])


@dataclass(slots=True, eq=False)
class BatchResult:
    """Parallel columns with one row for each finished job of a batch."""

    # A numpy column gives each job the bytes of its row. The values of a job with an error are ignored.
    outputs: Mapping[str, OutputColumn]
    # None for a job that succeeded, an `ExcludeJob` to exclude it, anything else to fail this attempt.
    errors: Sequence[BaseException | str | None] | None = None
    # The index in the batch of each row's job. The default is all jobs, in order.
    indexes: Sequence[int] | IntArray | None = None


def _convert_selection(selection: IntArray, job_count: int) -> IntArray:
    """A pipeline may pass a list or a boolean mask, which only numpy's own columns would interpret."""
    if isinstance(selection, np.ndarray) and selection.dtype.kind == "i":
        return selection
    return np.arange(job_count)[selection]
