"""Commits what a stage with `repeats` takes from the first instance, before any of a block's jobs is leased.

A copy doubles a block's bytes until it is accepted, and fixes its owner. So each block waits for its turn.
"""

from pyroaring import BitMap

from skyledger.ledger import repeats
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import SitePause
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.reuse import AdoptionRequest
from skyledger.protocol.work import CompletionStatus
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockMatched, PlanHeld
from skyledger.registry.leader.context import RETRY_INTERVAL_S, CampaignContext, log_failed_step
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.scheduling.scheduler import Scheduler
from skyledger.system.clock import get_time
from skyledger.system.events import EventSource

ADOPTIONS_PER_STORE = 2
QUEUED_JOBS_PER_SLOT = 2  # With more waiting jobs, no further reader is needed yet.
MIN_INTERVAL_S = 0.05
REVIEW_INTERVAL_S = 0.25
# A store that restarts within this time, or within `fence_after_s` if that is less, costs no recomputation.
MAX_UNREACHABLE_S = 60.0


class Adopter:
    def __init__(self, context: CampaignContext, dispatcher: CampaignDispatcher) -> None:
        self._context = context
        self._dispatcher = dispatcher
        # These blocks have their exclusions. The listener must match them, and then call `copy_results`.
        self.match_due: EventSource[list[int]] = EventSource()
        self._max_count = ADOPTIONS_PER_STORE * len(context.cluster.sites[context.site].stores)
        self._running: set[tuple[str, int, int]] = set()  # Campaign, block and epoch.
        # By the same key: when the first adoption failed, and when the next may start.
        self._failure_times: dict[tuple[str, int, int], tuple[float, float]] = {}
        self._finished: EventSource[()] = EventSource()

    def start(self) -> None:
        context = self._context
        changed = context.watch_entries(LedgerDelta, Receipt, PlanHeld, SitePause)
        context.run_on_events(self._start_adoptions, changed, self._finished, min_interval_s=MIN_INTERVAL_S)

    def _get_scheduler(self) -> Scheduler | None:
        scheduler = self._dispatcher.scheduler
        is_relevant = scheduler and scheduler.campaign.ledger.repeating_stages
        return scheduler if scheduler and is_relevant and not scheduler.campaign.ledger.is_closed else None

    async def _start_adoptions(self) -> float | None:
        machine, scheduler = self._context.machine, self._get_scheduler()
        if scheduler is None:
            return _await_scheduler(self._context.campaign)
        if self._dispatcher.is_paused or machine.site in machine.ledger.site_modes.fenced:
            return None
        campaign, queue, now = scheduler.campaign, scheduler.queue, get_time()
        if not (blocks := _list_waiting_blocks(campaign)) or len(self._running) >= self._max_count:
            return None
        is_supplied = queue.is_throttled or (
            queue.has_jobs
            and sum(queue.job_counts.values()) > QUEUED_JOBS_PER_SLOT * scheduler.leases.slot_count
        )
        adoptable = repeats.find_adoptable_blocks(campaign.ledger, campaign.site)
        is_deferred = False
        for block in sorted(filter(queue.ranks.__contains__, blocks), key=queue.ranks.__getitem__):
            key = campaign.name, block, campaign.ledger.records[block].epoch
            if len(self._running) >= self._max_count:
                break
            if key in self._running or not _is_needed(campaign, block, block in adoptable):
                continue
            is_early = is_supplied and block in adoptable and not campaign.list_reader_sites(block)
            if is_early or (key in self._failure_times and now < self._failure_times[key][1]):
                is_deferred = True
            else:
                self._running.add(key)
                self._context.start_task(self._adopt_block, campaign, block, key[2])
        return REVIEW_INTERVAL_S if is_deferred or queue.is_rebuilding else None

    async def _adopt_block(self, campaign: SiteCampaign, block: int, epoch: int) -> None:
        def is_needed() -> bool:
            return campaign.is_assigned(block) and campaign.awaits_adoption(block)

        key, operation = (campaign.name, block, epoch), f"the adoption of block {block}"
        failed_s = get_time() - self._failure_times[key][0] if key in self._failure_times else 0.0
        skips_unreachable = failed_s >= min(MAX_UNREACHABLE_S, campaign.policy.fence_after_s)
        try:
            # Reuse comes first, since it copies nothing. It requires the first instance's digests.
            if campaign.has_reusable_stage(block):
                await self._commit_outcomes(campaign, block, epoch, [], skips_unreachable)
                campaign.adopted_epochs[block] = epoch
                self.match_due.emit([block])
            else:
                await self.copy_results(campaign, block, epoch, skips_unreachable)
                await self._context.commit_entry(BlockMatched(*key))
            self._failure_times.pop(key, None)
            self._context.rejections.record_success(operation)
        except RpcError as error:
            log_failed_step(error)
            delay_s = self._context.rejections.record_failure(operation, error, is_needed)
            retry_at = get_time() + max(delay_s, RETRY_INTERVAL_S)
            self._failure_times[key] = self._failure_times.get(key, (get_time(),))[0], retry_at
        finally:
            self._running.remove(key)
            self._finished.emit()

    async def copy_results(
        self, campaign: SiteCampaign, block: int, epoch: int, skips_unreachable: bool
    ) -> None:
        """Commit an outcome for each job whose first instance is excluded, or has a current result here."""
        ledger, versions = campaign.ledger, list[tuple[str | None, str]]()
        if block in repeats.find_adoptable_blocks(ledger, campaign.site):
            versions.append((None, ledger.pipeline.version))
            if reuse := ledger.spec.reuse:
                first_stage = ledger.graph.get_stage(block).repeats
                versions += reuse.list_adoptable_versions(ledger.pipeline, ledger.pipelines, first_stage)
        await self._commit_outcomes(campaign, block, epoch, versions, skips_unreachable)

    async def _commit_outcomes(
        self,
        campaign: SiteCampaign,
        block: int,
        epoch: int,
        versions: list[tuple[str | None, str]],
        skips_unreachable: bool,
    ) -> None:
        ledger, inputs = campaign.ledger, campaign.get_inputs(block)
        first = repeats.get_first_block(ledger, block)
        if first is None or inputs is None or (seal := ledger.records[first].seal) is None:
            raise RpcError(ErrorCode.REVOKED, f"block {block} no longer has its inputs")
        jobs = BitMap(range(campaign.graph.job_counts[block] if versions or seal.excluded_job_count else 0))
        while jobs := campaign.remove_excluded_jobs(block, campaign.select_needed_jobs(block, epoch, jobs)):
            request = AdoptionRequest(
                first_manifest=seal.manifest,
                block=block,
                epoch=epoch,
                stage=campaign.graph.get_stage(block),
                pipeline=ledger.pipeline,
                inputs_digest=hash_manifests(inputs),
                jobs=serialize_jobs(jobs),
                versions=versions,
                skips_unreachable=skips_unreachable,
            )
            reply = await self._context.stores.adopt_block(request)
            for completion in reply.completions:
                result = await self._context.commit_entry(completion)
                if result and result.status != CompletionStatus.DONE:
                    raise RpcError(ErrorCode.REVOKED, f"block {block} changed during its adoption")
            jobs = BitMap.deserialize(reply.remaining_jobs)


def has_due_adoption(campaign: SiteCampaign) -> bool:
    return any(_is_needed(campaign, block) for block in _list_waiting_blocks(campaign))


def _await_scheduler(campaign: SiteCampaign) -> float | None:
    is_expected = campaign.ledger.repeating_stages and not campaign.ledger.is_closed
    return REVIEW_INTERVAL_S if is_expected else None


def _list_waiting_blocks(campaign: SiteCampaign) -> list[int]:
    """Return the blocks that await their adoption, and whose first block is accepted."""
    ledger, blocks = campaign.ledger, BitMap()
    for stage in ledger.repeating_stages:
        blocks |= repeats.select_second_blocks(ledger, stage, ledger.accepted_blocks)
    blocks &= ledger.unaccepted_blocks[campaign.site] - campaign.state.matched_blocks
    return list(filter(campaign.awaits_adoption, blocks))


def _is_needed(campaign: SiteCampaign, block: int, has_packs: bool = True) -> bool:
    """A block without packs does not wait for a reader, so that its jobs fill the slots at a barrier."""
    is_awaited = not has_packs or repeats.has_ready_reader(campaign.ledger, block)
    return is_awaited and campaign.is_assigned(block) and campaign.has_barrier_inputs(block)
