"""operations.json: every pipeline version, the terms of reuse, and the audit log up to publication."""

from collections.abc import Mapping, Sequence

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.redaction import has_credential, redact_credentials, redact_pipeline
from skyledger.ledger.audit_log import describe_record
from skyledger.ledger.exclusions import ActionEffect, iterate_effects
from skyledger.plan.plan import Plan
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import AuditRecord
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import REQUIRED_SITE_COUNT
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.reuse import ReuseSpec
from skyledger.specs.stages import Stage
from skyledger.system.json_values import spell_non_finite_floats


class LogEntry(msgspec.Struct, omit_defaults=True):
    time: float
    site: str
    operator: str
    action: str
    reason: str
    target_site: str | None = None
    pipeline_version: str | None = None
    max_excluded_fraction: float | None = None
    stage: str | None = None
    job_count: int = 0
    jobs: list[tuple[int, bytes]] = []  # Blocks, each with a serialized `BitMap` of rows of its manifest.
    unconfirmed_job_count: int = 0  # The number of `jobs` in blocks with a version 1 manifest.
    unaffected_job_count: int = 0
    unaffected_jobs: list[tuple[int, bytes]] = []  # Named by an exclusion, but with another outcome.


class Operations(msgspec.Struct, frozen=True, omit_defaults=True):
    pipelines: list[PipelineSpec]  # The plan's, then the others in the order of their first use.
    audit_log: list[LogEntry]
    reuse: ReuseSpec | None = None
    allowed_software_mixtures: list[str] = []  # The refusals that `--allow-mixed-software` overrode.
    required_site_count: int = REQUIRED_SITE_COUNT  # 1 for a lone site (R25.5).
    allowed_row_problems: list[str] = []  # Waived refusals for missing or repeated rows, from version 6.


def build_operations(
    records: CampaignRecords, software_mixtures: Sequence[str] = (), row_problems: Sequence[str] = ()
) -> Operations:
    audit_log = [_build_entry(*item) for item in iterate_effects(records)]
    pipelines, reuse = records.list_pipelines(), records.spec.reuse
    # An ancestor may predate the check for credentials. If this campaign does too, `verify` compares them.
    if reuse and not has_credential(pipelines):
        origins = (replace(origin, pipeline=redact_pipeline(origin.pipeline)) for origin in reuse.origins)
        reuse = replace(reuse, origins=tuple(origins))
    return Operations(
        spell_non_finite_floats(pipelines),
        audit_log,
        spell_non_finite_floats(reuse),
        list(software_mixtures),
        records.spec.required_site_count,
        list(row_problems),
    )


def list_valid_versions(operations: Operations, stage: Stage, campaign: str) -> list[tuple[str | None, str]]:
    """Return each `reused_from` and `pipeline_version` that a job of `stage` may have."""
    origins = [None, campaign] if stage.repeats else [None]  # An adopted job names its own campaign.
    versions = [(origin, pipeline.version) for origin in origins for pipeline in operations.pipelines]
    if operations.reuse:
        for pipeline in operations.pipelines:
            for name in filter(None, (stage.name, stage.repeats)):
                versions += operations.reuse.list_reusable_versions(pipeline, name)
    return list(dict.fromkeys(versions))


def check_operations(operations: Operations, plan: Plan) -> list[str]:
    problems = []
    # Releases before version 4 have null for a non-finite parameter.
    encodings = map(msgspec.json.encode, (spell_non_finite_floats(plan.pipeline), plan.pipeline))
    if operations.pipelines[:1] not in ([msgspec.json.decode(item, type=PipelineSpec)] for item in encodings):
        problems.append("the first pipeline is not the plan's")
    versions = [pipeline.version for pipeline in operations.pipelines]
    updates = [entry.pipeline_version for entry in operations.audit_log if entry.pipeline_version]
    if versions != (expected := list(dict.fromkeys([plan.pipeline.version, *updates]))):
        problems.append(f"the pipeline versions are {versions}; the plan and the audit log give {expected}")
    job_counts = dict(enumerate(plan.graph.job_counts))
    for index, entry in enumerate(operations.audit_log):
        job_sets = [(block, BitMap.deserialize(jobs)) for block, jobs in entry.jobs + entry.unaffected_jobs]
        job_count = sum(jobs.range_cardinality(0, job_counts.get(block, 0)) for block, jobs in job_sets)
        if job_count != (expected_count := entry.job_count + entry.unaffected_job_count):
            problems.append(
                f"audit_log[{index}] has {expected_count} jobs, of which the plan has {job_count}"
            )
    return problems


def _build_entry(record: AuditRecord, effect: ActionEffect) -> LogEntry:
    entry = describe_record(record, effect)
    return LogEntry(
        time=entry.time,
        site=entry.site,
        operator=entry.operator,
        action=entry.action,
        reason=redact_credentials(entry.reason),  # Clients of 1ef9322 and earlier did not.
        target_site=entry.details.get("site"),
        pipeline_version=entry.details.get("version"),
        max_excluded_fraction=entry.details.get("max_excluded_fraction"),
        stage=entry.details.get("stage"),
        job_count=entry.details.get("job_count", 0),
        jobs=_encode_jobs(effect.jobs),
        unconfirmed_job_count=effect.unconfirmed_job_count,
        unaffected_job_count=entry.details.get("unaffected_job_count", 0),
        unaffected_jobs=_encode_jobs(effect.unaffected_jobs),
    )


def _encode_jobs(jobs: Mapping[int, BitMap]) -> list[tuple[int, bytes]]:
    return [(block, serialize_jobs(jobs[block])) for block in jobs if jobs[block]]
