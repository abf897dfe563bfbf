"""A part of the provenance graph. `trace --json` prints it unchanged."""

from typing import Any

import msgspec

from skyledger.protocol.trace import JobRecord, RowsState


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
    object_id: int | None = None
    impact: Impact | None = None  # Set if the trace starts from an exposure.
    readers: FileReaders | None = None  # Set if it starts from a file. The jobs are then in block order.
    patches: list[TracedPatch]
    images: list[TracedImage]  # One page, ordered by exposure id and detector.
    next_offset: int | None  # None on the last page.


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
