"""operations.json: every pipeline version, and the audit log up to publication."""

import msgspec
from pyroaring import BitMap

from skyledger.ledger.audit_log import describe_record
from skyledger.plan.plan import Plan
from skyledger.protocol.control import AuditRecord, ExcludeJobs, RetryJobs, UpdatePipeline
from skyledger.protocol.operator import CampaignRecords
from skyledger.specs.pipeline import PipelineSpec


class LogEntry(msgspec.Struct, omit_defaults=True):
    time: float
    site: str
    operator: str
    action: str
    reason: str
    target_site: str | None = None
    pipeline_version: str | None = None
    job_count: int = 0
    jobs: list[tuple[int, bytes]] = []  # Blocks, each with a serialized `BitMap` of rows of its manifest.


class Operations(msgspec.Struct, frozen=True):
    pipelines: list[PipelineSpec]  # The plan's, then the others in the order of their first use.
    audit_log: list[LogEntry]


def build_operations(records: CampaignRecords) -> Operations:
    pipelines = {records.spec.pipeline.version: records.spec.pipeline}
    for record in records.actions:
        if isinstance(record.action, UpdatePipeline):
            pipelines.setdefault(record.action.pipeline.version, record.action.pipeline)
    return Operations(list(pipelines.values()), [_build_entry(record) for record in records.actions])


def check_operations(operations: Operations, plan: Plan) -> list[str]:
    problems = []
    if operations.pipelines[:1] != [
        msgspec.json.decode(msgspec.json.encode(plan.pipeline), type=PipelineSpec)
    ]:
        problems.append("the first pipeline is not the plan's")
    versions = [pipeline.version for pipeline in operations.pipelines]
    updates = [entry.pipeline_version for entry in operations.audit_log if entry.pipeline_version]
    if versions != (expected := list(dict.fromkeys([plan.pipeline.version, *updates]))):
        problems.append(f"the pipeline versions are {versions}; the plan and the audit log give {expected}")
    job_counts = dict(enumerate(plan.graph.job_counts))
    for index, entry in enumerate(operations.audit_log):
        job_sets = [(block, BitMap.deserialize(jobs)) for block, jobs in entry.jobs]
        job_count = sum(jobs.range_cardinality(0, job_counts.get(block, 0)) for block, jobs in job_sets)
        if job_count != entry.job_count:
            problems.append(
                f"audit_log[{index}] has {entry.job_count} jobs, of which the plan has {job_count}"
            )
    return problems


def _build_entry(record: AuditRecord) -> LogEntry:
    entry, action = describe_record(record), record.action
    job_sets = action.jobs if isinstance(action, ExcludeJobs | RetryJobs) else []
    return LogEntry(
        time=entry.time,
        site=entry.site,
        operator=entry.operator,
        action=entry.action,
        reason=entry.reason,
        target_site=entry.details.get("site"),
        pipeline_version=entry.details.get("version"),
        job_count=entry.details.get("job_count", 0),
        jobs=[(job_set.block, job_set.jobs) for job_set in job_sets],
    )
