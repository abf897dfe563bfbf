"""Reads back and checks all files of one shard, off the event loop and in bounded memory."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from itertools import pairwise

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import decode_table
from skyledger.formats.catalog_schema import widen_table
from skyledger.formats.manifest import Manifest
from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.release import AuditResult, ShardAudit
from skyledger.release import layout
from skyledger.release.accepted import BATCH_BYTES
from skyledger.release.archives import ArchivePart, split_archives
from skyledger.release.collection.model import CollectionSettings
from skyledger.release.layout import PublishedOutput
from skyledger.release.leaf_index import list_leaves
from skyledger.release.sources import ReleaseSource
from skyledger.release.verification.comparison import PARSE_ERRORS, check_value
from skyledger.release.verification.leaves import check_leaf
from skyledger.release.verification.manifests import ManifestAuditor
from skyledger.specs.stages import Stage
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import process_items
from skyledger.system.disk import Buffer

MAX_SHARD_PROBLEMS = 20
MAX_CONCURRENT_READS = 3


async def verify_shard(source: ReleaseSource, expander: PlanExpander, audit: ShardAudit) -> AuditResult:
    """Raises `RpcError` if a file is unreachable. A file that no store has is one of the problems."""
    return await _ShardAuditor(source, expander, audit).check_files()


class _ShardAuditor:
    def __init__(self, source: ReleaseSource, expander: PlanExpander, audit: ShardAudit) -> None:
        self._source = source
        self._expander = expander
        self._audit = audit
        self._graph = expander.plan.graph
        self._settings = msgspec.json.decode(audit.collection_settings, type=CollectionSettings)
        self._schemas = {name: pq.read_schema(pa.BufferReader(file)) for name, file in audit.schemas.items()}
        self._result = AuditResult()
        self._result_lock = asyncio.Lock()
        self._manifests = ManifestAuditor(expander, audit, self._result)

    async def check_files(self) -> AuditResult:
        shard, result = self._audit.shard, self._result
        with self._record_problem(self._format_manifest_path(shard)):
            # First, because one pass over the shard also expands all its image blocks.
            await asyncio.to_thread(self._expander.expand_shard, shard)
        for blocks in self._graph.stage_blocks.values():
            if not result.problems:
                selected = [block for block in self._audit.blocks if block in blocks]
                await process_items(self._check_block, selected, MAX_CONCURRENT_READS)
        result.problems = sorted(result.problems)[:MAX_SHARD_PROBLEMS]
        return result

    def _format_manifest_path(self, block: int) -> str:
        return layout.format_manifest_path(block, self._graph.get_stage(block))

    @contextlib.contextmanager
    def _record_problem(self, path: str) -> Iterator[None]:
        try:
            yield
        except PARSE_ERRORS as error:
            if isinstance(error, RpcError) and error.code in RETRYABLE_CODES:
                raise
            cause = f"it lacks {error}" if isinstance(error, KeyError) else error  # Such as a column.
            self._result.problems.append(f"{path}: {cause}")

    async def _run_check(self, check: Callable[..., None], *arguments: object) -> None:
        """Checks update the result, so only one thread runs at a time."""
        async with self._result_lock:
            await asyncio.to_thread(check, *arguments)

    async def _read_manifest(self, block: int) -> Manifest:
        contents = await self._source.read_manifest(block)
        self._result.read_bytes += len(contents)
        return await asyncio.to_thread(Manifest, contents)

    async def _check_block(self, block: int) -> None:
        with self._record_problem(self._format_manifest_path(block)):
            if not self._audit.blocks[block].is_counted:  # An exposure's images are in a dozen shards.
                table = await self._source.read_columns(block, self._manifests.list_digest_columns(block))
                self._result.read_bytes += table.nbytes
                await self._run_check(self._manifests.add_digests, block, table)
                return
            manifest, stage = await self._read_manifest(block), self._graph.get_stage(block)
            await self._run_check(self._manifests.check_manifest, block, manifest)
            if self._settings.has_published_outputs(stage):
                await self._check_outputs(block, stage, manifest)

    async def _check_outputs(self, block: int, stage: Stage, manifest: Manifest) -> None:
        # The manifest's row counts of the leaves that are still unread, by table and then by patch or job.
        row_counts: dict[str, dict[int, int]] = {}
        for name in self._settings.list_stage_tables(stage):
            leaves, jobs = list_leaves(manifest, name)
            self._result.leaves.append((name, leaves.tobytes()))
            keys = jobs if name in self._settings.flat_tables else leaves["patch"]
            row_counts[name] = dict(zip(keys.tolist(), leaves["row_count"].tolist(), strict=True))
        outputs = layout.list_published_outputs(manifest, stage, self._settings)
        batches = split_batches(outputs, BATCH_BYTES, lambda output: output.size)

        async def check_batch(batch: list[PublishedOutput]) -> None:
            values = await self._source.read_outputs(block, batch)
            await self._run_check(self._check_values, batch, values, row_counts)

        await process_items(check_batch, batches, MAX_CONCURRENT_READS)
        for part in split_archives(manifest, stage, self._settings):
            contents = await self._source.read_archive_part(block, part)
            self._result.read_bytes += len(contents)
            if part.name in row_counts:
                await self._run_check(self._check_flat_leaves, part, contents, row_counts[part.name])
        for name, counts in row_counts.items():
            noun = "job" if name in self._settings.flat_tables else "patch"
            for key, row_count in counts.items():
                check_value(f"{name}_row_count of {noun} {key}, which has no leaf,", row_count, 0)

    def _check_values(
        self, outputs: list[PublishedOutput], values: list[Buffer], row_counts: dict[str, dict[int, int]]
    ) -> None:
        for output, contents in zip(outputs, values, strict=True):
            self._result.read_bytes += len(contents)
            name, patch = output.name, output.patch
            if patch is not None:
                expected_row_count = row_counts[name].pop(patch)
                with self._record_problem(output.path):
                    row_count = check_leaf(contents, patch, name, self._schemas[name], self._settings)
                    check_value("row count", row_count, expected_row_count)

    def _check_flat_leaves(self, part: ArchivePart, contents: Buffer, row_counts: dict[int, int]) -> None:
        for job, (start, stop) in zip(part.jobs.tolist(), pairwise(part.offsets.tolist()), strict=True):
            if start < stop:
                with self._record_problem(f"job {job} in {part.path}"):
                    expected_row_count, rows = row_counts.pop(job), decode_table(contents[start:stop])
                    widen_table(rows, self._schemas[part.name])
                    check_value("row count", rows.num_rows, expected_row_count)
