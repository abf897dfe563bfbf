"""Names of stored files and of sealed blocks."""

import enum
import hashlib
from collections.abc import Iterable
from typing import Annotated

import msgspec

from skyledger.specs.stored import AddedIn

NO_BLOCK = -1
RING_SIZE = 1 << 16


class Message(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True, gc=False):
    """Encoded by position: a later release may only append fields, with `AddedIn` and a default."""


class FileKind(enum.IntEnum):
    """Outputs with different lifetimes never share a pack."""

    DOCUMENT = (
        0  # The plan, a release's metadata or a software record. Its block is NO_BLOCK and its epoch 0.
    )
    MANIFEST = 1
    PUBLISHED = 2  # A pack of patch outputs that the release contains.
    INPUT = 3  # A pack of image outputs that patch jobs read.
    INTERMEDIATE = 4  # A pack of any other outputs. It never leaves its site.


class FileRef(Message, frozen=True):
    campaign: str
    block: int
    epoch: int
    kind: FileKind
    digest: bytes  # SHA-256 of the contents.
    size: int
    # A position below RING_SIZE. Each site keeps the file on the stores nearest to it.
    ring_position: int | None = msgspec.field(default=None, name="home")

    def __str__(self) -> str:
        location = "" if self.block == NO_BLOCK else f" of block {self.block}, epoch {self.epoch}"
        return f"{self.kind.name.lower()} file {self.digest.hex()[:16]}{location}"


class ExternalFile(Message, frozen=True):
    """A file outside skyledger, as a worker found it when a job read it."""

    path: str
    sha256: Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]
    size: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]
    # A hash of the size, inode and times. While a file has the same one, it need not be read again (R18.3).
    signature: Annotated[Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] | None, AddedIn(3)] = None
    # A hash of the file's paths at all sites, which identifies its copies.
    key: Annotated[Annotated[bytes, msgspec.Meta(min_length=16, max_length=16)] | None, AddedIn(3)] = None
    # `path` without symbolic links or "..", if it has any.
    target: Annotated[str | None, AddedIn(4)] = None


class DroppedRows(Message, frozen=True):
    """The catalog rows that a block's jobs returned outside their patches."""

    row_count: int = 0
    emptied_patch_count: int = 0  # Jobs that returned rows, all of which were dropped.
    is_complete: bool = False  # False if a job's rows have version 1, so that the counts omit it.


class VersionCount(Message, frozen=True):
    reused_from: str | None  # The campaign that ran the jobs, unless they ran for this very block.
    version: str
    job_count: int


class Histogram(Message, frozen=True):
    """Counts of positive values, in the logarithmic buckets of `formats.usage`."""

    first_bucket: int = 0
    counts: bytes = b""  # A little-endian uint32 for each bucket from `first_bucket`.
    maximum: float = 0.0


class BlockUsage(Message, frozen=True):
    """What a block's jobs used. It omits excluded, reused and adopted jobs."""

    job_count: int
    duration_s: float  # The sum over the attempts that gave the results.
    earlier_attempt_count: int  # They failed, or lost their worker.
    output_bytes: int
    durations_s: Histogram
    peak_memories_mib: Histogram


class SealedUse(Message, frozen=True):
    """The jobs of a block that have one `SoftwareUse`."""

    reused_from: str | None
    version: str
    digest: str
    record: FileRef | None
    worker: str
    job_count: int


class Seal(Message, frozen=True):
    """A block's manifest, with the totals that the control plane needs without reading it."""

    manifest: FileRef
    inputs_digest: bytes  # `hash_manifests` of the input manifests that `manifest` names.
    input_bytes: int  # The total size of the block's INPUT packs.
    published_bytes: int
    output_row_count: int
    catalog_row_count: int
    excluded_job_count: int
    dropped_rows: Annotated[DroppedRows, AddedIn(2)] = DroppedRows()
    # A serialized `BitMap` of the jobs whose outcome is an operator's exclusion. None in version 1.
    operator_exclusions: Annotated[bytes | None, AddedIn(2)] = None
    version_counts: Annotated[tuple[VersionCount, ...], AddedIn(2)] = ()  # Empty in version 1.
    # The earlier campaigns' blocks of which the manifest names a pack (R17.8).
    reused_blocks: Annotated[tuple[tuple[str, int], ...], AddedIn(2)] = ()
    record_count: Annotated[int, AddedIn(5)] = 0  # The software records that the manifest names (R18).
    usage: Annotated[BlockUsage | None, AddedIn(5)] = None
    # With these two, publication need not read the manifest. None if it has over `MAX_SEALED_USES` uses.
    software_uses: Annotated[tuple[SealedUse, ...] | None, AddedIn(5)] = None
    table_row_counts: Annotated[tuple[int, ...], AddedIn(5)] = ()  # For each of the stage's `tables`.

    @property
    def reused_job_count(self) -> int:
        own_values = None, self.manifest.campaign
        return sum(item.job_count for item in self.version_counts if item.reused_from not in own_values)

    @property
    def adopted_job_count(self) -> int:
        """The jobs of a stage with `repeats` that have the first instance's results."""
        return sum(
            item.job_count for item in self.version_counts if item.reused_from == self.manifest.campaign
        )


def hash_manifests(manifests: Iterable[FileRef]) -> bytes:
    """Return one digest that identifies `manifests`, which are in ascending block order."""
    return hashlib.sha256(b"".join(manifest.digest for manifest in manifests)).digest()


def describe_document(campaign: str, contents: bytes) -> FileRef:
    return FileRef(campaign, NO_BLOCK, 0, FileKind.DOCUMENT, hashlib.sha256(contents).digest(), len(contents))
