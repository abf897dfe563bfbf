"""Names the cause and the remedy when a running campaign, or one site's part of it, makes no progress."""

import itertools
from collections.abc import Hashable, Iterator, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from skyledger.protocol.operator import SiteStatus, Status
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import REQUIRED_SITE_COUNT
from skyledger.protocol.sites import Activity, RunningLease

OUTAGE_TIMEOUT_S = 10.0  # A failover or a restart is shorter.
STALL_TIMEOUT_S = 60.0
MIN_LONG_JOB_S = 30.0  # Above the worker timeout, so that a lease of a dead worker is never this old.
# No observation distinguishes a hung job from a long one, and a healthy patch job can take three hours.
MIN_HUNG_JOB_S = 6 * 3600.0
HUNG_JOB_RATIO = 2  # To `RunningLease.expected_s`.
MIN_REVOCATION_COUNT = 3  # A fault or two may revoke the same jobs.


class _Condition(NamedTuple):
    """`problem` is reported once each update for `timeout_s` has had a condition with this `key`.

    A key contains the counters that measure progress, so progress restarts the timeout.
    """

    key: Hashable
    timeout_s: float
    problem: Problem


@dataclass(slots=True)
class _RevocationCounter:
    """Counts the times that a site's done jobs rose and then fell, since its last lasting progress."""

    count: int = 0
    _accepted_count: int = 0
    _done_count: int = 0
    _max_done_count: int = 0
    _has_risen: bool = False

    def record_status(self, site: SiteStatus) -> None:
        done_count = site.done_job_count
        if site.accepted_job_count != self._accepted_count or done_count > self._max_done_count:
            self.count, self._accepted_count, self._max_done_count = 0, site.accepted_job_count, done_count
        elif done_count < self._done_count:
            self.count += self._has_risen
        if done_count != self._done_count:
            self._has_risen, self._done_count = done_count > self._done_count, done_count


class StallDetector:
    def __init__(self, pack_copies: Mapping[str, int]) -> None:
        self._pack_copies = pack_copies  # By site.
        self._first_seen_at: dict[Hashable, float] = {}
        self._revocations: dict[tuple[str | None, str], _RevocationCounter] = {}  # By campaign and site.
        self._leased_progress: Hashable = None  # The counters at the latest update that had a lease.

    def update_problems(
        self, status: Status, activities: Mapping[str, Activity], now: float
    ) -> list[Problem]:
        """Call for the latest campaign, several times per OUTAGE_TIMEOUT_S."""
        previous, self._first_seen_at = self._first_seen_at, {}

        def select_problems(conditions: Iterator[_Condition]) -> list[Problem]:
            problems = []
            for key, timeout_s, problem in conditions:
                self._first_seen_at[key] = previous.get(key, now)
                if now - self._first_seen_at[key] >= timeout_s:
                    problems.append(problem)
            return problems

        # Broken links are reported, but do not explain a stall.
        link_problems = select_problems(_find_broken_links(status))
        if status.state != "running":
            return link_problems
        live_activities = {name: item for name, item in activities.items() if not status.sites[name].stale}
        problems = select_problems(self._find_causes(status, live_activities))
        return (problems or select_problems(self._find_idleness(status, live_activities))[:1]) + link_problems

    def _find_causes(self, status: Status, activities: Mapping[str, Activity]) -> Iterator[_Condition]:
        """`activities` has the live sites."""
        if status.stale:
            cause = f"{status.observer} has no ledger quorum, so none of its results can be accepted"
            remedy = f"restore the registry of another site, and its link to {status.observer}"
            yield _Condition("quorum", OUTAGE_TIMEOUT_S, Problem(ProblemKind.NO_QUORUM, cause, remedy))
        else:
            yield from _find_missing_receivers(status)
        is_isolated = len(activities) == 1
        # After a partition, the ledger quorum may return before the other sites' reports do.
        timeout_s = OUTAGE_TIMEOUT_S if is_isolated else 0.0
        for name, site in status.sites.items():
            revocations = self._revocations.setdefault((status.campaign, name), _RevocationCounter())
            revocations.record_status(site)
            if revocations.count >= MIN_REVOCATION_COUNT and _has_unaccepted_jobs(site):
                cause = f"{name}'s results were revoked {revocations.count} times, and none was accepted"
                remedy = "check its stores' disks and its links with `skyledger cluster check`"
                yield _Condition(
                    ("revocations", name), STALL_TIMEOUT_S, Problem(ProblemKind.REVOCATIONS, cause, remedy)
                )
            if (
                site.age_s >= OUTAGE_TIMEOUT_S
                and not (site.fenced or (is_isolated and status.stale))
                and _has_unaccepted_jobs(site)
            ):
                cause = f"{name} has been silent for {site.age_s:.0f} s, and owns unaccepted jobs"
                remedy = f"restore it, run `skyledger site fence {name}`, or wait for policy.fence_after_s"
                if len(status.get_members()) <= REQUIRED_SITE_COUNT:  # No other site could take over.
                    remedy = f"restore {name}, or rebuild it"
                yield _Condition(
                    ("silence", name), timeout_s, Problem(ProblemKind.SILENT_SITE, cause, remedy)
                )
            elif not (site.stale or site.fenced):
                yield from self._find_missing_nodes(name, site)
                yield from _find_stalled_blocks(status, name, activities[name])

    def _find_missing_nodes(self, name: str, site: SiteStatus) -> Iterator[_Condition]:
        if site.store_count < (copy_count := self._pack_copies[name]) and site.drain != "drained":
            cause = f"{name} has {site.store_count} writable store(s), and needs {copy_count}"
            remedy = "start its stores, or free space on their disks"
            yield _Condition(
                ("stores", name), OUTAGE_TIMEOUT_S, Problem(ProblemKind.TOO_FEW_STORES, cause, remedy)
            )
        job_count = site.owned_job_count - site.done_job_count
        if site.paused or not job_count:
            return
        refused = site.refused_workers
        if refused and (
            not site.slot_count or sum(item.worker_count for item in refused) >= site.worker_count
        ):
            cause = f"no worker at {name} can run jobs; {refused[0].workers[0]}: {refused[0].problem}"
            remedy = "correct that on the workers' machines, or run `skyledger pipeline update`"
        elif not site.slot_count:
            cause = f"{name} has no workers for its {job_count:,} remaining job(s)"
            remedy = f"start workers at {name}, or run `skyledger site fence {name}`"
        else:
            return
        yield _Condition(("workers", name), OUTAGE_TIMEOUT_S, Problem(ProblemKind.NO_WORKERS, cause, remedy))

    def _find_idleness(self, status: Status, activities: Mapping[str, Activity]) -> Iterator[_Condition]:
        """Cover every other cause: no job is done or accepted, no byte arrives, and no long job runs."""
        received_bytes = sum(map(_sum_received_bytes, status.sites.values()))
        progress = status.campaign, status.done_job_count, status.accepted_job_count, received_bytes
        leases = [activity.lease for activity in activities.values() if activity.lease]
        if leases:  # Only the first lease restarts the timeout, or a livelock would look like progress.
            self._leased_progress = progress
        problem = _explain_idleness(status, activities)
        if any(activity.has_deferred_jobs or activity.awaits_slots for activity in activities.values()):
            return
        if not any(map(_is_long_job, leases)):
            yield _Condition(("idle", progress, self._leased_progress == progress), STALL_TIMEOUT_S, problem)
        # Long jobs that are always interrupted never become hung ones.
        timeout_s = max(map(_compute_max_age, leases), default=MIN_HUNG_JOB_S)
        yield _Condition(("interrupted", progress), timeout_s, problem)


def _find_missing_receivers(status: Status) -> Iterator[_Condition]:
    """R6: a fenced site gives the ledger its quorum, but no receipt. An automatic fence ends in time."""
    live_sites = [name for name, site in status.sites.items() if not site.stale]
    fenced_sites = [name for name in live_sites if status.sites[name].fenced]
    if fenced_sites and len(live_sites) - len(fenced_sites) < (count := status.required_site_count):
        cause = (
            f"no result can be accepted, because that needs {count} connected sites without a fence "
            f"(fenced: {', '.join(fenced_sites)})"
        )
        remedy = f"run `skyledger site resume {fenced_sites[0]}`"
        if silent_sites := [name for name in status.sites if name not in live_sites]:
            remedy += f", or restore {' or '.join(silent_sites)}"
        yield _Condition("receivers", OUTAGE_TIMEOUT_S, Problem(ProblemKind.CHECKPOINT, cause, remedy))


def _find_broken_links(status: Status) -> Iterator[_Condition]:
    live_sites = [name for name, site in status.sites.items() if not site.stale]
    for pair in itertools.combinations(live_sites, 2):
        if (route := status.get_route(*pair)) in ("relayed", "down"):
            effect = ", so the third site relays their traffic" if route == "relayed" else ""
            cause = f"the link between {' and '.join(pair)} is down{effect}"
            problem = Problem(
                ProblemKind.LINK, cause, "restore it; `skyledger cluster check` tests each link"
            )
            yield _Condition(("link", pair), OUTAGE_TIMEOUT_S, problem)
    for pair in itertools.combinations(status.sites, 2):
        if status.get_route(*pair) == "slow":
            cause = f"the link between {' and '.join(pair)} is connected, but its replies are late"
            problem = Problem(
                ProblemKind.LINK, cause, "if it is saturated, set `link_mbit_s` below its capacity"
            )
            yield _Condition(("slow link", pair), OUTAGE_TIMEOUT_S, problem)


def _find_stalled_blocks(status: Status, name: str, activity: Activity) -> Iterator[_Condition]:
    site = status.sites[name]
    if seal := activity.seal:
        cause = f"{name} cannot seal block {seal.block}: {seal.detail}"
        remedy = f"check the logs and disks of the stores at {name}"
        yield _Condition(
            ("seal", name, seal.block), STALL_TIMEOUT_S, Problem(ProblemKind.SEAL, cause, remedy)
        )
    remedy = "see `skyledger transfers`, and run `skyledger cluster check` for the stores and the link"
    if transfer := max(site.slow_transfers, default=None):
        cause = f"the transfer of block {transfer.block} from {transfer.source} to {name} receives no data"
        key = "transfer", name, _sum_received_bytes(site)
        yield _Condition(key, STALL_TIMEOUT_S, Problem(ProblemKind.TRANSFER, cause, remedy))
    if checkpoint := activity.checkpoint:
        cause = f"{name} cannot complete a checkpoint: block {checkpoint.block} {checkpoint.detail}"
        sent_bytes = sum(_sum_received_bytes(other, name) for other in status.sites.values())
        progress = site.accepted_job_count, sent_bytes
        yield _Condition(
            ("checkpoint", name, progress), STALL_TIMEOUT_S, Problem(ProblemKind.CHECKPOINT, cause, remedy)
        )


def _explain_idleness(status: Status, activities: Mapping[str, Activity]) -> Problem:
    owners = [name for name, site in status.sites.items() if _has_unaccepted_jobs(site)]
    for name in filter(activities.__contains__, owners):
        lease = activities[name].lease
        if status.sites[name].paused:
            return Problem(
                ProblemKind.PAUSED_SITE,
                f"the campaign waits for {name}, which is paused",
                f"run `skyledger resume --local` at {name}",
            )
        if not activities[name].has_plan:
            return Problem(
                ProblemKind.STALL, f"{name} cannot fetch the plan", "run `skyledger cluster check`"
            )
        if lease and lease.has_unreported_jobs:
            cause = f"{lease.worker} at {name} cannot deliver its results for block {lease.block}"
            return Problem(
                ProblemKind.STALL, cause, "read that worker's log, and check its connections to the stores"
            )
        if lease and lease.age_s >= _compute_max_age(lease):
            cause = f"a job of block {lease.block} has run for {lease.age_s / 3600:.1f} h on {lease.worker}"
            return Problem(
                ProblemKind.STALL,
                cause,
                "if it hangs, set the stage's timeout_s with `skyledger pipeline update`",
            )
    return Problem(
        ProblemKind.STALL,
        f"the campaign makes no progress, with unaccepted jobs at {', '.join(owners)}",
        "run `skyledger jobs why` for an unfinished patch, and read the workers' logs",
    )


def _has_unaccepted_jobs(site: SiteStatus) -> bool:
    return site.accepted_job_count < site.owned_job_count


def _is_long_job(lease: RunningLease) -> bool:
    return MIN_LONG_JOB_S <= lease.age_s < _compute_max_age(lease) and not lease.has_unreported_jobs


def _compute_max_age(lease: RunningLease) -> float:
    return max(MIN_HUNG_JOB_S, HUNG_JOB_RATIO * lease.expected_s)


def _sum_received_bytes(site: SiteStatus, source: str | None = None) -> int:
    return sum(
        byte_count
        for name, counters in site.inbound_links.items()
        for kind, byte_count in counters.items()
        if source in (None, name) and kind not in ("backlog_bytes", "repeated_bytes")
    )
