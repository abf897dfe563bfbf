"""Reads back and checks all files of one shard, off the event loop and in bounded memory."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from itertools import groupby, pairwise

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
from skyledger.release.verification.leaves import LeafPositions, check_leaf, check_positions
from skyledger.release.verification.manifests import ManifestAuditor, list_digest_columns
from skyledger.specs.stages import Dimension, Stage
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import gather_results, process_items
from skyledger.system.disk import Buffer

MAX_SHARD_PROBLEMS = 20
POSITION_BATCH_ROWS = 16_384
MAX_CONCURRENT_BLOCKS = 32  # Each holds its manifest in memory.
MAX_CONCURRENT_COLUMN_READS = 64
MAX_CONCURRENT_READS = 8  # Of published outputs, up to BATCH_BYTES each.


async def verify_shard(
    source: ReleaseSource, expander: PlanExpander, audit: ShardAudit, check_lock: asyncio.Lock | None = None
) -> AuditResult:
    """Raises `RpcError` if a file is unreachable. A file that no store has is one of the problems.

    Concurrent calls should share `check_lock`, because threads that compete for the GIL waste CPU time.
    """
    return await _ShardAuditor(source, expander, audit, check_lock or asyncio.Lock()).check_files()


class _SkippedError(Exception):
    """A check depends on a step that has failed, and that step reports the cause."""


class _Step:
    def __init__(self) -> None:
        self._ended = asyncio.Event()
        self._has_succeeded = False

    @contextlib.contextmanager
    def run_step(self) -> Iterator[None]:
        try:
            yield
            self._has_succeeded = True
        finally:
            self._ended.set()

    async def wait_for_success(self) -> None:
        await self._ended.wait()
        if not self._has_succeeded:
            raise _SkippedError


class _ShardAuditor:
    def __init__(
        self, source: ReleaseSource, expander: PlanExpander, audit: ShardAudit, check_lock: asyncio.Lock
    ) -> None:
        self._source = source
        self._expander = expander
        self._audit = audit
        self._graph = expander.plan.graph
        self._settings = msgspec.json.decode(audit.collection_settings, type=CollectionSettings)
        self._schemas = {name: pq.read_schema(pa.BufferReader(file)) for name, file in audit.schemas.items()}
        self._result = AuditResult()
        self._check_lock = check_lock
        self._manifests = ManifestAuditor(expander, audit, self._result)
        self._expanded = _Step()
        self._digests_added = {block: _Step() for block in audit.blocks}
        self._output_slots = asyncio.Semaphore(MAX_CONCURRENT_READS)

    async def check_files(self) -> AuditResult:
        """All stages read at once, because each read may take a round trip to another site."""
        # In the order of the stages, so that a block that waits for its inputs holds no slot that they need.
        blocks = sorted(self._audit.blocks, key=lambda block: self._graph.get_stage(block).index)
        counted_blocks = [block for block in blocks if self._audit.blocks[block].is_counted]
        input_blocks = [block for block in blocks if not self._audit.blocks[block].is_counted]
        await gather_results(
            [
                process_items(self._read_digests, input_blocks, MAX_CONCURRENT_COLUMN_READS),
                process_items(self._check_block, counted_blocks, MAX_CONCURRENT_BLOCKS),
                self._expand_blocks(counted_blocks),
            ]
        )
        self._result.problems = sorted(self._result.problems)[:MAX_SHARD_PROBLEMS]
        return self._result

    async def _expand_blocks(self, blocks: list[int]) -> None:
        with self._record_problem(self._format_manifest_path(self._audit.shard)), self._expanded.run_step():
            # First, because one pass over the shard also expands all its image blocks.
            await self._run_check(self._expander.expand_shard, self._audit.shard)
            for stage, stage_blocks in groupby(blocks, self._graph.get_stage):
                if stage.dimension is Dimension.EXPOSURE:
                    await self._run_check(self._manifests.expand_exposure_blocks, list(stage_blocks))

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

    async def _run_check(self, check: Callable[..., object], *arguments: object) -> None:
        """Checks update the result, so only one thread runs at a time."""
        async with self._check_lock:
            await asyncio.to_thread(check, *arguments)

    async def _read_manifest(self, block: int) -> Manifest:
        contents = await self._source.read_manifest(block)
        self._result.read_bytes += len(contents)
        return await asyncio.to_thread(Manifest, contents)

    async def _read_digests(self, block: int) -> None:
        """Another task checks `block`."""
        names = list_digest_columns(self._expander.plan.pipeline, self._graph.get_stage(block))
        with self._record_problem(self._format_manifest_path(block)), self._digests_added[block].run_step():
            table = await self._source.read_columns(block, names)
            self._result.read_bytes += table.nbytes
            await self._run_check(self._manifests.add_digests, block, table)

    async def _check_block(self, block: int) -> None:
        stage, inputs = self._graph.get_stage(block), self._graph.all_inputs[block]
        with self._record_problem(self._format_manifest_path(block)), contextlib.suppress(_SkippedError):
            with self._digests_added[block].run_step():
                manifest = await self._read_manifest(block)
                for step in (self._expanded, *map(self._digests_added.__getitem__, inputs)):
                    await step.wait_for_success()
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
            async with self._output_slots:
                values = await self._source.read_outputs(block, batch)
                await self._run_check(self._check_values, batch, values, row_counts)

        await process_items(check_batch, batches, MAX_CONCURRENT_READS)
        for part in split_archives(manifest, stage, self._settings):
            await self._check_archive_part(block, part, row_counts)
        for name, counts in row_counts.items():
            noun = "job" if name in self._settings.flat_tables else "patch"
            for key, row_count in counts.items():
                check_value(f"{name}_row_count of {noun} {key}, which has no leaf,", row_count, 0)

    async def _check_archive_part(
        self, block: int, part: ArchivePart, row_counts: dict[str, dict[int, int]]
    ) -> None:
        async with self._output_slots:
            contents = await self._source.read_archive_part(block, part)
            self._result.read_bytes += len(contents)
            if part.name in row_counts:
                await self._run_check(self._check_flat_leaves, part, contents, row_counts[part.name])

    def _check_values(
        self, outputs: list[PublishedOutput], values: list[Buffer], row_counts: dict[str, dict[int, int]]
    ) -> None:
        leaves: dict[str, LeafPositions] = {}  # By path.
        for output, contents in zip(outputs, values, strict=True):
            self._result.read_bytes += len(contents)
            name, patch = output.name, output.patch
            if patch is not None:
                expected_row_count = row_counts[name].pop(patch)
                with self._record_problem(output.path):
                    leaf = check_leaf(contents, patch, name, self._schemas[name], self._settings)
                    check_value("row count", len(leaf.cells), expected_row_count)
                    leaves[output.path] = leaf
        for batch in split_batches(leaves.items(), POSITION_BATCH_ROWS, lambda item: len(item[1].cells)):
            try:
                check_positions([leaf for _, leaf in batch])
            except PARSE_ERRORS:
                for path, leaf in batch:
                    with self._record_problem(path):
                        check_positions([leaf])

    def _check_flat_leaves(self, part: ArchivePart, contents: Buffer, row_counts: dict[int, int]) -> None:
        for job, (start, stop) in zip(part.jobs.tolist(), pairwise(part.offsets.tolist()), strict=True):
            if start < stop:
                with self._record_problem(f"job {job} in {part.path}"):
                    expected_row_count, rows = row_counts.pop(job), decode_table(contents[start:stop])
                    widen_table(rows, self._schemas[part.name])
                    check_value("row count", rows.num_rows, expected_row_count)
