"""Lists the patches that have a catalog leaf, and the leaves' schemas. Stores read the manifests."""

import asyncio
from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT, format_schema, read_leaf_schema
from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.manifest import Manifest
from skyledger.protocol.files import FileRef
from skyledger.protocol.release import INDEX_LEAVES, AcceptedBlock, LeafIndex, SchemaSample
from skyledger.release.accepted import BATCH_BYTES, group_by_holders, read_manifests
from skyledger.release.fanout import StoreTask, run_store_tasks
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches

INDEX_TIMEOUT_S = 120.0
MAX_TASK_BLOCKS = 48  # Balances the connections that the operator opens against those that each store opens.
MAX_TASK_SCHEMAS = 64

_INDEX_COLUMNS = ("patch", "catalog_row_count", "catalog_schema_id")


async def index_catalog(
    stores: StoreClient, blocks: Sequence[AcceptedBlock], stale_sites: list[str]
) -> tuple[list[int], dict[str, tuple[int, pa.Schema]]]:
    """Return the patches with a leaf, and the first patch and schema for each list of columns and units."""
    # Manifests with adjacent homes are on the same few stores.
    blocks = sorted(blocks, key=lambda accepted: accepted.seal.manifest.home or 0)
    tasks = [
        StoreTask(batch, batch[len(batch) // 2], len(batch))
        for group in group_by_holders(accepted for accepted in blocks if accepted.seal.catalog_row_count)
        for batch in split_batches(group, BATCH_BYTES, _get_block_weight)
    ]
    patches: list[int] = []
    samples: list[SchemaSample] = []

    def add_index(_store: str, index: LeafIndex) -> None:
        patches.extend(index.patches)
        samples.extend(index.schemas)

    await run_store_tasks(
        stores, INDEX_LEAVES, tasks, add_index, stale_sites=stale_sites, timeout_s=INDEX_TIMEOUT_S
    )
    schemas: dict[str, tuple[int, pa.Schema]] = {}
    for sample in sorted(samples, key=lambda sample: sample.patch):
        schema = pa.ipc.read_schema(pa.py_buffer(sample.schema))
        schemas.setdefault(format_schema(schema), (sample.patch, schema))
    return patches, schemas


async def index_leaves(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> LeafIndex:
    """A store's part of `index_catalog`. It reads one leaf for each `catalog_schema_id`."""
    patches: list[int] = []
    leaves: dict[int, tuple[int, tuple[FileRef, int, int]]] = {}  # A patch and its range, by schema id.

    def add_manifests(manifests: list[bytes]) -> None:
        for manifest in map(Manifest, manifests):
            table = manifest.read_columns(_INDEX_COLUMNS)
            patch, row_count, schema_id = (convert_to_numpy(table[name], np.int64) for name in _INDEX_COLUMNS)
            jobs = np.flatnonzero(row_count)
            patches.extend(patch[jobs].tolist())
            for job in jobs[np.unique(schema_id[jobs], return_index=True)[1]]:
                if schema_id[job] not in leaves:
                    locations = manifest.read_locations([CATALOG_OUTPUT])
                    leaves[schema_id[job]] = (int(patch[job]), locations.get_range(CATALOG_OUTPUT, job))

    await asyncio.to_thread(add_manifests, await read_manifests(stores, blocks))
    holders = {accepted.block: accepted.holders for accepted in blocks}
    schemas: dict[bytes, int] = {}  # Distinct ids may share a Parquet schema.
    for patch, leaf_range in sorted(leaves.values()):
        if len(schemas) < MAX_TASK_SCHEMAS:
            (leaf,) = await stores.read_ranges([leaf_range], holders[leaf_range[0].block])
            schemas.setdefault(read_leaf_schema(leaf).serialize().to_pybytes(), patch)
    return LeafIndex(patches, [SchemaSample(*sample) for sample in schemas.items()])


def _get_block_weight(accepted: AcceptedBlock) -> int:
    return max(accepted.seal.manifest.size, BATCH_BYTES // MAX_TASK_BLOCKS)
