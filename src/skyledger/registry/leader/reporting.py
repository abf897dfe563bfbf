"""Describes this site to the other sites."""

import itertools
from collections import Counter, defaultdict

from msgspec.structs import replace

from skyledger.net.rpc import Identity
from skyledger.protocol.sites import AgedReport, Capacity, SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.holding import Holder, describe_loss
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
        peers: Peers,
        monitor: StoreMonitor,
        holder: Holder,
        dispatcher: Dispatcher,
        receiver: Receiver,
    ) -> None:
        self._context = context
        self._peers = peers
        self._monitor = monitor
        self._holder = holder
        self._dispatcher = dispatcher
        self._receiver = receiver
        self._versions = itertools.count(1)

    def collect_reports(self) -> dict[str, AgedReport]:
        reports = self._peers.get_reports() | {self._context.site: AgedReport(self._build_report(), 0.0)}
        return {site: reports[site] for site in self._context.cluster.sites}

    async def get_reports(self, caller: Identity, _request: None) -> list[AgedReport]:
        return [aged for site, aged in self.collect_reports().items() if site != caller.site]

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
