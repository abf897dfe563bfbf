"""Describes this site to the other sites, and the whole campaign to operators."""

import itertools
import time
from collections import Counter, defaultdict

from msgspec.structs import replace

from skyledger.ledger import view
from skyledger.net.rpc import Identity
from skyledger.protocol.operator import CampaignQuery, CampaignRecords, Status
from skyledger.protocol.sites import AgedReport, Capacity, SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.holding import Holder, describe_loss
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.stores import StoreMonitor
from skyledger.registry.progress import MAX_EXAMPLES

MAX_PROBLEMS = 100


def describe_failed_jobs(campaign: SiteCampaign) -> tuple[int, list[str]]:
    """Return the number of jobs that have exhausted their attempts, and one line for each cause."""
    job_counts: Counter[str] = Counter()
    labels: defaultdict[str, list[str]] = defaultdict(list)
    for progress in campaign.progress.values():
        for cause, group in progress.exhausted_by_cause.items():
            job_counts[cause] += group.jobs.difference_cardinality(progress.done)
            labels[cause] += [label for job, label in group.labels.items() if job not in progress.done]
    return job_counts.total(), [
        f"{job_count} job(s) at {campaign.site} failed {campaign.policy.max_attempts} times "
        f"({', '.join(labels[cause][:MAX_EXAMPLES])}{', ...' if job_count > MAX_EXAMPLES else ''}): {cause}"
        for cause, job_count in (+job_counts).most_common()
    ]


class Reporter:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        monitor: StoreMonitor,
        holder: Holder,
        dispatcher: Dispatcher,
        receiver: Receiver,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._monitor = monitor
        self._holder = holder
        self._dispatcher = dispatcher
        self._receiver = receiver
        self._versions = itertools.count(1)
        self._fresh_statuses: dict[SiteCampaign | None, Status] = {}
        context.start_task(repeat_step, self._refresh_status)

    def collect_reports(self) -> dict[str, AgedReport]:
        reports = self._peers.get_reports() | {self._context.site: AgedReport(self._build_report(), 0.0)}
        return {site: reports[site] for site in self._context.cluster.sites}

    async def get_reports(self, caller: Identity, _request: None) -> list[AgedReport]:
        return [aged for site, aged in self.collect_reports().items() if site != caller.site]

    async def get_status(self, _caller: Identity, query: CampaignQuery) -> Status:
        context = self._context
        await context.group.confirm_leadership()
        return self.build_status(
            context.get_campaign(query.campaign) if query.campaign else context.machine.latest_campaign
        )

    async def get_records(self, _caller: Identity, query: CampaignQuery) -> CampaignRecords:
        await self._context.group.confirm_leadership()
        campaign = self._context.get_campaign(query.campaign).ledger
        records = [campaign.records[block] for block in range(campaign.graph.block_count)]
        header = campaign.header
        return CampaignRecords(campaign.spec, records, campaign.history, header.release, header.published_at)

    def build_status(self, campaign: SiteCampaign | None) -> Status:
        ledger, reports = self._context.machine.ledger, self.collect_reports()
        status = view.build_status(
            ledger, campaign.ledger if campaign else None, reports, self._context.site, time.time()
        )
        if self._link.is_fresh:
            self._fresh_statuses[campaign] = status
        else:
            view.freeze_status(status, self._fresh_statuses.setdefault(campaign, status))
        return status

    async def _refresh_status(self) -> None:
        """Keep a recent view to freeze, should the ledger quorum be lost."""
        self.build_status(self._context.machine.latest_campaign)

    def _build_report(self) -> SiteReport:
        context = self._context
        report = SiteReport(
            site=context.site,
            version=(context.term, next(self._versions)),
            ledger_sequence=context.machine.ledger.sequence,
            capacity=self._describe_capacity(),
            refused_file_count=self._receiver.refused_file_count + self._monitor.count_refused_files(),
            inbound_links=self._monitor.sum_link_counters(),
            slow_transfers=self._receiver.list_slow_transfers(),
        )
        if (campaign := context.machine.latest_campaign) is None:
            return report
        failed_job_count, problems = describe_failed_jobs(campaign)
        problems += map(describe_loss, self._holder.list_losses(campaign))
        if len(problems) > MAX_PROBLEMS:
            problems[MAX_PROBLEMS:] = [f"{len(problems) - MAX_PROBLEMS} more problems at {context.site}"]
        records = campaign.ledger.records
        return replace(
            report,
            campaign=campaign.name,
            done_blocks=tuple(
                (block, records[block].epoch, len(item.done)) for block, item in campaign.progress.items()
            ),
            is_quiescent=self._is_quiescent(campaign),
            problems=tuple(problems),
            refused_job_count=campaign.facts.refused_job_count,
            failed_job_count=failed_job_count,
            slot_seconds=replace(campaign.facts.slot_seconds),
        )

    def _describe_capacity(self) -> Capacity:
        leases, scheduler = self._dispatcher.leases, self._dispatcher.scheduler
        store_count = self._monitor.count_writable_stores()
        has_stores = store_count >= self._context.cluster.get_pack_copies(self._context.site)
        return Capacity(
            worker_count=len(leases.workers),
            slot_count=leases.slot_count,
            store_count=store_count,
            can_work=has_stores and leases.slot_count > 0,
            is_known=self._dispatcher.knows_all_leases,
            has_runnable_jobs=scheduler is None or scheduler.queue.has_jobs,
            image_seconds=scheduler.durations.image_seconds if scheduler else None,
            patch_seconds=scheduler.durations.patch_seconds if scheduler else None,
        )

    def _is_quiescent(self, campaign: SiteCampaign) -> bool:
        scheduler = self._dispatcher.scheduler
        return not (
            scheduler is None
            or scheduler.queue.has_jobs
            or any(not lease.is_cancelled for lease in self._dispatcher.leases)
            or any(map(campaign.awaits_checkpoint, campaign.progress))
            or not set(self._receiver.list_missing_inputs()).issubset(self._holder.lost_manifests)
        )
