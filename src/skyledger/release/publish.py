"""Publication (R10): build the release's documents, store them and commit the root digest."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import NamedTuple, NoReturn

import numpy as np
import pyarrow as pa

from skyledger.client.operator import OperatorClient
from skyledger.formats.catalog import CATALOG_OUTPUT, get_column_metadata, read_leaf_schema
from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.manifest import Manifest
from skyledger.net.rpc import RpcError
from skyledger.plan.plan import decode_plan
from skyledger.protocol.files import describe_document
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import Release
from skyledger.release import hats, layout
from skyledger.release.accepted import (
    BATCH_BYTES,
    AcceptedBlock,
    hash_release,
    list_accepted_blocks,
    read_manifests,
)
from skyledger.release.ownership import build_ownership
from skyledger.release.pipelining import run_pipelined
from skyledger.store.concurrency import split_batches
from skyledger.system.errors import ReleaseRefusedError

_INDEX_COLUMNS = ("patch", "catalog_row_count", "catalog_schema_id")


class _SampleLeaf(NamedTuple):
    """The leaf to read for the schema of all leaves with its `catalog_schema_id`."""

    patch: int
    job: int
    manifest: Manifest
    holders: tuple[str, ...]


@dataclass
class _LeafIndex:
    local_site: str
    patches: list[int] = field(default_factory=list)
    samples: dict[int, _SampleLeaf] = field(default_factory=dict)

    def add_block(self, accepted: AcceptedBlock, contents: bytes) -> None:
        manifest = Manifest(contents)
        table = manifest.read_columns(_INDEX_COLUMNS)
        patches, row_counts, schema_ids = (convert_to_numpy(table[name], np.int64) for name in _INDEX_COLUMNS)
        jobs = np.flatnonzero(row_counts)
        self.patches += patches[jobs].tolist()
        for schema_id, job in dict(zip(schema_ids[jobs].tolist(), jobs.tolist(), strict=True)).items():
            if schema_id not in self.samples or self.local_site in accepted.holders:
                self.samples[schema_id] = _SampleLeaf(int(patches[job]), job, manifest, accepted.holders)


async def check_release(client: OperatorClient, campaign: str | None = None) -> str:
    """Return the campaign's name, or raise `ReleaseRefusedError` if publication would. Commits nothing."""
    records = await client.get_records(campaign)
    async with _refuse_on_store_error(client, records.spec.name):
        await _build_documents(client, records)
    await client.commit_release(records.spec.name, None)
    return records.spec.name


async def publish_release(client: OperatorClient, campaign: str | None = None) -> Release:
    """Return the campaign's release, committing it first if there is none. Raises `ReleaseRefusedError`."""
    records = await client.get_records(campaign)
    if records.release is not None:
        return records.release
    spec = records.spec
    async with _refuse_on_store_error(client, spec.name):
        contents = await _build_documents(client, records)
        documents = {path: describe_document(spec.name, data) for path, data in contents.items()}
        await client.stores.put_files([(documents[path], data) for path, data in contents.items()])
    release = Release(hash_release(records, documents), documents)
    await client.commit_release(spec.name, release)
    return release


@contextlib.asynccontextmanager
async def _refuse_on_store_error(client: OperatorClient, campaign: str) -> AsyncIterator[None]:
    try:
        yield
    except RpcError as error:
        reason = f"the release's metadata files cannot be built: {error}"
        await _refuse_release(client, campaign, [reason], is_permanent=False)


async def _refuse_release(
    client: OperatorClient, campaign: str, reasons: list[str], *, is_permanent: bool
) -> NoReturn:
    """Raise `ReleaseRefusedError` with the registry's reasons as well as `reasons`."""
    try:
        await client.commit_release(campaign, None)
    except ReleaseRefusedError as error:
        reasons, is_permanent = error.reasons + reasons, is_permanent or error.is_permanent
    raise ReleaseRefusedError(reasons, is_permanent=is_permanent)


async def _build_documents(client: OperatorClient, records: CampaignRecords) -> dict[str, bytes]:
    spec = records.spec
    blocks = list_accepted_blocks(records)
    if len(blocks) < spec.graph.block_count:
        await client.commit_release(spec.name, None)
        raise ReleaseRefusedError(["the last blocks were accepted during this attempt"], is_permanent=False)
    documents = {layout.OWNERSHIP_PATH: layout.encode_json(build_ownership(records))}
    if CATALOG_OUTPUT not in spec.pipeline.patch.publish:
        return documents
    plan = await asyncio.to_thread(
        decode_plan, await client.stores.read_file(spec.plan, list(client.cluster.sites))
    )
    index = await _index_leaves(client, [accepted for accepted in blocks if accepted.seal.catalog_row_count])
    schemas = await _read_schemas(client, list(index.samples.values()))
    if len(schemas) > 1:
        reasons = [
            f"catalog schemas differ: patch {patch} has columns {columns}"
            for columns, (patch, _) in schemas.items()
        ]
        await _refuse_release(client, spec.name, reasons, is_permanent=True)
    schema = next((schema for _, schema in schemas.values()), hats.EMPTY_CATALOG_SCHEMA)
    documents[hats.SCHEMA_PATH] = hats.encode_schema(schema)
    row_count = sum(accepted.seal.catalog_row_count for accepted in blocks)
    return documents | hats.encode_index_files(spec.name, plan.patch_order, index.patches, row_count)


async def _index_leaves(client: OperatorClient, blocks: list[AcceptedBlock]) -> _LeafIndex:
    index = _LeafIndex(client.site)

    async def read_batch(batch: list[AcceptedBlock]) -> list[tuple[AcceptedBlock, bytes]]:
        return list(zip(batch, await read_manifests(client.stores, batch), strict=True))

    def add_batch(manifests: list[tuple[AcceptedBlock, bytes]]) -> None:
        for accepted, contents in manifests:
            index.add_block(accepted, contents)

    batches = split_batches(blocks, BATCH_BYTES, lambda accepted: accepted.seal.manifest.size)
    await run_pipelined(map(read_batch, batches), add_batch)
    return index


async def _read_schemas(
    client: OperatorClient, samples: list[_SampleLeaf]
) -> dict[str, tuple[int, pa.Schema]]:
    """Return a patch and its schema for each distinct list of column names, types and units."""

    async def read_schema(sample: _SampleLeaf) -> dict[str, tuple[int, pa.Schema]]:
        locations = sample.manifest.read_locations([CATALOG_OUTPUT])
        (leaf,) = await client.stores.read_ranges(
            [locations.get_range(CATALOG_OUTPUT, sample.job)], sample.holders
        )
        schema = read_leaf_schema(leaf)
        return {_format_schema(schema): (sample.patch, schema)}

    schemas: dict[str, tuple[int, pa.Schema]] = {}
    await run_pipelined(map(read_schema, samples), schemas.update)
    return schemas


def _format_schema(schema: pa.Schema) -> str:
    return ", ".join(map(_format_column, schema))


def _format_column(column: pa.Field) -> str:
    unit = get_column_metadata(column).get("unit")
    return f"{column.name}: {column.type}" + (f" [{unit}]" if unit else "")
