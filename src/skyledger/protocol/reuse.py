"""Between a registry leader and the store that finds a block's reusable results (R17)."""

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import ExternalFile, FileRef, Message, Seal
from skyledger.protocol.software import DigestKey, SoftwareUse
from skyledger.protocol.work import Completion
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.reuse import RerunRule
from skyledger.specs.stages import Stage


class MatchSource(Message, frozen=True):
    plan: FileRef
    rerun: list[RerunRule]
    # If the stage has external inputs, a serialized `BitMap` of the jobs whose files a worker has confirmed.
    confirmed_jobs: bytes | None = None


class MatchRequest(Message, frozen=True):
    plan: FileRef
    block: int
    epoch: int
    inputs: list[FileRef]
    jobs: bytes  # A serialized `BitMap` of those that are neither done nor excluded.
    sources: list[MatchSource]  # Nearest first.
    versions: list[tuple[str, str]]  # The campaigns and pipeline versions with an equal fingerprint.
    environments: tuple[str, ...]  # `reuse_environments`, which decides for results without a record.
    skips_unreachable: bool  # Treat a file that is on no reachable store as absent, instead of failing.
    keeps_intermediates: bool  # The successor's policy. It then needs a result's INTERMEDIATE packs too.
    confirmed_records: list[DigestKey] = []  # Of the results whose facts still hold (R18).


RecordedFiles = dict[int, dict[str, ExternalFile]]  # By job and name: what a source's result has read.


class SourceQuery(Message, frozen=True):
    campaign: str
    blocks: list[int]


class SourceBlock(Message, frozen=True):
    seal: Seal
    holders: tuple[str, ...]
    is_owned: bool  # The answering site owns the block. No other site has the block's INTERMEDIATE packs.
    is_held: bool  # The answering site has stored the block's other files.
    has_remote_intermediates: bool  # Another site owns the block, and has not been retired or rebuilt since.


class AdoptionRequest(Message, frozen=True):
    """For a block of a stage with `repeats`."""

    first_manifest: FileRef
    block: int
    epoch: int
    stage: Stage
    pipeline: PipelineSpec
    inputs_digest: bytes
    jobs: bytes  # A serialized `BitMap` of those that are neither done nor excluded.
    # Each `reused_from` and `pipeline_version` to adopt. Without any, the block only inherits the exclusions.
    versions: list[tuple[str | None, str]]
    skips_unreachable: bool


class AdoptionReply(Message, frozen=True):
    completions: list[Completion]
    remaining_jobs: bytes  # A serialized `BitMap` of the jobs for a further request.


ADOPT_BLOCK = Method("reuse.adopt_block", AdoptionRequest, AdoptionReply, (Role.REGISTRY,))
MATCH_BLOCK = Method("reuse.match_block", MatchRequest, list[Completion], (Role.REGISTRY,))
# Each use has `reused_from`, and a serialized `BitMap` of the jobs that depend on it. Nearest first.
LIST_SOURCE_USES = Method(
    "reuse.list_source_uses", MatchRequest, list[tuple[SoftwareUse, bytes]], (Role.REGISTRY,)
)
LIST_RECORDED_FILES = Method(
    "reuse.list_recorded_files", MatchRequest, RecordedFiles, (Role.WORKER,), is_cancellable=True
)
# The reply has only the accepted blocks.
READ_SOURCE_BLOCKS = Method("reuse.read_source_blocks", SourceQuery, dict[int, SourceBlock], (Role.STORE,))
