"""The entries of a site's log."""

from collections.abc import Iterator
from typing import Annotated

from skyledger.ledger.view import LedgerSummary
from skyledger.protocol.codec import Codec
from skyledger.protocol.control import SitePause
from skyledger.protocol.files import FileRef, Message, Seal
from skyledger.protocol.ledger import LedgerDelta, Move, Receipt
from skyledger.protocol.work import Completion, Failure
from skyledger.registry.migrations import migrate_version_1_entry
from skyledger.specs.stored import AddedIn

MAX_DELTA_PART_BYTES = 4 << 20


class BlockSealed(Message, frozen=True, tag="sealed"):
    seal: Seal


class BlockMatched(Message, frozen=True, tag="matched"):
    """The block's reusable results are committed, so its other jobs may be leased (R17)."""

    campaign: str
    block: int
    epoch: int
    obstacle: Annotated[str, AddedIn(5)] = ""  # A fact that no longer holds, and makes some of its jobs run.


class PlanHeld(Message, frozen=True, tag="plan"):
    campaign: str


class PendingReassignment(Message, frozen=True, tag="donation"):
    """Refuse further outcomes for these blocks, so that moving them voids no done job."""

    campaign: str
    moves: list[Move]


class SlotsUsed(Message, frozen=True, tag="slots"):
    campaign: str
    speculative: float = 0.0
    waiting_for_inputs: float = 0.0
    read_bytes: Annotated[int, AddedIn(2)] = 0


class WorkerChange(Message, frozen=True, tag="worker"):
    """Tells the next leader whose leases to wait for. `worker` names a front end."""

    worker: str
    is_present: bool


class StoresAudited(Message, frozen=True, tag="audited"):
    """Every file had its copies when the stores had these contents tokens."""

    tokens: dict[str, int]


class BlocksConfirmed(Message, frozen=True, tag="blocks_confirmed"):
    """These accepted blocks have their copies for as long as the stores keep `tokens` (R21)."""

    tokens: dict[str, int]  # The entry is void unless the latest `StoresAudited` has the same.
    campaign: str
    blocks: bytes  # A serialized `BitMap`, which replaces the campaign's previous one.


class StoresAdmitted(Message, frozen=True, tag="stores"):
    """The first `store_count` stores of the cluster file may have files."""

    store_count: int


class StoreReplaced(Message, frozen=True, tag="replaced"):
    """No machine with a lower incarnation may serve as `store` again."""

    store: str
    incarnation: int


class ViewFrozen(Message, frozen=True, tag="frozen"):
    """The global view when the ledger quorum was lost, so that the next leader shows the same (R9)."""

    campaign: str
    done_job_counts: dict[str, int]
    summary: LedgerSummary
    action_count: int = 0


class ViewUnfrozen(Message, frozen=True, tag="unfrozen"):
    campaign: str


class Relocation(Message, frozen=True, tag="relocation"):
    """A copy of the completion at `previous_index`, so that one slow block cannot prevent compaction."""

    previous_index: int
    completion: Completion


class SilenceObserved(Message, frozen=True, tag="silence"):
    """Lets the next leader continue to count other sites' silence towards `fence_after_s`."""

    silent_seconds: dict[str, int]
    no_quorum_seconds: Annotated[dict[str, int], AddedIn(4)] = {}  # By site that answers without a quorum.


class StorageBound(Message, frozen=True, tag="storage"):
    """Where the site keeps its files."""

    url: str | None = None  # None: on the stores' own disks.
    has_marker: bool = False  # Once it is true, a missing marker is a fault, and no store creates one.


class GenerationWritten(Message, frozen=True, tag="generation"):
    """Stores refuse a copy of the storage at `url` that lacks `generation` (R16.5)."""

    url: str
    generation: int


class StoreTraffic(Message, frozen=True):
    """The bytes that all processes of one store have received, by source site and counter."""

    process_tokens: tuple[int, ...] = ()  # The latest last.
    earlier_bytes: dict[str, dict[str, int]] = {}  # Before the latest process.
    total_bytes: dict[str, dict[str, int]] = {}


class TrafficRecorded(Message, frozen=True, tag="traffic"):
    stores: dict[str, StoreTraffic]  # Only those that changed.


class LedgerDeltaPart(Message, frozen=True, tag="ledger_part"):
    """A slice of an encoded `LedgerDelta` that is too large for one entry. The last slice applies it."""

    offset: int  # 0 discards the slices of an incomplete delta.
    total_bytes: int
    data: bytes


class DocumentPart(Message, frozen=True, tag="document_part"):
    """A slice of a release's document, for which too few of the site's stores are working."""

    file: FileRef
    offset: int  # The slice is ignored unless the log has exactly the preceding bytes.
    data: bytes


class DocumentsDropped(Message, frozen=True, tag="documents_dropped"):
    files: list[FileRef]


Entry = (
    Completion
    | Failure
    | BlockSealed
    | BlockMatched
    | Receipt
    | LedgerDelta
    | LedgerDeltaPart
    | PlanHeld
    | PendingReassignment
    | SlotsUsed
    | WorkerChange
    | StoresAudited
    | StoresAdmitted
    | StoreReplaced
    | ViewFrozen
    | ViewUnfrozen
    | Relocation
    | SitePause
    | SilenceObserved
    | StorageBound
    | GenerationWritten
    | TrafficRecorded
    | DocumentPart
    | DocumentsDropped
    | BlocksConfirmed
)
ENTRY_CODEC = Codec[Entry]("registry entry", Entry, {1: migrate_version_1_entry})


def split_delta(delta: LedgerDelta, version: int) -> Iterator[LedgerDelta | LedgerDeltaPart]:
    """Yield the entries that apply `delta`. They must be committed in this order."""
    data = ENTRY_CODEC.encode(delta, version)
    if len(data) <= MAX_DELTA_PART_BYTES:
        yield delta
        return
    for offset in range(0, len(data), MAX_DELTA_PART_BYTES):
        yield LedgerDeltaPart(offset, len(data), data[offset : offset + MAX_DELTA_PART_BYTES])


def decode_completion(data: bytes) -> Completion:
    entry = ENTRY_CODEC.decode(data)
    if isinstance(entry, Relocation):
        return entry.completion
    if not isinstance(entry, Completion):
        raise ValueError(f"log entry is a {type(entry).__name__}; expected a completion")
    return entry
