"""P1: a done job is in the release, unless an operator or more than a minority crash revoked its epoch."""

import math
from collections.abc import Iterator
from typing import Any

from tests.history.checker.actions import ActionLog
from tests.history.checker.events import Event
from tests.history.checker.history import Assignment, Fault, History
from tests.history.checker.release import Release

NODE_RECOVERY_S = 10.0  # From the end of a node's fault until the node counts as healthy.
REVOCATION_DELAY_S = 20.0  # From the end of a fault until an observer has seen the resulting revocation.
MIN_STALL_S = 25.0
SITE_ACTIONS = ("isolate_site", "kill_site", "destroy_site")
DATA_LOSS_ACTIONS = ("replace_node", "wipe_disk", "foreign_disk", "rollback_disk", "corrupt_disk")


def check_acknowledged_results(history: History, release: Release) -> Iterator[str]:
    revoked = {item for event in release.reassignments for item in list_revoked_assignments(event)}
    for completion in history.completions:
        assignment = completion.assignment
        if not completion.is_acknowledged or assignment in revoked:
            continue
        block = release.blocks.get(assignment.block)
        if block is None or (block.site, block.epoch) != (assignment.site, assignment.epoch):
            yield f"{assignment} has done jobs, but is neither revoked nor in the release"
            continue
        for job, fingerprint in completion.select_possible_winners().items():
            if block.fingerprints[job : job + 1] != [fingerprint]:
                yield f"job {job} of {assignment}: the release lacks the result of {completion.call}"


def check_revocation_causes(history: History, release: Release) -> Iterator[str]:
    started = {completion.assignment for completion in history.completions if completion.is_acknowledged}
    for index, event in enumerate(release.reassignments):
        voided = sorted(started.intersection(list_revoked_assignments(event)))
        if event["reason"] == "schema":
            voided = sorted(set(voided) - find_schema_conflicts(history))
        if voided and not any(
            _has_cause(history, event["reason"], event["previous_owner"], observation)
            for observation in _find_first_observations(history, index)
        ):
            yield (
                f"reassignment {index} ({event['reason']}) voided done jobs of {len(voided)} blocks, "
                f"such as {voided[0]}, without a cause in the fault record"
            )


def find_schema_conflicts(history: History) -> set[Assignment]:
    """Return the assignments for which a worker reported leaves of another schema than the release's."""
    last_completions = {
        item.assignment.block: item
        for item in sorted(history.completions, key=lambda item: item.assignment.epoch)
        if item.is_acknowledged and item.schema_ids
    }
    final_ids = {schema_id for item in last_completions.values() for schema_id in item.schema_ids}
    return {item.assignment for item in history.completions if not final_ids.issuperset(item.schema_ids)}


def list_revoked_assignments(event: dict[str, Any]) -> list[Assignment]:
    return [Assignment(event["previous_owner"], item["block"], item["epoch"] - 1) for item in event["blocks"]]


def _find_first_observations(history: History, index: int) -> list[Event]:
    """Return each machine's first reply that includes reassignment `index`."""
    replies = [
        call.reply
        for call, reply in history.list_replies("campaign.records")
        if reply["history_length"] > index
    ]
    return list({reply.machine: reply for reply in sorted(replies, key=lambda reply: -reply.tick)}.values())


def _has_cause(history: History, reason: str, site: str, observation: Event) -> bool:
    sizes, machine = history.site_sizes[site], observation.machine
    delay_s = math.inf if reason == "loss" else REVOCATION_DELAY_S  # Corruption may be detected at any time.
    faults = [
        fault
        for fault in history.faults
        if site in (fault.site, fault.peer) and fault.may_affect(observation, delay_s)
    ]
    stores = [fault for fault in faults if fault.role == "store"]
    match reason:
        case "fence":
            states = ActionLog(history).list_possible_states(observation, observation, REVOCATION_DELAY_S)
            registries = [fault for fault in faults if fault.role == "registry"]
            return (
                any(site in state.fenced_sites for state in states)
                or any(fault.action in SITE_ACTIONS for fault in faults)
                or len({frozenset((fault.site, fault.peer)) for fault in faults if fault.peer}) == 2
                or _count_concurrent_nodes(registries, machine) > sizes["registry_count"] // 2
            )
        case "stall":
            causes = [fault for fault in faults if fault.role == "worker" or fault.action == "kill_site"]
            if _count_concurrent_nodes(stores, machine) > sizes["store_count"] - sizes["pack_copies"]:
                causes += stores
            return any(fault.get_interval(machine)[0] <= observation.time_s - MIN_STALL_S for fault in causes)
        case "loss":
            lost_count = sum(fault.count for fault in stores if fault.action in DATA_LOSS_ACTIONS)
            return lost_count >= sizes["pack_copies"] or any(
                fault.action == "destroy_site" for fault in faults
            )
    return False


def _count_concurrent_nodes(faults: list[Fault], machine: str) -> int:
    intervals = [(*fault.get_interval(machine), fault.count) for fault in faults]
    counts = (
        sum(count for begin, end, count in intervals if begin <= time_s <= end + NODE_RECOVERY_S)
        for time_s, _, _ in intervals
    )
    return max(counts, default=0)
