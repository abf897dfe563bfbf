"""The contents of report.json."""

import resource
import time
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import msgspec

from skyledger.config.scenario import Scenario
from skyledger.protocol.operator import SiteStatus, SlotUsage, Status, StoreBytes
from skyledger.protocol.row_accounts import RowAccount
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.faults import FaultRecord
from skyledger.testbed.lower_bound import compute_lower_bound, compute_shared_bound, compute_work_seconds

REPORT_FORMAT_VERSION = 1
UTILIZATION_PHASES = {"done_15_percent_at_s": 0.15, "done_80_percent_at_s": 0.8}


class RoleUsage(msgspec.Struct):
    process_count: int
    cpu_s: float  # The total over the role's processes, start-up included.
    max_cpu_s: float  # The CPU time of the busiest process.
    peak_rss_bytes: int  # The peak of the largest process.


class CampaignReport(msgspec.Struct, kw_only=True):
    published: bool = False
    release: str | None = None
    verified: bool | None = None
    submitted_at_s: float = 0.0  # Since the start of the run's `makespan_s`.
    makespan_s: float | None = None  # From `submitted_at_s`, which precedes the planning.
    job_counts: dict[str, int] = {}


class Report(msgspec.Struct, kw_only=True):
    """docs/testbed.md defines each key. A run that fails early leaves the defaults."""

    format_version: int = REPORT_FORMAT_VERSION
    campaign: str
    published: bool = False
    release: str | None = None
    verified: bool | None = None
    refusal_reasons: list[str] = []
    error: str | None = None
    submitted_at: float | None = None
    makespan_s: float | None = None
    accepted_jobs_per_s: float | None = None
    ideal_s: float | None = None
    lower_bound_s: float | None = None
    efficiency: float | None = None
    utilization: float | None = None
    image_job_count: int = 0
    patch_job_count: int = 0
    job_counts: dict[str, int] = {}  # By stage.
    output_row_count: int = 0
    catalog_row_count: int = 0
    dropped_row_count: int | None = 0
    row_accounts: dict[str, RowAccount] = {}
    accepted_job_count: int = 0
    peak_unaccepted_job_count: int = 0
    excluded_job_count: int = 0
    reassigned_job_count: int = 0
    rebalanced_job_count: int = 0
    failed_job_count: int = 0
    refused_job_count: int = 0
    refused_file_count: int = 0
    refused_checkpoint_count: int = 0
    ledger_write_count: int = 0
    slot_count: int
    slot_seconds: dict[str, float] = {}
    store_bytes: StoreBytes = msgspec.field(default_factory=StoreBytes)
    link_bytes: dict[str, int] = {}
    transfer_bytes: dict[str, int] = {}
    phases: dict[str, float] = {}
    resources: dict[str, RoleUsage] = {}
    peak_disk_bytes: int = 0
    peak_store_bytes: dict[str, int] = {}
    peak_file_count: int = 0
    file_count: int = 0
    faults: list[FaultRecord] = []
    campaigns: dict[str, CampaignReport] = {}  # The scenario's own comes first.

    def record_statuses(self, latest: Status, statuses: Mapping[str, Status]) -> None:
        """Take the ledger's counters from `latest`, and each site's from its own entry in `statuses`."""
        self.output_row_count = latest.output_row_count
        self.catalog_row_count = latest.catalog_row_count
        self.dropped_row_count = latest.dropped_row_count
        self.accepted_job_count = latest.accepted_job_count
        self.excluded_job_count = latest.excluded_job_count
        self.reassigned_job_count = latest.reassigned_job_count
        self.rebalanced_job_count = latest.rebalanced_job_count
        self.refused_checkpoint_count = latest.refused_checkpoint_count
        self.ledger_write_count = latest.ledger_write_count
        sites = [statuses.get(site, latest).sites[site] for site in latest.sites]
        self.failed_job_count = sum(site.failed_job_count for site in sites)
        self.refused_job_count = sum(site.refused_job_count for site in sites)
        self.refused_file_count = sum(site.refused_file_count for site in sites)
        self.store_bytes = StoreBytes(
            sum(site.store_bytes.written for site in sites), sum(site.store_bytes.read for site in sites)
        )
        self.transfer_bytes = _sum_transfer_bytes(sites)
        self.slot_seconds = {
            use: sum(getattr(site.slot_seconds, use) for site in sites) for use in SlotUsage.__struct_fields__
        }

    def record_rates(self, scenario: Scenario) -> None:
        """Derive the figures that depend on the makespan."""
        if not self.makespan_s:
            return
        if scenario.campaigns:
            self._record_shared_rates(scenario, self.makespan_s)
            return
        self.accepted_jobs_per_s = self.accepted_job_count / self.makespan_s
        self.slot_seconds["idle"] = self.slot_count * self.makespan_s - sum(self.slot_seconds.values())
        if self.job_counts:
            self.ideal_s = compute_ideal_seconds(scenario, self.job_counts)
            self.lower_bound_s = compute_lower_bound(scenario, self.job_counts)
        if self.published and self.ideal_s:
            self.efficiency = self.ideal_s / self.makespan_s
            start_s, end_s = (self.phases.get(key, 0.0) for key in UTILIZATION_PHASES)
            start_share, end_share = UTILIZATION_PHASES.values()
            if end_s > start_s:
                self.utilization = (end_share - start_share) * self.ideal_s / (end_s - start_s)

    def _record_shared_rates(self, scenario: Scenario, makespan_s: float) -> None:
        job_counts = {name: item.job_counts for name, item in self.campaigns.items()}
        if not all(item.published for item in self.campaigns.values()):
            return
        self.accepted_jobs_per_s = sum(sum(counts.values()) for counts in job_counts.values()) / makespan_s
        if not scenario.has_user_code:
            self.ideal_s = sum(compute_work_seconds(scenario, job_counts).values()) / scenario.slot_count
            self.efficiency = self.ideal_s / makespan_s
            self.lower_bound_s = compute_shared_bound(scenario, job_counts)

    def record_resources(self, testbed: Testbed) -> None:
        """Call this after the testbed has stopped: a process's CPU time is known once it has exited."""
        processes = {"link": [link.process for link in testbed.links]} if testbed.links else {}
        for node in testbed.nodes:
            processes.setdefault(node.role.value, []).append(node.process)
        for role, group in processes.items():
            cpu_times_s = [process.cpu_s for process in group]
            peak_rss_bytes = max(process.peak_rss_bytes for process in group)
            self.resources[role] = RoleUsage(len(group), sum(cpu_times_s), max(cpu_times_s), peak_rss_bytes)
        peak_rss_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024
        cpu_s = time.process_time()
        self.resources["runner"] = RoleUsage(1, cpu_s, cpu_s, peak_rss_bytes)
        self.peak_disk_bytes = testbed.peak_disk_bytes
        self.peak_store_bytes = testbed.peak_store_bytes
        self.peak_file_count, self.file_count = testbed.peak_file_count, testbed.file_count
        for link in testbed.links:
            if not link.is_local:
                self.link_bytes.update(link.byte_counts)

    def write_json(self, path: Path) -> None:
        path.write_bytes(msgspec.json.format(msgspec.json.encode(self)) + b"\n")


def compute_ideal_seconds(scenario: Scenario, job_counts: Mapping[str, float]) -> float | None:
    """Return the expected sleep of one normal attempt of every job, divided by the slot count."""
    synthetic = scenario.campaign.pipeline.synthetic
    if synthetic is None:
        return None
    return synthetic.compute_slot_seconds(job_counts) / scenario.slot_count


def _sum_transfer_bytes(sites: list[SiteStatus]) -> dict[str, int]:
    totals: Counter[str] = Counter()
    for site in sites:
        for counters in site.inbound_links.values():
            totals.update(counters)
    return {name.removesuffix("_bytes"): count for name, count in totals.items() if name != "backlog_bytes"}
