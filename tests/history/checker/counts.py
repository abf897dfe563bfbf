"""P3: every status lies between the work acknowledged before it and the work that may have been reported."""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from tests.history.checker.history import Assignment, Call, Completion, History
from tests.history.checker.release import Release

Ticks = NDArray[np.int64]
UNKNOWN_TICK = -1  # Another machine's report may precede any event of this machine.


def check_overcounts(history: History, release: Release) -> Iterator[str]:
    for (machine, observer), calls in _group_statuses(history).items():
        done_bounds, accepted_bounds = _compute_upper_bounds(history, release, machine, observer, calls)
        for index, call in enumerate(calls):
            status = call.reply.data
            if status["total_job_count"] not in (0, release.job_count):
                yield f"{call}: total_job_count is {status['total_job_count']}; expected {release.job_count}"
            counts = [(observer, "local_done_job_count", status["local_done_job_count"], done_bounds)]
            for site, view in [(None, status), *status["sites"].items()]:
                counts.append((site, "done_job_count", view["done_job_count"], done_bounds))
                counts.append((site, "accepted_job_count", view["accepted_job_count"], accepted_bounds))
            for site, key, count, bounds in counts:
                if count > (bound := bounds[site][index]):
                    yield f"{call}: {key} of {site or 'all sites'} is {count}; expected at most {bound}"


def check_local_done_counts(history: History, release: Release) -> Iterator[str]:
    """Until it learns of a revocation, a site never forgets a done job, not even temporarily."""
    accepted = {Assignment(block.site, index, block.epoch) for index, block in release.blocks.items()}
    for (machine, observer), calls in _group_statuses(history).items():
        acknowledged = _collect_first_ticks(
            (item, item.call.reply.tick)
            for item in history.completions
            if item.is_acknowledged and (item.call.reply.machine, item.assignment.site) == (machine, observer)
        )
        revocations = _ObservedRevocations(history, machine, observer)
        request_ticks, reply_ticks = _list_ticks(calls)
        bounds = np.zeros(len(calls), np.int64)
        for assignment, ticks in acknowledged.items():
            is_current = reply_ticks < revocations.find_last_current_tick(assignment)
            bounds += np.searchsorted(ticks, request_ticks) * (is_current | (assignment in accepted))
        for call, bound in zip(calls, bounds, strict=True):
            if (count := call.reply.data["local_done_job_count"]) < bound:
                yield f"{call}: local_done_job_count is {count}, after {bound} jobs were acknowledged"


def check_monotonic_acceptance(history: History, _release: Release) -> Iterator[str]:
    """Neither an accepted count nor the release disappears between two calls that do not overlap."""
    for calls in _group_statuses(history).values():
        calls.sort(key=lambda call: call.reply.tick)
        values = np.array([_list_monotonic_values(call) for call in calls])
        maxima = np.maximum.accumulate(values)
        request_ticks, reply_ticks = _list_ticks(calls)
        earlier_counts = np.searchsorted(reply_ticks, request_ticks)
        for call, value, count in zip(calls, values, earlier_counts, strict=True):
            if count and (value < maxima[count - 1]).any():
                yield f"{call}: release flag and accepted counts fell from {maxima[count - 1]} to {value}"


def _list_monotonic_values(call: Call) -> list[int]:
    status = call.reply.data
    views = (status, *status["sites"].values())
    return [status["release"] is not None, *(view["accepted_job_count"] for view in views)]


def _group_statuses(history: History) -> dict[tuple[str, str], list[Call]]:
    groups = defaultdict(list)
    for call, _ in history.list_replies("campaign.status"):
        groups[call.request.machine, call.request.site].append(call)
    return groups


def _collect_first_ticks(completions: Iterable[tuple[Completion, int]]) -> dict[Assignment, Ticks]:
    """Return each job's lowest tick, sorted within its assignment."""
    ticks: defaultdict[Assignment, dict[int, int]] = defaultdict(dict)
    for completion, tick in sorted(completions, key=lambda item: -item[1]):
        ticks[completion.assignment].update(dict.fromkeys(completion.fingerprints, tick))
    return {assignment: np.sort(list(by_job.values())) for assignment, by_job in ticks.items()}


def _list_ticks(calls: list[Call]) -> tuple[Ticks, Ticks]:
    return np.array([call.request.tick for call in calls]), np.array([call.reply.tick for call in calls])


class _ObservedRevocations:
    """Bounds the tick at which one site learned of each revocation."""

    def __init__(self, history: History, machine: str, observer: str) -> None:
        calls = [
            call
            for call, _ in history.list_replies("campaign.records")
            if (call.request.machine, call.request.site) == (machine, observer)
        ]
        self._request_ticks, self._reply_ticks = _list_ticks(calls)
        self._revoked_ticks = {
            (block, revoked_epoch): call.reply.tick
            for call in sorted(calls, key=lambda call: -call.reply.tick)
            for block, _, epoch, _ in call.reply.data["changes"]
            for revoked_epoch in range(1, epoch)
        }

    def get_first_revoked_tick(self, assignment: Assignment) -> float:
        return self._revoked_ticks.get((assignment.block, assignment.epoch), np.inf)

    def find_last_current_tick(self, assignment: Assignment) -> int:
        return self._request_ticks[self._reply_ticks < self.get_first_revoked_tick(assignment)].max(initial=0)


def _compute_upper_bounds(
    history: History, release: Release, machine: str, observer: str, calls: list[Call]
) -> tuple[dict[str | None, Ticks], dict[str | None, Ticks]]:
    """Return the done and accepted bounds of each of `calls`, by site. The key None is for all sites."""
    request_ticks, reply_ticks = _list_ticks(calls)
    is_stale = np.array([call.reply.data["stale"] for call in calls])  # It may predate a revocation.
    revocations = _ObservedRevocations(history, machine, observer)
    reported = _collect_first_ticks(
        (item, item.call.request.tick if item.call.request.machine == machine else UNKNOWN_TICK)
        for item in history.completions
    )
    by_block, done, accepted = (defaultdict(lambda: np.zeros(len(calls), np.int64)) for _ in range(3))
    for assignment, ticks in reported.items():
        site, index, epoch = assignment
        counts, block = np.searchsorted(ticks, reply_ticks), release.blocks.get(index)
        is_countable = is_stale | (request_ticks < revocations.get_first_revoked_tick(assignment))
        for key in (site, None):
            by_block[key, index] = np.maximum(by_block[key, index], counts * is_countable)
            if block and (block.site, block.epoch) == (site, epoch):
                accepted[key] += counts * (counts == len(block.fingerprints))
    for (key, _), counts in by_block.items():
        done[key] += counts
    return done, accepted
