"""One site's part of one campaign."""

import bisect
import itertools
from collections import Counter
from collections.abc import Sequence
from typing import Annotated

import msgspec
from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import Action, LedgerEvent, RetryJobs, SitePause, UpdatePipeline
from skyledger.protocol.files import FileRef, Seal, hash_manifests
from skyledger.protocol.ledger import Move, Receipt
from skyledger.protocol.operator import SlotUsage, StoreBytes
from skyledger.protocol.records import BlockRecord, CatalogSchema
from skyledger.protocol.software import SoftwareUse
from skyledger.protocol.work import Completion, CompletionResult, CompletionStatus, Failure, LeasedExclusion
from skyledger.registry.block_states import ASSIGNED_STATES, BlockState
from skyledger.registry.entries import ViewFrozen
from skyledger.registry.failures import FailureTable
from skyledger.registry.progress import BlockProgress, RowsLocation
from skyledger.registry.schemas import ProvisionalSchemas
from skyledger.registry.software import SoftwareState, SoftwareTable
from skyledger.specs.stored import AddedIn, StoredArray

MAX_SITE_PAUSES = 1000


class SiteCampaignState(StoredArray):
    """What the site's log says about a campaign, besides the copy of the ledger."""

    has_plan: bool = False
    progress: dict[int, BlockProgress] = {}  # Only of blocks that are owned, unaccepted and started.
    receipts: dict[int, Receipt] = {}  # For other sites' blocks that this site holds.
    refused_job_count: int = 0
    slot_seconds: SlotUsage = msgspec.field(default_factory=SlotUsage)
    frozen_view: ViewFrozen | None = None
    # `failures` covers only the blocks in `progress`.
    failures: FailureTable = msgspec.field(default_factory=FailureTable)
    # Slot-seconds per job in the latest completion, by `Stage.index`.
    job_seconds: list[float | None] = msgspec.field(default_factory=lambda: [None, None])
    site_pauses: list[SitePause] = []  # The latest, for the audit log.
    schemas: ProvisionalSchemas = msgspec.field(default_factory=ProvisionalSchemas)
    store_bytes: Annotated[StoreBytes, AddedIn(2)] = msgspec.field(default_factory=StoreBytes)
    # The blocks with a `BlockMatched` entry for their current epoch.
    matched_blocks: Annotated[BitMap, AddedIn(2)] = msgspec.field(default_factory=BitMap)
    software: Annotated[SoftwareState, AddedIn(5)] = msgspec.field(default_factory=SoftwareState)
    reuse_obstacles: Annotated[dict[str, str], AddedIn(5)] = {}  # By stage: the first of a `BlockMatched`.


class SiteCampaign:
    def __init__(self, site: str, ledger: Campaign, state: SiteCampaignState) -> None:
        self.site = site
        self.awaits_inheritance = False  # Not replicated: set while the leader withholds a schema (R17.5).
        # Not replicated: by block, the epoch whose adoption has ended while its reuse is still to come.
        self.adopted_epochs: dict[int, int] = {}
        self.ledger = ledger
        self.state = state
        self.name = ledger.name
        self.graph = ledger.graph
        self.policy = ledger.spec.policy
        self.progress = state.progress
        state.job_seconds += [None] * (len(self.graph.stages) - len(state.job_seconds))
        self.software = SoftwareTable(state.software)
        # The seals in `progress`. New ones are appended.
        self.seals = {block: item.seal for block, item in self.progress.items() if item.seal}
        self.sealed_job_counts = Counter[str]()  # By stage.
        for block in self.seals:
            self._add_sealed_jobs(block, 1)
        self._undeclared_blocks = BitMap(state.receipts)  # A superset, which each listing prunes.
        reuse, pipeline = ledger.spec.reuse, ledger.spec.pipeline
        # The stages that an ancestor ran with the submitted fingerprint.
        self._reusable_stages = {
            stage for stage in pipeline.stages if reuse and reuse.list_reusable_versions(pipeline, stage)
        }

    def get_block_state(self, block: int) -> BlockState:
        """The state is derived from the ledger's record and the site's progress, so no format stores it."""
        record = self.ledger.records[block]
        if record.seal is not None:
            return BlockState.ACCEPTED
        if self.ledger.is_abandoned:
            return BlockState.CANCELLED
        if record.owner != self.site:
            return BlockState.REMOTE
        progress = self.progress.get(block)
        return progress.get_state(self.graph.job_counts[block]) if progress else BlockState.PENDING

    def get_stage_name(self, block: int) -> str:
        return self.graph.get_stage_name(block)

    def is_assigned(self, block: int, epoch: int | None = None) -> bool:
        """Return whether this site is to produce `block`, under `epoch` if that is given."""
        has_epoch = epoch is None or epoch == self.ledger.records[block].epoch
        return has_epoch and self.get_block_state(block) in ASSIGNED_STATES

    def has_reusable_stage(self, block: int) -> bool:
        return self.get_stage_name(block) in self._reusable_stages

    def awaits_reuse(self, block: int) -> bool:
        """Return whether a store must look for an assigned block's earlier results before its jobs run."""
        stage = self.graph.get_stage(block)
        return (
            bool(stage.repeats or stage.name in self._reusable_stages)
            and block not in self.state.matched_blocks
        )

    def awaits_adoption(self, block: int) -> bool:
        """Adoption precedes the match with other campaigns, since it also brings exclusions."""
        is_second = self.graph.get_stage(block).repeats and block not in self.state.matched_blocks
        return bool(is_second) and self.adopted_epochs.get(block) != self.ledger.records[block].epoch

    def can_match(self, block: int) -> bool:
        is_due = self.awaits_reuse(block) and not self.awaits_adoption(block)
        return is_due and self.is_assigned(block) and self.get_inputs(block) is not None

    def has_assigned_reader(self, block: int) -> bool:
        readers = itertools.chain(self.graph.readers[block], self.graph.barrier_readers[block])
        owned = self.ledger.unaccepted_blocks[self.site]
        return any(map(self.is_assigned, filter(owned.__contains__, readers)))

    def select_needed_jobs(self, block: int, epoch: int, jobs: BitMap) -> BitMap:
        """Return those of `jobs` for which the site would accept an outcome under `epoch`."""
        if not self.is_assigned(block, epoch):
            return BitMap()
        progress = self.progress.get(block)
        return jobs - progress.done if progress else jobs

    def select_runnable_jobs(self, block: int, jobs: BitMap) -> BitMap:
        """Return those of `jobs` that are not done, out of attempts or excluded."""
        progress = self.progress.get(block)
        return self.remove_excluded_jobs(
            block, jobs - progress.done - progress.exhausted if progress else jobs
        )

    def select_next_attempt(self, block: int, jobs: BitMap) -> tuple[int, BitMap]:
        """Return the highest next attempt number among the runnable `jobs`, and those that have it."""
        jobs, progress = self.select_runnable_jobs(block, jobs), self.progress.get(block)
        return progress.select_next_attempt(jobs) if progress else (1, jobs)

    def remove_excluded_jobs(self, block: int, jobs: BitMap) -> BitMap:
        for excluded, _ in self.ledger.exclusions.get(block, ()):
            jobs = jobs - excluded
        return jobs

    def select_unauthorized_jobs(self, block: int, epoch: int, exclusion: LeasedExclusion) -> BitMap:
        """Return the needed jobs of `exclusion` for which this log has no such exclusion or exhaustion."""
        jobs = self.select_needed_jobs(block, epoch, BitMap(exclusion.jobs))
        if exclusion.is_policy_exclusion:
            progress = self.progress.get(block)
            return jobs - progress.exhausted if progress and self.policy.on_exhausted == "exclude" else jobs
        for excluded, reason in self.ledger.exclusions.get(block, ()):
            if reason == exclusion.reason:
                jobs = jobs - excluded
        return jobs

    def is_current_failure(self, failure: Failure) -> bool:
        """An attempt with a replaced version of the pipeline says nothing about the current one."""
        is_current_version = failure.pipeline_version == self.ledger.pipeline.version
        return is_current_version and self.is_assigned(failure.block, failure.epoch)

    def get_local_seal(self, block: int) -> Seal | None:
        """Return the seal of a block that is sealed here and not yet accepted."""
        return self.seals.get(block)

    def get_receipt(self, manifest: FileRef, *, with_inputs: bool) -> Receipt | None:
        receipt = self.state.receipts.get(manifest.block)
        if receipt and receipt.seal.manifest == manifest and (receipt.has_inputs or not with_inputs):
            return receipt
        return None

    def holds_accepted_block(self, record: BlockRecord, *, with_inputs: bool) -> bool:
        return record.seal is not None and (
            (record.owner == self.site and self.site in record.holders)
            or self.get_receipt(record.seal.manifest, with_inputs=with_inputs) is not None
        )

    def get_readable_manifest(self, block: int) -> FileRef | None:
        """R4: a job may read a block that is accepted, or sealed here under the current epoch."""
        record = self.ledger.records[block]
        seal = (
            record.seal if self.holds_accepted_block(record, with_inputs=True) else self.get_local_seal(block)
        )
        return seal.manifest if seal else None

    def get_barrier_manifest(self, block: int) -> FileRef | None:
        """R23.1: a later phase may read a block only once it is accepted, and needs no INPUT pack."""
        record = self.ledger.records[block]
        if record.seal is None or not self.holds_accepted_block(record, with_inputs=False):
            return None
        stage = self.graph.get_stage(block)
        return (
            None if stage.needs_approval and self.ledger.awaits_approval(stage.name) else record.seal.manifest
        )

    def get_input_manifest(self, block: int, source: int) -> FileRef | None:
        """Return the manifest of `source`, if its reader `block` may read it here."""
        if self.graph.get_stage(source).phase == self.graph.get_stage(block).phase:
            return self.get_readable_manifest(source)
        return self.get_barrier_manifest(source)

    def has_barrier_inputs(self, block: int) -> bool:
        return self.find_missing_barrier_input(block) is None

    def find_missing_barrier_input(self, block: int, min_source: int = 0) -> int | None:
        """Return the lowest barrier input of `block`, from `min_source` on, that is not readable here."""
        sources = self.graph.barrier_inputs[block]
        remaining = map(sources.__getitem__, range(bisect.bisect_left(sources, min_source), len(sources)))
        return next(itertools.filterfalse(self.get_barrier_manifest, remaining), None)

    def get_inputs(self, block: int) -> list[FileRef] | None:
        """Return the manifests that `block` reads, by ascending block, or None until all are readable."""
        manifests = []
        for source in self.graph.all_inputs[block]:
            if (manifest := self.get_input_manifest(block, source)) is None:
                return None
            manifests.append(manifest)
        return manifests

    def list_reader_sites(self, block: int) -> list[str]:
        """Return the other sites that will read `block`."""
        if all(map(self.ledger.owned_blocks[self.site].__contains__, self.graph.readers[block])):
            return []
        owners = {self.ledger.records[reader].owner for reader in self.ledger.list_unaccepted_readers(block)}
        return sorted(owners - {self.site})

    def find_sealed_schema(self) -> CatalogSchema | None:
        """Return the provisional schema of a sealed block, on which all its leaves therefore agree."""
        schemas = self.state.schemas
        return next(map(schemas.get_schema, filter(self.get_local_seal, schemas.blocks)), None)

    def list_stale_schema_blocks(self) -> list[int]:
        return self.state.schemas.list_stale_blocks(self.ledger.catalog_schema)

    def list_pending_moves(self) -> list[Move]:
        """Return the moves that the site has committed to, and that the ledger has yet to make."""
        return [
            self.describe_move(block, item.pending_owner)
            for block, item in self.progress.items()
            if item.pending_owner
        ]

    def list_undeclared_holdings(self) -> list[int]:
        """Return the accepted blocks that this site holds, and for which the ledger does not list it."""
        ledger, blocks = self.ledger, []
        for block in list(self._undeclared_blocks):
            record = ledger.records[block]
            if self.site in record.holders or ledger.is_revoked(self.state.receipts[block].seal.manifest):
                self._undeclared_blocks.remove(block)
            elif self.holds_accepted_block(record, with_inputs=bool(ledger.list_unaccepted_readers(block))):
                blocks.append(block)
        return blocks

    def list_software_uses(self) -> list[SoftwareUse]:
        """Return those of the site's done and accepted jobs that have a record."""
        return self.software.list_current_uses(item.software_indexes for item in self.progress.values())

    def exceeds_unaccepted_limit(self) -> bool:
        """Count only sealed blocks, because a checkpoint can always bring their number down."""
        return self.sealed_job_counts.total() > self.policy.max_unaccepted_jobs

    def count_sealed_jobs(self, block: int) -> int:
        """Omit reused jobs: a successor seals them all at once, and they add no rows to the log."""
        seal = self.get_local_seal(block)
        return self.graph.job_counts[block] - seal.reused_job_count if seal else 0

    def _add_sealed_jobs(self, block: int, sign: int) -> None:
        self.sealed_job_counts[self.get_stage_name(block)] += sign * self.count_sealed_jobs(block)

    def describe_move(self, block: int, owner: str) -> Move:
        return Move(block, self.ledger.records[block].epoch, owner)

    def record_completion(
        self, completion: Completion, location: RowsLocation, *, enforces_exclusions: bool = True
    ) -> CompletionResult:
        block, usage = completion.block, self.state.slot_seconds
        record, inputs = self.ledger.records[block], self.get_inputs(block)
        if record.seal is not None and (record.owner, record.epoch) == (self.site, completion.epoch):
            usage.speculative += completion.slot_seconds
            return CompletionResult(CompletionStatus.DONE, duplicate_jobs=completion.jobs)
        has_current_inputs = inputs is not None and hash_manifests(inputs) == completion.inputs_digest
        if not (self.is_assigned(block, completion.epoch) and has_current_inputs):
            usage.redone += completion.slot_seconds
            return CompletionResult(CompletionStatus.REVOKED)
        if enforces_exclusions and self._violates_exclusion(completion):
            usage.redone += completion.slot_seconds
            return CompletionResult(CompletionStatus.EXCLUDED)
        progress, final_schema = self._open_block(block), self.ledger.catalog_schema
        if refusal := self.state.schemas.admit_completion(completion, final_schema):
            return refusal
        previous_seconds, previous_count = progress.slot_seconds, len(progress.done)
        duplicates = progress.record_completion(completion, location)
        if completion.software and len(progress.done) > previous_count:
            progress.software_indexes.update(map(self.software.add_use, completion.software))
        useful_seconds = progress.slot_seconds - previous_seconds
        if useful_seconds > 0 and (job_count := len(progress.done) - previous_count):
            self.state.job_seconds[self.graph.get_stage(block).index] = useful_seconds / job_count
        usage.useful += useful_seconds
        usage.speculative += max(0.0, completion.slot_seconds - useful_seconds)
        return CompletionResult(
            CompletionStatus.DONE,
            duplicate_jobs=serialize_jobs(duplicates),
            is_schema_final=final_schema is not None,
        )

    def _violates_exclusion(self, completion: Completion) -> bool:
        """Return whether `completion` would give a result to a job that an operator has excluded (R3)."""
        if completion.block not in self.ledger.exclusions:
            return False
        succeeded = BitMap.deserialize(completion.jobs) - BitMap(completion.excluded_jobs)
        jobs = self.select_needed_jobs(completion.block, completion.epoch, succeeded)
        return self.remove_excluded_jobs(completion.block, jobs) != jobs

    def record_failure(self, failure: Failure) -> None:
        self.state.slot_seconds.redone += failure.slot_seconds
        if self.is_current_failure(failure):
            progress, jobs = self._open_block(failure.block), BitMap.deserialize(failure.jobs)
            if counted := progress.record_failure(jobs, failure.attempt, self.policy.max_attempts):
                self.state.failures.add_failure(failure, counted, self.progress)

    def record_action(self, action: Action | LedgerEvent) -> None:
        """Follow an operator's action that has just entered the site's copy of the ledger."""
        match action:
            case RetryJobs(job_sets):
                for item in job_sets:
                    if progress := self.progress.get(item.block):
                        progress.reset_attempts(BitMap.deserialize(item.jobs))
            case UpdatePipeline():
                for block, progress in self.progress.items():
                    if failed_jobs := progress.find_failed_jobs():
                        progress.reset_attempts(failed_jobs)
                        self.state.schemas.record_pipeline_update(block, failed_jobs)

    def record_site_pause(self, pause: SitePause) -> None:
        if pause not in (pauses := self.state.site_pauses):
            self.state.site_pauses = [*pauses, pause][-MAX_SITE_PAUSES:]

    def record_match(self, block: int, epoch: int, obstacle: str = "") -> None:
        if self.is_assigned(block, epoch):
            self.state.matched_blocks.add(block)
            if obstacle:
                self.state.reuse_obstacles.setdefault(self.get_stage_name(block), obstacle)

    def record_seal(self, seal: Seal) -> None:
        block = seal.manifest.block
        if self.is_assigned(block, seal.manifest.epoch):
            self._add_sealed_jobs(block, -1)
            self.progress[block].record_seal(seal)
            self.seals[block] = self.progress[block].seal or seal
            self._add_sealed_jobs(block, 1)

    def record_receipt(self, receipt: Receipt, *, replaces_manifest: bool = True) -> None:
        manifest = receipt.seal.manifest
        previous = self.state.receipts.get(manifest.block)
        if previous is None:
            is_newer = True
        elif previous.seal.manifest.epoch != manifest.epoch:
            is_newer = previous.seal.manifest.epoch < manifest.epoch
        elif replaces_manifest and previous.seal.manifest != manifest:
            # A site that was restored from a backup seals a block again under the same epoch.
            is_newer = previous.seal != self.ledger.records[manifest.block].seal
        else:
            is_newer = previous.has_inputs < receipt.has_inputs
        if is_newer:
            self.state.receipts[manifest.block] = receipt
            self._undeclared_blocks.add(manifest.block)

    def record_pending_moves(self, moves: Sequence[Move]) -> None:
        if all(
            self.get_block_state(move.block) is BlockState.PENDING
            and self.ledger.records[move.block].epoch == move.expected_epoch
            for move in moves
        ):
            for move in moves:
                self._open_block(move.block).pending_owner = move.owner

    def relocate_rows(self, block: int, previous_index: int, log_index: int) -> None:
        for location in self.progress[block].rows if block in self.progress else ():
            if location.log_index == previous_index:
                location.log_index = log_index

    def close_block(self, record: BlockRecord) -> None:
        """Forget a block's progress just before `record`, which accepts or revokes it, enters the copy."""
        if record.epoch > self.ledger.records[record.block].epoch:
            self.state.matched_blocks.discard(record.block)
            if progress := self.progress.pop(record.block, None):
                self.state.refused_job_count += len(progress.done)
                self.state.slot_seconds.useful -= progress.slot_seconds
                self.state.slot_seconds.redone += progress.slot_seconds
        elif record.seal is not None:
            if progress := self.progress.pop(record.block, None):
                self.software.accept_uses(progress.software_indexes)
            if (seal := self.get_local_seal(record.block)) and seal.manifest != record.seal.manifest:
                for reader in self.graph.readers[record.block]:
                    if (progress := self.progress.get(reader)) and progress.done:
                        progress.has_replaced_input = True
        if record.block not in self.progress:
            self._add_sealed_jobs(record.block, -1)
            self.seals.pop(record.block, None)
            self.state.schemas.remove_block(record.block)
            self.state.failures.remove_block(record.block)

    def _open_block(self, block: int) -> BlockProgress:
        if block not in self.progress:
            self.progress[block] = BlockProgress()
        return self.progress[block]
