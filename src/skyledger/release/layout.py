"""The files of an exported release, and the root digest that determines their contents."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import NamedTuple, Self

import msgspec
import numpy as np

from skyledger.formats.manifest import Manifest
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.release import SkyCone
from skyledger.protocol.row_accounts import RowAccount
from skyledger.release import hats
from skyledger.release.collection.model import INDEX_PREFIX, CollectionSettings
from skyledger.specs.stages import Stage

VERSION = 5
FORMATS = {version: f"skyledger.release.v{version}" for version in range(1, VERSION + 1)}
CANDIDATE_FORMATS = {version: f"skyledger.candidate.v{version}" for version in range(2, VERSION + 1)}
CANDIDATE_PATH = "candidate.json"
SUMMARY_PATH = "release.json"
CHECKSUMS_PATH = "SHA256SUMS"
PLAN_PATH = "plan.bin"
OWNERSHIP_PATH = "ownership.json"
OPERATIONS_PATH = "operations.json"
ROW_ACCOUNTS_PATH = f"{INDEX_PREFIX}row_accounts.json"  # From version 5. A candidate has none.
SOFTWARE_PATH = "software.json"  # From version 5.
EXCLUSIONS_PATH = "exclusions.jsonl"
SUMMARIZED_PATHS = (ROW_ACCOUNTS_PATH, CANDIDATE_PATH)
_PROVENANCE_DIRECTORIES = {"image": "images", "patch": "patches"}  # Other stages use their name.
REQUIRED_PATHS = (PLAN_PATH, OWNERSHIP_PATH, OPERATIONS_PATH)


class ReleaseSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The contents of release.json."""

    format: str
    campaign: str
    root_digest: str
    plan_digest: str
    exposure_count: int
    image_job_count: int
    patch_job_count: int
    excluded_job_count: int
    output_row_count: int
    catalog_row_count: int
    dropped_row_count: int | msgspec.UnsetType | None = msgspec.UNSET  # None if unknown. Absent in version 1.
    reused_job_count: int | msgspec.UnsetType = msgspec.UNSET  # Absent in version 1.
    # These repeat `ROW_ACCOUNTS_PATH` and `CandidateExtent`, from version 5.
    row_accounts: dict[str, RowAccount] | msgspec.UnsetType = msgspec.UNSET
    accepted_shard_count: int | msgspec.UnsetType = msgspec.UNSET
    unaccepted_shard_count: int | msgspec.UnsetType = msgspec.UNSET

    @property
    def is_candidate(self) -> bool:
        return self.format in CANDIDATE_FORMATS.values()

    @property
    def version(self) -> int:
        return int(self.format.rpartition(".v")[2])

    @property
    def public_name(self) -> str:
        """The name in URLs and in the catalog's properties."""
        return format_candidate_name(self.campaign) if self.is_candidate else self.campaign

    def describe_missing_shards(self) -> str:
        """Return a sentence if this is a candidate that lacks shards which its selection includes."""
        if not self.unaccepted_shard_count:
            return ""
        selected_count = self.unaccepted_shard_count + (self.accepted_shard_count or 0)
        return (
            f"This candidate is INCOMPLETE: it lacks {self.unaccepted_shard_count:,} of the "
            f"{selected_count:,} selected shards, which were not yet accepted. Their sky appears empty."
        )

    def with_version_2_counts(self, dropped_row_count: int | None, reused_job_count: int) -> Self:
        counts = {"dropped_row_count": dropped_row_count, "reused_job_count": reused_job_count}
        return msgspec.structs.replace(
            self, **(dict.fromkeys(counts, msgspec.UNSET) if self.format == FORMATS[1] else counts)
        )

    def with_document_counts(self, documents: Mapping[str, bytes]) -> Self:
        """Set the fields that repeat `SUMMARIZED_PATHS`. `documents` is by path."""
        fields: dict[str, object] = dict.fromkeys(
            ("row_accounts", "accepted_shard_count", "unaccepted_shard_count"), msgspec.UNSET
        )
        if ROW_ACCOUNTS_PATH in documents:
            fields["row_accounts"] = decode_row_accounts(documents[ROW_ACCOUNTS_PATH])
        if CANDIDATE_PATH in documents and self.version >= 5:
            extent = decode_candidate_extent(documents[CANDIDATE_PATH])
            fields["accepted_shard_count"] = len(extent.shards)
            fields["unaccepted_shard_count"] = extent.unaccepted_shard_count
        return msgspec.structs.replace(self, **fields)


class CandidateExtent(msgspec.Struct, frozen=True):
    """The contents of candidate.json."""

    notice: str
    cone: SkyCone | None
    # The number of shards that the candidate lacks, within the cone if one is set.
    unaccepted_shard_count: int
    shards: list[int]

    def list_blocks(self, graph: BlockGraph) -> list[int]:
        """Return the shards and their inputs, which R5 accepts no later, in ascending order."""
        shards = set(self.shards).intersection(range(graph.shard_count))
        return sorted(shards.union(*(graph.inputs[shard] for shard in shards)))


class PublishedOutput(NamedTuple):
    name: str
    patch: int
    path: str
    digest: bytes
    size: int
    pack_range: tuple[FileRef, int, int] | None  # None if `size` is 0.


def format_candidate_name(campaign: str) -> str:
    return f"{campaign}~candidate"  # No campaign's name has a tilde.


def is_candidate_name(name: str) -> bool:
    return name.endswith(format_candidate_name(""))


def choose_format(version: int, document_paths: Iterable[str]) -> str:
    return (CANDIDATE_FORMATS if CANDIDATE_PATH in document_paths else FORMATS)[version]


def encode_json(value: object) -> bytes:
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def decode_candidate_extent(contents: bytes) -> CandidateExtent:
    return msgspec.json.decode(contents, type=CandidateExtent)


def decode_row_accounts(contents: bytes) -> dict[str, RowAccount]:
    return msgspec.json.decode(contents, type=dict[str, RowAccount])


def encode_checksums(checksums: Iterable[tuple[str, bytes]]) -> bytes:
    """Return the lines that `sha256sum` prints for these paths and digests."""
    return "".join(f"{digest.hex()}  {path}\n" for path, digest in checksums).encode(errors="replace")


def is_document_path(path: str, release_format: str) -> bool:
    describes_catalog = (
        path in hats.METADATA_PATHS if release_format == FORMATS[1] else path.startswith(INDEX_PREFIX)
    )
    return (
        describes_catalog
        or path in (*REQUIRED_PATHS, SOFTWARE_PATH)
        or (path == CANDIDATE_PATH and release_format in CANDIDATE_FORMATS.values())
    )


def is_root_path(path: str, release_format: str) -> bool:
    return path.startswith("provenance/") or is_document_path(path, release_format)


def compute_root_digest(checksums: Mapping[str, bytes], release_format: str) -> bytes:
    """Hash the digests of the plan, manifests and documents. Every other file derives from these."""
    paths = sorted(path for path in checksums if is_root_path(path, release_format))
    lines = encode_checksums((path, checksums[path]) for path in paths)
    return hashlib.sha256(f"{release_format}\n".encode() + lines).digest()


def format_manifest_path(block: int, stage: Stage) -> str:
    return f"provenance/{_PROVENANCE_DIRECTORIES.get(stage.name, stage.name)}/block-{block:07}.parquet"


def list_published_outputs(manifest: Manifest, settings: CollectionSettings) -> list[PublishedOutput]:
    """Return the files that a patch block contributes. Excluded jobs and empty tables have none."""
    names = [name for name, kind in manifest.header.outputs.items() if kind == FileKind.PUBLISHED]
    if not names:
        return []
    patches = manifest.read_columns(["patch"])["patch"].to_pylist()
    locations = manifest.read_locations(names)
    outputs = []
    for name, columns in locations.outputs.items():
        for job in np.flatnonzero(
            columns.size if name in settings.tables else ~locations.is_excluded
        ).tolist():
            path = settings.format_output_path(name, patches[job])
            size = int(columns.size[job])
            pack_range = locations.get_range(name, job) if size else None
            outputs.append(
                PublishedOutput(name, patches[job], path, columns.sha256[job].tobytes(), size, pack_range)
            )
    return outputs
