"""P3: a cut-off site keeps working, its own view is frozen, and the other sites show it as stale."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from tests.history.checker.actions import ActionLog
from tests.history.checker.attempts import AttemptTable
from tests.history.checker.durability import NODE_RECOVERY_S
from tests.history.checker.history import Assignment, Call, Completion, Fault, History
from tests.history.checker.release import Release

STALE_DELAY_S = 3.0  # From a cut until every view must show it.
PROGRESS_TIMEOUT_S = 5.0  # From then until the site must have completed another job.


def check_stale_marks(history: History, _release: Release) -> Iterator[str]:
    for fault in history.faults:
        if fault.action in ("isolate_site", "kill_site", "destroy_site"):
            for call, status in history.list_replies("campaign.status"):
                view = status if call.request.site == fault.site else status["sites"][fault.site]
                if fault.covers_call(call, STALE_DELAY_S) and not view["stale"]:
                    yield f"{call}: {fault.site} is not marked stale during {fault.action}"


def check_frozen_views(history: History, _release: Release) -> Iterator[str]:
    """Compare consecutive replies of one leader. The simulation tests the view across a failover."""
    for fault in _list_isolations(history):
        calls = sorted(
            _list_isolated_calls(history, fault, STALE_DELAY_S), key=lambda call: call.request.process
        )
        for previous, call in itertools.pairwise(calls):
            if previous.reply and call.reply and _get_endpoints(previous) == _get_endpoints(call):
                before, after = _list_global_counts(previous), _list_global_counts(call)
                if before != after:
                    yield f"{call}: the counts of a stale view changed from {before} to {after}"


def check_isolated_progress(history: History, release: Release) -> Iterator[str]:
    for fault in _list_isolations(history):
        late_calls = _list_isolated_calls(history, fault, STALE_DELAY_S + PROGRESS_TIMEOUT_S)
        if not late_calls or _list_isolated_completions(history, fault) or _has_node_fault(history, fault):
            continue
        if _is_stopped_by_operator(history, fault):
            continue
        for assignment in _list_unfinished_assignments(history, release, fault):
            yield f"{fault.site} completed no job while cut off, although {assignment} was unfinished"


def count_isolated_jobs(history: History) -> int:
    return sum(
        len(completion.select_possible_winners())
        for fault in _list_isolations(history)
        for completion in _list_isolated_completions(history, fault)
    )


def _list_isolations(history: History) -> list[Fault]:
    return [fault for fault in history.faults if fault.action == "isolate_site"]


def _list_isolated_calls(history: History, fault: Fault, delay_s: float) -> list[Call]:
    calls = history.calls["campaign.status"]
    return [call for call in calls if call.request.site == fault.site and fault.covers_call(call, delay_s)]


def _list_acknowledgements(history: History, site: str) -> list[Completion]:
    return [item for item in history.completions if item.is_acknowledged and item.assignment.site == site]


def _list_isolated_completions(history: History, fault: Fault) -> list[Completion]:
    completions = _list_acknowledgements(history, fault.site)
    return [item for item in completions if fault.covers_call(item.call, STALE_DELAY_S)]


def _get_endpoints(call: Call) -> tuple[str, str]:
    return call.request.process, call.request.data["target"]


def _list_global_counts(call: Call) -> list[tuple[int, int]]:
    views = (call.reply.data, *call.reply.data["sites"].values())
    return [(view["accepted_job_count"], view["done_job_count"]) for view in views]


def _has_node_fault(history: History, isolation: Fault) -> bool:
    return any(
        fault.may_affect(call.request, NODE_RECOVERY_S)
        for fault in history.faults
        if fault.site == isolation.site and fault.action != "isolate_site" and fault.peer is None
        for call in _list_isolated_calls(history, isolation, STALE_DELAY_S)
    )


def _is_stopped_by_operator(history: History, isolation: Fault) -> bool:
    log, site = ActionLog(history), isolation.site
    return any(
        call.reply.data["sites"][site]["paused"] or state.is_paused or site in state.fenced_sites
        for call in _list_isolated_calls(history, isolation, STALE_DELAY_S)
        if call.reply
        for state in log.list_possible_states(call.request, call.reply)
    )


def _list_unfinished_assignments(history: History, release: Release, fault: Fault) -> list[Assignment]:
    """Return the partly done image blocks. They need no input, and the site cannot have donated them."""

    def is_before_end(call: Call) -> bool:
        end = fault.marks.get((call.request.machine, "end"))
        return end is None or call.request.precedes(end)

    done_jobs: defaultdict[Assignment, set[int]] = defaultdict(set)
    for completion in _list_acknowledgements(history, fault.site):
        if is_before_end(completion.call):
            done_jobs[completion.assignment].update(completion.fingerprints)
    table = AttemptTable(history, release)
    isolated_calls = [call for call in _list_isolated_calls(history, fault, STALE_DELAY_S) if call.reply]
    for job, epoch in table.list_failing_jobs():
        assignment = Assignment(job.site, job.block, epoch)
        if assignment in done_jobs and any(table.may_be_exhausted(job, call) for call in isolated_calls):
            done_jobs[assignment].add(job.job)  # A retry cannot reach the site.
    epochs = {
        block: epoch
        for call, reply in history.list_replies("campaign.records")
        if call.request.site == fault.site and is_before_end(call)
        for block, _, epoch, _ in reply["changes"]
    }
    return [
        assignment
        for assignment, jobs in done_jobs.items()
        if epochs.get(assignment.block, 1) <= assignment.epoch
        and (block := release.blocks.get(assignment.block))
        and not block.inputs
        and len(jobs) < len(block.fingerprints)
    ]
