"""Checks a history against P1 to P4 and the commands' promises. This package never imports skyledger."""

import itertools
from collections import Counter
from collections.abc import Iterator

from tests.history.checker import (
    attempts,
    audit,
    barriers,
    cancellation,
    commands,
    control,
    counts,
    durability,
    isolation,
    limits,
    publication,
    replicas,
    reuse,
    stalls,
    versions,
)
from tests.history.checker.actions import ActionLog
from tests.history.checker.history import History
from tests.history.checker.release import Release

MAX_VIOLATIONS_PER_CHECK = 5
REQUIRED_METHODS = ("work.poll", "work.report", "campaign.status", "campaign.records", "release.publish")


def check_recording(history: History, _release: Release) -> Iterator[str]:
    """Reject a history with too few events for the other checks, or with an exception in a server."""
    for method in REQUIRED_METHODS:
        if not history.list_replies(method):
            yield f"the history has no reply to {method}"
    for call in itertools.chain.from_iterable(history.process_calls.values()):
        if call.error and call.error.data["code"] == "internal":
            yield f"{call} failed with an internal error: {call.error.data['message']}"


CHECKS = {
    "history": (check_recording,),
    "P1": (
        durability.check_acknowledged_results,
        durability.check_revocation_causes,
        counts.check_local_done_counts,
    ),
    "P2": (
        versions.check_first_acknowledgements,
        versions.check_epoch_owners,
        versions.check_accepted_manifests,
        versions.check_released_results,
        versions.check_consumed_inputs,
    ),
    "P3": (
        counts.check_overcounts,
        counts.check_monotonic_acceptance,
        isolation.check_stale_marks,
        isolation.check_frozen_views,
        isolation.check_isolated_progress,
    ),
    "P4": (
        publication.check_release_contents,
        publication.check_root_digests,
        publication.check_publication_order,
        publication.check_exports,
        publication.check_refusals,
        replicas.check_reported_shortages,
    ),
    "audit": (
        audit.check_command_outcomes,
        audit.check_audit_order,
        audit.check_released_audit_log,
        audit.check_exclusion_effects,
    ),
    "control": (
        control.check_pauses,
        control.check_local_pauses,
        control.check_fenced_sites,
        control.check_drained_sites,
        control.check_exclusion_leases,
        control.check_released_exclusions,
        control.check_pipeline_versions,
    ),
    "attempts": (attempts.check_exhausted_leases, attempts.check_exhausted_jobs),
    "cancellation": (
        cancellation.check_cancelled_work,
        cancellation.check_cancelled_releases,
        cancellation.check_campaign_order,
        cancellation.check_cancelled_files,
    ),
    "R17": (reuse.check_reused_results, reuse.check_superseded_work, reuse.check_prune_order),
    "R23": (barriers.check_leased_inputs, barriers.check_attempt_inputs, barriers.check_complete_inputs),
    "commands": (
        commands.check_command_outputs,
        commands.check_exit_codes,
        commands.check_command_requests,
        commands.check_supersession_pauses,
    ),
    "stalls": (stalls.check_silent_stalls,),
    "limits": (limits.check_readable_sites, limits.check_link_caps),
}


def find_violations(history: History, release: Release) -> list[str]:
    return [
        f"{promise} {check.__name__}: {message}"
        for promise, checks in CHECKS.items()
        for check in checks
        for message in itertools.islice(check(history, release), MAX_VIOLATIONS_PER_CHECK)
    ]


def measure_coverage(history: History, release: Release) -> dict[str, int]:
    """Count the events that the checks had to judge."""
    revoked = {item for event in release.reassignments for item in durability.list_revoked_assignments(event)}
    acknowledged = [item for item in history.completions if item.is_acknowledged]
    return {
        "acknowledged_jobs": sum(len(item.select_possible_winners()) for item in acknowledged),
        "duplicate_jobs": sum(len(item.verdict["duplicate_jobs"]) for item in acknowledged),
        "voided_jobs": sum(
            len(item.select_possible_winners()) for item in acknowledged if item.assignment in revoked
        ),
        "schema_conflicts": len(durability.find_schema_conflicts(history)),
        "schema_revocations": sum(event["reason"] == "schema" for event in release.reassignments),
        "isolated_jobs": isolation.count_isolated_jobs(history),
        "unanswered_reports": sum(item.verdict is None for item in history.completions),
        "consumed_images": sum(map(len, release.consumed_images.values())),
        "barrier_inputs": sum(1 for _ in barriers.list_barrier_inputs(history, release)),
        "recorded_attempts": len(history.attempts),
        "fit_attempts": sum(attempt["stage"] == "fit" for attempt in history.attempts),
        "statuses": len(history.list_replies("campaign.status")),
        "stale_statuses": sum(reply["stale"] for _, reply in history.list_replies("campaign.status")),
        "submissions": len(history.list_replies("campaign.submit")),
        "refused_publications": sum(
            bool(reply["reasons"]) for _, reply in history.list_replies("release.publish")
        ),
        "exports": sum(bool(event.data["release"]) for event in history.exports),
        "faults": len(history.faults),
        **Counter(f"{fault.action}_faults" for fault in history.faults),
        **_measure_command_coverage(history, release),
        **_measure_workload_coverage(history, release),
    }


def _measure_workload_coverage(history: History, release: Release) -> dict[str, int]:
    exhausted = {(job.block, job.job) for _, job in attempts.list_exhausted_jobs(history)}
    readable_sites = limits.find_readable_sites(history, release)
    all_sites = set().union(*readable_sites.values())
    return {
        **Counter(f"exit_code_{reply['exit_code']}" for _, reply in history.list_replies("command")),
        "exhausted_then_excluded_jobs": len(exhausted & release.exclusion_reasons.keys()),
        "exhausted_then_done_jobs": len(exhausted - release.exclusion_reasons.keys()),
        "blocked_publications": len(publication.list_blocked_publications(history, release)),
        "cancelled_campaigns": len({call.campaign for call in history.cancellations}),
        "cancelled_calls": len(history.cancelled_calls),
        "superseded_calls": len(history.superseded_calls),
        "reused_jobs": len(release.reused_from),
        "inventories": len(history.inventories),
        "restricted_block_moves": sum(
            readable_sites.get(item["block"], all_sites) != all_sites
            for event in release.reassignments
            for item in event["blocks"]
        ),
        "capped_statuses": len(list(limits.measure_link_excess(history))),
    }


def _measure_command_coverage(history: History, release: Release) -> dict[str, int]:
    log = ActionLog(history)
    unanswered = [
        reason
        for reason, calls in log.attempts.items()
        if not any(call.reply or (call.error and call.error.data["code"] == "invalid") for call in calls)
    ]
    return {
        **Counter(f"{entry['action']}_entries" for entry in release.audit_log),
        "unanswered_commands": len(unanswered),
        "unanswered_committed_commands": len(set(unanswered).intersection(log.entries)),
        "local_pauses": sum(call.request.data["is_paused"] for call, _ in history.list_replies("site.pause")),
        "paused_polls": control.count_paused_polls(history),
        "drained_statuses": sum(
            reply["sites"][call.request.site]["drain"] == "drained"
            for call, reply in history.list_replies("campaign.status")
        ),
        "exclusions_in_later_epochs": len(control.find_binding_exclusions(history, release)),
    }
