"""What a pipeline's functions receive and return. Angles are in degrees."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, ClassVar, Generic, Self, TypeAlias, TypeVar

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.pipeline.external import expand_paths
from skyledger.pipeline.inputs import NO_INPUTS, BatchInputs, InputBatch, InputSequence
from skyledger.pipeline.rows import RowColumn
from skyledger.plan.arrays import IntArray
from skyledger.plan.healpix import compute_corners
from skyledger.specs.pipeline import ExternalInputSpec

OutputColumn: TypeAlias = "Sequence[bytes | Path | pa.Table | None] | NDArray[Any] | pa.Array"
Inputs: TypeAlias = Mapping[str, InputSequence]  # By "STAGE.OUTPUT".
_EXPOSURE_COLUMNS = ("exposure_id", "band", "ra", "dec", "rotation", "mjd")
_IMAGE_COLUMNS = (*_EXPOSURE_COLUMNS, "detector")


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
    stage: str = "image"
    inputs: Inputs = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class ExposureJob:
    """One exposure. Its fields are like those of an `ImageJob`."""

    exposure_id: int | str
    band: str
    ra: float  # The boresight.
    dec: float
    rotation: float
    mjd: float
    site: str
    attempt: int
    parameters: Mapping[str, Any]
    row: Mapping[str, Any] = field(default_factory=dict)  # Its first image's, if each image has a row.
    external_inputs: Mapping[str, str] = field(default_factory=dict)
    stage: str = ""
    inputs: Inputs = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class SurveyJob:
    """The only job of a survey stage."""

    site: str
    attempt: int
    parameters: Mapping[str, Any]
    external_inputs: Mapping[str, str] = field(default_factory=dict)
    stage: str = ""
    inputs: Inputs = field(default_factory=dict)


@dataclass(slots=True, eq=False)
class PatchJob:
    """One nested HEALPix cell. Its inputs are those within the input margin that are not excluded."""

    patch: int
    ra: float  # The patch's centre.
    dec: float
    inputs: Any  # `Inputs`; in the two-stage shorthand, the `InputSequence` of its images.
    order: int
    site: str
    attempt: int  # From 1.
    parameters: Mapping[str, Any]
    external_inputs: Mapping[str, str] = field(default_factory=dict)  # Paths, by name.
    stage: str = "patch"

    @property
    def corners(self) -> list[tuple[float, float]]:
        """The (ra, dec) of the patch's north, west, south and east vertex."""
        return [(ra, dec) for ra, dec in compute_corners(self.patch, self.order).tolist()]

    def read_batches(self, name: str) -> Iterator[InputBatch]:
        """Stream the input `name`, in order and in batches of bounded size."""
        batches: Iterator[InputBatch] = self.inputs.read_batches(name)
        return batches


@dataclass(slots=True, eq=False)
class PatchBandJob(PatchJob):
    """One band of one patch."""

    band: str = ""


Job: TypeAlias = ImageJob | ExposureJob | SurveyJob | PatchJob
_JobT = TypeVar("_JobT", bound=Job)


class JobBatch(ABC, Generic[_JobT]):
    """The fields of many jobs of one stage, as columns."""

    _COLUMN_NAMES: ClassVar[tuple[str, ...]]  # The fields that are indexed by job, unless they are None.

    site: str
    attempt: int
    parameters: Mapping[str, Any]
    inputs: BatchInputs
    external_input_specs: Mapping[str, ExternalInputSpec]
    stage_name: str

    @property
    def stage(self) -> str:
        return self.stage_name

    @abstractmethod
    def __len__(self) -> int: ...

    def __getitem__(self, index: int) -> _JobT:
        job = self._create_job(index)
        job.stage = self.stage_name
        if self.inputs.sources:
            job.inputs = self.inputs[index]
        if self.external_input_specs:
            job.external_inputs = expand_paths(self.external_input_specs, job, self.site)
        return job

    def __iter__(self) -> Iterator[_JobT]:
        return map(self.__getitem__, range(len(self)))

    def select_jobs(self, indexes: IntArray) -> Self:
        """Return a copy that has only the jobs at `indexes`."""
        indexes = _convert_selection(indexes, len(self))
        columns = {
            name: column[indexes]
            for name in self._COLUMN_NAMES
            if (column := getattr(self, name)) is not None
        }
        return replace(self, **columns, inputs=self.inputs.select_jobs(indexes))  # type: ignore[type-var]

    @abstractmethod
    def _create_job(self, index: int) -> _JobT: ...


Batch: TypeAlias = JobBatch[Any]


@dataclass(slots=True, eq=False)
class ImageBatch(JobBatch[ImageJob]):
    _COLUMN_NAMES = (*_IMAGE_COLUMNS, "row", "reading_patches")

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
    inputs: BatchInputs = NO_INPUTS
    # For the worker, if the stage has tables: the list of the patches that read each image, and their order.
    reading_patches: NDArray[np.object_] | None = None
    patch_order: int = 0

    def __len__(self) -> int:
        return len(self.detector)

    def _create_job(self, index: int) -> ImageJob:
        return ImageJob(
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


@dataclass(slots=True, eq=False)
class ExposureBatch(JobBatch[ExposureJob]):
    _COLUMN_NAMES = (*_EXPOSURE_COLUMNS, "row")

    exposure_id: NDArray[Any]
    band: NDArray[np.str_]
    ra: NDArray[np.float64]
    dec: NDArray[np.float64]
    rotation: NDArray[np.float64]
    mjd: NDArray[np.float64]
    site: str
    attempt: int
    parameters: Mapping[str, Any]
    row: RowColumn | None = None
    external_input_specs: Mapping[str, ExternalInputSpec] = field(default_factory=dict)
    stage_name: str = ""
    inputs: BatchInputs = NO_INPUTS

    def __len__(self) -> int:
        return len(self.exposure_id)

    def _create_job(self, index: int) -> ExposureJob:
        return ExposureJob(
            **{name: getattr(self, name).item(index) for name in _EXPOSURE_COLUMNS},
            site=self.site,
            attempt=self.attempt,
            parameters=self.parameters,
            row={} if self.row is None else self.row[index],
        )


@dataclass(slots=True, eq=False)
class SurveyBatch(JobBatch[SurveyJob]):
    _COLUMN_NAMES = ()

    site: str
    attempt: int
    parameters: Mapping[str, Any]
    external_input_specs: Mapping[str, ExternalInputSpec] = field(default_factory=dict)
    stage_name: str = ""
    inputs: BatchInputs = NO_INPUTS

    def __len__(self) -> int:
        return 1

    def _create_job(self, index: int) -> SurveyJob:
        if index not in (0, -1):
            raise IndexError(f"index = {index} is outside a survey stage's batch of one job")
        return SurveyJob(self.site, self.attempt, self.parameters)


@dataclass(slots=True, eq=False)
class PatchBatch(JobBatch[PatchJob]):
    """Its jobs are `PatchBandJob`s if it has `band`."""

    _COLUMN_NAMES = ("patch", "ra", "dec", "band")

    patch: NDArray[np.int64]
    ra: NDArray[np.float64]
    dec: NDArray[np.float64]
    inputs: BatchInputs
    order: int
    site: str
    attempt: int
    parameters: Mapping[str, Any]
    external_input_specs: Mapping[str, ExternalInputSpec] = field(default_factory=dict)
    # For the worker: every input lies within this distance of its patch's centre.
    input_radius_deg: float = 180.0
    stage_name: str = "patch"
    band: NDArray[np.str_] | None = None
    read_outputs: frozenset[str] = frozenset()  # For the worker: those that the pipeline's own code reads.

    @property
    def corners(self) -> NDArray[np.float64]:
        """The shape is (job, 4, 2)."""
        return compute_corners(self.patch, self.order)

    def __len__(self) -> int:
        return len(self.patch)

    def _create_job(self, index: int) -> PatchJob:
        position = self.patch.item(index), self.ra.item(index), self.dec.item(index)
        fields = *position, None, self.order, self.site, self.attempt, self.parameters
        return PatchJob(*fields) if self.band is None else PatchBandJob(*fields, band=self.band.item(index))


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
