"""A campaign's audit log: operators' actions and the ledger's own events, merged with the reassignments."""

from collections import Counter
from typing import Any

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.redaction import redact_credentials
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
    """Return the ledger's entries in its order, and then the pauses of `site` that it does not have yet."""
    actions = [describe_record(record, effect) for record, effect in iterate_effects(records)]
    actions += [describe_record(record, ActionEffect()) for record in records.later_actions]
    entries, start = [], 0
    for event in records.history:
        if (end := event.action_count) is None:  # Earlier builds recorded only the time.
            end = next(
                (index for index in range(start, len(actions)) if actions[index].time > event.time),
                len(actions),
            )
        entries += [*actions[start:end], _describe_reassignment(records.spec.graph, event)]
        start = max(start, end)
    entries += actions[start:]
    for record in list_pending_pauses(site, records.site_pauses, records.actions + records.later_actions):
        entries.append(replace(describe_record(record, ActionEffect()), details={"is_pending": True}))
    return entries


def list_pending_pauses(
    site: str, pauses: list[control.SitePause], actions: list[AuditRecord]
) -> list[AuditRecord]:
    """Return the records of the `pauses` of `site` that `actions` lacks."""
    known = (
        {record for record in actions if isinstance(record.action, control.LocalAction)} if pauses else set()
    )
    records = (
        AuditRecord(
            pause.time,
            site,
            pause.operator,
            redact_credentials(pause.reason),  # Clients of earlier builds did not.
            control.PausedLocally() if pause.is_paused else control.ResumedLocally(),
        )
        for pause in pauses
    )
    return [record for record in records if record not in known]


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
        case control.Prioritize(cone, shards):
            details = {"cone": cone, "shard_count": len(BitMap.deserialize(shards))}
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
