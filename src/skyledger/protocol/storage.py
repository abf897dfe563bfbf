"""Between a site's registry and its stores."""

import enum
import math

import msgspec

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import FileKind, FileRef, Message
from skyledger.protocol.site_storage import GenerationChange
from skyledger.protocol.work import Completion
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Stage

BlockKey = tuple[str, int]  # Campaign and block.


class Purpose(enum.StrEnum):
    """Why bytes cross a link."""

    INPUT = "input"  # A patch job at the receiving site reads the files.
    CHECKPOINT = "checkpoint"  # R6. Has a guaranteed share of the link.
    REPAIR = "repair"


class FetchOptions(Message, frozen=True):
    """Where and how urgently to fetch files that the site lacks."""

    sites: tuple[str, ...]  # In order of preference. Empty: repair from this site's own copies only.
    purpose: Purpose
    priority: float = 0.0  # Within a purpose, higher goes first.
    rereads_copy: bool = False  # Check all bytes of one local copy first, not only each copy's header.
    holder_sites: tuple[str, ...] | None = None  # The sites that should have the files, if that is known.


class Availability(enum.IntEnum):
    """The result of one attempt to hold files. The result for several files is the maximum."""

    HELD = 0  # Fsynced on `pack_copies` of this site's stores.
    DEGRADED = 1  # At this site, but too few stores could take a copy.
    UNREACHABLE = 2  # Not at this site now, but a store that may have it did not answer.
    LOST = 3  # Every store of this site and of the source sites answered that it has no copy.


class BlockFiles(Message, frozen=True):
    """A manifest, and the packs of the given kinds that it names."""

    manifest: FileRef
    kinds: tuple[FileKind, ...]
    options: FetchOptions
    # If set, only the packs that this earlier block wrote are held. The manifest may be at any site.
    origin: BlockKey | None = None
    ignores_losses: bool = False  # A LOST pack counts as HELD, so that it cannot hide another pack's failure.
    remote_origins: frozenset[BlockKey] = frozenset()  # Other sites hold these blocks' INTERMEDIATE packs.


class SealRequest(Message, frozen=True):
    """Build a block's manifest from its rows and store it."""

    campaign: str
    block: int
    epoch: int
    site: str
    stage: Stage
    job_count: int
    plan_digest: bytes
    pipeline: PipelineSpec
    inputs: list[FileRef]
    # The log indexes of the block's completions, in the order in which they first committed (R3).
    log_indexes: list[int]
    registry_nodes: list[str]  # The nodes from which to read the completions, in order of preference.
    ring_position: int | None = None  # Where to store the manifest.
    exclusions: list[tuple[bytes, str]] = []  # Operators' requests: a serialized `BitMap` and its reason.
    max_merged_bytes: float = math.inf  # A block with more bytes in small packs keeps those packs.


class RowsRequest(Message, frozen=True):
    log_indexes: list[int]


class RowsReply(Message, frozen=True):
    completions: list[Completion]  # With their rows, for a non-empty prefix of the indexes.


class LinkCounters(Message, frozen=True):
    """Transfers from one other site, since the store started."""

    backlog_bytes: int = 0
    input_bytes: int = 0  # INPUT packs fetched for Purpose.INPUT.
    frontier_bytes: int = 0  # INPUT packs fetched for any other purpose.
    manifest_bytes: int = 0  # Manifests and documents.
    published_bytes: int = 0
    repeated_bytes: int = 0  # Received more than once, through hedging or retries.


class StorageStatus(Message, frozen=True):
    """One store's view of its site's storage."""

    url: str
    has_marker: bool
    failure: str | None
    write_failure: str | None
    versioning_failure: str | None  # Old versions of objects cannot be deleted.
    written_change: GenerationChange | None = None  # The latest that the registry may record.
    adoptable_marker: str | None = None  # The marker's key, if this copy lacks the recorded generation.

    @property
    def is_writable(self) -> bool:
        return self.has_marker and self.write_failure is None


class StoreHeartbeat(Message, frozen=True):
    store: str
    # Random; drawn again at each start and whenever a file is found corrupt, missing or unreadable.
    # A new token makes the registry check and repair the copies of everything that the site holds.
    contents_token: int
    ledger_sequence: int  # The sequence number of the last `RetentionUpdate` applied, or 0 after a start.
    is_writable: bool
    refused_file_count: int  # Files of revoked epochs, since the store started.
    links: dict[str, LinkCounters]
    incarnation: int = 0  # The leader answers REVOKED once it has received a higher incarnation.
    # The store requests the retention of at most MAX_REQUESTED_BLOCKS blocks of superseded campaigns.
    requested_blocks: tuple[BlockKey, ...] = ()
    disk_failure: str | None = None  # While it is set, the store fails every call as UNREACHABLE.
    unreadable_file_count: int = 0
    storage: StorageStatus | None = None
    # The part of `links` that came through the third site, by source site.
    relayed_bytes: dict[str, int] = msgspec.field(default_factory=dict)
    has_queue: bool = False  # Uploads wait at this store, or it refuses calls.
    has_refused_callers: bool = False  # Callers at this site wait to repeat a call after OVERLOADED.
    store_count: int = 0  # The length of the site's `stores` list when this store started.
    colocated_file_count: int = 0  # Files that arrived with `Piece.is_colocated`, since the store started.
    process_token: int = 0  # Random, and drawn at each start.
    certificate_problems: tuple[str, ...] = ()
    cleanup_failure: str | None = None
    routes: dict[str, bool] = msgspec.field(default_factory=dict)  # By probed site: its stores answered.
    blocked_sites: tuple[str, ...] = ()  # Their stores answer this one, but cannot dial it.
    free_bytes: int | None = None  # Of the site storage, if there is one. None if it has no known limit.
    device_id: int = 0  # Stores of one host with equal ids share `free_bytes`.
    history_token: int = 0  # Of the same update as `ledger_sequence`.
    unverified_file_count: int = 0  # It found them at its start, and has yet to reread them.
    is_full: bool = False  # Lack of space is why it is not writable.
    missed_files: tuple[
        FileRef, ...
    ] = ()  # Reads since the last heartbeat found them absent from site storage.


RetainedFiles = tuple[FileRef, tuple[FileKind, ...]]  # A manifest, and the kinds of its packs to keep.


class Retention(Message, frozen=True):
    """Committed ledger facts about one block (R8)."""

    campaign: str
    block: int
    epoch: int  # Files of lower epochs are refused and deleted.
    # Set once the block is accepted or pruned. No other pack of it can ever be needed again.
    retained_files: list[RetainedFiles] | None
    drops_intermediates: bool  # INPUT and INTERMEDIATE packs are no longer needed.


class CampaignRetention(Message, frozen=True):
    """Replaces every `Retention` of a closed campaign that is pruned or not the latest."""

    campaign: str
    blocks_by_epoch: dict[int, bytes]  # Roaring bitmaps.
    needs_sweeps: bool  # Otherwise it is cancelled, and the epochs revoke all its files.
    drops_intermediates: bool
    is_pruned: bool = False


class RetentionUpdate(Message, frozen=True):
    """The changes after the heartbeat's `ledger_sequence`, and its `requested_blocks`."""

    ledger_sequence: int
    blocks: list[Retention]
    superseded_campaigns: tuple[CampaignRetention, ...] = ()
    may_create_marker: bool = False  # The site's storage has never been used.
    # Until this long after the heartbeat, the leader starts an audit if the store falls silent.
    admission_s: float = math.inf
    storage_generation: int = 0  # The committed one (R16.5), or 0 before the first.
    generation_change: GenerationChange | None = None  # The store is to write it.
    probed_sites: tuple[str, ...] = ()  # Some store cannot reach these, so every store probes them.
    is_isolated: bool = False  # Another store reaches more of them, so this one coordinates no transfer.
    has_open_campaign: bool = False  # Stores then test whether they can be dialled.
    history_token: int = 0  # See `LedgerPosition`.
    # The heartbeat's position may be of a history that a restore has undone, so this update has all facts.
    replaces_facts: bool = False


class LedgerPosition(Message, frozen=True):
    """One state of a site's copy of the ledger. A restore repeats sequences, but no token."""

    sequence: int
    history_token: int  # Of the `LedgerDelta` that led to it.


MAX_REQUESTED_BLOCKS = 32
MAX_MISSED_FILES = 32
HEARTBEAT_INTERVAL_S = 0.5
MAX_HEARTBEATS_PER_S = 200  # All stores of a site share this rate.
HEARTBEATS_PER_PROBE = 4


def compute_heartbeat_interval(store_count: int) -> float:
    return max(HEARTBEAT_INTERVAL_S, store_count / MAX_HEARTBEATS_PER_S)


def compute_probe_interval(store_count: int) -> float:
    return HEARTBEATS_PER_PROBE * compute_heartbeat_interval(store_count)


# Any registry node that is a voter answers READ_ROWS; only the leader answers the others.
READ_ROWS = Method("registry.read_rows", RowsRequest, RowsReply, local_roles=(Role.STORE,))
SEND_HEARTBEAT = Method("registry.heartbeat", StoreHeartbeat, RetentionUpdate, local_roles=(Role.STORE,))
# A store's name, while its heartbeat is overdue and its event loop is busy but not hung (R15.2).
REPORT_BUSY = Method("registry.store_is_busy", str, type(None), local_roles=(Role.STORE,))
# Whether the position is in the history of the site's current leader (R22).
CONFIRM_HISTORY = Method("registry.confirm_history", LedgerPosition, bool, local_roles=(Role.STORE,))
