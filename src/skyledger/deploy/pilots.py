"""Keeps a number of pilots in the queue. The queue holds the state, so a restart adopts the pilots."""

import re
from typing import NamedTuple

import msgspec

from skyledger.deploy.batch import MAX_SIGNAL_ADVANCE_S, BatchQueue, Pilot
from skyledger.system.backoff import Backoff

INITIAL_SUBMIT_DELAY_S = 10.0
MAX_SUBMIT_DELAY_S = 900.0
STABLE_UPTIME_S = 60.0  # A pilot that ends sooner indicates a problem that its replacement would have too.
MAX_SUBMISSIONS_PER_ROUND = 100
START_TOLERANCE_S = 5.0  # A slower squeue only causes a repeated signal.
UNLISTED_TIMEOUT_S = 3600.0  # A submitted pilot that squeue has never listed counts as pending for this long.
UNLISTED_REASON = "not listed in the queue"
SUSPENDED_STATES = ("SUSPENDED", "STOPPED")  # The same run continues afterwards.
# Slurm never starts such a pilot by itself. A user's or an administrator's hold is deliberate, and stays.
STUCK_STATES = ("SPECIAL_EXIT", "REQUEUE_HOLD")
STUCK_REASON = re.compile(
    r"requeued.*held|JobHoldMaxRequeue|DependencyNeverSatisfied|BadConstraints", re.IGNORECASE
)
ENDED_STATES = (
    "BOOT_FAIL",
    "DEADLINE",
    "FAILED",
    "NODE_FAIL",
    "OUT_OF_MEMORY",
    "CANCELLED",
    "COMPLETED",
    "PREEMPTED",
    "TIMEOUT",
)


class PoolStatus(msgspec.Struct):
    """Job ids after one round."""

    running: list[int]
    pending: list[int]
    draining: list[int]
    failed: list[int]  # Since the previous round: those that ended soon after their start, or cannot start.
    is_backing_off: bool
    pending_reasons: dict[str, list[int]]  # The pending pilots for which the queue gives a reason, by reason.
    failure_reasons: dict[str, list[int]]  # Likewise for `failed`.


class _Run(NamedTuple):
    """Slurm keeps the job id when it requeues a pilot."""

    state: str
    started_at: float

    def is_same(self, other: "_Run") -> bool:
        is_restarted = self.state == "RUNNING" and abs(self.started_at - other.started_at) > START_TOLERANCE_S
        return other.state in SUSPENDED_STATES or (self.state == other.state and not is_restarted)


class PilotPool:
    def __init__(self, queue: BatchQueue, pilot_count: int, drain_s: float) -> None:
        self._queue = queue
        self._pilot_count = pilot_count
        self._drain_s = drain_s
        self._starting_ids: set[int] = set()  # Pilots that have not yet run for STABLE_UPTIME_S.
        self._stopped_runs: dict[int, _Run] = {}  # By job id.
        self._trial_deadlines: dict[int, float] = {}  # Of the latest pilot that a backoff allowed.
        self._unlisted_deadlines: dict[int, float] = {}  # By job id.
        self._backoff = Backoff(INITIAL_SUBMIT_DELAY_S, MAX_SUBMIT_DELAY_S)
        self._next_submit_time: float | None = None  # None unless pilots are failing.

    def reconcile_queue(self, now: float) -> PoolStatus:
        pilots = sorted(self._queue.list_pilots(), key=lambda pilot: (not pilot.is_running, pilot.job_id))
        unlisted_ids = self._update_unlisted(pilots, now)
        failed_ids = self._update_backoff(pilots, now)
        failure_reasons = {pilot.job_id: pilot.reason for pilot in pilots if pilot.job_id in failed_ids}
        pilots = [pilot for pilot in pilots if pilot.state not in ENDED_STATES]
        # A completing pilot is not live, but it counts as draining because Slurm may requeue it.
        live_pilots = [pilot for pilot in pilots if pilot.state != "COMPLETING"]
        active_pilots = [pilot for pilot in live_pilots if not (self._is_draining(pilot) or _is_stuck(pilot))]
        del active_pilots[self._pilot_count :]
        active_ids = {pilot.job_id for pilot in active_pilots}
        self._starting_ids = {pilot.job_id for pilot in active_pilots if pilot.elapsed_s < STABLE_UPTIME_S}
        self._stop_pilots([pilot for pilot in live_pilots if pilot.job_id not in active_ids], now)
        reasons = {pilot.job_id: pilot.reason for pilot in active_pilots if not pilot.is_running}
        reasons |= dict.fromkeys(unlisted_ids, UNLISTED_REASON)
        pending_ids = list(reasons)
        missing_count = self._pilot_count - len(active_pilots) - len(unlisted_ids)
        for _ in range(min(missing_count, self._get_submission_limit(pilots, now))):
            pending_ids.append(job_id := self._queue.submit_pilot())
            self._unlisted_deadlines[job_id] = now + UNLISTED_TIMEOUT_S
            self._starting_ids.add(job_id)
            if self._next_submit_time is not None:
                self._trial_deadlines = {job_id: now + MAX_SUBMIT_DELAY_S}
        return PoolStatus(
            running=[pilot.job_id for pilot in active_pilots if pilot.is_running],
            pending=pending_ids,
            draining=sorted(pilot.job_id for pilot in pilots if pilot.job_id not in active_ids),
            failed=failed_ids,
            is_backing_off=self._next_submit_time is not None,
            pending_reasons=_group_by_reason(reasons),
            failure_reasons=_group_by_reason(failure_reasons),
        )

    def _stop_pilots(self, pilots: list[Pilot], now: float) -> None:
        """Stop each run of a pilot once."""
        runs = {
            pilot.job_id: _Run("RUNNING" if pilot.is_running else pilot.state, now - pilot.elapsed_s)
            for pilot in pilots
        }
        for pilot in pilots:
            stopped_run = self._stopped_runs.get(pilot.job_id)
            if not (stopped_run and stopped_run.is_same(runs[pilot.job_id])):
                self._queue.stop_pilot(pilot)
                self._stopped_runs[pilot.job_id] = runs[pilot.job_id]
        self._stopped_runs = runs

    def _update_unlisted(self, pilots: list[Pilot], now: float) -> list[int]:
        """Return the ids of submitted pilots that squeue omits. Replacing them would fill the queue."""
        listed_ids = {pilot.job_id for pilot in pilots}
        self._unlisted_deadlines = {
            job_id: deadline
            for job_id, deadline in self._unlisted_deadlines.items()
            if job_id not in listed_ids and now < deadline
        }
        return list(self._unlisted_deadlines)

    def _update_backoff(self, pilots: list[Pilot], now: float) -> list[int]:
        """Return `PoolStatus.failed`. A completing pilot counts, because an Epilog can hide its outcome."""
        new_pilots = [pilot for pilot in pilots if pilot.job_id in self._starting_ids]
        failed_ids = [
            pilot.job_id
            for pilot in new_pilots
            if pilot.state in (*ENDED_STATES, "COMPLETING") and pilot.elapsed_s < STABLE_UPTIME_S
        ]
        failed_ids += [
            pilot.job_id for pilot in pilots if _is_stuck(pilot) and pilot.job_id not in self._stopped_runs
        ]
        if failed_ids:
            self._next_submit_time = now + self._backoff.record_failure()
        elif any(pilot.elapsed_s >= STABLE_UPTIME_S for pilot in new_pilots):
            self._backoff.reset_delay()
            self._next_submit_time = None
        return failed_ids

    def _get_submission_limit(self, pilots: list[Pilot], now: float) -> int:
        """After a failure, submit one pilot at a time until one is stable. A pending one may never start."""
        if self._next_submit_time is None:
            return MAX_SUBMISSIONS_PER_ROUND
        awaits_outcome = any(
            pilot.elapsed_s < STABLE_UPTIME_S
            if pilot.is_running
            else pilot.job_id in self._starting_ids
            and now < self._trial_deadlines.get(pilot.job_id, 0)
            and not _is_held(pilot)
            for pilot in pilots
        )
        is_trial_unlisted = not self._trial_deadlines.keys().isdisjoint(self._unlisted_deadlines)
        return int(now >= self._next_submit_time and not (awaits_outcome or is_trial_unlisted))

    def _is_draining(self, pilot: Pilot) -> bool:
        is_near_limit = pilot.is_running and pilot.remaining_s <= self._drain_s + MAX_SIGNAL_ADVANCE_S
        return is_near_limit or pilot.is_stopped or pilot.job_id in self._stopped_runs


def _is_held(pilot: Pilot) -> bool:
    return "held" in pilot.reason.lower()


def _is_stuck(pilot: Pilot) -> bool:
    return pilot.state in STUCK_STATES or (
        pilot.state == "PENDING" and bool(STUCK_REASON.search(pilot.reason))
    )


def _group_by_reason(reasons: dict[int, str]) -> dict[str, list[int]]:
    groups: dict[str, list[int]] = {}
    for job_id, reason in reasons.items():
        if reason:
            groups.setdefault(reason, []).append(job_id)
    return groups
