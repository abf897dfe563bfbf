"""Lists the leaves of each table, and their schemas. Stores read the manifests, and no rows."""

import asyncio
from collections.abc import Iterable, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np

from skyledger.formats.catalog import format_column, has_earlier_encoding, read_leaf_schema
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.formats.rows_header import Records
from skyledger.formats.table_leaves import rename_object_positions
from skyledger.formats.table_summaries import read_large_integer_columns
from skyledger.net.rpc import Method, ReplyT
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.release import INDEX_LEAVES, AcceptedBlock, LeafIndex, SchemaSample
from skyledger.release.accepted import list_accepted_blocks, read_manifests
from skyledger.release.collection.model import LEAF_DTYPE
from skyledger.release.fanout import StoreTask, run_store_tasks, split_blocks
from skyledger.specs.stages import Stage
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import gather_results
from skyledger.system.disk import Buffer

INDEX_TIMEOUT_S = 120.0
MAX_TASK_BLOCKS = 256
MIN_TASK_BLOCKS = 48  # Balances the connections that the operator opens against those that each store opens.


class _SampleLeaf(NamedTuple):
    patch: int
    pack_range: tuple[FileRef, int, int]
    holders: tuple[str, ...]


async def index_tables(
    stores: StoreClient, records: CampaignRecords, stale_sites: list[str]
) -> dict[str, list[LeafIndex]]:
    """Return the parts of each table's index, in any order. It reads no block without a published row."""
    pipeline, graph, blocks = records.spec.pipeline, records.spec.graph, list_accepted_blocks(records)
    table_stages = pipeline.list_table_stages()
    parts: dict[str, list[LeafIndex]] = {name: [] for name in table_stages}

    async def index_stage(stage: Stage) -> None:
        names = [name for name, owner in table_stages.items() if owner == stage]
        is_published = [name in names for name in pipeline.stages[stage.name].tables]
        selected = [
            accepted
            for accepted in blocks
            if accepted.block in graph.stage_blocks[stage.name]
            and accepted.seal.published_bytes
            and (stage.has_catalog or any(compress(accepted.seal.table_row_counts, is_published)))
        ]
        for reply in await scan_manifests(stores, INDEX_LEAVES, selected, stale_sites):
            for name in names:
                parts[name].append(reply[name])

    await gather_results(map(index_stage, dict.fromkeys(table_stages.values())))
    return parts


async def scan_manifests(
    stores: StoreClient,
    method: Method[list[AcceptedBlock], ReplyT],
    blocks: Sequence[AcceptedBlock],
    stale_sites: list[str],
) -> list[ReplyT]:
    """Run `method` for batches of `blocks` on stores near their manifests. The replies are in any order."""
    # Manifests with adjacent ring positions are on the same few stores.
    blocks = sorted(blocks, key=lambda accepted: accepted.seal.manifest.ring_position or 0)
    tasks = [
        StoreTask(batch, batch[len(batch) // 2], len(batch))
        for batch in split_blocks(stores, blocks, MIN_TASK_BLOCKS, MAX_TASK_BLOCKS)
    ]
    replies: list[ReplyT] = []
    await run_store_tasks(
        stores,
        method,
        tasks,
        lambda _, reply: replies.append(reply),
        stale_sites=stale_sites,
        timeout_s=INDEX_TIMEOUT_S,
    )
    return replies


async def index_leaves(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> dict[str, LeafIndex]:
    """A store's part of `index_tables`. It reads one leaf for each schema id."""
    records: dict[str, list[bytes]] = {}
    samples: dict[str, dict[int, _SampleLeaf]] = {}  # By table and schema id.
    large_columns: dict[str, dict[str | None, int]] = {}  # By table. See `_read_schemas`.
    earlier_leaves: dict[str, _SampleLeaf] = {}  # For each table, one whose rows precede version 5.

    def add_manifests(manifests: list[bytes]) -> None:
        for accepted, contents in sorted(zip(blocks, manifests, strict=True)):
            manifest = Manifest(contents)
            for table in list_tables(manifest):
                leaves, jobs = list_leaves(manifest, table)
                records.setdefault(table, []).append(leaves.tobytes())
                schema_ids = convert_to_numpy(manifest.read_columns([f"{table}_schema_id"])[0], np.int64)
                names, patches = (
                    read_large_integer_columns(manifest, table),
                    large_columns.setdefault(table, {}),
                )
                for job, patch in zip(jobs.tolist(), leaves["patch"].tolist(), strict=True):
                    for name in (None,) if (job_names := names[job]) is None else job_names:
                        patches.setdefault(name, patch)
                known = samples.setdefault(table, {})
                for schema_id, leaf in zip(*np.unique(schema_ids[jobs], return_index=True), strict=True):
                    if schema_id not in known:
                        known[schema_id] = _locate_leaf(accepted, manifest, table, jobs[leaf], leaves[leaf])
                if table not in earlier_leaves:
                    for leaf in np.flatnonzero(_find_earlier_rows(manifest, table)[jobs])[:1]:
                        earlier_leaves[table] = _locate_leaf(
                            accepted, manifest, table, jobs[leaf], leaves[leaf]
                        )

    await asyncio.to_thread(add_manifests, await read_manifests(stores, blocks))
    return {
        table: LeafIndex(
            b"".join(records[table]),
            await _read_schemas(stores, samples[table].values(), large_columns[table]),
            table in earlier_leaves and has_earlier_encoding(await _read_leaf(stores, earlier_leaves[table])),
        )
        for table in records
    }


def _find_earlier_rows(manifest: Manifest, table: str) -> BoolArray:
    """Only rows before version 5 lack a sample of positions. Their schema ids may equal later ones."""
    if (name := f"{table}_position_sample") not in manifest.file.schema.names:
        return np.ones(manifest.job_count, np.bool_)
    return get_null_mask(manifest.read_columns([name])[0])


def _locate_leaf(
    accepted: AcceptedBlock, manifest: Manifest, table: str, job: int, record: np.void
) -> _SampleLeaf:
    pack_range = manifest.read_locations([table]).get_range(table, job)
    return _SampleLeaf(int(record["patch"]), pack_range, accepted.holders)


async def _read_leaf(stores: StoreClient, leaf: _SampleLeaf) -> Buffer:
    return (await stores.read_ranges([leaf.pack_range], leaf.holders))[0]


def list_leaves(manifest: Manifest, table: str) -> tuple[Records, IntArray]:
    """Return the records of a block's leaves, and their jobs. A job's index replaces a missing `patch`."""
    records = np.empty(manifest.job_count, LEAF_DTYPE)
    records["block"], records["patch"] = manifest.header.block, np.arange(manifest.job_count)
    fields = {f"{table}_row_count": "row_count", f"{table}_size": "size"}
    fields |= {"patch": "patch"} if "patch" in manifest.file.schema.names else {}
    for name, column in zip(fields.values(), manifest.read_columns(list(fields)).columns, strict=True):
        records[name] = convert_to_numpy(column, np.int64)
    jobs = np.flatnonzero(records["size"] | records["row_count"])
    return records[jobs], jobs


def merge_leaf_records(parts: Iterable[bytes]) -> Records:
    records = np.frombuffer(b"".join(parts), LEAF_DTYPE)
    return records.take(np.lexsort((records["patch"], records["block"])))


def list_tables(manifest: Manifest) -> list[str]:
    published = (name for name, kind in manifest.header.outputs.items() if kind == FileKind.PUBLISHED)
    return [name for name in published if f"{name}_schema_id" in manifest.file.schema.names]


async def _read_schemas(
    stores: StoreClient, leaves: Iterable[_SampleLeaf], large_columns: dict[str | None, int]
) -> list[SchemaSample]:
    """Return the first two distinct schemas, and each later one that has a new column or type.

    A schema's metadata gives a patch for each column that may have a large integer in any of the leaves.
    `large_columns` has those patches, and under None one that an earlier build did not check.
    """
    samples: dict[tuple[str, ...], SchemaSample] = {}  # Distinct ids may share a Parquet schema.
    known_columns: set[tuple[str, str]] = set()
    for leaf in sorted(leaves):
        schema = read_leaf_schema(await _read_leaf(stores, leaf))
        columns = tuple(map(format_column, schema))
        id_column = "".join(schema.names[1:2])  # It tells dependent leaves from independent ones.
        renamed_columns = {(id_column, format_column(field)) for field in rename_object_positions(schema)}
        if len(samples) < 2 or not known_columns.issuperset(renamed_columns):
            patches = {name: large_columns.get(name, large_columns.get(None)) for name in schema.names}
            schema = schema.with_metadata(
                {name: str(item) for name, item in patches.items() if item is not None}
            )
            samples.setdefault(columns, SchemaSample(schema.serialize().to_pybytes(), leaf.patch))
            known_columns.update(renamed_columns)
    return list(samples.values())
