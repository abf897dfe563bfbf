"""Everything that the page and the metrics show, derived from one site's replies."""

from collections import Counter

import msgspec

from skyledger.dashboard.checklist import Check
from skyledger.dashboard.links import Link
from skyledger.dashboard.rates import RateHistory
from skyledger.dashboard.shards import ShardStates
from skyledger.ledger.campaign import Campaign
from skyledger.protocol.operator import NodeStatus, Status
from skyledger.protocol.problems import Problem
from skyledger.protocol.records import MoveReason

MAX_MOVES = 200
MAX_EXCLUSION_REASONS = 20


class Throughput(msgspec.Struct):
    jobs_per_s: dict[str, float] = {}  # By site, without the sites whose counts are stale.
    ages_s: list[float] = []  # The ages of the boundaries between the intervals of `history`, oldest first.
    history: dict[str, list[float]] = {}


class Move(msgspec.Struct):
    time: float
    reason: MoveReason
    previous_owner: str
    job_counts: dict[str, int]  # By new owner.


class FailedJobs(msgspec.Struct):
    """One site's exhausted jobs with one cause."""

    site: str
    message: str
    examples: list[str]
    traceback: str


class View(msgspec.Struct):
    site: str
    registry_nodes: dict[str, NodeStatus | None] = {}  # None: the node does not answer.
    # The problems in `status` or, without a leader, the problems that the nodes report.
    problems: list[Problem] = []
    # If the last poll failed, `error` is set and the fields below come from an earlier poll.
    error: str | None = None
    status: Status | None = None
    next_step: str = ""
    superseded_campaign: str | None = None  # By this one.
    plan_digest: str = ""
    shards: ShardStates = msgspec.field(default_factory=ShardStates)
    throughput: Throughput = msgspec.field(default_factory=Throughput)
    links: list[Link] = []
    moves: list[Move] = []
    checklist: list[Check] = []
    failures: list[FailedJobs] = []
    exclusions: list[tuple[str, int]] = []


def get_current_done_counts(status: Status) -> dict[str, int]:
    """Return the done job count of each site for which it is neither stale nor frozen."""
    if status.stale:
        return {status.observer: status.local_done_job_count}
    return {name: site.done_job_count for name, site in status.sites.items() if not site.stale}


def describe_throughput(status: Status, history: RateHistory, now: float) -> Throughput:
    rates = {site: history.compute_recent_rate(site) for site in get_current_done_counts(status)}
    return Throughput(
        jobs_per_s=rates,
        ages_s=[round(now - sample.time, 1) for sample in history.samples],
        history={site: history.compute_rates(site) for site in status.sites},
    )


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


def count_exclusions(campaign: Campaign) -> list[tuple[str, int]]:
    """Return the commonest reasons that operators and the policy gave, with the jobs that they named."""
    job_counts: Counter[str] = Counter()
    for exclusions in campaign.exclusions.values():
        for jobs, reason in exclusions:
            job_counts[reason] += len(jobs)
    return job_counts.most_common(MAX_EXCLUSION_REASONS)
