"""A campaign's audit log: operators' actions and the ledger's own events, merged with the reassignments."""

import heapq
from collections import Counter
from typing import Any

import msgspec

from skyledger.ledger.exclusions import ActionEffect, iterate_effects
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import control
from skyledger.protocol.control import AuditRecord
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import OwnershipEvent


class AuditEntry(msgspec.Struct):
    time: float
    site: str  # Where the action was issued, or which site lost the blocks of a reassignment.
    operator: str
    action: str
    reason: str
    details: dict[str, Any]


def build_audit_log(records: CampaignRecords, site: str) -> list[AuditEntry]:
    """Merge the `records` that `site` served by time. Each source keeps its order despite clock skew."""
    actions = [describe_record(record, effect) for record, effect in iterate_effects(records)]
    actions += [describe_record(record, ActionEffect()) for record in records.later_actions]
    reassignments = (_describe_reassignment(records.spec.graph, event) for event in records.history)
    pauses = (_describe_site_pause(site, pause) for pause in records.site_pauses)
    return list(heapq.merge(actions, reassignments, pauses, key=lambda entry: entry.time))


def describe_record(record: AuditRecord, effect: ActionEffect) -> AuditEntry:
    details: dict[str, Any]
    match action := record.action:
        case control.ExcludeJobs() | control.RetryJobs():
            details = {"job_count": sum(map(len, effect.jobs.values()))}
            if effect.unconfirmed_job_count:
                details["unconfirmed_job_count"] = effect.unconfirmed_job_count
            if unaffected_job_count := sum(map(len, effect.unaffected_jobs.values())):
                details["unaffected_job_count"] = unaffected_job_count
        case control.UpdatePipeline(pipeline):
            details = {"version": pipeline.version}
        case control.Published(root_digest):
            details = {"root_digest": root_digest.hex()}
        case _:
            details = msgspec.structs.asdict(action)
    name = str(action.__struct_config__.tag)
    return AuditEntry(record.time, record.site, record.operator, name, record.reason, details)


def _describe_reassignment(graph: BlockGraph, event: OwnershipEvent) -> AuditEntry:
    job_counts: Counter[str] = Counter()
    for record in event.blocks:
        job_counts[record.owner] += graph.job_counts[record.block]
    details = {"block_count": len(event.blocks), "job_counts": dict(job_counts)}
    return AuditEntry(event.time, event.previous_owner, "", "reassign", event.reason.value, details)


def _describe_site_pause(site: str, pause: control.SitePause) -> AuditEntry:
    action = "pause_local" if pause.is_paused else "resume_local"
    return AuditEntry(pause.time, site, pause.operator, action, pause.reason, {})
