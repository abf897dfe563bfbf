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
from skyledger.release.collection.model import INDEX_PREFIX, Collection, CollectionSettings
from skyledger.specs.stages import Dimension, Stage

VERSION = 6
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
    # By stage, from version 5. The second has each stage with `repeats`, and omits the jobs that it adopted.
    job_counts: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    rerun_job_counts: dict[str, int] | msgspec.UnsetType = msgspec.UNSET
    required_site_count: int | msgspec.UnsetType = msgspec.UNSET  # Repeats operations.json, from version 5.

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

    def describe_lone_site(self) -> str:
        """Return a sentence if no second site had to hold the results (R25.5)."""
        text = "One site alone computed and kept these results: no second site had to hold a copy."
        return text if self.required_site_count == 1 else ""

    def with_required_site_count(self, count: int) -> Self:
        return msgspec.structs.replace(
            self, required_site_count=count if self.version >= 5 else msgspec.UNSET
        )

    def with_version_2_counts(self, dropped_row_count: int | None, reused_job_count: int) -> Self:
        counts = {"dropped_row_count": dropped_row_count, "reused_job_count": reused_job_count}
        return msgspec.structs.replace(
            self, **(dict.fromkeys(counts, msgspec.UNSET) if self.format == FORMATS[1] else counts)
        )

    def with_stage_counts(
        self, graph: BlockGraph, job_counts: Mapping[str, int], run_job_counts: Mapping[str, int]
    ) -> Self:
        """`run_job_counts` omits excluded, reused and adopted jobs. Both are by stage, and default to 0."""

        def count_jobs(dimension: Dimension) -> int:
            return sum(job_counts.get(item.name, 0) for item in graph.stages if item.dimension is dimension)

        counts = {
            "job_counts": {item.name: job_counts.get(item.name, 0) for item in graph.stages},
            "rerun_job_counts": {
                item.name: run_job_counts.get(item.name, 0) for item in graph.stages if item.repeats
            },
        }
        return msgspec.structs.replace(
            self,
            image_job_count=count_jobs(Dimension.DETECTOR),
            patch_job_count=count_jobs(Dimension.PATCH),
            **(counts if self.version >= 5 else dict.fromkeys(counts, msgspec.UNSET)),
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
        """Return the shards' blocks and all that those derive from, which R5 accepts no later. Ascending."""
        shards = set(self.shards).intersection(range(graph.shard_count))
        blocks = {block for shard in shards for block in list_shard_blocks(graph, shard)}
        pending = blocks.copy()
        while pending := {source for block in pending for source in graph.all_inputs[block]} - blocks:
            blocks |= pending
        return sorted(blocks)


class PublishedOutput(NamedTuple):
    name: str
    patch: int | None  # Set for a leaf, which an archive may hold in place of `path`.
    path: str
    digest: bytes
    size: int
    pack_range: tuple[FileRef, int, int] | None  # None if `size` is 0.

    def locate_file(self, collection: Collection) -> tuple[str, int | None]:
        """Return the file of an export that holds it, and its offset if that is an archive."""
        return (self.path, None) if self.patch is None else collection.locate_leaf(self.name, self.patch)


def list_shard_blocks(graph: BlockGraph, shard: int) -> list[int]:
    """Return the shard's block of each patch and patch-band stage."""
    return [graph.stage_blocks[stage.name][shard] for stage in graph.stages if stage.dimension.has_patch]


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


def list_published_outputs(
    manifest: Manifest, stage: Stage, settings: CollectionSettings
) -> list[PublishedOutput]:
    """Return a block's outputs, except `list_archive_paths`. Excluded jobs and empty tables have none."""
    archived, tables = settings.list_archive_paths(stage, 0), settings.list_stage_tables(stage)
    published = (name for name, kind in manifest.header.outputs.items() if kind == FileKind.PUBLISHED)
    if not (
        names := [name for name in published if name not in archived and settings.is_exported(stage, name)]
    ):
        return []
    key_columns = stage.dimension.key_columns
    keys = manifest.read_columns(key_columns).to_pylist() if key_columns else [{}]
    locations = manifest.read_locations(names)
    outputs = []
    for name, columns in locations.outputs.items():
        for job in np.flatnonzero(columns.size if name in tables else ~locations.is_excluded).tolist():
            if name in tables:
                path = settings.format_output_path(name, patch := keys[job]["patch"])
            else:
                path, patch = settings.format_job_output_path(stage, name, keys[job]), None
            size = int(columns.size[job])
            pack_range = locations.get_range(name, job) if size else None
            outputs.append(
                PublishedOutput(name, patch, path, columns.sha256[job].tobytes(), size, pack_range)
            )
    return outputs
