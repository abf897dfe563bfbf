"""Reads back and checks all files of one shard, off the event loop and in bounded memory."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.manifest import Manifest
from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.release import AuditResult, ShardAudit
from skyledger.release import layout
from skyledger.release.accepted import BATCH_BYTES
from skyledger.release.audit.comparison import PARSE_ERRORS, check_value
from skyledger.release.audit.leaves import check_leaf
from skyledger.release.audit.manifests import ManifestAuditor
from skyledger.release.collection.model import CollectionSettings
from skyledger.release.layout import PublishedOutput
from skyledger.release.leaf_index import list_leaves
from skyledger.release.sources import ReleaseSource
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
        self._shard = audit.shard
        self._settings = msgspec.json.decode(audit.collection_settings, type=CollectionSettings)
        self._schemas = {name: pq.read_schema(pa.BufferReader(file)) for name, file in audit.schemas.items()}
        self._result = AuditResult()
        self._result_lock = asyncio.Lock()
        self._manifests = ManifestAuditor(expander, audit, self._result)
        self._unread_row_counts: dict[tuple[str, int], int] = {}  # The manifest's, by table and patch.

    async def check_files(self) -> AuditResult:
        shard, result = self._shard, self._result
        with self._record_problem(self._format_manifest_path(shard)):
            # First, because one pass over the shard also expands all its input blocks.
            inputs = await asyncio.to_thread(self._expander.expand_shard, shard)
            input_blocks = self._expander.plan.graph.inputs[shard]
            await process_items(self._check_input_block, input_blocks, MAX_CONCURRENT_READS)
            if not result.problems:
                manifest = await self._read_manifest(shard)
                await self._run_check(self._manifests.check_patch_block, manifest, inputs)
                await self._check_outputs(manifest)
        result.problems = sorted(result.problems)[:MAX_SHARD_PROBLEMS]
        return result

    def _format_manifest_path(self, block: int) -> str:
        return layout.format_manifest_path(block, self._expander.plan.graph.get_stage(block))

    @contextlib.contextmanager
    def _record_problem(self, path: str) -> Iterator[None]:
        try:
            yield
        except PARSE_ERRORS as error:
            if isinstance(error, RpcError) and error.code in RETRYABLE_CODES:
                raise
            self._result.problems.append(f"{path}: {error}")

    async def _run_check(self, check: Callable[..., None], *arguments: object) -> None:
        """Checks update the result, so only one thread runs at a time."""
        async with self._result_lock:
            await asyncio.to_thread(check, *arguments)

    async def _read_manifest(self, block: int) -> Manifest:
        contents = await self._source.read_manifest(block)
        self._result.read_bytes += len(contents)
        return await asyncio.to_thread(Manifest, contents)

    async def _check_input_block(self, block: int) -> None:
        with self._record_problem(self._format_manifest_path(block)):
            await self._run_check(self._manifests.check_input_block, block, await self._read_manifest(block))

    async def _check_outputs(self, manifest: Manifest) -> None:
        row_counts = manifest.read_columns(["catalog_row_count"])[0]
        self._result.catalog_row_count = int(convert_to_numpy(row_counts, np.int64).sum())
        for name in self._schemas:
            leaves, _ = list_leaves(manifest, name)
            self._result.leaves.append((name, leaves.tobytes()))
            for patch, row_count in leaves[["patch", "row_count"]].tolist():
                self._unread_row_counts[name, patch] = row_count
        outputs = layout.list_published_outputs(manifest, self._settings)
        batches = split_batches(outputs, BATCH_BYTES, lambda output: output.size)

        async def check_batch(batch: list[PublishedOutput]) -> None:
            values = await self._source.read_outputs(self._shard, batch)
            await self._run_check(self._check_values, batch, values)

        await process_items(check_batch, batches, MAX_CONCURRENT_READS)
        for (name, patch), row_count in self._unread_row_counts.items():
            check_value(f"{name}_row_count of patch {patch}, which has no leaf,", row_count, 0)

    def _check_values(self, outputs: list[PublishedOutput], values: list[Buffer]) -> None:
        for output, contents in zip(outputs, values, strict=True):
            self._result.read_bytes += len(contents)
            name, patch = output.name, output.patch
            if name in self._schemas:
                expected_row_count = self._unread_row_counts.pop((name, patch))
                with self._record_problem(output.path):
                    row_count = check_leaf(contents, patch, name, self._schemas[name], self._settings)
                    check_value("row count", row_count, expected_row_count)
