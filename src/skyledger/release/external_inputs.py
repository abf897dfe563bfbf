"""Checks that each external input has one digest in a campaign's accepted manifests (R18.3)."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from skyledger.config.command import list_placeholders
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.external import KEY_DTYPE, compute_file_key
from skyledger.formats.file_index import ENTRY_DTYPE, MAX_MESSAGE_ENTRIES, FileIndex
from skyledger.formats.manifest import Manifest
from skyledger.formats.row_groups import RowGroups
from skyledger.formats.rows_header import Records
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.protocol.release import (
    INDEX_FILES,
    MAX_KEY,
    FileEntries,
    FileQuery,
)
from skyledger.release.accepted import BATCH_BYTES, group_by_holders, read_manifests
from skyledger.release.fanout import StoreTask, run_store_tasks
from skyledger.release.leaf_index import INDEX_TIMEOUT_S
from skyledger.specs.pipeline import PipelineSpec
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches

MAX_PASS_ENTRIES = 1 << 22
MAX_UNMERGED_REPLIES = 128


def plan_comparisons(plan: Plan, pipelines: Iterable[PipelineSpec]) -> dict[frozenset[int], list[str]]:
    """Blocks. Return the inputs' names, by the blocks in which two jobs may have read one file."""
    blocks_by_name: defaultdict[str, frozenset[int]] = defaultdict(frozenset)
    find_blocks = functools.cache(functools.partial(_find_sharing_blocks, plan))
    for name, spec in (item for pipeline in pipelines for item in pipeline.list_external_inputs()):
        blocks_by_name[name] |= find_blocks(frozenset(list_placeholders(" ".join(spec.list_paths()))))
    comparisons = defaultdict(list)
    for name, blocks in blocks_by_name.items():
        comparisons[blocks].append(name)
    return comparisons


def _find_sharing_blocks(plan: Plan, placeholders: frozenset[str]) -> frozenset[int]:
    """A year's raw files would need 100 passes, so a large plan omits the jobs that have their own file."""
    all_blocks, detector_count = frozenset(range(plan.graph.block_count)), plan.camera.detector_count
    if sum(plan.graph.job_counts) <= MAX_PASS_ENTRIES:  # One job's raw file may be another's template.
        return all_blocks
    has_detector = detector_count == 1 or bool(placeholders & {"detector", "detector_name"})
    if "patch" in placeholders or ("exposure_id" in placeholders and has_detector):
        return frozenset()
    columns = tuple(name for name in plan.rows.names if f"row.{name}" in placeholders)
    if not (columns and (has_detector or plan.rows.rows_per_exposure > 1)):
        return all_blocks
    exposures = plan.rows.find_repeated_exposures(columns)
    if len(exposures) * detector_count > MAX_PASS_ENTRIES:
        return all_blocks
    detectors = np.tile(np.arange(detector_count), len(exposures))
    return frozenset(
        PlanExpander(plan).find_image_blocks(exposures.repeat(detector_count), detectors).tolist()
    )


async def find_campaign_conflict(
    stores: StoreClient, plan: Plan, pipelines: Iterable[PipelineSpec], query: FileQuery
) -> str:
    """Run `find_stored_conflict` for each of `plan_comparisons`. `query.names` is ignored."""
    for blocks, names in (await asyncio.to_thread(plan_comparisons, plan, pipelines)).items():
        selected = [item for item in query.blocks if item.block in blocks]
        if conflict := await find_stored_conflict(stores, replace(query, blocks=selected, names=names)):
            return conflict
    return ""


async def find_stored_conflict(stores: StoreClient, query: FileQuery) -> str:
    """Describe one external input with two digests, or return "". Stores read the manifests."""

    async def read_blocks(blocks: list[int]) -> list[bytes]:
        return await read_manifests(stores, [item for item in query.blocks if item.block in blocks])

    index = FileIndex(MAX_PASS_ENTRIES, query.first_key, query.last_key)
    return await _run_passes(index, query.names, functools.partial(fill_index, stores, query), read_blocks)


def find_exported_conflict(paths: dict[int, Path], names: list[str], executor: Executor) -> str:
    """Like `find_stored_conflict`. `paths` are those of the manifests, by block."""

    async def read_entries(index: FileIndex) -> None:
        read_file = functools.partial(_index_exported_manifest, names, index.first_key, index.last_key)
        for batch in split_batches(list(paths.values()), 16 * BATCH_BYTES, lambda path: path.stat().st_size):
            for entries in executor.map(read_file, batch):
                index.add_entries(entries)

    async def read_blocks(blocks: list[int]) -> list[bytes]:
        return [paths[block].read_bytes() for block in blocks]

    return asyncio.run(_run_passes(FileIndex(MAX_PASS_ENTRIES), names, read_entries, read_blocks))


async def fill_index(stores: StoreClient, query: FileQuery, index: FileIndex) -> None:
    batches = [
        batch
        for group in group_by_holders(query.blocks)
        for batch in split_batches(group, BATCH_BYTES, lambda accepted: accepted.seal.manifest.size)
    ]
    replies: list[FileEntries] = []
    for start in range(0, len(batches), MAX_UNMERGED_REPLIES):
        query = replace(query, first_key=index.first_key, last_key=index.last_key)
        await run_store_tasks(
            stores,
            INDEX_FILES,
            [
                StoreTask(replace(query, blocks=batch), batch[0], len(batch))
                for batch in batches[start : start + MAX_UNMERGED_REPLIES]
            ],
            lambda _, entries: replies.append(entries),
            stale_sites=query.stale_sites,
            timeout_s=INDEX_TIMEOUT_S,
        )
        while replies:
            await asyncio.to_thread(index.add_entries, replies.pop())  # A merge may take a second.


def index_manifests(
    manifests: Iterable[bytes], names: list[str], first_key: int, last_key: int
) -> FileEntries:
    index = FileIndex(MAX_MESSAGE_ENTRIES, first_key, last_key)
    for manifest in map(Manifest, manifests):
        for _, _, entries in _iterate_entries(manifest, names):
            index.add_entries(FileEntries(entries.tobytes(), MAX_KEY))
    return index.encode_entries()


def _index_exported_manifest(names: list[str], first_key: int, last_key: int, path: Path) -> FileEntries:
    return index_manifests([path.read_bytes()], names, first_key, last_key)


async def _run_passes(
    index: FileIndex,
    names: list[str],
    read_entries: Callable[[FileIndex], Awaitable[None]],
    read_blocks: Callable[[list[int]], Awaitable[list[bytes]]],
) -> str:
    while names and index.first_key <= MAX_KEY:
        await read_entries(index)
        if conflict := await asyncio.to_thread(index.find_conflict):
            key, blocks = conflict
            return await asyncio.to_thread(_describe_conflict, await read_blocks(blocks), names, key)
        # Keys are uniform, so the next range has about as many entries.
        next_last_key = min(MAX_KEY, 2 * index.last_key - index.first_key + 1)
        index = FileIndex(MAX_PASS_ENTRIES, index.last_key + 1, next_last_key)
    return ""


def _iterate_entries(manifest: Manifest, names: Sequence[str]) -> Iterator[tuple[str, IntArray, Records]]:
    """Yield each of `names` with the jobs that read it, and their entries."""
    columns = manifest.file.schema.names
    for name in names:
        digest_column, key_column = f"external_{name}_sha256", f"external_{name}_key"
        if f"external_{name}_path" not in columns:
            continue
        table = manifest.read_columns([item for item in (digest_column, key_column) if item in columns])
        has_file = ~get_null_mask(table[digest_column])
        keys, lacks_key = np.zeros(len(table), KEY_DTYPE), has_file
        if key_column in columns:
            keys[:] = convert_to_numpy(table[key_column], KEY_DTYPE)
            lacks_key = has_file & get_null_mask(table[key_column])
        if lacks_key.any():  # Rows before version 3 are compared by the path at their own site.
            paths = manifest.read_columns([f"external_{name}_path"])[0].to_pylist()
            keys[lacks_key] = [compute_file_key([paths[job]]) for job in np.flatnonzero(lacks_key).tolist()]
        entries = np.empty(len(table), ENTRY_DTYPE)
        entries["key"], entries["key_suffix"] = keys.view("<u8").reshape(-1, 2).T
        entries["digest"] = convert_to_numpy(table[digest_column], DIGEST_DTYPE).view("<u8")[::4]
        entries["block"] = manifest.header.block
        yield name, np.flatnonzero(has_file), entries[has_file]


def _describe_conflict(manifests: list[bytes], names: list[str], key: int) -> str:
    descriptions: dict[int, str] = {}  # By digest.
    for manifest in map(Manifest, manifests):
        for name, jobs, entries in _iterate_entries(manifest, names):
            rows = np.flatnonzero(entries["key"] == key)
            for digest, index in zip(*np.unique(entries["digest"][rows], return_index=True), strict=True):
                (row,) = RowGroups(manifest).read_rows([jobs.item(rows[index])])
                path, sha256 = row[f"external_{name}_path"], row[f"external_{name}_sha256"].hex()
                descriptions[digest] = (
                    f"external_inputs.{name} = {path} at {row['site']} had SHA-256 {sha256}"
                )
    return "jobs read different contents of one file: " + ", but ".join(sorted(descriptions.values())[:2])
