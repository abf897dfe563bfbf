"""A site's replicated state machine: its copy of the ledger, and the work done under that copy."""

from collections import deque
from collections.abc import Callable, Iterator
from typing import Annotated

from skyledger.ledger.state import Ledger
from skyledger.protocol.codec import Codec, read_version
from skyledger.protocol.control import SitePause
from skyledger.protocol.files import FileRef
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.storage import LedgerPosition
from skyledger.protocol.work import Completion, CompletionResult, Failure
from skyledger.registry import entries
from skyledger.registry.campaign import MAX_SITE_PAUSES, SiteCampaign, SiteCampaignState
from skyledger.registry.entries import ENTRY_CODEC, Entry
from skyledger.registry.migrations import migrate_version_1_snapshot
from skyledger.registry.progress import RowsLocation
from skyledger.specs.stored import AddedIn, StoredArray
from skyledger.system.version import INITIAL_CLUSTER_VERSION

# About 100 s of ledger writes. A store that is further behind loads all its facts again.
MAX_HISTORY_TOKENS = 1024


class _Snapshot(StoredArray):
    ledger: LedgerDelta
    campaigns: dict[str, SiteCampaignState]
    workers: list[str]
    audited_tokens: dict[str, int]
    is_paused: bool
    silent_seconds: Annotated[dict[str, int], AddedIn(2)] = {}
    storage: Annotated[entries.StorageBound, AddedIn(2)] = entries.StorageBound()
    store_count: Annotated[int, AddedIn(4)] = 0
    store_incarnations: Annotated[dict[str, int], AddedIn(4)] = {}
    storage_generation: Annotated[int, AddedIn(4)] = 0
    no_quorum_seconds: Annotated[dict[str, int], AddedIn(4)] = {}
    recent_pauses: Annotated[list[SitePause], AddedIn(4)] = []
    traffic: Annotated[dict[str, entries.StoreTraffic], AddedIn(4)] = {}

    delta_parts: Annotated[list[bytes], AddedIn(4)] = []
    history_tokens: Annotated[list[int], AddedIn(5)] = []
    kept_documents: Annotated[list[entries.DocumentPart], AddedIn(5)] = []
    confirmed_blocks: Annotated[dict[str, bytes], AddedIn(5)] = {}


_SNAPSHOT_CODEC = Codec[_Snapshot]("registry snapshot", _Snapshot, {1: migrate_version_1_snapshot})


class RegistryMachine:
    def __init__(self, site: str) -> None:
        self.site = site
        self.cluster_version = INITIAL_CLUSTER_VERSION  # The latest version of any entry in the site's log.
        self.ledger = Ledger()
        self.campaigns: dict[str, SiteCampaign] = {}
        self.current_campaigns: list[SiteCampaign] = []  # See `Ledger.list_current_campaigns`.
        self.workers: set[str] = set()
        self.audited_tokens: dict[str, int] = {}
        self.confirmed_blocks: dict[str, bytes] = {}  # By campaign. See `BlocksConfirmed`.
        self.is_paused = False  # By the site's own operator, for every campaign.
        self._recent_pauses: list[SitePause] = []
        self.silent_seconds: dict[str, int] = {}  # By silent site.
        self.no_quorum_seconds: dict[str, int] = {}  # By site that answers without a ledger quorum.
        self.storage = entries.StorageBound()
        self.storage_generation = 0
        self.store_count = 0  # Of the latest `StoresAdmitted`.
        self.store_incarnations: dict[str, int] = {}  # Of the replaced stores.
        self.traffic: dict[str, entries.StoreTraffic] = {}  # By store.
        self.kept_documents: dict[FileRef, bytes] = {}  # A prefix of each, until its last `DocumentPart`.
        self._delta_parts: list[bytes] = []  # Of an incomplete `LedgerDelta`.
        self._history_tokens = deque[int](maxlen=MAX_HISTORY_TOKENS)  # Of the deltas, newest first.
        self.observers: list[Callable[[Entry], None]] = []

    @property
    def latest_campaign(self) -> SiteCampaign | None:
        """See `Ledger.latest_campaign`."""
        return next(reversed(self.current_campaigns), None)

    @property
    def history_token(self) -> int:
        """0 until the first delta of version 5."""
        return next(iter(self._history_tokens), 0)

    def has_passed_position(self, position: LedgerPosition) -> bool:
        """Return whether the site's copy of the ledger is known to have been at `position`."""
        if position.sequence == 0 or position == LedgerPosition(self.ledger.sequence, self.history_token):
            return True
        return position.history_token in self._history_tokens

    def iterate_rows(self) -> Iterator[RowsLocation]:
        """Yield the log entries that must be kept, because their blocks are not yet accepted."""
        for campaign in self.campaigns.values():
            for progress in campaign.progress.values():
                yield from progress.rows

    def apply(self, index: int, data: bytes) -> CompletionResult | None:
        result, entry = None, ENTRY_CODEC.decode(data)
        if isinstance(entry, entries.LedgerDeltaPart):
            entry = self._assemble_delta(entry) or entry
        match entry:
            case Completion():
                result = self.campaigns[entry.campaign].record_completion(
                    entry, RowsLocation(index, len(data)), enforces_exclusions=read_version(data) > 3
                )
                if read_version(data) > 1:
                    store_bytes = self.campaigns[entry.campaign].state.store_bytes
                    store_bytes.written += sum(
                        pack.size for pack in entry.packs if pack.campaign == entry.campaign
                    )
            case Failure():
                self.campaigns[entry.campaign].record_failure(entry)
            case entries.BlockSealed(seal):
                self.campaigns[seal.manifest.campaign].record_seal(seal)
            case entries.BlockMatched(campaign, block, epoch, obstacle):
                self.campaigns[campaign].record_match(block, epoch, obstacle)
            case Receipt():
                self.campaigns[entry.seal.manifest.campaign].record_receipt(
                    entry, replaces_manifest=read_version(data) > 3
                )
            case LedgerDelta() if self.ledger.can_apply(entry):
                self._copy_ledger(entry)
            case entries.PlanHeld(campaign):
                self.campaigns[campaign].state.has_plan = True
            case entries.PendingReassignment(campaign, moves):
                self.campaigns[campaign].record_pending_moves(moves)
            case entries.SlotsUsed():
                usage = self.campaigns[entry.campaign].state.slot_seconds
                usage.speculative += entry.speculative
                usage.waiting_for_inputs += entry.waiting_for_inputs
                self.campaigns[entry.campaign].state.store_bytes.read += entry.read_bytes
            case entries.WorkerChange(worker, is_present=True):
                self.workers.add(worker)
            case entries.WorkerChange(worker, is_present=False):
                self.workers.discard(worker)
            case entries.StoresAudited(tokens):
                self.audited_tokens, self.confirmed_blocks = tokens, {}
            case entries.BlocksConfirmed(tokens, campaign, blocks) if tokens == self.audited_tokens:
                self.confirmed_blocks[campaign] = blocks
            case entries.StoresAdmitted(store_count):
                self.store_count = store_count
            case entries.StoreReplaced(store, incarnation):
                self.store_incarnations[store] = incarnation
            case entries.SilenceObserved(silent_seconds, no_quorum_seconds):
                self.silent_seconds, self.no_quorum_seconds = silent_seconds, no_quorum_seconds
            case entries.StorageBound():
                if entry.url != self.storage.url:
                    self.storage_generation = 0
                self.storage = entry
            case entries.GenerationWritten(url, generation) if url == self.storage.url:
                self.storage_generation = generation
            case entries.TrafficRecorded(stores):
                self.traffic.update(stores)
            case entries.DocumentPart(file, offset, part) if offset == len(
                self.kept_documents.get(file, b"")
            ):
                self.kept_documents[file] = self.kept_documents.get(file, b"") + part
            case entries.DocumentsDropped(files):
                for file in files:
                    self.kept_documents.pop(file, None)
            case entries.ViewFrozen():
                self.campaigns[entry.campaign].state.frozen_view = entry
            case entries.ViewUnfrozen(campaign):
                self.campaigns[campaign].state.frozen_view = None
            case entries.Relocation(previous_index, completion):
                self.campaigns[completion.campaign].relocate_rows(completion.block, previous_index, index)
            case SitePause(is_paused) if entry not in self._recent_pauses:
                self.is_paused = is_paused
                if read_version(data) > 3:  # Earlier builds applied a delayed copy again.
                    self._recent_pauses = [*self._recent_pauses, entry][-MAX_SITE_PAUSES:]
                for current in self.current_campaigns:
                    current.record_site_pause(entry)
        self.cluster_version = max(self.cluster_version, read_version(data))
        for observer in self.observers:
            observer(entry)
        return result

    def take_snapshot(self) -> bytes:
        states = {name: campaign.state for name, campaign in self.campaigns.items()}
        snapshot = _Snapshot(
            self.ledger.build_delta(0),
            states,
            sorted(self.workers),
            self.audited_tokens,
            self.is_paused,
            self.silent_seconds,
            self.storage,
            recent_pauses=self._recent_pauses,
            traffic=self.traffic,
            store_count=self.store_count,
            store_incarnations=self.store_incarnations,
            storage_generation=self.storage_generation,
            no_quorum_seconds=self.no_quorum_seconds,
            delta_parts=self._delta_parts,
            confirmed_blocks=self.confirmed_blocks,
            history_tokens=list(self._history_tokens),
            kept_documents=[
                entries.DocumentPart(file, 0, data) for file, data in self.kept_documents.items()
            ],
        )
        return _SNAPSHOT_CODEC.encode(snapshot, self.cluster_version)

    def restore(self, snapshot: bytes) -> None:
        state = _SNAPSHOT_CODEC.decode(snapshot)
        self.cluster_version = max(INITIAL_CLUSTER_VERSION, read_version(snapshot))
        self.ledger = Ledger()
        self.ledger.apply_delta(state.ledger)
        self.campaigns = {
            name: SiteCampaign(self.site, self.ledger.campaigns[name], campaign_state)
            for name, campaign_state in state.campaigns.items()
        }
        self._find_current_campaigns()
        self.workers = set(state.workers)
        self.audited_tokens = state.audited_tokens
        self.confirmed_blocks = state.confirmed_blocks
        self.is_paused = state.is_paused
        self.traffic = state.traffic
        self._recent_pauses = state.recent_pauses
        self.silent_seconds = state.silent_seconds
        self.no_quorum_seconds = state.no_quorum_seconds
        self.storage = state.storage
        self.storage_generation = state.storage_generation
        self.store_count = state.store_count
        self.store_incarnations = state.store_incarnations
        self._delta_parts = state.delta_parts
        self.kept_documents = {part.file: part.data for part in state.kept_documents}
        self._history_tokens = deque(state.history_tokens, MAX_HISTORY_TOKENS)

    def _assemble_delta(self, part: entries.LedgerDeltaPart) -> Entry | None:
        """Return the delta if `part` completes it."""
        if part.offset == 0:
            self._delta_parts = []
        self._delta_parts.append(part.data)
        if part.offset + len(part.data) < part.total_bytes:
            return None
        data, self._delta_parts = b"".join(self._delta_parts), []
        return ENTRY_CODEC.decode(data)

    def _copy_ledger(self, delta: LedgerDelta) -> None:
        for change in delta.campaigns:
            if campaign := self.campaigns.get(change.name):
                for record in change.blocks:
                    campaign.close_block(record)
        action_counts = {name: len(records.actions) for name, records in self.ledger.campaigns.items()}
        self.ledger.apply_delta(delta)
        if delta.history_token:
            self._history_tokens.appendleft(delta.history_token)
        for name, records in self.ledger.campaigns.items():
            if name not in self.campaigns:
                state = SiteCampaignState()
                if not self.campaigns:  # No audit log existed for these.
                    state.site_pauses = list(self._recent_pauses)
                self.campaigns[name] = SiteCampaign(self.site, records, state)
            for audit_record in records.actions[action_counts.get(name, 0) :]:
                self.campaigns[name].record_action(audit_record.action)
        self._find_current_campaigns()

    def _find_current_campaigns(self) -> None:
        self.current_campaigns = [self.campaigns[item.name] for item in self.ledger.list_current_campaigns()]
