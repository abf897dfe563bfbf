"""Between a worker and its site's registry leader, through a front end. Job sets are pyroaring bitmaps."""

import enum
import hashlib
from typing import Annotated

from msgspec import Meta, msgpack
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method, TrafficClass
from skyledger.protocol.files import FileRef, Message
from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.resources import (
    NO_RESOURCES,
    Resources,
)
from skyledger.protocol.software import RecordCheck, RecordCheckState, RecordDetail, SoftwareUse
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stored import AddedIn

MAX_COMPLETION_JOBS = 16384
HUNG_STORAGE_MESSAGE = "in uninterruptible sleep; check for a hung mount or disk"
BLOCKED_PROCESS_MESSAGE = "while waiting; check the mounts and servers that it uses"
MAX_FAILURE_MESSAGE_LENGTH = 2000
MAX_MERGED_EVENTS = 256
MIN_HOLD_S = 1.0
MIN_WORKER_TIMEOUT_S = 5.0
# Keepalives detect a dead leader. Repeating a report to one that is merely slow would only add to its load.
REPORT_TIMEOUT_S = 300.0

StoreGeneration = tuple[int, int]  # A leader's term, and a number that rises with each store change.


class Lease(Message, frozen=True):
    lease_id: int
    block: int
    epoch: int
    jobs: bytes
    attempt: int  # From 1.
    # The manifests of all blocks that `block` reads, over local and barrier edges, ascending by block (R4).
    inputs: list[FileRef]
    is_urgent: bool  # The worker starts this lease before other queued leases.
    exclusion_reason: str | None = None  # An operator excluded these jobs: record that, and do not run them.
    resources: Resources = NO_RESOURCES  # The resources that each job needs.
    is_probe: bool = False  # The job is already done, and tests the machine. Only a sample reports it (R20).
    is_policy_exclusion: bool = False  # `exclusion_reason` is from `on_exhausted`, not from an operator.


class HeldLease(Message, frozen=True):
    """A worker lists a lease until the registry has answered the report of its last job."""

    lease_id: int
    block: int
    epoch: int
    unfinished_jobs: bytes  # Queued or running.
    unreported_jobs: bytes  # Finished, with the report not yet answered.
    age_s: float
    resources: Resources = NO_RESOURCES
    # The `unfinished_jobs` that wait for a slot. A job that waits only for its inputs counts as running.
    queued_jobs: bytes | None = None
    last_start_s: float = 0.0  # The lease's age when its youngest running job started.
    jobs_per_slot: float = 1.0  # Running jobs per slot; above 1 if one call runs several jobs in turn.


class MemoryRequest(Message, frozen=True):
    """The worker gave `jobs` back, because they were killed for their memory."""

    block: int
    jobs: bytes
    memory_mib: int  # The memory for the jobs' next lease.


class DurationSample(Message, frozen=True):
    """`job_count` successful jobs each used about `slot_seconds`; a batch in one slot is divided evenly."""

    block: int
    slot_seconds: float
    job_count: int
    lease_id: int = 0  # The highest among the jobs' leases.


class Backlog(enum.IntEnum):
    """What a worker's finished jobs wait for. The worker gets no lease meanwhile (R15)."""

    UPLOADS = 1
    REPORTS = 2


class FileCheck(Message, frozen=True):
    """Asks a worker whether the external inputs of reusable results are unchanged (R18.3)."""

    check_id: int
    campaign: str
    request: bytes  # A `MatchRequest` with one source, in MessagePack.


class FileCheckState(Message, frozen=True):
    check_id: int
    is_finished: bool = False
    confirmed_jobs: bytes = BitMap().serialize()  # The jobs whose files are unchanged.
    unreadable_jobs: bytes = BitMap().serialize()  # The jobs with a file that the worker cannot read.
    error: str | None = None


class PollRequest(Message, frozen=True):
    """A worker's whole state. Jobs that it does not list are free to be leased again.

    The poll stays open until the leader has something to tell. Meanwhile the worker repeats it as a
    heartbeat, which ends at the front end, and revises it when its state changes.
    """

    worker: str  # Unique to one start of the process.
    sequence: int  # Rises with every revision, so that a delayed one is ignored.
    slot_count: int  # 0 asks for no more work.
    campaign: str | None  # The campaign that it has loaded. Leases are granted only for that one.
    leases: tuple[HeldLease, ...]  # Unlike lists, these tuples are not tracked by the garbage collector.
    samples: tuple[DurationSample, ...]  # Since the last poll.
    unreadable_blocks: tuple[int, ...]  # Inputs that could not be read. Their readers' leases were dropped.
    pipeline_version: str | None = None  # The version that the worker has loaded.
    problem: str | None = None  # A local fault, or why the worker cannot load the current version.
    announced: bytes | None = None  # The `hash_pipeline` of what was last announced to the worker.
    # The sequence number of the poll's first revision. All revisions of a poll share one reply.
    first_sequence: int = 0
    hold_s: float = MIN_HOLD_S  # The front end responds after this time, even without a reply.
    is_final: bool = False  # The worker is leaving.
    resources: Resources = NO_RESOURCES  # The worker's total resources.
    memory_requests: tuple[MemoryRequest, ...] = ()  # Since the last poll.
    machine: str = ""  # Workers with the same `machine` share their health (R20).
    remaining_s: float | None = None  # The time until the worker's time limit, if it has one.
    is_draining: bool = False  # The worker was told to stop, so its loss says nothing about its jobs.
    backlog: Backlog | None = None
    file_check: FileCheckState | None = None  # The latest check that the worker has received.
    excluded_probe_ids: tuple[int, ...] = ()  # The latest probe leases whose job raised `ExcludeJob`.
    record_check: RecordCheckState | None = None  # The latest check that the worker has received.
    stages: tuple[str, ...] = ()  # The worker runs only the stages with these names. Empty means all.
    announced_campaign: str | None = None  # The subject of `announced`, which may still be loading.
    slot_quota: int | None = None  # That of the latest reply.
    # A whole poll for each further campaign (R26). Only this one's sequences, hold and `is_final` count.
    others: tuple["PollRequest", ...] = ()

    @property
    def subject(self) -> str | None:
        return self.campaign or self.announced_campaign

    @property
    def has_events(self) -> bool:
        """Events are the fields that a worker sends only once. All other fields are state."""
        return bool(self.samples or self.unreadable_blocks or self.memory_requests)

    def remove_events(self) -> "PollRequest":
        poll = (
            replace(self, others=tuple(map(PollRequest.remove_events, self.others))) if self.others else self
        )
        return (
            replace(poll, samples=(), unreadable_blocks=(), memory_requests=()) if self.has_events else poll
        )

    def merge_events(self, earlier: "PollRequest") -> "PollRequest":
        """Add the events of `earlier`, which the leader has not received."""
        if not (self.others or earlier.others):
            return self._merge_own_events(earlier)
        parts = {part.campaign: part for part in (earlier, *earlier.others)}
        first, *others = (part._merge_own_events(parts.get(part.campaign)) for part in (self, *self.others))
        return replace(first, others=tuple(others))

    def _merge_own_events(self, earlier: "PollRequest | None") -> "PollRequest":
        if earlier is None or not earlier.has_events or earlier.campaign != self.campaign:
            return self
        return replace(
            self,
            samples=(earlier.samples + self.samples)[-MAX_MERGED_EVENTS:],
            unreadable_blocks=tuple(sorted({*earlier.unreadable_blocks, *self.unreadable_blocks})),
            memory_requests=(earlier.memory_requests + self.memory_requests)[-MAX_MERGED_EVENTS:],
        )


class PollReply(Message, frozen=True):
    sequence: int  # The sequence number of the poll revision that is answered.
    plan: FileRef | None  # The running campaign's plan, which is in this site's stores.
    leases: list[Lease]
    cancelled_lease_ids: list[int]  # Revoked, or all their unfinished jobs are done elsewhere.
    pipeline: PipelineSpec | None = None  # The current version, unless the request named it.
    recalled_lease_ids: tuple[int, ...] = ()  # The worker returns the unstarted jobs of these leases.
    file_check: FileCheck | None = None
    record_check: RecordCheck | None = None
    slot_quota: int | None = None  # The slots that the campaign's jobs may occupy. None means all.
    # One part for each further running campaign, without a `pipeline`. The worker ends any other campaign.
    others: tuple["PollReply", ...] = ()
    poll_delay_s: float = 0.0  # The worker waits this much longer before each poll that is not urgent.


class FrontEndReply(Message, frozen=True):
    hold_s: float  # For the next poll. It grows with the number of workers.
    reply: PollReply | None
    accepts_results: bool = True  # The site has a registry leader and enough writable stores.
    down_stores: tuple[str, ...] = ()  # The leader gets no heartbeat from these, or their disks fail.


class PackCopy(Message, frozen=True):
    pack: FileRef
    ranges: list[tuple[int, int]]  # The ascending offsets and sizes in the original that it concatenates.


class ReusedRows(Message, frozen=True):
    """Rows of an earlier campaign's accepted manifest, which sealing copies (R17)."""

    manifest: FileRef
    source_jobs: bytes  # A little-endian uint32 for each job of the completion.
    copies: dict[int, PackCopy]  # The copies of partly reused packs, by pack index in the manifest.


class SpooledRows(Message, frozen=True):
    """Rows that a majority of the site's registry nodes have fsynced outside their logs (P1)."""

    digest: str  # 128-bit XXH3, in hexadecimal.
    holders: dict[str, int]  # Each node's nonce at the time of its fsync.


class Completion(Message, frozen=True, tag="completion"):
    """Outcomes of jobs of one block. It is also the registry's log entry for them."""

    campaign: str
    block: int
    epoch: int
    jobs: bytes
    inputs_digest: bytes  # `hash_manifests(lease.inputs)`
    slot_seconds: float
    packs: list[FileRef]  # Already stored (R2).
    rows: memoryview  # See `skyledger.formats.rows`. Decoding does not copy a view.
    catalog_schema_ids: tuple[int, ...] = ()  # The distinct ids of its leaves, if the catalog is published.
    candidate_schema: CatalogSchema | None = None  # One leaf's schema, in case the block has none yet.
    excluded_jobs: Annotated[tuple[int, ...], AddedIn(2)] = ()  # Saves the registry from decoding `rows`.
    reused: Annotated[ReusedRows | None, AddedIn(2)] = None  # Only an adoption also has records.
    spooled: Annotated[SpooledRows | None, AddedIn(3)] = None  # If set, `rows` is empty.
    # One item for each software record that the rows name. The records are already stored too.
    software: Annotated[tuple[SoftwareUse, ...], AddedIn(5)] = ()

    def list_records(self) -> list[FileRef]:
        return [use.record for use in self.software if use.record]

    def list_files(self) -> list[FileRef]:
        """Return the files that must be as durable as the rows (R2)."""
        return self.packs + self.list_records()


class Failure(Message, frozen=True, tag="failure"):
    """One attempt of `jobs` failed in the pipeline."""

    campaign: str
    block: int
    epoch: int
    jobs: bytes
    attempt: int
    slot_seconds: float
    message: str  # The first line is the cause; a traceback may follow.
    job_labels: list[str]  # For each job, such as "exposure 12 detector 3" or "patch 77".
    worker: str = ""
    pipeline_version: str = ""
    log: FileRef | None = None  # The whole output of the attempt, already stored.


class FetchUsage(Message, frozen=True):
    read_bytes: Annotated[int, Meta(ge=0, le=1 << 50)]
    waiting_slot_seconds: Annotated[float, Meta(ge=0, le=1e15)]


class LeasedExclusion(Message, frozen=True):
    """Jobs of a completion that the worker excluded because a `Lease` with these values said so."""

    jobs: tuple[Annotated[int, Meta(ge=0, lt=1 << 32)], ...]
    reason: str
    is_policy_exclusion: bool


class ReportRequest(Message, frozen=True):
    completions: list[Completion]
    failures: list[Failure]
    cancelled_slot_seconds: float  # Used by jobs of cancelled leases since the last report.
    fetches: FetchUsage | None = None  # The input fetches since the last report.
    store_generation: StoreGeneration | None = None  # The latest that the worker knew before its upload.
    # A worker can outlive a restore of the ledger from a backup, so the leader checks these two.
    pipeline_digest: bytes = b""  # The `hash_pipeline` of all outcomes.
    leased_exclusions: tuple[LeasedExclusion, ...] = ()
    pack_copies: int | None = None  # How many copies of each pack the worker stored. None without an upload.
    record_detail: RecordDetail = RecordDetail.FULL
    campaign: str | None = None  # The subject of `cancelled_slot_seconds`.
    store_host_count: int | None = None  # Of the site's stores in the worker's cluster file, after an upload.

    @property
    def size(self) -> int:
        """The bytes of its variable-length fields."""
        schemas = (item.candidate_schema.columns for item in self.completions if item.candidate_schema)
        return self.row_bytes + sum(map(len, schemas)) + MAX_FAILURE_MESSAGE_LENGTH * len(self.failures)

    @property
    def row_bytes(self) -> int:
        return sum(len(completion.rows) for completion in self.completions)


class CompletionStatus(enum.IntEnum):
    DONE = 0  # Every job of the completion is now done.
    REVOKED = 1  # The site no longer produces the block under this epoch and from these inputs.
    SCHEMA_CONFLICT = 2  # Report the jobs again with leaves of `expected_schema`.
    EXCLUDED = 3  # It has a result for a job that an operator has excluded. Its other jobs run again.


class CompletionResult(Message, frozen=True):
    status: CompletionStatus
    # An earlier outcome won (R3), possibly from a retry of the same report.
    duplicate_jobs: bytes = BitMap().serialize()
    expected_schema: CatalogSchema | None = None  # None if the block still needs a `candidate_schema`.
    is_schema_final: bool = False  # The ledger has fixed it, so a `candidate_schema` would be ignored.

    @property
    def is_revoked(self) -> bool:
        """Whether the registry discarded the completion, for any cause."""
        return self.status != CompletionStatus.DONE


class ReportReply(Message, frozen=True):
    verdicts: list[CompletionResult]  # One for each completion.
    # If not empty, nothing was committed, because these nodes may have lost their spooled rows.
    stale_holders: list[str] = []
    store_generation: StoreGeneration | None = None
    needs_upload: bool = False  # Nothing was committed, because a pack has lost a copy since its upload.
    has_too_many_records: bool = False  # Nothing was committed. The worker reports less `record_detail`.


def hash_pipeline(plan: FileRef, pipeline: PipelineSpec) -> bytes:
    """After a restore from a backup, a campaign's name or a `version` can name something else."""
    return hashlib.sha256(msgpack.encode((plan, pipeline))).digest()[:16]


def compute_worker_timeout(hold_s: float) -> float:
    """Leave a worker time to notice that its front end is silent, and to poll another."""
    return max(MIN_WORKER_TIMEOUT_S, 3 * hold_s)


POLL_WORK = Method("work.poll", PollRequest, FrontEndReply, local_roles=(Role.WORKER,), is_long_poll=True)
PROBE_LEADER = Method("work.probe", type(None), type(None), local_roles=(Role.WORKER, Role.STORE))
REPORT_WORK = Method("work.report", ReportRequest, ReportReply, (Role.WORKER,), (), TrafficClass.REPORT)
