"""Offline verification of an exported release.

Each step trusts only what the previous ones established: the files match SHA256SUMS; the plan, manifests
and documents match the root digest; the manifests match the plan; the outputs match the manifests;
every other file derives from those.
"""

import asyncio
import functools
import hashlib
import multiprocessing
from collections.abc import Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from skyledger.formats.manifest import Manifest
from skyledger.formats.software import format_record_path
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import decode_plan
from skyledger.protocol.release import AuditResult, ShardAudit
from skyledger.release import hats, layout
from skyledger.release.checksums import compare_checksums, hash_files, list_files, read_checksums
from skyledger.release.collection.deriving import METADATA_NAME, STATISTICS_NAME, build_metadata
from skyledger.release.collection.directory import (
    DerivationResult,
    DerivationTask,
    finish_derivation,
    list_derivation_tasks,
    run_derivation_task,
)
from skyledger.release.collection.model import Collection, Table
from skyledger.release.collection.parquet import describes_footers, has_other_writer, is_other_encoding
from skyledger.release.collection.statistics import swap_nan_bounds
from skyledger.release.exclusions import ExclusionEncoder
from skyledger.release.external_inputs import find_exported_conflict
from skyledger.release.layout import ReleaseSummary
from skyledger.release.partitioned_index import TemporaryFileError
from skyledger.release.sources import DirectorySource
from skyledger.release.verification.comparison import (
    PARSE_ERRORS,
    VerificationError,
    check_value,
    raise_problems,
)
from skyledger.release.verification.release import (
    ReleaseAuditor,
    VerificationReport,
    check_root_digest,
    decode_document,
    parse_root_digest,
)
from skyledger.release.verification.shard import verify_shard
from skyledger.release.verification.software import compare_software
from skyledger.store.concurrency import split_batches
from skyledger.system.errors import InputError
from skyledger.system.process import count_cores

_MIN_BYTES_PER_PROCESS = 32 << 20  # Verifying less takes less time than starting a process.
_AUDIT_TASKS_PER_PROCESS = 4


def verify_release(
    directory: Path, *, root_digest: str | None = None, process_count: int | None = None
) -> VerificationReport:
    """Verify an export. Only a `root_digest` from a trusted source detects a consistently rewritten one."""
    if not directory.is_dir():
        raise InputError(f"release directory {directory} is not a directory")
    root_digest = parse_root_digest(root_digest)
    try:
        summary = _read_summary(directory)
        sizes = list_files(directory)
        sizes.pop(layout.CHECKSUMS_PATH, None)
        process_count = process_count or min(count_cores(), 1 + sum(sizes.values()) // _MIN_BYTES_PER_PROCESS)
        with _create_executor(process_count) as executor:
            checksums = hash_files(directory, sizes, executor)
            raise_problems(compare_checksums(checksums, read_checksums(directory), layout.CHECKSUMS_PATH))
            check_root_digest(checksums, summary, root_digest)
            _audit_files(directory, summary, checksums, executor, process_count)
    except VerificationError as error:
        return VerificationReport(list(error.args), None)
    except TemporaryFileError:
        raise  # The export is neither intact nor damaged.
    except PARSE_ERRORS as error:
        return VerificationReport([str(error)], None)
    return VerificationReport([], summary)


def _create_executor(process_count: int) -> Executor:
    if process_count == 1:
        return ThreadPoolExecutor(1)
    # Forking is unsafe once the caller or pyarrow has started threads.
    return ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"))


def _read_summary(directory: Path) -> ReleaseSummary:
    contents = (directory / layout.SUMMARY_PATH).read_bytes()
    summary = decode_document(layout.SUMMARY_PATH, contents, ReleaseSummary)
    if summary.format not in (formats := [*layout.FORMATS.values(), *layout.CANDIDATE_FORMATS.values()]):
        raise VerificationError(
            f"{layout.SUMMARY_PATH}: format is {summary.format!r}; expected one of {formats}"
        )
    return summary


def _audit_files(
    directory: Path,
    summary: ReleaseSummary,
    checksums: dict[str, bytes],
    executor: Executor,
    process_count: int,
) -> None:
    """Audit the manifests, and compare the files with those that an export of them would contain."""
    documents = {
        path: (directory / path).read_bytes()
        for path in checksums
        if layout.is_document_path(path, summary.format)
    }
    plan = decode_plan(documents[layout.PLAN_PATH])
    auditor, graph = ReleaseAuditor(summary, plan, checksums, documents), plan.graph
    expected = {
        path: digest for path, digest in checksums.items() if layout.is_root_path(path, summary.format)
    }
    audits = [auditor.describe_shard(shard) for shard in auditor.shards]
    costs = {audit.shard: sum(graph.job_counts[block] for block in audit.blocks) for audit in audits}
    collection, task_count = auditor.collection, process_count * _AUDIT_TASKS_PER_PROCESS
    batches = split_batches(audits, sum(costs.values()) // task_count, lambda audit: costs[audit.shard])
    archive_sizes: dict[str, int] = {}
    for results, output_checksums, sizes in executor.map(
        functools.partial(_verify_shards, directory, collection), batches
    ):
        expected |= output_checksums
        archive_sizes |= sizes
        for result in results:
            auditor.add_result(result)
    auditor.check_totals()
    uses = auditor.check_software_uses()
    records = {format_record_path(use.digest): use.record.digest for use in uses if use.record}
    raise_problems(
        compare_checksums(
            {path: checksums[path] for path in records.keys() & checksums}, records, "the provenance"
        )
    )
    expected |= records
    with compare_software(auditor.operations) as comparison:
        for use in uses:
            comparison.add_use(
                use, (directory / format_record_path(use.digest)).read_bytes() if use.record else None
            )
    paths = {block: directory / path for block, path in auditor.manifest_paths.items()}
    pipelines = auditor.operations.pipelines
    if conflict := find_exported_conflict(directory / layout.PLAN_PATH, paths, pipelines, executor):
        raise VerificationError(conflict)
    for table in collection.tables.values():
        archive_sizes |= table.list_archive_sizes()
    for path, size in archive_sizes.items():  # The audit has hashed each output in it.
        check_value(f"the size of {path}", (directory / path).stat().st_size, size)
        expected[path] = checksums[path]
    tasks = list_derivation_tasks(collection, process_count)
    derivations = executor.map(functools.partial(_derive_files, directory, collection), tasks)
    expected |= finish_derivation(
        collection,
        functools.partial(_select_encoding, directory),
        derivations,
        functools.partial(_select_metadata, directory),
    )
    expected[layout.SUMMARY_PATH] = hashlib.sha256(layout.encode_json(summary)).digest()
    encoder = ExclusionEncoder(auditor.operations, plan.graph, summary.version, plan.camera)
    expected[layout.EXCLUSIONS_PATH] = _hash_exclusions(directory, graph, auditor, encoder)
    raise_problems(compare_checksums(checksums, expected, "the provenance"))


def _derive_files(directory: Path, collection: Collection, task: DerivationTask) -> DerivationResult:
    select_encoding = functools.partial(_select_encoding, directory)
    return asyncio.run(run_derivation_task(directory, collection, select_encoding, task))


def _select_encoding(directory: Path, path: str, expected: bytes) -> bytes:
    """Return the export's file if it differs from `expected` only by the build of pyarrow that wrote it."""
    actual = (directory / path).read_bytes()
    if actual == expected or is_other_encoding(actual, expected):
        return actual
    is_statistics = path.endswith(f"/{STATISTICS_NAME}")
    return actual if is_statistics and is_other_encoding(actual, swap_nan_bounds(expected)) else expected


def _select_metadata(directory: Path, table: Table, footers: Sequence[tuple[str, bytes]]) -> bytes | None:
    """A build omits _metadata if it stores a type, such as a time of day, otherwise than the workers did."""
    table_directory = directory / hats.format_table_directory(table.name)
    if has_other_writer((table_directory / STATISTICS_NAME).read_bytes()):
        if not (path := table_directory / METADATA_NAME).exists():
            return None
        if describes_footers(actual := path.read_bytes(), footers):
            return actual
    return build_metadata(table, footers)


def _verify_shards(
    directory: Path, collection: Collection, audits: list[ShardAudit]
) -> tuple[list[AuditResult], dict[str, bytes], dict[str, int]]:
    """Return the results, and what the manifests give as the outputs' digests and the archives' sizes."""
    expander = PlanExpander(decode_plan((directory / layout.PLAN_PATH).read_bytes()))
    source = DirectorySource(directory, expander.plan.graph, collection)
    with asyncio.Runner() as runner:
        results = [runner.run(verify_shard(source, expander, audit)) for audit in audits]
    return results, source.expected_checksums, source.archive_sizes


def _hash_exclusions(
    directory: Path, graph: BlockGraph, auditor: ReleaseAuditor, encoder: ExclusionEncoder
) -> bytes:
    exclusions_hash = hashlib.sha256()
    for block in sorted(auditor.total.blocks_with_exclusions):
        stage = graph.get_stage(block)
        manifest = Manifest((directory / layout.format_manifest_path(block, stage)).read_bytes())
        exclusions_hash.update(encoder.encode_lines(manifest, stage))
    return exclusions_hash.digest()
