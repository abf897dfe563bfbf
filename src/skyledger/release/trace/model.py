"""A part of the provenance graph. `trace --json` prints it unchanged."""

from typing import Any

import msgspec

from skyledger.protocol.trace import JobRecord, RowsState
from skyledger.specs.stages import Dimension


class TracedImage(msgspec.Struct, kw_only=True):
    exposure_id: int | str
    detector: int | str  # The survey's name for the detector.
    band: str
    exposure: dict[str, Any]  # The image's row of the exposure table, which may locate the raw file.
    is_exposure_verified: bool = False  # The worker found a checksum of that row to match its file.
    patches: list[int]  # The patches of this trace that the image overlaps.
    block: int
    state: RowsState = "unaccepted"
    result: dict[str, Any] | None = None  # `describe_record`, if the state is "accepted".


class TracedPatch(msgspec.Struct, kw_only=True):
    patch: int
    block: int
    state: RowsState = "unaccepted"
    result: dict[str, Any] | None = None


class TracedJob(msgspec.Struct, kw_only=True, omit_defaults=True):
    """A job of any stage. It has the keys of its dimension."""

    exposure_id: int | str | None = None
    detector: int | str | None = None
    patch: int | None = None
    band: str | None = None
    exposure: dict[str, Any] = {}  # These two are those of `TracedImage`.
    is_exposure_verified: bool = False
    block: int
    state: RowsState
    result: dict[str, Any] | None = None
    # By stage that it reads or repeats: the indexes of its inputs in that stage's `jobs`.
    inputs: dict[str, list[int]] = {}

    def describe_key(self) -> dict[str, int | str]:
        key = {"exposure_id": self.exposure_id, "detector": self.detector, "patch": self.patch}
        key["band"] = self.band if self.patch is not None else None
        return {name: value for name, value in key.items() if value is not None}

    def describe_name(self) -> str:
        parts = (f"{name.removesuffix('_id')} {value}" for name, value in self.describe_key().items())
        return " ".join(parts) or "the survey"


AnyJob = TracedImage | TracedPatch | TracedJob


class TracedStage(msgspec.Struct, kw_only=True):
    name: str
    dimension: Dimension
    job_count: int  # The jobs that the trace includes, on every page.
    # All of the stage's jobs are connected through this stage's job. `job_count` is then of the nearest ones.
    survey_stage: str | None = None
    stage_job_count: int
    is_truncated: bool = False  # Further jobs are connected, but were not searched for.
    jobs: list[TracedJob]  # One page, in the order of their keys.

    def describe_extent(self) -> str:
        if self.stage_job_count == 1:
            return "its only job"
        if self.survey_stage is None:
            return f"{'at least ' * self.is_truncated}{self.job_count:,} of its {self.stage_job_count:,} jobs"
        text = f"all of its {self.stage_job_count:,} jobs, through stage {self.survey_stage}"
        return text + f"; the list has the nearest {self.job_count:,}" * (
            self.job_count < self.stage_job_count
        )


class Impact(msgspec.Struct, kw_only=True):
    """Totals over all patches that the selected detectors of an exposure overlap, on every page."""

    image_count: int
    patch_count: int
    uncounted_patch_count: int  # Unaccepted or unreachable.
    catalog_row_count: int


class FileReaders(msgspec.Struct, kw_only=True):
    """Totals of the accepted jobs that read a file, on every page."""

    file: str  # A path or a SHA-256.
    image_job_count: int
    patch_job_count: int
    job_counts: dict[str, int]  # By stage.
    unaccepted_block_count: int  # Unaccepted and unreachable blocks were not searched.
    unreachable_block_count: int
    unobserved_job_count: int  # Other jobs that may have read it, because their records are incomplete.
    recorded_files: list[tuple[str, str]]  # Its names and SHA-256 digests in software records.
    reading_patches: list[int]  # On this page. The trace's other patches only overlap its images.


class Trace(msgspec.Struct, kw_only=True):
    campaign: str
    root_digest: str | None  # None until the campaign is published.
    code_digests: dict[str, str]  # By pipeline version.
    reused_code_digests: dict[str, dict[str, str]] = {}  # By `reused_from`, then by pipeline version.
    object_id: int | None = None  # Or the `row_id` of an independent table.
    table: str | None = None  # The table of `object_id`, if it is not the catalog.
    impact: Impact | None = None  # Set if the trace starts from an exposure.
    readers: FileReaders | None = None  # Set if it starts from a file. The jobs are then in block order.
    patches: list[TracedPatch]
    images: list[TracedImage]  # One page, ordered by exposure id and detector.
    # Replaces `patches` and `images` in all but the two-stage shorthand. The start's stage is first.
    stages: list[TracedStage] = []
    next_offset: int | None  # None on the last page.

    def list_jobs(self) -> list[AnyJob]:
        return [*self.patches, *self.images, *(job for stage in self.stages for job in stage.jobs)]


def describe_record(record: JobRecord) -> dict[str, Any]:
    """Return the fields that are set, with hexadecimal digests and without the outputs' locations."""
    fields = {name: value for name, value in msgspec.structs.asdict(record).items() if value is not None}
    fields["outputs"] = {
        name: {"sha256": output.sha256.hex(), "size": output.size} for name, output in record.outputs.items()
    }
    if record.external_inputs:
        fields["external_inputs"] = {
            name: {"path": file.path, "sha256": file.sha256.hex(), "size": file.size}
            for name, file in record.external_inputs.items()
        }
    if record.input_digest:
        fields["input_digest"] = record.input_digest.hex()
    return fields
