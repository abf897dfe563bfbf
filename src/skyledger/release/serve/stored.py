"""Releases in the stores. Every file is resolved from the release's ledger entry (R10)."""

import asyncio
import logging
from functools import partial
from typing import NamedTuple

import numpy as np

from skyledger.client.operator import OperatorClient
from skyledger.client.polling import update_ledger
from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_ORDER
from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.manifest import Manifest, OutputLocations
from skyledger.ledger.state import Campaign, Ledger
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import IntArray
from skyledger.plan.search import find_shard_cells
from skyledger.protocol.files import FileRef
from skyledger.protocol.records import BlockRecord, Release
from skyledger.release import hats
from skyledger.release.serve.cache import LoadingCache
from skyledger.release.serve.catalog import CatalogFile
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
MAX_INDEXED_PATCHES = 1 << 21  # Each takes 60 bytes.


class _ShardIndex(NamedTuple):
    patches: IntArray  # Ascending, by job.
    locations: OutputLocations


class StoredRelease:
    """Reads a shard's manifest when one of its leaves is first requested, so opening it reads nothing."""

    def __init__(
        self, client: OperatorClient, campaign: Campaign, release: Release, indexes: LoadingCache[_ShardIndex]
    ) -> None:
        self.campaign = campaign.name
        self.root_digest = release.root_digest.hex()
        self._client = client
        self._run_read = client.stores.run_hedged_read
        self._records = campaign.records
        self._documents = release.documents
        self._indexes = indexes
        self._shard_starts, _ = find_shard_cells(campaign.graph).compute_cell_ranges(INDEX_ORDER)

    async def open_document(self, path: str) -> CatalogFile:
        file = self._documents[path]
        return self._open_range(file, 0, file.size, tuple(self._client.cluster.sites))

    async def open_leaf(self, patch: int, order: int) -> CatalogFile | None:
        shard = int(self._shard_starts.searchsorted(patch << 2 * (INDEX_ORDER - order), "right")) - 1
        if shard < 0:
            return None
        record = self._records[shard]
        index = await self._indexes.get_value((self.campaign, shard), partial(self._read_index, record))
        job, stop = index.patches.searchsorted([patch, patch + 1])
        if job == stop or not index.locations.outputs[CATALOG_OUTPUT].size[job]:
            return None
        holders = record.holders[::-1] if patch % 2 else record.holders  # Remote reads use both links.
        return self._open_range(*index.locations.get_range(CATALOG_OUTPUT, job), holders)

    async def _read_index(self, record: BlockRecord) -> _ShardIndex:
        assert record.seal is not None
        read = partial(self._client.stores.read_files, [record.seal.manifest], record.holders)
        manifest = Manifest((await self._run_read(read, record.holders))[0])
        patches = convert_to_numpy(manifest.read_columns(["patch"])["patch"], np.int64)
        return _ShardIndex(patches, manifest.read_locations([CATALOG_OUTPUT]))

    def _open_range(self, file: FileRef, start: int, total_size: int, sites: tuple[str, ...]) -> CatalogFile:
        async def read_range(offset: int, size: int) -> Buffer:
            read = partial(self._client.stores.read_ranges, [(file, start + offset, size)], sites)
            return (await self._run_read(read, sites))[0]

        return CatalogFile(total_size, read_range)


class ReleaseWatcher:
    """Keeps `releases` equal to the ledger's releases that have a catalog."""

    def __init__(self, client: OperatorClient, tasks: asyncio.TaskGroup) -> None:
        self.releases: dict[str, StoredRelease] = {}
        self._client = client
        self._ledger = Ledger()
        self._indexes = LoadingCache[_ShardIndex](
            tasks, MAX_INDEXED_PATCHES, lambda index: len(index.patches)
        )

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
        for name, campaign in self._ledger.campaigns.items():
            release = campaign.header.release
            if release and hats.PROPERTIES_PATH in release.documents and name not in self.releases:
                self.releases[name] = StoredRelease(self._client, campaign, release, self._indexes)

    async def _update_ledger(self) -> None:
        sites = list(dict.fromkeys([self._client.site, *self._client.cluster.sites]))
        replies = await asyncio.gather(*(self._client.poll_registry_nodes(site) for site in sites))
        silent_sites = [site for site, nodes in zip(sites, replies, strict=True) if not any(nodes.values())]
        self._client.stores.report_down_sites(silent_sites)
        failures = dict.fromkeys(silent_sites, "no node answers")
        for site in sites:
            try:
                if site not in silent_sites:
                    return await update_ledger(self._ledger, self._client, site)
            except RpcError as error:
                failures[site] = str(error)
        reasons = "; ".join(f"{site}: {reason}" for site, reason in failures.items())
        raise SkyledgerError(f"cannot read the ledger at any site ({reasons})")
