"""Describes this site to the other sites."""

import itertools
from collections.abc import Iterator

from msgspec.structs import replace

from skyledger.net.rpc import Identity
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import Activity, AgedReport, Capacity, RunningLease, SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failure_queries import describe_waiting_jobs
from skyledger.registry.failures import ExhaustedState
from skyledger.registry.frontier import awaits_checkpoint
from skyledger.registry.leader.adopting import has_due_adoption
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.checkpointing import Checkpointer
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.node_health import NodeHealthMonitor
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.replication import BlockReplicator, describe_loss
from skyledger.registry.leader.reusing import Reuser
from skyledger.registry.leader.sealing import Sealer
from skyledger.registry.leader.software_conflicts import SoftwareMonitor
from skyledger.registry.leader.store_routes import StoreRouteMonitor
from skyledger.registry.leader.stores import StoreMonitor
from skyledger.system.clock import get_time

MAX_PROBLEMS_PER_SOURCE = 32
MAX_REPORT_AGE_S = 0.2  # Below the peers' poll interval, so that each poll gets a new version.


def _list_done_blocks(campaign: SiteCampaign) -> tuple[tuple[int, int, int], ...]:
    records = campaign.ledger.records
    return tuple((block, records[block].epoch, len(item.done)) for block, item in campaign.progress.items())


class Reporter:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        monitor: StoreMonitor,
        store_routes: StoreRouteMonitor,
        auditor: Auditor,
        replicator: BlockReplicator,
        dispatcher: Dispatcher,
        receiver: Receiver,
        sealer: Sealer,
        checkpointer: Checkpointer,
        node_health: NodeHealthMonitor,
        reuser: Reuser,
        software: SoftwareMonitor,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._monitor = monitor
        self._store_routes = store_routes
        self._auditor = auditor
        self._replicator = replicator
        self._dispatcher = dispatcher
        self._receiver = receiver
        self._sealer = sealer
        self._checkpointer = checkpointer
        self._node_health = node_health
        self._reuser = reuser
        self._software = software
        self._versions = itertools.count(1)
        self._report = context.build_empty_report(context.site)
        self._started_at = get_time()
        self._built_at = float("-inf")
        context.problem_sources.append(self._find_lost_inputs)

    def refresh_report(self) -> None:
        """Make the next reports count every job that is done now."""
        self._report, self._built_at = self._build_report(), get_time()

    def collect_reports(self) -> dict[str, AgedReport]:
        campaign = self._context.machine.latest_campaign
        has_new_owners = campaign and campaign.ledger.ownership_sequence > self._report.ledger_sequence
        # An operator's certificate is in use only while the command runs.
        has_new_warning = self._context.network.expiry_tracker.warned_at >= self._built_at
        if has_new_owners or has_new_warning or get_time() - self._built_at > MAX_REPORT_AGE_S:
            self.refresh_report()
        reports = self._peers.get_reports() | {self._context.site: AgedReport(self._report, 0.0)}
        reports = {site: reports[site] for site in self._context.cluster.sites}
        # The counts must include a site that has left the cluster file.
        for site in sorted(self._context.machine.ledger.list_known_sites() - reports.keys()):
            reports[site] = AgedReport(self._context.build_empty_report(site), get_time() - self._started_at)
        return reports

    async def get_reports(self, caller: Identity, omitted_sites: list[str]) -> list[AgedReport]:
        omitted, reports, now = {caller.site, *omitted_sites}, self.collect_reports(), get_time()
        return [replace(aged, sender_time=now) for site, aged in reports.items() if site not in omitted]

    def _build_report(self) -> SiteReport:
        context, campaign = self._context, self._context.machine.latest_campaign
        if context.is_rejoining:  # The other services have not started.
            return replace(
                context.build_empty_report(context.site),
                version=(context.term, next(self._versions)),
                ledger_sequence=context.machine.ledger.sequence,
                campaign=campaign.name if campaign else None,
                done_blocks=_list_done_blocks(campaign) if campaign else (),
                problems=(context.gate.build_problem(),),
                ledger_age_s=self._link.age_s,
            )
        scheduler = self._dispatcher.scheduler
        exhausted = scheduler.attributor.classify_all_jobs() if scheduler else {}
        problems = describe_waiting_jobs(campaign, exhausted) if campaign else []
        for find_problems in context.problem_sources:
            problems += itertools.islice(find_problems(), MAX_PROBLEMS_PER_SOURCE)
        inbound_links, relayed_bytes = self._monitor.traffic.sum_counters()
        report = replace(
            context.build_empty_report(context.site),
            version=(context.term, next(self._versions)),
            ledger_sequence=context.machine.ledger.sequence,
            capacity=self._describe_capacity(),
            problems=tuple(problems),
            refused_file_count=self._receiver.refused_file_count + self._monitor.count_refused_files(),
            inbound_links=inbound_links,
            slow_transfers=self._receiver.list_slow_transfers(),
            link_mbit_s=context.cluster.get_link_caps(context.site),
            missing_blocks=self._auditor.serialize_missing_blocks(),
            routes={site: self._store_routes.get_route(site) for site in context.other_sites},
            relayed_bytes=relayed_bytes,
            repair_block_count=self._auditor.count_pending_blocks(),
            degraded_blocks=self._auditor.serialize_degraded_blocks(),
            drain_dependencies=self._auditor.count_drain_dependencies(),
            drain_return_counts=self._auditor.drain_return_counts,
            follower_lags=self._node_health.get_follower_lags(),
            ledger_age_s=self._link.age_s,
            has_store_route=self._store_routes.has_route,
        )
        if campaign is None:
            return report
        records = campaign.ledger.records
        exhausted_blocks = tuple(
            (block, records[block].epoch, len(jobs))
            for block, item in campaign.progress.items()
            if item.exhausted and (jobs := campaign.remove_excluded_jobs(block, item.exhausted))
        )
        failed_blocks = {block for block, _, _ in exhausted_blocks}
        for aged in self._peers.get_reports().values():
            if aged.report.campaign == campaign.name:
                failed_blocks.update(block for block, _, _ in aged.report.exhausted_blocks)
        return replace(
            report,
            campaign=campaign.name,
            started_stages=tuple(self._dispatcher.leases.unfinished_counts),
            own_file_uses=self._software.list_own_file_uses(),
            done_blocks=_list_done_blocks(campaign),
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
                seal=self._sealer.get_oldest_block(),
                checkpoint=self._checkpointer.find_waiting_block(campaign),
                has_deferred_jobs=ExhaustedState.DEFERRED in exhausted,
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
        if campaign := self._context.machine.latest_campaign:
            remedy = "restart a store with a disk that has the file, or run `skyledger cancel`"
            for manifest in self._replicator.list_losses(campaign):
                yield Problem(ProblemKind.LOST_FILE, describe_loss(manifest), remedy, is_blocking=True)

    def _describe_capacity(self) -> Capacity:
        leases, scheduler = self._dispatcher.leases, self._dispatcher.scheduler
        has_stores = self._monitor.can_store_packs() and not self._store_routes.is_isolated
        return Capacity(
            worker_count=leases.worker_count,
            slot_count=leases.slot_count,
            store_count=self._monitor.count_writable_stores(),
            can_work=has_stores and leases.slot_count > 0 and not self._context.machine.is_paused,
            is_known=self._dispatcher.knows_all_leases,
            has_runnable_jobs=scheduler is None or scheduler.queue.has_jobs,
            job_seconds=scheduler.estimate_slot_seconds() if scheduler else {},
            speed_factor=scheduler.throughput.speed_factor if scheduler else 1.0,
            is_paused=self._context.machine.is_paused,
            has_silent_workers=self._dispatcher.has_silent_workers,
            pack_copies=self._context.cluster.get_pack_copies(self._context.site),
            worker_sizes=leases.list_largest_sizes(),
            can_hand_off=has_stores,
            has_low_space=scheduler is not None and scheduler.queue.space.is_low,
            awaits_space=scheduler is not None and scheduler.queue.find_shard_awaited_for_space() is not None,
            has_down_store=bool(self._monitor.list_down_stores()),
            job_bytes=scheduler.queue.space.estimate_job_bytes() if scheduler else {},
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
            or (missing_inputs := self._receiver.list_missing_inputs()) is None
            or not set(missing_inputs).issubset(self._replicator.lost_manifests)
        )
