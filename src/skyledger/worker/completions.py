"""Collects the finished jobs of one block, and turns them into packs and reports."""

import hashlib
from collections import defaultdict
from itertools import chain
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.columns import build_binary_array, convert_to_arrow
from skyledger.formats.rows import Outcomes, Provenance, build_completion
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.software import SYNTHETIC_DIGEST, RecordDetail, SoftwareUse
from skyledger.protocol.work import Completion, Failure, LeasedExclusion
from skyledger.software.records import Record
from skyledger.system.buffers import Contents
from skyledger.worker.leases import LeaseState, encode_jobs
from skyledger.worker.record_uploads import describe_record_file
from skyledger.worker.results import ByteColumn, LeafSummary, Results
from skyledger.worker.schemas import convert_results, declare_schemas

_ROW_OVERHEAD_BYTES = 256  # So that jobs with empty outputs also count towards the limits in bytes.


class TimedResults(NamedTuple):
    results: Results
    job_seconds: float
    finished_at: float  # Unix seconds.


class FailedJobs(NamedTuple):
    failure: Failure
    log: bytes  # The contents of `failure.log`.
    lease: LeaseState
    indexes: IntArray

    @property
    def byte_count(self) -> int:
        return len(self.failure.message) + len(self.log)


class CompletionBuffer:
    """Results of one block, epoch, set of input manifests, version and record. Skips failed rows."""

    def __init__(self, stage_name: str, record: Record | None, record_detail: RecordDetail) -> None:
        self.stage_name = stage_name
        self.record = record
        self.record_detail = record_detail
        self.row_count = 0
        self.byte_count = 0
        self.slot_seconds = 0.0
        self._parts: defaultdict[LeaseState, list[TimedResults]] = defaultdict(list)

    def add_results(self, lease: LeaseState, results: Results, job_seconds: float, finished_at: float) -> int:
        """Return the number of bytes added."""
        row_count = len(results.indexes)
        byte_count = row_count * _ROW_OVERHEAD_BYTES + sum(
            [len(data) for data, _ in results.outputs.values()]
        )
        for leaf in results.leaves.values():
            byte_count += sum(len(summary.position_sample or b"") for summary in leaf.table_summaries)
        self._parts[lease].append(TimedResults(results, job_seconds, finished_at))
        self.row_count += row_count
        self.byte_count += byte_count
        self.slot_seconds += job_seconds * (row_count - len(results.failures))
        return byte_count

    def list_jobs(self) -> list[tuple[LeaseState, IntArray]]:
        """Return each lease with the indexes of its jobs that have an outcome."""
        return [
            (lease, np.concatenate([_select_outcomes(part.results) for part in parts]))
            for lease, parts in self._parts.items()
        ]

    def list_leased_exclusions(self) -> tuple[LeasedExclusion, ...]:
        """Return the jobs that the leader has told this worker to exclude."""
        return tuple(
            LeasedExclusion(
                tuple(lease.jobs[part.results.indexes].tolist()), reason, lease.grant.is_policy_exclusion
            )
            for lease, parts in self._parts.items()
            if (reason := lease.grant.exclusion_reason) is not None
            for part in parts
        )

    def convert_leaves(self, schema: CatalogSchema | None) -> list[tuple[LeaseState, TimedResults]]:
        """Return the results to report again after the registry has refused their catalog schemas."""
        return [
            (lease, part._replace(results=convert_results(lease, part.results, schema)))
            for lease, parts in self._parts.items()
            for part in parts
        ]

    def build_completion(
        self,
        campaign: str,
        site: str,
        worker: str,
        ring_position: int | None,
        *,
        is_schema_final: bool = False,
    ) -> tuple[Completion, list[tuple[FileRef, Contents]]]:
        lease = next(iter(self._parts))
        completion, packs = build_completion(
            self._merge_outcomes(),
            campaign=campaign,
            block=lease.grant.block,
            epoch=lease.grant.epoch,
            inputs_digest=lease.inputs_digest,
            slot_seconds=self.slot_seconds,
            worker=worker,
            pipeline=lease.pipeline,
            stage=lease.stage,
            ring_position=ring_position,
            environment_digest=self._get_environment_digest(lease),
        )
        if record := self.record:
            file = describe_record_file(campaign, record)
            use = SoftwareUse(
                site, self.stage_name, None, lease.pipeline.version, record.digest, file, worker
            )
            completion = replace(completion, software=(use,))
        if lease.stage.has_catalog and CATALOG_OUTPUT in lease.stage_spec.publish:
            parts = [part.results for part in chain.from_iterable(self._parts.values())]
            completion = declare_schemas(completion, parts, with_candidate=not is_schema_final)
        return completion, packs

    def _get_environment_digest(self, lease: LeaseState) -> str:
        if self.record:
            return self.record.digest
        has_run = lease.grant.exclusion_reason is None
        return SYNTHETIC_DIGEST if has_run and lease.stage_spec.is_builtin else ""

    def _merge_outcomes(self) -> Outcomes:
        parts = list(chain.from_iterable(self._parts.values()))
        columns = self._gather_lease_columns()
        row_counts = [len(part.results.indexes) for part in parts]
        columns["finished_at"] = np.repeat([part.finished_at for part in parts], row_counts)
        durations_s = [part.results.duration_s or part.job_seconds for part in parts]
        columns["duration_s"] = np.repeat(durations_s, row_counts)
        columns["peak_memory_mib"] = np.repeat([part.results.peak_memory_mib for part in parts], row_counts)
        merged = _concatenate_results([part.results for part in parts], columns["job"])
        lease = next(iter(self._parts))
        if lease.stage.has_catalog or lease.stage_spec.tables:
            leaves = [merged.leaves.get(row, LeafSummary()) for row in range(self.row_count)]
            names = ("catalog_row_count", "catalog_schema_id", "dropped_row_count")
            columns.update(zip(names, np.array([leaf[: len(names)] for leaf in leaves]).T, strict=True))
            columns["table_summaries"] = np.fromiter((leaf.table_summaries for leaf in leaves), object)
            if no_leaves := ((0, 0),) * len(lease.stage_spec.tables):
                columns["table_leaves"] = np.array([leaf.table_leaves or no_leaves for leaf in leaves])

        rows = np.delete(np.arange(self.row_count), list(merged.failures))
        # A speculative copy may have run on the same worker as the original.
        jobs, first_indexes = np.unique(columns.pop("job")[rows], return_index=True)
        rows = rows[first_indexes]
        columns = {name: column[rows] for name, column in columns.items()}
        attempts = {
            name: columns.pop(name) for name in ("attempt", "finished_at", "duration_s", "peak_memory_mib")
        }
        external_inputs = columns.pop("external_inputs", None)
        provenance = Provenance(**columns)
        outputs = {name: _select_values(column, rows) for name, column in merged.outputs.items()}
        excluded = np.flatnonzero(np.isin(rows, list(merged.exclusions)))
        exclusions = {jobs.item(index): merged.exclusions[rows.item(index)] for index in excluded}
        return Outcomes(
            jobs, provenance, outputs, exclusions=exclusions, external_inputs=external_inputs, **attempts
        )

    def _gather_lease_columns(self) -> dict[str, NDArray[Any]]:
        pieces = defaultdict(list)
        for lease, parts in self._parts.items():
            indexes = np.concatenate([part.results.indexes for part in parts])
            pieces["attempt"].append(np.full(len(indexes), lease.grant.attempt))
            for name, column in {"job": lease.jobs, **lease.provenance}.items():
                pieces[name].append(column[indexes])
        return {name: np.concatenate(columns) for name, columns in pieces.items()}


def build_failures(
    campaign: str, worker: str, lease: LeaseState, results: Results, job_seconds: float
) -> list[FailedJobs]:
    """Return one item for each distinct message."""
    grant, log = lease.grant, results.log.encode()
    digest = hashlib.sha256(log).digest()
    log_file = FileRef(campaign, grant.block, grant.epoch, FileKind.INTERMEDIATE, digest, len(log))
    rows_by_message = defaultdict(list)
    for row, message in results.failures.items():
        rows_by_message[message].append(row)
    failures = []
    for message, rows in rows_by_message.items():
        indexes = np.sort(results.indexes[rows])
        failure = Failure(
            campaign=campaign,
            block=lease.grant.block,
            epoch=lease.grant.epoch,
            jobs=encode_jobs(lease.jobs[indexes]),
            attempt=lease.grant.attempt,
            slot_seconds=job_seconds * len(rows),
            message=message,
            job_labels=[_format_label(lease, index) for index in indexes],
            worker=worker,
            pipeline_version=lease.pipeline.version,
            log=log_file if log else None,
        )
        failures.append(FailedJobs(failure, log, lease, indexes))
    return failures


def _format_label(lease: LeaseState, index: int) -> str:
    words: list[object] = [] if lease.pipeline.is_shorthand else [lease.stage.name]
    for name in lease.stage.dimension.key_columns:
        value = lease.provenance[name].item(index)
        words += [name.removesuffix("_id"), lease.detector_labels[value] if name == "detector" else value]
    return " ".join(map(str, words))


def _select_outcomes(results: Results) -> IntArray:
    return np.delete(results.indexes, list(results.failures)) if results.failures else results.indexes


def _concatenate_results(parts: list[Results], indexes: IntArray) -> Results:
    merged = Results(indexes)
    for name in parts[0].outputs:
        pieces = [part.outputs[name].data for part in parts]
        data = pieces[0] if len(pieces) == 1 else b"".join(pieces)
        merged.outputs[name] = ByteColumn(data, b"".join([part.outputs[name].sizes for part in parts]))
    start = 0
    for part in parts:
        if part.failures or part.exclusions or part.leaves:
            merged.failures.update((start + row, message) for row, message in part.failures.items())
            merged.exclusions.update((start + row, reason) for row, reason in part.exclusions.items())
            merged.leaves.update((start + row, leaf) for row, leaf in part.leaves.items())
        start += len(part.indexes)
    return merged


def _select_values(column: ByteColumn, rows: IntArray) -> pa.LargeBinaryArray:
    values = build_binary_array(column.data, np.append(0, np.frombuffer(column.sizes, np.int64).cumsum()))
    return values if np.array_equal(rows, np.arange(len(values))) else values.take(convert_to_arrow(rows))
