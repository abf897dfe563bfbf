"""Adds one campaign's state to the site's report."""

from collections.abc import Iterator
from dataclasses import dataclass

from msgspec.structs import replace

from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import Activity, Capacity, RunningLease, SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failure_queries import describe_waiting_jobs
from skyledger.registry.failures import ExhaustedState
from skyledger.registry.frontier import awaits_checkpoint
from skyledger.registry.leader.adopting import has_due_adoption
from skyledger.registry.leader.checkpointing import Checkpointer
from skyledger.registry.leader.context import CampaignContext
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.replication import BlockReplicator, describe_loss
from skyledger.registry.leader.reporting import collect_problems, describe_workers, list_done_blocks
from skyledger.registry.leader.reusing import Reuser
from skyledger.registry.leader.sealing import Sealer
from skyledger.registry.leader.software_conflicts import SoftwareMonitor
from skyledger.system.clock import get_time


@dataclass
class CampaignReporter:
    _context: CampaignContext
    _peers: Peers
    _replicator: BlockReplicator
    _dispatcher: CampaignDispatcher
    _receiver: Receiver
    _sealer: Sealer
    _checkpointer: Checkpointer
    _reuser: Reuser
    _software: SoftwareMonitor

    def __post_init__(self) -> None:
        self._context.problem_sources.append(self._find_lost_inputs)

    def extend_report(self, report: SiteReport) -> SiteReport:
        campaign, scheduler = self._context.campaign, self._dispatcher.scheduler
        exhausted = scheduler.attributor.classify_all_jobs() if scheduler else {}
        problems = describe_waiting_jobs(campaign, exhausted) + collect_problems(self._context)
        records = campaign.ledger.records
        exhausted_blocks = tuple(
            (block, records[block].epoch, len(jobs))
            for block, item in campaign.progress.items()
            if item.exhausted and (jobs := campaign.remove_excluded_jobs(block, item.exhausted))
        )
        failed_blocks = {block for block, _, _ in exhausted_blocks}
        for aged in self._peers.get_reports(campaign.name).values():
            if aged.report.campaign == campaign.name:
                failed_blocks.update(block for block, _, _ in aged.report.exhausted_blocks)
        return replace(
            report,
            campaign=campaign.name,
            started_stages=tuple(self._dispatcher.leases.unfinished_counts),
            own_file_uses=self._software.list_own_file_uses(),
            done_blocks=list_done_blocks(campaign),
            capacity=self._describe_capacity(report.capacity),
            problems=(*problems, *report.problems),
            excluded_blocks=tuple(
                (block, records[block].epoch, len(item.excluded))
                for block, item in campaign.progress.items()
                if item.excluded
            ),
            is_quiescent=all(
                state.needs_operator for state in exhausted if state is not ExhaustedState.PROVEN
            )
            and self._is_quiescent(campaign),
            may_inherit_schema=self._reuser.may_inherit_schema(campaign, failed_blocks),
            activity=Activity(
                has_plan=campaign.state.has_plan,
                lease=self._describe_oldest_lease(),
                seal=self._sealer.get_oldest_block(campaign.name),
                checkpoint=self._checkpointer.find_waiting_block(campaign),
                has_deferred_jobs=ExhaustedState.DEFERRED in exhausted,
                awaits_slots=self._dispatcher.awaits_slots,
            ),
            refused_workers=scheduler.list_refused_workers() if scheduler else (),
            refused_job_count=campaign.state.refused_job_count,
            exhausted_blocks=exhausted_blocks,
            failed_job_count=sum(job_count for _, _, job_count in exhausted_blocks),
            slot_seconds=replace(campaign.state.slot_seconds),
            store_bytes=replace(campaign.state.store_bytes),
        )

    def _describe_oldest_lease(self) -> RunningLease | None:
        scheduler, lease = self._dispatcher.scheduler, self._dispatcher.leases.find_oldest_lease()
        if scheduler is None or lease is None or self._dispatcher.leases.workers[lease.worker].late_since:
            return None
        pipeline, estimate = scheduler.campaign.ledger.pipeline, scheduler.estimate_duration(lease.block)
        stage = pipeline.stages[scheduler.campaign.get_stage_name(lease.block)]
        return RunningLease(
            worker=lease.worker,
            block=lease.block,
            age_s=get_time() - lease.granted_at,
            expected_s=stage.timeout_s or (estimate.p90_s if estimate else 0.0),
            has_unreported_jobs=len(lease.unfinished) < len(lease.jobs),
        )

    def _find_lost_inputs(self) -> Iterator[Problem]:
        remedy = (
            "restart a store with a disk that has the file, or run `skyledger submit --supersede` with a "
            "successor that has reuse_from, which runs the lost jobs again"
        )
        for manifest in self._replicator.list_losses(self._context.campaign):
            yield Problem(ProblemKind.LOST_FILE, describe_loss(manifest), remedy, is_blocking=True)

    def _describe_capacity(self, site_capacity: Capacity) -> Capacity:
        leases, scheduler = self._dispatcher.leases, self._dispatcher.scheduler
        capacity = describe_workers(site_capacity, leases, is_known=self._dispatcher.knows_all_leases)
        if scheduler is None:
            return capacity
        return replace(
            capacity,
            has_runnable_jobs=scheduler.queue.has_jobs,
            job_seconds=scheduler.estimate_slot_seconds(),
            speed_factor=scheduler.throughput.speed_factor,
            has_low_space=scheduler.queue.space.is_low,
            awaits_space=scheduler.queue.find_shard_awaited_for_space() is not None,
            job_bytes=scheduler.queue.space.estimate_job_bytes(),
            copy_backlog=self._checkpointer.describe_backlog(),
            other_slot_count=leases.total_slot_count - leases.slot_count,
            busy_slot_count=leases.slot_count - leases.idle_slot_count
            if leases.slot_limit is None
            else leases.quota_slot_count,
        )

    def _is_quiescent(self, campaign: SiteCampaign) -> bool:
        scheduler = self._dispatcher.scheduler
        return not (
            scheduler is None
            or scheduler.queue.has_jobs
            or any(not lease.is_cancelled for lease in self._dispatcher.leases)
            or any(awaits_checkpoint(campaign, block) for block in campaign.progress)
            or campaign.list_stale_schema_blocks()
            or has_due_adoption(campaign)
            or any(map(campaign.can_match, campaign.ledger.unaccepted_blocks[campaign.site]))
            or (missing_inputs := self._receiver.list_missing_inputs(campaign.name)) is None
            or not set(missing_inputs).issubset(self._replicator.lost_manifests)
        )
