"""Decides when the site's holdings are checked, and tells `status`, drains and other sites the results."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Iterator

from pyroaring import BitMap

from skyledger.ledger.replicas import format_campaign
from skyledger.protocol.files import NO_BLOCK, FileRef
from skyledger.protocol.ledger import CampaignDelta, LedgerDelta, Receipt
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import DOCUMENTS_BLOCK, CopyCheckRequest
from skyledger.protocol.storage import Availability
from skyledger.protocol.work import Completion, StoreGeneration
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlocksConfirmed, BlockSealed, Entry, StoresAudited
from skyledger.registry.holdings import find_required_blocks, select_blocks_with_results
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.repair import Repairer
from skyledger.registry.leader.stores import StoreMonitor, format_stores
from skyledger.registry.replica_checks import CampaignAudit, CheckQueue
from skyledger.system.events import EventSource

AUDIT_INTERVAL_S = 1.0
AUDIT_CONCURRENCY = 32  # For each `CheckQueue` and group of stores. Busy stores take 0.3 s for a check.
STORES_PER_GROUP = 8
MAX_AUDIT_CONCURRENCY = 256
LOST_FILE_RETRY_S = 30.0
REPORT_AUDIT_AFTER_S = 5.0  # A precautionary check that ends sooner is no problem.
CONFIRMATION_INTERVAL_S = 30.0
MIN_NEWLY_CONFIRMED_BLOCKS = 64  # A new leader checks fewer again, which saves log entries.
MAX_CHECK_REQUESTS = 64  # Concurrent ones.
STORAGE_PASS_INTERVAL_S = 600.0
STORAGE_PASS_PAUSE_S = 0.2  # After each block.

_FAILURE_PROBLEMS = {
    Availability.DEGRADED: Problem(
        ProblemKind.MISSING_COPIES,
        "too few of its stores can take a copy",
        "start, replace or free space on the site's stores, and check the links between them",
    ),
    Availability.UNREACHABLE: Problem(
        ProblemKind.MISSING_COPIES, "their files are unreachable", "check the stores and links of each site"
    ),
    Availability.LOST: Problem(
        ProblemKind.LOST_FILE, "files are gone from every site", "restore a store's directory from a backup"
    ),
}
# Site storage needs one copy, so with a writable store only an absent INTERMEDIATE pack degrades a block.
_UNPROVEN_LOSS_PROBLEM = Problem(
    ProblemKind.MISSING_COPIES,
    "intermediate outputs are neither found nor proved lost",
    "wait for the proof, which takes 65 s on a filesystem; then check each site's stores and storage",
)


class _ObservedHoldings:
    """What this leader has seen of a campaign. A restored site learns of holdings that it never stored."""

    def __init__(self, campaign: SiteCampaign) -> None:
        self.held_blocks = campaign.ledger.held_blocks[campaign.site].copy()
        self.manifests = {block: seal.manifest for block, seal in campaign.seals.items()}
        self.release = campaign.ledger.header.release


class Auditor:
    def __init__(self, context: LeaderContext, repairer: Repairer, monitor: StoreMonitor) -> None:
        self._context = context
        self._repairer = repairer
        self._monitor = monitor
        self._tokens = context.machine.audited_tokens
        self._change_count = int(time.time() * 1e6)  # A restore from a backup repeats terms.
        self.drain_return_counts = self._identify_drains()
        self._audits: dict[str, CampaignAudit] = {}
        self._check_requests: deque[CopyCheckRequest] = deque(maxlen=MAX_CHECK_REQUESTS)
        self._observed: dict[str, _ObservedHoldings] = {}
        # Done jobs exist at this site only, so their repair must not wait for fetches over a slow link.
        self._urgent_queue, self._replica_queue = CheckQueue(), CheckQueue()
        group_count = 1 + len(context.cluster.sites[context.site].stores) // STORES_PER_GROUP
        self._concurrency = min(AUDIT_CONCURRENCY * group_count, MAX_AUDIT_CONCURRENCY)
        # An earlier leader may have seen a store change.
        self.has_store_changed = bool(self._tokens or context.machine.campaigns)
        self._missed_blocks: set[tuple[str, int]] = set()  # With the campaign's name.
        self._block_missed: EventSource[()] = EventSource()
        self._are_stores_known = asyncio.Event()
        self.changed: EventSource[()] = EventSource()  # A check was queued, or has ended.
        context.problem_sources += [
            self._describe_pending_audit,
            self._describe_failed_repairs,
            self._describe_doubtful_stores,
        ]

    def start(self) -> None:
        context, changed = self._context, self.changed
        for campaign in reversed(context.machine.campaigns.values()):
            self._add_campaign(campaign)
        context.observe_entries(self._observe_entry)
        context.start_task(self._follow_first_heartbeats)
        events = changed, self._monitor.contents_changed
        context.run_on_events(self._run_audit, *events, min_interval_s=AUDIT_INTERVAL_S)
        context.run_on_events(self._mark_overdue_blocks, changed, min_interval_s=REPORT_AUDIT_AFTER_S)
        context.run_on_events(self._retry_lost_blocks, changed, min_interval_s=LOST_FILE_RETRY_S)
        context.run_on_events(self._record_confirmed_blocks)
        if context.cluster.sites[context.site].storage:
            context.run_on_events(self._check_site_storage)
            self._monitor.file_missed.add_callback(self._record_missed_file)
            context.run_on_events(
                self._check_missed_blocks, self._block_missed, min_interval_s=AUDIT_INTERVAL_S
            )

    @property
    def store_generation(self) -> StoreGeneration:
        """Changes with each audit of the whole site, which cannot cover the packs of later reports."""
        return self._context.term, self._change_count

    def schedule_block(self, campaign: str, block: int) -> None:
        self._schedule_blocks(self._audits[campaign], BitMap([block]))

    def count_pending_blocks(self) -> int:
        """Count the blocks that the site's problems show as unchecked or failed."""
        return sum(len(blocks | audit.find_failed_blocks()) for audit, blocks in self._list_reported_blocks())

    def serialize_unconfirmed_blocks(self) -> dict[str, bytes]:
        """Return, by campaign, the replicas and documents that no valid check has found HELD."""
        documents, bitmaps = BitMap([DOCUMENTS_BLOCK]), {}
        for audit, blocks in self._list_pending_blocks() if self._are_stores_known.is_set() else ():
            # Intermediates are repaired from local copies only, so no other site depends on them.
            failed_blocks = audit.find_missing_replicas()
            held_blocks = audit.campaign.ledger.held_blocks[self._context.site] | documents
            bitmaps[audit.campaign.name] = BitMap((blocks | failed_blocks) & held_blocks, optimize=True)
        return {name: blocks.serialize() for name, blocks in bitmaps.items()}

    def check_shared_blocks(self, request: CopyCheckRequest) -> bool:
        """Start the checks, unless `request` is a repetition. Return whether each has a result."""
        if request not in self._check_requests:
            self._check_requests.append(request)
            self._schedule_shared_blocks(request.site)
        return self._are_stores_known.is_set() and not any(
            blocks.intersect(self._find_shared_blocks(audit, request.site))
            for audit, blocks in self._list_pending_blocks()
        )

    def find_unconfirmed_results(self, campaign: str) -> BitMap:
        """Return the campaign's blocks of which any file may lack a copy. New files need no reread."""
        audit = self._audits[campaign]
        if self._has_down_store() or not self._are_stores_known.is_set():
            return self._find_required_blocks(audit)
        return audit.invalidated_blocks | audit.find_failed_blocks()

    def serialize_missing_blocks(self) -> dict[str, bytes]:
        return self._serialize_blocks(CampaignAudit.find_missing_replicas)

    def serialize_degraded_blocks(self) -> dict[str, bytes]:
        return self._serialize_blocks(lambda audit: audit.failed_replicas[Availability.DEGRADED])

    def _serialize_blocks(self, select_blocks: Callable[[CampaignAudit], BitMap]) -> dict[str, bytes]:
        selections = ((name, select_blocks(audit)) for name, audit in self._audits.items())
        return {name: blocks.serialize() for name, blocks in selections if blocks}

    def _list_pending_blocks(self) -> list[tuple[CampaignAudit, BitMap]]:
        """Return the blocks that have no valid result of a check."""
        copy_count = self._context.cluster.get_pack_copies(self._context.site)
        # With fewer such stores, each file that an audit finds HELD has a copy that was reread, or is new.
        is_in_doubt = self._has_down_store() or len(self._monitor.count_unverified_files()) >= copy_count
        return [
            (audit, self._find_required_blocks(audit) if is_in_doubt else audit.invalidated_blocks)
            for audit in self._audits.values()
        ]

    def _list_reported_blocks(self) -> list[tuple[CampaignAudit, BitMap]]:
        has_down_store = self._has_down_store()
        return [
            (audit, self._find_required_blocks(audit) if has_down_store else audit.reported_blocks)
            for audit in self._audits.values()
        ]

    def _has_down_store(self) -> bool:
        """A store that is down leaves every block in doubt, although its audit has yet to start."""
        self._observe_tokens()
        return not self._tokens.keys().isdisjoint(self._monitor.list_unavailable_holders())

    def _find_required_blocks(self, audit: CampaignAudit) -> BitMap:
        return find_required_blocks(self._context.machine.ledger, audit.campaign)

    def _describe_pending_audit(self) -> Iterator[Problem]:
        reported_blocks, down_stores = self._list_reported_blocks(), self._monitor.list_unavailable_holders()
        changes = self._context.machine.audited_tokens.items() - self._tokens.items()
        stores = {store for store, _ in changes}.union(down_stores)
        cause = f", because {format_stores(stores)} stopped, restarted or lost a file" if stores else ""
        for audit, blocks in reported_blocks:
            if block_count := len(blocks - audit.find_failed_blocks()):
                yield Problem(
                    ProblemKind.MISSING_COPIES if down_stores else ProblemKind.REPAIR,
                    f"{format_campaign(audit.campaign.ledger)} may be short of copies: {self._context.site} "
                    f"has yet to check and repair {block_count:,} block(s){cause}",
                    "start or replace the stores that are down" if down_stores else "wait for the repair",
                )

    def _describe_doubtful_stores(self) -> Iterator[Problem]:
        subject = f"{self._context.site} may be short of copies"
        if counts := self._monitor.count_unverified_files():
            cause = f"{format_stores(counts)} restarted, with {sum(counts.values()):,} file(s) left to reread"
            yield Problem(ProblemKind.REPAIR, f"{subject}: {cause}", "wait for the check")
        if self._monitor.has_colocated_files:
            yield Problem(
                ProblemKind.MISSING_COPIES,
                f"{subject}: some files have two copies on one host",
                "start, replace or free space on the stores of its other hosts",
            )

    def _describe_failed_repairs(self) -> Iterator[Problem]:
        problems = _FAILURE_PROBLEMS
        if self._context.machine.storage.url and self._monitor.can_store_packs():
            problems = problems | {Availability.DEGRADED: _UNPROVEN_LOSS_PROBLEM}
        for audit in self._audits.values():
            for availability, problem in problems.items():
                if blocks := audit.failed_blocks[availability]:
                    cause = (
                        f"{self._context.site} cannot repair its copies of {len(blocks):,} block(s) of "
                        f"{format_campaign(audit.campaign.ledger)}, because {problem.cause}"
                    )
                    yield Problem(problem.kind, cause, problem.remedy)

    def _add_campaign(self, campaign: SiteCampaign) -> None:
        audit = self._audits[campaign.name] = CampaignAudit(campaign)
        self._observed[campaign.name] = _ObservedHoldings(campaign)
        blocks = find_required_blocks(self._context.machine.ledger, campaign)
        if not self.drain_return_counts:  # An earlier leader may not have finished the checks of a drain.
            blocks -= self._get_confirmed_blocks(campaign.name)
        self._schedule_blocks(audit, blocks)

    def _get_confirmed_blocks(self, campaign: str) -> BitMap:
        data = self._context.machine.confirmed_blocks.get(campaign)
        return BitMap.deserialize(data) if data else BitMap()

    async def _record_confirmed_blocks(self) -> float:
        """R21: spare the next leader the accepted blocks. Any other token makes it check all of them."""
        for name, audit in list(self._audits.items()):
            self._observe_tokens()
            blocks = audit.campaign.ledger.held_blocks[self._context.site] - audit.find_unconfirmed_blocks()
            recorded_blocks = self._get_confirmed_blocks(name)
            has_changed = (
                recorded_blocks - blocks or len(blocks - recorded_blocks) >= MIN_NEWLY_CONFIRMED_BLOCKS
            )
            is_known = self._are_stores_known.is_set() and not self._monitor.has_colocated_files
            if has_changed and is_known and self._tokens == self._context.machine.audited_tokens:
                blocks.run_optimize()
                await self._context.commit_entry(BlocksConfirmed(self._tokens, name, blocks.serialize()))
        return CONFIRMATION_INTERVAL_S

    def _observe_entry(self, entry: Entry) -> None:
        """An audit misses the files that were stored before it and are registered after it."""
        match entry:
            case LedgerDelta():
                for change in entry.campaigns:
                    self._observe_ledger_change(change)
                self._observe_drains()
            case BlockSealed(seal=seal) | Receipt(seal=seal):
                name, block = seal.manifest.campaign, seal.manifest.block
                if local_seal := self._audits[name].campaign.get_local_seal(block):
                    self._observed[name].manifests[block] = local_seal.manifest
                # R25.5: no second site checks the files of a lone one's blocks.
                if self.has_store_changed or self._audits[name].campaign.ledger.spec.required_site_count == 1:
                    self.schedule_block(name, block)
            case Completion() if entry.reused and self.has_store_changed:  # `PackVerifier` checks the others.
                self.schedule_block(entry.campaign, entry.block)

    def _observe_ledger_change(self, change: CampaignDelta) -> None:
        if (campaign := self._context.machine.campaigns.get(change.name)) is None:
            return  # The delta was not applicable.
        if change.name not in self._audits:
            self._add_campaign(campaign)
            self._observed[change.name].held_blocks.clear()
        audit, observed = self._audits[change.name], self._observed[change.name]
        unregistered_blocks = BitMap()
        for record in change.blocks:
            manifest = observed.manifests.pop(record.block, None)
            if record.seal and campaign.site in record.holders and record.block not in observed.held_blocks:
                observed.held_blocks.add(record.block)
                receipt = campaign.get_receipt(record.seal.manifest, with_inputs=False)
                if receipt is None and manifest != record.seal.manifest:
                    unregistered_blocks.add(record.block)
        self._schedule_blocks(audit, unregistered_blocks, is_reported=True)
        # A changed record may end the obligation to hold a block.
        changed_blocks = BitMap([record.block for record in change.blocks]) & audit.find_failed_blocks()
        if observed.release != campaign.ledger.header.release:
            observed.release = campaign.ledger.header.release
            changed_blocks.add(DOCUMENTS_BLOCK)
        if campaign.ledger.is_discarded and DOCUMENTS_BLOCK in audit.find_unconfirmed_blocks():
            changed_blocks.add(DOCUMENTS_BLOCK)
        self._schedule_blocks(audit, changed_blocks)

    def _identify_drains(self) -> dict[str, int]:
        """Return how often each drained site has returned to service, which differs between its drains."""
        ledger = self._context.machine.ledger
        return {site: ledger.count_returns(site) for site in ledger.site_modes.drained}

    def _observe_drains(self) -> None:
        previous_counts, self.drain_return_counts = self.drain_return_counts, self._identify_drains()
        new_drains = dict(self.drain_return_counts.items() - previous_counts.items())
        for site in sorted(new_drains.keys() - {self._context.site}):
            self._schedule_shared_blocks(site)

    def _schedule_shared_blocks(self, site: str) -> None:
        """Giving up `site` needs new checks, because a file may have been deleted without a new token."""
        for audit in self._audits.values():
            self._schedule_blocks(audit, self._find_shared_blocks(audit, site))

    def _find_shared_blocks(self, audit: CampaignAudit, site: str) -> BitMap:
        held_blocks = audit.campaign.ledger.held_blocks
        return (held_blocks.get(site, BitMap()) & held_blocks[self._context.site]) | BitMap([DOCUMENTS_BLOCK])

    def _observe_tokens(self) -> None:
        if (tokens := self._monitor.get_contents_tokens()) != self._tokens:
            has_lost_token = not self._tokens.items() <= tokens.items()
            self._tokens = tokens
            self._invalidate_holdings(is_reported=has_lost_token)

    def _invalidate_holdings(self, *, is_reported: bool) -> None:
        machine = self._context.machine
        self.has_store_changed |= is_reported
        self._change_count += 1
        for name, campaign in reversed(machine.campaigns.items()):
            blocks = find_required_blocks(machine.ledger, campaign)
            self._schedule_blocks(self._audits[name], blocks, is_reported=is_reported)

    def _schedule_blocks(self, audit: CampaignAudit, blocks: BitMap, *, is_reported: bool = False) -> None:
        if new_blocks := audit.invalidate_blocks(blocks, is_reported=is_reported):
            self._queue_blocks(audit, new_blocks)

    def _retry_blocks(self, audit: CampaignAudit, blocks: BitMap) -> None:
        if new_blocks := audit.retry_blocks(blocks):
            self._queue_blocks(audit, new_blocks)

    def _queue_blocks(self, audit: CampaignAudit, blocks: BitMap) -> None:
        urgent_blocks = select_blocks_with_results(audit.campaign, blocks) | (
            blocks & BitMap([DOCUMENTS_BLOCK])
        )
        for queue, batch in (
            (self._urgent_queue, urgent_blocks),
            (self._replica_queue, blocks - urgent_blocks),
        ):
            if batch and self._context.is_current:
                queue.add_blocks(audit, batch)
                for _ in range(min(len(batch), self._concurrency - queue.consumer_count)):
                    queue.consumer_count += 1
                    self._context.start_task(self._run_checks, queue)
        self.changed.emit()

    async def _follow_first_heartbeats(self) -> None:
        audited_stores = set(self._context.machine.audited_tokens)
        await self._monitor.wait_for_first_heartbeats()
        self._are_stores_known.set()
        if await self._monitor.wait_for_expired_admissions() - audited_stores:  # These have no token to lose.
            self._invalidate_holdings(is_reported=False)

    async def _run_checks(self, queue: CheckQueue) -> None:
        await self._are_stores_known.wait()  # Until a store's first heartbeat, its copies may not count.
        while item := queue.take_block():
            audit, block = item
            audit.start_check(block)
            result = await self._context.start_task(self._repairer.repair_block, audit.campaign, block)
            if result is None:
                await asyncio.sleep(AUDIT_INTERVAL_S)
            if not audit.finish_check(block, result):
                self._queue_blocks(audit, BitMap([block]))
            self.changed.emit()
        queue.consumer_count -= 1

    async def _run_audit(self) -> float | None:
        self._observe_tokens()
        monitor = self._monitor
        is_running = any(audit.reported_blocks for audit in self._audits.values())
        if monitor.has_colocated_files and not is_running and monitor.can_separate_copies():
            monitor.has_colocated_files = False
            self._invalidate_holdings(is_reported=True)
        is_settled = True
        for audit in self._audits.values():
            blocks = audit.find_failed_blocks() - audit.failed_blocks[Availability.LOST]
            self._retry_blocks(audit, blocks)
            is_settled &= not (blocks or audit.reported_blocks)
        if is_settled and self._tokens != self._context.machine.audited_tokens:
            await self._context.commit_entry(StoresAudited(self._tokens))
        if not any(audit.find_unsettled_blocks() for audit in self._audits.values()):
            await self._monitor.store_list.forget_removed_stores()
        return AUDIT_INTERVAL_S if monitor.has_colocated_files else monitor.compute_expiry_delay()

    async def _mark_overdue_blocks(self) -> float | None:
        for audit in self._audits.values():
            audit.mark_overdue_blocks()
        return (
            REPORT_AUDIT_AFTER_S if any(audit.unchecked_blocks for audit in self._audits.values()) else None
        )

    async def _retry_lost_blocks(self) -> None:
        """Another site may have been restored from a backup."""
        for audit in self._audits.values():
            self._retry_blocks(audit, audit.failed_blocks[Availability.LOST])

    async def _check_site_storage(self) -> float:
        """Detect deletions by others, such as a purge policy. Stores keep no index of site storage."""
        for audit in list(self._audits.values()):
            for block in (DOCUMENTS_BLOCK, *audit.campaign.ledger.held_blocks[self._context.site]):
                await asyncio.sleep(STORAGE_PASS_PAUSE_S)
                await self._detect_deletion(audit, block)
        return STORAGE_PASS_INTERVAL_S

    def _record_missed_file(self, file: FileRef) -> None:
        if audit := self._audits.get(file.campaign):
            ledger = audit.campaign.ledger
            block = DOCUMENTS_BLOCK if file in ledger.list_documents() else file.block
            if block == DOCUMENTS_BLOCK or (
                block != NO_BLOCK and block in ledger.held_blocks[self._context.site]
            ):
                self._missed_blocks.add((file.campaign, block))
                self._block_missed.emit()

    async def _check_missed_blocks(self) -> None:
        blocks, self._missed_blocks = self._missed_blocks, set()
        for name, block in sorted(blocks):
            await self._detect_deletion(self._audits[name], block)

    async def _detect_deletion(self, audit: CampaignAudit, block: int) -> None:
        """Whatever has deleted a file of `block` may have deleted others too."""
        is_confirmed = block not in audit.find_unconfirmed_blocks()
        if is_confirmed and await attempt_step(self._repairer.detect_missing_files, audit.campaign, block):
            self._invalidate_holdings(is_reported=True)
