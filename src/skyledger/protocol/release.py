"""Work on a release that is delegated to stores, because it does not fit one machine."""

import asyncio
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import FileRef, Message, Seal
from skyledger.protocol.operator import CampaignRecords, PublishReply
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import BlockRecord
from skyledger.protocol.software import NO_WAIVERS, SoftwareUse, Waivers
from skyledger.specs.pipeline import PipelineSpec

OBJECTS_PER_PATCH = 1 << 32  # object_id is the patch, then the row's index in its leaf.
MAX_REQUEST_USES = 100_000  # Up to 20 MB. A build reads the manifests of the other blocks instead.
_TRIMMED_BLOCKS_PER_STEP = 4096
MAX_KEY = (1 << 64) - 1  # The highest key of an entry in `formats.file_index`.


class AcceptedBlock(NamedTuple):
    block: int
    seal: Seal
    holders: tuple[str, ...]


class SkyCone(msgspec.Struct, frozen=True):
    """In degrees."""

    ra: float
    dec: float
    radius: float


class CandidateSelection(msgspec.Struct, frozen=True):
    cone: SkyCone | None = None  # None selects the whole sky.


class BuildRequest(Message, frozen=True):
    records: CampaignRecords
    stale_sites: list[str]
    is_check_only: bool
    waivers: Waivers = NO_WAIVERS


async def trim_records(records: CampaignRecords) -> CampaignRecords:
    """Drop what a build can do without, because a `BuildRequest` must fit one message."""
    blocks, remaining_use_count = list[BlockRecord](), MAX_REQUEST_USES
    for record in records.blocks:
        if len(blocks) % _TRIMMED_BLOCKS_PER_STEP == 0:
            await asyncio.sleep(0)  # A leader's heartbeats continue. A hung disk may hold all its threads.
        if seal := record.seal:
            remaining_use_count -= len(seal.software_uses or ())
            uses = seal.software_uses if remaining_use_count >= 0 else None
            blocks.append(replace(record, seal=replace(seal, usage=None, software_uses=uses)))
        else:
            blocks.append(record)
    return replace(records, blocks=blocks)


class UseTotal(NamedTuple):
    use: SoftwareUse
    job_count: int
    blocks: list[int]


class SchemaSample(Message, frozen=True):
    schema: bytes  # In Arrow's IPC format.
    patch: int  # One patch whose leaf has this schema.


class LeafIndex(Message, frozen=True):
    """Some leaves of one table."""

    leaves: bytes  # Records of `release.collection.model.LEAF_DTYPE`.
    schemas: list[SchemaSample]
    has_earlier_encoding: bool = False


class RowComparisonRequest(Message, frozen=True):
    plan: FileRef
    patch_order: int
    tables: tuple[str, ...]
    blocks: list[AcceptedBlock]  # Ascending patch blocks.
    cells: list[tuple[int, int]]  # The cell and order of each of `blocks`.
    compared_indexes: list[int]  # The `blocks` whose jobs' rows to account for. The others surround them.


class UndecidedPairs(Message, frozen=True):
    """Close rows of two patches whose jobs dropped no row. See `release.accounting.chance_pairs`."""

    counts: list[int]  # Of distinct positions, for each of `PAIR_RADII_ARCSEC`.
    expected_counts: list[float]
    row_count: int
    closest: tuple[float, int] | None  # The arcseconds and the `_healpix_29` of the closest pair.


class RowComparison(Message, frozen=True):
    """Of one table. The records and counts are defined in `release.accounting.model` and `RowAccount`."""

    kept: bytes
    dropped: bytes
    duplicate_count: int
    omitted_count: int
    border_cells: list[int]  # The `_healpix_29` of at most one duplicated or omitted object.
    unchecked_patch_count: int
    undecided_pairs: UndecidedPairs


class FileQuery(Message, frozen=True):
    """Selects external inputs that the jobs of `blocks` have read."""

    blocks: list[AcceptedBlock]
    names: list[str]
    stale_sites: list[str]
    plan: FileRef
    pipelines: list[PipelineSpec]  # All of the campaign's versions.
    first_key: int = 0
    with_local_keys: bool = True  # Also index each file by its site and path, which takes more entries.


class FileEntries(Message, frozen=True):
    records: bytes  # Items of `formats.file_index.ENTRY_DTYPE`.
    last_key: int  # `records` omits the files with a higher key.


def list_input_names(pipelines: list[PipelineSpec]) -> list[str]:
    return sorted({name for pipeline in pipelines for name, _ in pipeline.list_external_inputs()})


def describe_file_conflict(cause: str) -> Problem:
    remedy = (
        "give every site the correct file, then run `skyledger submit --supersede` with a successor that has "
        "reuse_from; it runs the jobs that read other contents"
    )
    return Problem(ProblemKind.EXTERNAL_INPUT, cause, remedy, is_blocking=True)


class ExpectedBlock(Message, frozen=True):
    owner: str
    epoch: int
    manifest_digest: bytes
    is_counted: bool  # True only in the one audit that checks the block's jobs and outputs.


class ShardAudit(Message, frozen=True):
    """What the files that the root digest covers say about one shard."""

    campaign: str
    plan_digest: bytes
    shard: int
    blocks: dict[int, ExpectedBlock]  # The blocks of all stages at the shard, and their inputs.
    # By stage: each valid `reused_from` and `pipeline_version`.
    pipeline_versions: dict[str, list[tuple[str | None, str]]]
    collection_settings: bytes  # `CollectionSettings`, as JSON.
    schemas: dict[str, bytes]  # The contents of each table's _common_metadata.


class AuditRequest(Message, frozen=True):
    audit: ShardAudit
    plan: FileRef
    blocks: list[AcceptedBlock]  # The ledger's records of `audit.blocks`.


class StageTotal(NamedTuple):
    """Of some blocks of one stage."""

    stage: str
    job_count: int
    run_job_count: int  # Neither excluded, reused nor adopted.
    key_hash: int  # See `release.verification.job_keys`.
    table_row_counts: dict[str, int]  # For each of the stage's `tables`.


class AuditResult(msgspec.Struct, array_like=True):
    """What was read back. Each field of a release's result is the sum of those of its shards."""

    problems: list[str] = []
    leaves: list[tuple[str, bytes]] = []  # A table, and records like those of `LeafIndex`.
    blocks_with_exclusions: list[int] = []
    stage_totals: list[StageTotal] = []
    patch_input_count: int = 0
    excluded_job_count: int = 0
    reused_job_count: int = 0
    output_row_count: int = 0
    catalog_row_count: int = 0
    dropped_row_count: int = 0
    uncounted_block_count: int = 0  # Patch blocks with a job whose dropped rows are unknown.
    read_bytes: int = 0
    software_uses: list[UseTotal] = []


_OPERATOR = (Role.OPERATOR,)
_BUILDERS = (Role.STORE, Role.OPERATOR)  # A store builds a release, and an operator a candidate.
BUILD_RELEASE = Method("release.build", BuildRequest, PublishReply, (Role.REGISTRY,), is_cancellable=True)
INDEX_LEAVES = Method(
    "release.index_leaves",
    list[AcceptedBlock],
    dict[str, LeafIndex],
    _BUILDERS,
    _BUILDERS,
    is_cancellable=True,
    allows_readers=True,
)
# One store reads the manifests for the first of these, and divides them among all stores for the other two.
INDEX_FILES = Method("release.index_files", FileQuery, FileEntries, _BUILDERS, _BUILDERS, is_cancellable=True)
COLLECT_FILES = Method("release.collect_files", FileQuery, FileEntries, (Role.REGISTRY,), is_cancellable=True)
FIND_FILE_CONFLICT = Method(
    "release.find_file_conflict", FileQuery, str, (Role.REGISTRY,), is_cancellable=True
)
FIND_CREDENTIALS = Method(
    "release.find_credentials", list[AcceptedBlock], dict[int, str], _BUILDERS, _BUILDERS, is_cancellable=True
)
LIST_ENVIRONMENTS = Method(
    "release.list_environments",
    list[AcceptedBlock],
    list[UseTotal],
    _BUILDERS,
    _BUILDERS,
    is_cancellable=True,
    allows_readers=True,
)
COMPARE_ROWS = Method(
    "release.compare_rows",
    RowComparisonRequest,
    list[RowComparison],
    _BUILDERS,
    _BUILDERS,
    is_cancellable=True,
)
VERIFY_SHARD = Method(
    "release.verify_shard", AuditRequest, AuditResult, _OPERATOR, _OPERATOR, is_cancellable=True
)
