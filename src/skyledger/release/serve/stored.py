"""Releases in the stores. Every file is resolved from the release's ledger entry (R10)."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple
from urllib.parse import unquote

import msgspec
import numpy as np

from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.client.polling import LedgerFollower
from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_ORDER
from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.flat_tables import JobKey
from skyledger.formats.manifest import Manifest, OutputLocations
from skyledger.ledger.campaign import Campaign
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import IntArray
from skyledger.plan.search import find_shard_cells
from skyledger.protocol.files import FileRef
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import BlockRecord, Release
from skyledger.release import hats
from skyledger.release.accepted import build_summary
from skyledger.release.archives import read_archive_part, split_archives
from skyledger.release.collection.flat import FlatTable
from skyledger.release.collection.model import (
    SETTINGS_PATH,
    Collection,
    Table,
    is_collection_document,
    load_collection,
)
from skyledger.release.exclusions import ExclusionEncoder
from skyledger.release.layout import OPERATIONS_PATH, PLAN_PATH, SUMMARIZED_PATHS, ReleaseSummary
from skyledger.release.operations import Operations
from skyledger.release.serve.cache import LoadingCache
from skyledger.release.serve.catalog import CatalogFile
from skyledger.release.serve.derived import DerivedFiles
from skyledger.specs.stages import Dimension, Stage
from skyledger.system.concurrency import gather_results, run_pipelined
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError, SkyledgerError

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
MAX_INDEXED_OUTPUTS = 1 << 21  # Each takes 60 bytes.
MAX_CACHED_SUMMARIES = 100


class _BlockIndex(NamedTuple):
    patches: IntArray  # Ascending, by job. A survey block has one 0.
    bands: list[str] | None  # By job, in a patch-band block.
    locations: OutputLocations


class StoreCaches:
    """What the releases of one server share."""

    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self.indexes = LoadingCache[_BlockIndex](
            tasks, MAX_INDEXED_OUTPUTS, lambda index: len(index.patches) * len(index.locations.outputs)
        )
        self.summaries = LoadingCache[ReleaseSummary](tasks, MAX_CACHED_SUMMARIES, lambda _: 1)
        self.derived_files = DerivedFiles(tasks)


class StoredRelease:
    """Reads a shard's manifest when one of its leaves is first requested, so opening it reads nothing."""

    def __init__(
        self, client: OperatorClient, campaign: Campaign, release: Release, caches: StoreCaches
    ) -> None:
        self.campaign = campaign.name
        self.root_digest = release.root_digest.hex()
        self.is_collection = SETTINGS_PATH in release.documents
        self._client = client
        self._run_read = client.stores.run_hedged_read
        self._records = campaign.records
        self._documents = release.documents
        self._caches = caches
        self._spec = campaign.spec
        self._release = release
        self._shard_starts, _ = find_shard_cells(campaign.graph).compute_cell_ranges(INDEX_ORDER)

    def set_campaign(self, campaign: Campaign) -> None:
        """A reload replaces the ledger's copy, and only the new one learns of later holders."""
        self._records = campaign.records

    async def load_collection(self) -> Collection:
        paths = list(filter(is_collection_document, self._documents))
        contents = await gather_results(map(self._read_document, paths))
        return await asyncio.to_thread(load_collection, dict(zip(paths, contents, strict=True)))

    async def read_summary(self) -> ReleaseSummary:
        async def load_summary() -> ReleaseSummary:
            records = CampaignRecords(self._spec, list(self._records.values()), [], self._release, None)
            plan = await read_plan(self._client, self._spec)
            documents = {
                path: await self._read_document(path) for path in SUMMARIZED_PATHS if path in self._documents
            }
            return (await asyncio.to_thread(build_summary, records, plan)).with_document_counts(documents)

        return await self._caches.summaries.get_value(self.root_digest, load_summary)

    async def iterate_exclusions(self) -> AsyncGenerator[bytes, None]:
        operations = msgspec.json.decode(await self._read_document(OPERATIONS_PATH), type=Operations)
        encoder = ExclusionEncoder(operations, self._spec.graph, self._release.version)
        for block, record in sorted(self._records.items()):
            if record.seal and record.seal.excluded_job_count:
                manifest = await self._read_manifest(record)
                stage = self._spec.graph.get_stage(block)
                yield await asyncio.to_thread(encoder.encode_lines, manifest, stage)

    async def open_exclusions(self) -> CatalogFile:
        return await self._caches.derived_files.open_exclusions(self)

    async def open_document(self, path: str) -> CatalogFile:
        file = self._spec.plan if path == PLAN_PATH else self._documents[path]
        return self._open_file(file, tuple(self._client.cluster.sites))

    async def open_manifest(self, block: int, stage: Stage) -> CatalogFile:
        record = self._records[block]
        if record.seal is None:
            raise InputError(f"block {block} is outside this candidate")
        return self._open_file(record.seal.manifest, record.holders)

    async def open_leaf(self, collection: Collection, patch: int) -> CatalogFile | None:
        if collection.tables[CATALOG_OUTPUT].find_leaf(patch) is None:
            return None
        return await self._open_patch_output(collection, self._spec.graph.get_stage(0), CATALOG_OUTPUT, patch)

    async def open_public_file(self, collection: Collection, path: str) -> CatalogFile | None:
        """Only an export has the files of a detector or exposure stage's outputs."""
        settings, graph, parts = collection.settings, self._spec.graph, hats.parse_partition_path(path)
        for stage in graph.stages:
            for name in filter(
                partial(settings.is_exported, stage), self._spec.pipeline.stages[stage.name].publish
            ):
                if stage.dimension is Dimension.SURVEY and _is_output_file(collection, stage, name, {}, path):
                    return await self._open_output(graph.stage_blocks[stage.name][0], name, 0, None)
                if stage.dimension.has_patch and parts and parts[1].order == settings.patch_order:
                    patch, band = parts[1].pixel, unquote(parts[0].rpartition("/band=")[2])
                    if _is_output_file(collection, stage, name, {"patch": patch, "band": band}, path):
                        return await self._open_patch_output(collection, stage, name, patch, band)
        for table in collection.flat_tables.values():
            if (block := table.find_block(path)) is not None:
                build = partial(self._build_flat_file, collection, table, block)
                return await self._caches.derived_files.open_built_file(self.root_digest, path, build)
        if not collection.is_indexed:
            return await self.open_document(path) if path in hats.METADATA_PATHS else None
        return await self._caches.derived_files.open_file(
            self.root_digest, collection, path, self._read_leaves
        )

    async def _read_document(self, path: str) -> bytes:
        return await (await self.open_document(path)).read_contents()

    async def _build_flat_file(
        self, collection: Collection, table: FlatTable, block: int
    ) -> dict[str, Buffer]:
        record, stage = self._records[block], self._spec.graph.get_stage(block)
        buffers = [
            await read_archive_part(self._client.stores, part, record.holders)
            for part in split_archives(await self._read_manifest(record), stage, collection.settings)
            if part.name == table.name
        ]
        contents = await asyncio.to_thread(table.merge_archive, block, b"".join(buffers))
        return {table.format_file_path(block): contents}

    async def _open_patch_output(
        self, collection: Collection, stage: Stage, name: str, patch: int, band: str | None = None
    ) -> CatalogFile | None:
        cell = patch << 2 * (INDEX_ORDER - collection.settings.patch_order)
        if (shard := int(self._shard_starts.searchsorted(cell, "right")) - 1) < 0:
            return None
        return await self._open_output(self._spec.graph.stage_blocks[stage.name][shard], name, patch, band)

    async def _open_output(self, block: int, name: str, patch: int, band: str | None) -> CatalogFile | None:
        if (record := self._records[block]).seal is None:
            return None
        patches, bands, locations = await self._get_index(block)
        jobs = range(*patches.searchsorted([patch, patch + 1]))
        job = next((job for job in jobs if bands is None or bands[job] == band), None)
        if job is None or locations.is_excluded[job]:
            return None
        digest = locations.outputs[name].sha256[job].tobytes()
        if not locations.outputs[name].size[job]:  # An empty output is in no pack.
            return CatalogFile(0, lambda _offset, _size: asyncio.sleep(0, b""), digest)
        pack, offset, size = locations.get_range(name, job)
        holders = record.holders[::-1] if patch % 2 else record.holders  # Remote reads use both links.
        return self._open_file(pack, holders).select_range(offset, size, digest)

    async def _read_leaves(self, table: Table, leaves: Sequence[int]) -> list[Buffer]:
        async def read_block(block: int, block_leaves: list[int]) -> Sequence[Buffer]:
            (patches, _, locations), holders = await self._get_index(block), self._records[block].holders
            jobs = patches.searchsorted(table.patches[block_leaves]).tolist()
            ranges = [locations.get_range(table.name, job) for job in jobs]
            return await self._run_read(partial(self._client.stores.read_ranges, ranges, holders), holders)

        contents: list[Buffer] = []
        groups = groupby(leaves, table.leaves["block"].item)
        await run_pipelined((read_block(block, list(group)) for block, group in groups), contents.extend)
        return contents

    async def _get_index(self, block: int) -> _BlockIndex:
        read_index = partial(self._read_index, self._records[block])
        return await self._caches.indexes.get_value((self.root_digest, block), read_index)

    async def _read_manifest(self, record: BlockRecord) -> Manifest:
        assert record.seal is not None
        read = partial(self._client.stores.read_files, [record.seal.manifest], record.holders)
        return Manifest((await self._run_read(read, record.holders))[0])

    async def _read_index(self, record: BlockRecord) -> _BlockIndex:
        manifest = await self._read_manifest(record)
        stage, patches, bands = self._spec.graph.get_stage(record.block), np.zeros(1, np.int64), None
        if stage.dimension.has_patch:
            patches = convert_to_numpy(manifest.read_columns(["patch"])["patch"], np.int64)
        if stage.dimension is Dimension.PATCH_BAND:
            bands = manifest.read_columns(["band"])["band"].to_pylist()
        return _BlockIndex(
            patches, bands, manifest.read_locations(self._spec.pipeline.stages[stage.name].publish)
        )

    def _open_file(self, file: FileRef, sites: tuple[str, ...]) -> CatalogFile:
        async def read_range(offset: int, size: int) -> Buffer:
            read = partial(self._client.stores.read_ranges, [(file, offset, size)], sites)
            return (await self._run_read(read, sites))[0]

        return CatalogFile(file.size, read_range, file.digest)


def _is_output_file(collection: Collection, stage: Stage, name: str, key: JobKey, path: str) -> bool:
    """Return whether `path` would hold exactly the output `name` of the job with `key`."""
    if name not in collection.settings.list_stage_tables(stage):
        return path == collection.settings.format_job_output_path(stage, name, key)
    table = collection.tables.get(name)
    leaf = table.find_leaf(int(key["patch"])) if table else None
    return table is not None and leaf is not None and table.locate_leaf(leaf) == (path, None)


class ReleaseWatcher:
    """Keeps `releases` equal to the ledger's releases that have a catalog."""

    def __init__(self, client: OperatorClient, tasks: asyncio.TaskGroup) -> None:
        self.releases: dict[str, StoredRelease] = {}
        self._client = client
        self._follower = LedgerFollower(client)
        self._caches = StoreCaches(tasks)

    async def run(self) -> None:
        """A release is immutable, so the known ones stay served while no registry answers."""
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            try:
                await self.update_releases()
            except SkyledgerError as error:
                logger.warning("cannot check for new releases: %s", error)

    async def update_releases(self) -> None:
        await self._update_ledger()
        campaigns = self._follower.ledger.campaigns
        for name, served in list(self.releases.items()):
            release = campaigns[name].header.release if name in campaigns else None
            if release is None or release.root_digest.hex() != served.root_digest:
                logger.warning("a restore has removed release %s of %s", served.root_digest, name)
                del self.releases[name]
            else:
                served.set_campaign(campaigns[name])
        for name, campaign in campaigns.items():
            release = campaign.header.release
            if (
                release
                and CATALOG_OUTPUT in campaign.spec.pipeline.catalog_stage.publish
                and name not in self.releases
            ):
                self.releases[name] = StoredRelease(self._client, campaign, release, self._caches)

    async def _update_ledger(self) -> None:
        sites = self._client.cluster.list_sites(self._client.site)
        replies = await asyncio.gather(*(self._client.poll_registry_nodes(site) for site in sites))
        silent_sites = [site for site, nodes in zip(sites, replies, strict=True) if not any(nodes.values())]
        self._client.stores.report_down_sites(silent_sites)
        failures = dict.fromkeys(silent_sites, "no node answers")
        for site in sites:
            try:
                if site not in silent_sites:
                    return await self._follower.update_ledger(site)
            except RpcError as error:
                failures[site] = str(error)
        self._follower.report_outage()
        reasons = "; ".join(f"{site}: {reason}" for site, reason in failures.items())
        raise SkyledgerError(f"cannot read the ledger at any site ({reasons})")
