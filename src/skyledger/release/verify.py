"""Offline verification of an exported release.

Each step trusts only what the previous ones established: the files match SHA256SUMS; the plan, manifests
and documents match the root digest; the manifests match the plan; every other file matches the manifests.
"""

import functools
import hashlib
import multiprocessing
import os
import re
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.plan.plan import Plan, decode_plan
from skyledger.release import hats, layout
from skyledger.release.audit import PARSE_ERRORS, AuditContext, AuditResult, audit_shards
from skyledger.release.checksums import compare_checksums, hash_files, list_files, read_checksums
from skyledger.release.layout import ReleaseSummary
from skyledger.release.ownership import Ownership, check_history
from skyledger.store.concurrency import split_batches
from skyledger.system.errors import InputError

DocumentT = TypeVar("DocumentT")

_MIN_BYTES_PER_PROCESS = 32 << 20  # Verifying less takes less time than starting a process.
_AUDIT_TASKS_PER_PROCESS = 4


class VerificationReport(msgspec.Struct, frozen=True):
    problems: list[str]  # Empty if the release is intact.
    summary: ReleaseSummary | None  # None unless it is intact.


class _VerificationError(Exception):
    """Its arguments are the problems that one step found."""


def verify_release(
    directory: Path, *, root_digest: str | None = None, process_count: int | None = None
) -> VerificationReport:
    """Verify an export. Only a `root_digest` from a trusted source detects a consistently rewritten one."""
    if not directory.is_dir():
        raise InputError(f"release directory {directory} is not a directory")
    if root_digest is not None and not re.fullmatch("[0-9a-fA-F]{64}", root_digest):
        raise InputError(f"root digest {root_digest!r} is not 64 hexadecimal digits")
    try:
        summary = _read_summary(directory, root_digest)
        sizes = list_files(directory)
        sizes.pop(layout.CHECKSUMS_PATH, None)
        process_count = process_count or min(
            _count_cores(), 1 + sum(sizes.values()) // _MIN_BYTES_PER_PROCESS
        )
        with _create_executor(process_count) as executor:
            checksums = hash_files(directory, sizes, executor)
            _raise_problems(compare_checksums(checksums, read_checksums(directory), layout.CHECKSUMS_PATH))
            _check_root_digest(checksums, summary)
            plan = decode_plan((directory / layout.PLAN_PATH).read_bytes())
            context = _build_audit_context(directory, plan, summary, checksums)
            audit = _audit_manifests(context, plan, executor, process_count * _AUDIT_TASKS_PER_PROCESS)
        _raise_problems(_check_derived_files(plan, summary, checksums, audit))
    except _VerificationError as error:
        return VerificationReport(list(error.args), None)
    except PARSE_ERRORS as error:
        return VerificationReport([str(error)], None)
    return VerificationReport([], summary)


def _raise_problems(problems: list[str]) -> None:
    if problems:
        raise _VerificationError(*problems)


def _count_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _create_executor(process_count: int) -> Executor:
    if process_count == 1:
        return ThreadPoolExecutor(1)
    # Forking is unsafe once the caller or pyarrow has started threads.
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))


def _read_document(directory: Path, path: str, document_type: type[DocumentT]) -> DocumentT:
    try:
        return msgspec.json.decode((directory / path).read_bytes(), type=document_type)
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise _VerificationError(f"{path}: {error}") from error


def _read_summary(directory: Path, root_digest: str | None) -> ReleaseSummary:
    summary = _read_document(directory, layout.SUMMARY_PATH, ReleaseSummary)
    expected = msgspec.structs.replace(
        summary,
        format=layout.FORMAT,
        root_digest=summary.root_digest if root_digest is None else root_digest.lower(),
    )
    _raise_problems(_compare_summaries(summary, expected))
    return summary


def _compare_summaries(actual: ReleaseSummary, expected: ReleaseSummary) -> list[str]:
    return [
        f"{layout.SUMMARY_PATH}: {name} is {getattr(actual, name)!r}; expected {value!r}"
        for name, value in msgspec.structs.asdict(expected).items()
        if getattr(actual, name) != value
    ]


def _check_root_digest(checksums: dict[str, bytes], summary: ReleaseSummary) -> None:
    root_digest = layout.compute_root_digest(checksums).hex()
    if root_digest != summary.root_digest:
        raise _VerificationError(
            f"the plan, manifests and metadata files have root digest {root_digest}; "
            f"{layout.SUMMARY_PATH} has {summary.root_digest}"
        )


def _list_manifest_paths(plan: Plan) -> list[str]:
    graph = plan.graph
    return [
        layout.format_manifest_path(block, graph.is_patch_block(block)) for block in range(graph.block_count)
    ]


def _build_audit_context(
    directory: Path, plan: Plan, summary: ReleaseSummary, checksums: dict[str, bytes]
) -> AuditContext:
    ownership = _read_document(directory, layout.OWNERSHIP_PATH, Ownership)
    paths = _list_manifest_paths(plan)
    _raise_problems(
        [f"{layout.OWNERSHIP_PATH}: {problem}" for problem in check_history(ownership, len(paths))]
        + [f"{path}: named by the plan, but missing" for path in paths if path not in checksums]
    )
    manifest_digests = [checksums[path] for path in paths]
    return AuditContext(
        directory, summary.campaign, checksums[layout.PLAN_PATH], manifest_digests, ownership.accepted
    )


def _audit_manifests(context: AuditContext, plan: Plan, executor: Executor, task_count: int) -> AuditResult:
    graph = plan.graph
    costs = [
        sum(graph.job_counts[block] for block in graph.inputs[shard]) for shard in range(graph.shard_count)
    ]
    batches = split_batches(range(graph.shard_count), sum(costs) // task_count, costs.__getitem__)
    audit = AuditResult()
    # An independent recount: an error in the plan's expansion would affect workers and audit alike.
    is_found = np.zeros(plan.exposure_count * plan.camera.detector_count, np.bool_)
    image_job_count = 0
    for result, image_keys in executor.map(functools.partial(audit_shards, context), batches):
        audit.add_result(result)
        is_found[image_keys] = True
        image_job_count += len(image_keys)
    _raise_problems(audit.problems)
    if image_job_count != len(is_found) or not is_found.all():
        raise _VerificationError(
            f"the manifests have {image_job_count} image jobs, {np.count_nonzero(is_found)} distinct; "
            f"expected {plan.exposure_count} exposures x {plan.camera.detector_count} detectors"
        )
    return audit


def _check_derived_files(
    plan: Plan, summary: ReleaseSummary, checksums: dict[str, bytes], audit: AuditResult
) -> list[str]:
    """Compare the files with those that an export of the audited manifests would contain."""
    expected_summary = msgspec.structs.replace(
        summary,
        plan_digest=checksums[layout.PLAN_PATH].hex(),
        exposure_count=plan.exposure_count,
        image_job_count=plan.graph.image_job_count,
        patch_job_count=plan.graph.patch_job_count,
        excluded_job_count=audit.excluded_job_count,
        output_row_count=audit.output_row_count,
        catalog_row_count=audit.catalog_row_count,
    )
    contents = {
        layout.SUMMARY_PATH: layout.encode_json(summary),
        layout.EXCLUSIONS_PATH: b"".join(lines for _, lines in sorted(audit.exclusion_lines.items())),
    }
    audited_paths = [layout.PLAN_PATH, layout.OWNERSHIP_PATH, *_list_manifest_paths(plan)]
    if CATALOG_OUTPUT in plan.pipeline.patch.publish:
        audited_paths.append(hats.SCHEMA_PATH)
        contents |= hats.encode_index_files(
            summary.campaign, plan.patch_order, audit.leaf_patches, audit.catalog_row_count
        )
    expected = {
        **{path: checksums[path] for path in audited_paths},
        **{path: hashlib.sha256(data).digest() for path, data in contents.items()},
        **audit.published_checksums,
    }
    return _compare_summaries(summary, expected_summary) + compare_checksums(
        checksums, expected, "the provenance"
    )
