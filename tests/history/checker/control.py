"""Operators' commands have their documented effects on leases and on the release."""

import itertools
from collections.abc import Iterator

from tests.history.checker.actions import REASON_PREFIX, ActionLog, ControlState
from tests.history.checker.history import Call, History
from tests.history.checker.release import Release

FENCE_DELAY_S = 2.0  # From a site's copy of its own fence until its last lease.


def check_pauses(history: History, _release: Release) -> Iterator[str]:
    for call, states in _iterate_grants(history):
        if all(state.is_paused for state in states):
            yield f"{call} was granted a lease while the campaign was paused"


def check_local_pauses(history: History, _release: Release) -> Iterator[str]:
    calls = sorted(history.calls["site.pause"], key=_get_location)
    for pause, following in itertools.pairwise([*calls, None]):
        if not (pause.reply and pause.request.data["is_paused"]):
            continue
        has_end = following is not None and _get_location(following) == _get_location(pause)
        for call, reply in history.list_replies("work.poll"):
            is_later = call.request.site == pause.request.site and pause.reply.precedes(call.request)
            if reply["leases"] and is_later and not (has_end and following.request.precedes(call.reply)):
                yield f"{call} was granted a lease after {pause}"


def check_fenced_sites(history: History, _release: Release) -> Iterator[str]:
    for call, states in _iterate_grants(history, FENCE_DELAY_S):
        if all(call.request.site in state.fenced_sites for state in states):
            yield f"{call} was granted a lease while an operator had fenced {call.request.site}"


def check_drained_sites(history: History, release: Release) -> Iterator[str]:
    """Once a site reports that it is drained, each job that it has acknowledged is accepted or revoked.

    `check_revocation_causes` rejects a drain as the cause of the revocation.
    """
    accepted = {(block.site, index, block.epoch) for index, block in release.blocks.items()}
    for call, status in history.list_replies("campaign.status"):
        if (view := status["sites"][call.request.site])["drain"] != "drained":
            continue
        blocks = {
            item.assignment.block
            for item in history.completions
            if item.assignment.site == call.request.site
            and item.assignment in accepted
            and item.is_acknowledged
            and item.call.reply.precedes(call.request)
        }
        expected_count = sum(len(release.blocks[block].fingerprints) for block in blocks)
        if (count := view["accepted_job_count"]) < expected_count and not status["stale"]:
            yield f"{call}: drained with accepted_job_count {count}; its started blocks have {expected_count}"


def check_exclusion_leases(history: History, _release: Release) -> Iterator[str]:
    """A site never runs a job that it knows to be excluded, and excludes no other job."""
    for call, states in _iterate_grants(history):
        for lease in call.reply.data["leases"]:
            for job in lease["jobs"]:
                key, reason = (lease["block"], job), lease["exclusion_reason"]
                if reason not in (states[0].exclusions.get(key), states[-1].exclusions.get(key)):
                    yield f"{call}: job {job} of block {lease['block']} has exclusion_reason {reason!r}"


def check_released_exclusions(history: History, release: Release) -> Iterator[str]:
    """An exclusion holds in all later epochs. By `check_acknowledged_results` it changes no done job."""
    log = ActionLog(history)
    for key, reason in release.exclusion_reasons.items():
        if reason.startswith(REASON_PREFIX) and (expected := log.states[-1].exclusions.get(key)) != reason:
            yield f"block and job {key} have exclusion_reason {reason!r}; expected {expected!r}"
    for key, expected in find_binding_exclusions(history, release).items():
        if (reason := release.exclusion_reasons.get(key)) != expected:
            yield f"block and job {key} have exclusion_reason {reason!r} in an epoch after {expected!r}"


def find_binding_exclusions(history: History, release: Release) -> dict[tuple[int, int], str]:
    """Return the exclusions that an operator saw before the reassignment to the accepted epoch."""
    log = ActionLog(history)
    last_events = {
        item["block"]: index for index, event in enumerate(release.reassignments) for item in event["blocks"]
    }
    lengths = {
        (len(reply["actions"]), reply["history_length"])
        for _, reply in history.list_replies("campaign.records")
    }
    return {
        (block, job): reason
        for action_count, history_length in lengths
        for (block, job), reason in log.states[action_count].exclusions.items()
        if last_events.get(block, -1) >= history_length
    }


def check_pipeline_versions(history: History, release: Release) -> Iterator[str]:
    """Only a worker with the current version gets jobs, and each result names the version that made it."""
    first_version = next(iter(release.pipeline_parameters))
    for call, states in _iterate_grants(history):
        version = call.request.data["pipeline_version"]
        runs_jobs = any(lease["exclusion_reason"] is None for lease in call.reply.data["leases"])
        if runs_jobs and all(version != (state.pipeline_version or first_version) for state in states):
            yield f"{call} was granted a lease with pipeline_version {version!r}, which was not current"
    for version, size in sorted(release.sources_sizes):
        parameters = release.pipeline_parameters.get(version)
        if parameters is None or parameters.get("sources_bytes", size) != size:
            yield f"a result of pipeline_version {version!r} has sources_size {size}; see {parameters}"


def count_paused_polls(history: History) -> int:
    log = ActionLog(history)
    return sum(
        all(state.is_paused for state in log.list_possible_states(call.request, call.reply))
        for call, _ in history.list_replies("work.poll")
    )


def _iterate_grants(history: History, delay_s: float = 0.0) -> Iterator[tuple[Call, list[ControlState]]]:
    log = ActionLog(history)
    for call, reply in history.list_replies("work.poll"):
        if reply["leases"]:
            yield call, log.list_possible_states(call.request, call.reply, delay_s)


def _get_location(call: Call) -> tuple[str, str]:
    return call.request.machine, call.request.site
