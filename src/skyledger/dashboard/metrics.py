"""The view as Prometheus metrics. All are gauges: a fence, a restart or a new campaign lowers any count."""

from collections.abc import Callable
from functools import partial

import msgspec
from prometheus_client import CollectorRegistry, Gauge, generate_latest

from skyledger.dashboard.view import View
from skyledger.protocol.operator import Status

# Metric name, field and help text.
_CAMPAIGN_METRICS = (
    ("view_stale", "stale", "1 if this site has no ledger quorum, so that its global counts are frozen"),
    ("jobs", "total_job_count", "Jobs in the latest campaign"),
    ("done_jobs", "done_job_count", "Done jobs, accepted ones included"),
    ("accepted_jobs", "accepted_job_count", "Jobs that the ledger has accepted"),
    ("local_done_jobs", "local_done_job_count", "This site's done jobs, which are never frozen"),
    ("reassigned_jobs", "reassigned_job_count", "Jobs moved after a fence, stall, loss or drain"),
    ("rebalanced_jobs", "rebalanced_job_count", "Jobs moved to a faster site"),
    ("catalog_rows", "catalog_row_count", "Accepted catalog rows"),
    ("excluded_jobs", "excluded_job_count", "Done jobs whose outcome is an exclusion"),
    ("reused_jobs", "reused_job_count", "Accepted jobs whose results come from an earlier campaign"),
    ("underreplicated_blocks", "underreplicated_block_count", "Accepted blocks that are short of copies"),
    ("ledger_writes", "ledger_write_count", "Ledger entries of the campaign"),
)
_OPEN_CAMPAIGN_METRICS = (
    ("open_campaign_share", "share", "The campaign's weight among the open ones"),
    ("open_campaign_busy_slots", "busy_slot_count", "Slots that have a job of the campaign"),
    ("open_campaign_jobs", "total_job_count", "Jobs in the campaign"),
    ("open_campaign_done_jobs", "done_job_count", "The campaign's done jobs, accepted ones included"),
    ("open_campaign_accepted_jobs", "accepted_job_count", "The campaign's accepted jobs"),
    (
        "open_campaign_critical_problems",
        "critical_problem_count",
        "Critical problems in the campaign's status",
    ),
)
_SITE_METRICS = (
    ("site_stale", "stale", "1 if the site's last report is stale"),
    ("site_report_age_seconds", "age_s", "Age of the site's last report"),
    ("site_fenced", "fenced", "1 if the site is fenced"),
    ("site_paused", "paused", "1 if the site has paused itself"),
    ("site_owned_jobs", "owned_job_count", "Jobs that the site owns"),
    ("site_done_jobs", "done_job_count", "The site's done jobs, accepted ones included"),
    ("site_accepted_jobs", "accepted_job_count", "The site's accepted jobs"),
    ("site_failed_jobs", "failed_job_count", "Jobs that have exhausted their attempts"),
    ("site_refused_jobs", "refused_job_count", "Jobs done under a revoked ownership epoch"),
    ("site_workers", "worker_count", "Connected workers"),
    ("site_slots", "slot_count", "Slots of the connected workers"),
    ("site_repair_blocks", "repair_block_count", "Blocks whose copies the site has yet to check or restore"),
    ("site_stores", "store_count", "Stores that are up and writable"),
)
_LINK_METRICS = (
    ("link_backlog_bytes", "backlog_bytes", "Bytes that the target waits to fetch from the source"),
    ("link_received_bytes", "received_bytes", "Bytes fetched since the target's stores started"),
    ("link_relayed_bytes", "relayed_bytes", "Received bytes that came through the third site"),
)


def encode_metrics(view: View) -> bytes:
    """While the registry leader does not answer, its last counts are omitted instead of repeated."""
    registry = CollectorRegistry()
    create_gauge = partial(Gauge, namespace="skyledger", registry=registry)
    status = None if view.error else view.status
    create_gauge("registry_up", "1 if this site's registry leader answers").set(status is not None)
    gauge = create_gauge("registry_node_up", "1 if the registry node answers", ["node"])
    for node, node_status in view.registry_nodes.items():
        gauge.labels(node).set(node_status is not None)
    if status is not None:
        _add_campaign_metrics(create_gauge, status)
        _add_site_metrics(create_gauge, view, status)
    return generate_latest(registry)


def _add_campaign_metrics(create_gauge: Callable[..., Gauge], status: Status) -> None:
    gauge = create_gauge("campaign_info", "The latest campaign and its state", ["campaign", "state"])
    gauge.labels(status.campaign or "", status.state).set(1)
    for name, field, description in _CAMPAIGN_METRICS:
        create_gauge(name, description).set(getattr(status, field))
    for name, field, description in _OPEN_CAMPAIGN_METRICS:
        gauge = create_gauge(name, description, ["campaign"])
        for campaign in status.open_campaigns:
            gauge.labels(campaign.name).set(getattr(campaign, field))
    create_gauge("problems", "Problems that need an operator's attention").set(len(status.problems))
    gauge = create_gauge("problems_by_kind", "Problems by severity and kind", ["severity", "kind"])
    for problem in status.problem_details:
        gauge.labels(problem.severity, problem.kind).inc()
    gauge = create_gauge("remaining_jobs", "Jobs that are not done", ["stage"])
    for stage, job_count in status.remaining_job_counts.items():
        gauge.labels(stage).set(job_count)
    if (remaining_s := status.remaining_s) is not None:
        create_gauge("remaining_seconds", "Estimated time until every job is done").set(remaining_s)


def _add_site_metrics(create_gauge: Callable[..., Gauge], view: View, status: Status) -> None:
    for name, field, description in _SITE_METRICS:
        gauge = create_gauge(name, description, ["site"])
        for site, site_status in status.get_members().items():
            gauge.labels(site).set(getattr(site_status, field))
    gauge = create_gauge("site_slot_seconds", "Slot-seconds by use", ["site", "use"])
    for site, site_status in status.sites.items():
        for use, seconds in msgspec.structs.asdict(site_status.slot_seconds).items():
            gauge.labels(site, use).set(seconds)
    gauge = create_gauge("follower_lag_entries", "Committed entries that a follower lacks", ["group", "node"])
    for site_status in status.sites.values():
        for group, lags in () if site_status.stale else site_status.follower_lags.items():
            for node, entry_count in lags.items():
                gauge.labels(group, node).set(entry_count)
    gauge = create_gauge("link_route", "1 for the link's route", ["source", "target", "route"])
    for link in view.links:
        gauge.labels(link.source, link.target, link.route or "unknown").set(1)
    for name, field, description in _LINK_METRICS:
        gauge = create_gauge(name, description, ["source", "target"])
        for link in view.links:
            gauge.labels(link.source, link.target).set(getattr(link, field))
