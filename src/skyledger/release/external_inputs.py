"""Checks that each external input has one digest in a campaign's accepted manifests (R18.3)."""

import asyncio
import functools
import sys
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from concurrent.futures import Executor
from contextlib import aclosing, closing
from pathlib import Path

from msgspec.structs import replace

from skyledger.formats.file_index import MAX_MESSAGE_ENTRIES, FileIndex
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import decode_plan
from skyledger.protocol.release import INDEX_FILES, MAX_KEY, FileEntries, FileQuery, list_input_names
from skyledger.release.accepted import BATCH_BYTES, group_by_holders, read_manifests
from skyledger.release.fanout import StoreTask, run_store_tasks
from skyledger.release.file_entries import ManifestIndexer
from skyledger.release.leaf_index import INDEX_TIMEOUT_S
from skyledger.release.partitioned_index import PartitionedFileIndex
from skyledger.specs.pipeline import PipelineSpec
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches

MAX_PASS_ENTRIES = 1 << 22  # A pass with more entries uses a temporary file.
MAX_UNMERGED_REPLIES = 64

ExpanderLoader = Callable[[], Awaitable[PlanExpander]]


async def find_stored_conflict(stores: StoreClient, query: FileQuery, load_expander: ExpanderLoader) -> str:
    """Describe one external input with two digests, or return "". Raises `TemporaryFileError`."""
    if not query.names:
        return ""
    with closing(PartitionedFileIndex(MAX_PASS_ENTRIES)) as index:
        async with aclosing(_iterate_stored_records(stores, query)) as replies:
            async for records in replies:
                await asyncio.to_thread(index.add_records, records)
        if not (conflict := await asyncio.to_thread(index.find_conflict)):
            return ""
    key, blocks = conflict
    manifests = await read_manifests(stores, [item for item in query.blocks if item.block in blocks])
    indexer = await _create_indexer(query, manifests, load_expander)
    return await asyncio.to_thread(indexer.describe_conflict, manifests, key)


def find_exported_conflict(
    plan_path: Path, paths: dict[int, Path], pipelines: list[PipelineSpec], executor: Executor
) -> str:
    """Like `find_stored_conflict`. `paths` are those of the manifests, by block."""
    if not list_input_names(pipelines):
        return ""
    read_records = functools.partial(_read_exported_records, plan_path, pipelines)
    batches = split_batches(paths.values(), BATCH_BYTES, lambda path: path.stat().st_size)
    with closing(PartitionedFileIndex(MAX_PASS_ENTRIES)) as index:
        for group in split_batches(batches, MAX_UNMERGED_REPLIES):
            for records in executor.map(read_records, group):
                index.add_records(records)
        if not (conflict := index.find_conflict()):
            return ""
    key, blocks = conflict
    indexer, manifests = _open_exported_manifests(plan_path, pipelines, [paths[block] for block in blocks])
    return indexer.describe_conflict(manifests, key)


async def collect_entries(stores: StoreClient, query: FileQuery) -> FileEntries:
    """Like `index_stored_manifests`, but the blocks' holders read the manifests."""
    index = FileIndex(MAX_MESSAGE_ENTRIES)
    async with aclosing(_iterate_stored_records(stores, query)) as replies:
        async for records in replies:
            await asyncio.to_thread(index.add_entries, FileEntries(records, MAX_KEY))
    return await asyncio.to_thread(index.encode_entries)


async def index_stored_manifests(
    stores: StoreClient, query: FileQuery, load_expander: ExpanderLoader
) -> FileEntries:
    """Return as many of the lowest keys from `query.first_key` as fit one message."""
    manifests = await read_manifests(stores, query.blocks)
    indexer = await _create_indexer(query, manifests, load_expander)
    index = FileIndex(MAX_MESSAGE_ENTRIES, query.first_key)
    return await asyncio.to_thread(indexer.index_manifests, manifests, index)


async def _create_indexer(
    query: FileQuery, manifests: list[bytes], load_expander: ExpanderLoader
) -> ManifestIndexer:
    indexer = ManifestIndexer(query.names, query.pipelines, query.with_local_keys)
    if await asyncio.to_thread(indexer.needs_plan, manifests):
        indexer.expander = await load_expander()
    return indexer


async def _iterate_stored_records(stores: StoreClient, query: FileQuery) -> AsyncGenerator[bytes, None]:
    """Yield every entry of `query` at least once."""
    batches = (
        batch
        for group in group_by_holders(query.blocks)
        for batch in split_batches(group, BATCH_BYTES, lambda accepted: accepted.seal.manifest.size)
    )
    replies: list[FileEntries] = []
    for group in split_batches(batches, MAX_UNMERGED_REPLIES):
        first_key = query.first_key
        while first_key <= MAX_KEY:
            await run_store_tasks(
                stores,
                INDEX_FILES,
                [
                    StoreTask(replace(query, blocks=batch, first_key=first_key), batch[0], len(batch))
                    for batch in group
                ],
                lambda _, entries: replies.append(entries),
                stale_sites=query.stale_sites,
                timeout_s=INDEX_TIMEOUT_S,
            )
            first_key = min(entries.last_key for entries in replies) + 1
            while replies:
                yield replies.pop().records


def _open_exported_manifests(
    plan_path: Path, pipelines: list[PipelineSpec], paths: Iterable[Path]
) -> tuple[ManifestIndexer, list[bytes]]:
    indexer = ManifestIndexer(list_input_names(pipelines), pipelines)
    manifests = [path.read_bytes() for path in paths]
    if indexer.needs_plan(manifests):
        indexer.expander = PlanExpander(decode_plan(plan_path.read_bytes()))
    return indexer, manifests


def _read_exported_records(plan_path: Path, pipelines: list[PipelineSpec], paths: list[Path]) -> bytes:
    indexer, manifests = _open_exported_manifests(plan_path, pipelines, paths)
    return indexer.index_manifests(manifests, FileIndex(sys.maxsize)).records
