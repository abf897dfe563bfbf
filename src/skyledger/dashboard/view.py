"""Everything that the page and the metrics show, derived from one site's replies."""

from collections import Counter

import msgspec

from skyledger.dashboard.rates import RateHistory
from skyledger.dashboard.shards import ShardStates
from skyledger.ledger.state import Campaign
from skyledger.protocol.operator import NodeStatus, Status
from skyledger.protocol.records import MoveReason

MAX_MOVES = 200


class Throughput(msgspec.Struct):
    jobs_per_s: dict[str, float] = {}  # By site, without the sites whose counts are stale.
    remaining_s: float | None = None
    ages_s: list[float] = []  # Of the boundaries between the intervals of `history`, oldest first.
    history: dict[str, list[float]] = {}


class Link(msgspec.Struct):
    source: str
    target: str  # The site that reports the counters.
    backlog_bytes: int
    received_bytes: int
    bytes_per_s: float | None


class Move(msgspec.Struct):
    time: float
    reason: MoveReason
    previous_owner: str
    job_counts: dict[str, int]  # By new owner.


class Check(msgspec.Struct):
    title: str
    is_met: bool
    detail: str


class View(msgspec.Struct):
    site: str
    registry_nodes: dict[str, NodeStatus | None] = {}  # None: the node does not answer.
    error: str | None = None  # Of the last poll. If set, the fields below are from an earlier one.
    status: Status | None = None
    shards: ShardStates = msgspec.field(default_factory=ShardStates)
    throughput: Throughput = msgspec.field(default_factory=Throughput)
    links: list[Link] = []
    moves: list[Move] = []
    checklist: list[Check] = []


def get_current_done_counts(status: Status) -> dict[str, int]:
    """Return the done job count of each site for which it is neither stale nor frozen."""
    if status.stale:
        return {status.observer: status.local_done_job_count}
    return {name: site.done_job_count for name, site in status.sites.items() if not site.stale}


def describe_throughput(status: Status, history: RateHistory, now: float) -> Throughput:
    rates = {site: history.compute_recent_rate(site) for site in get_current_done_counts(status)}
    total_rate, remaining_count = sum(rates.values()), status.total_job_count - status.done_job_count
    can_estimate = status.state == "running" and not status.stale and total_rate > 0
    return Throughput(
        jobs_per_s=rates,
        remaining_s=remaining_count / total_rate if can_estimate else None,
        ages_s=[round(now - sample.time, 1) for sample in history.samples],
        history={site: history.compute_rates(site) for site in status.sites},
    )


def describe_links(status: Status, previous: View, elapsed_s: float) -> list[Link]:
    previous_bytes = {
        (link.source, link.target): link.received_bytes
        for link in previous.links
        if previous.status and not previous.status.sites[link.target].stale
    }
    links = []
    for target, site in status.sites.items():
        for source, counters in site.inbound_links.items():
            backlog_bytes = counters["backlog_bytes"]
            received_bytes = sum(counters.values()) - backlog_bytes
            increase = received_bytes - previous_bytes.get((source, target), received_bytes)
            rate = None if site.stale else max(0, increase) / elapsed_s
            links.append(Link(source, target, backlog_bytes, received_bytes, rate))
    return links


def list_moves(campaign: Campaign) -> list[Move]:
    """Return the latest reassignments, newest first."""
    moves = []
    for event in reversed(campaign.history[-MAX_MOVES:]):
        job_counts: Counter[str] = Counter()
        for record in event.blocks:
            # A move also raises the epochs of the readers that stay with the previous owner (R7).
            if record.owner != event.previous_owner or event.reason in (MoveReason.LOSS, MoveReason.SCHEMA):
                job_counts[record.owner] += campaign.graph.job_counts[record.block]
        moves.append(Move(event.time, event.reason, event.previous_owner, dict(job_counts)))
    return moves


def build_checklist(status: Status) -> list[Check]:
    """The conditions of R10 that a status shows. Only `release check` rereads the files."""

    def check_jobs(title: str, job_count: int) -> Check:
        return Check(
            title, job_count == status.total_job_count, f"{status.total_job_count - job_count:,} left"
        )

    live_sites = [name for name, site in status.sites.items() if not site.stale]
    return [
        check_jobs("Every job is done", status.done_job_count),
        check_jobs("Every job is accepted", status.accepted_job_count),
        Check("No problems", not status.problems, f"{len(status.problems)} problem(s)"),
        Check("The ledger has a quorum", not status.stale, ""),
        Check("Two sites are reachable", len(live_sites) >= 2, ", ".join(live_sites)),
        Check("The release is published", status.release is not None, (status.release or "")[:16]),
    ]
