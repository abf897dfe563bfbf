"""Makes this site hold files: the one operation behind handoffs, receipts, repair and the release check."""

import asyncio
from contextlib import suppress
from functools import partial

from cachetools import LRUCache

from skyledger.handoff.fetcher import Fetcher
from skyledger.handoff.locator import Locator
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import SHARED_FILE_COPIES, Availability, FetchOptions
from skyledger.protocol.store import ReplicaRequest
from skyledger.store.concurrency import SingleFlight
from skyledger.store.inventory import Inventory
from skyledger.store.peers import StorePeers
from skyledger.store.reader import RangeReader
from skyledger.store.receiver import FileReceiver
from skyledger.store.search import should_search_all_stores
from skyledger.store.server import validate_files
from skyledger.store.writer import Upload, write_copies
from skyledger.system.concurrency import gather_results, process_items
from skyledger.system.disk import Buffer

MAX_ATTEMPTS = 3
MAX_CONCURRENT_COPIES = 32
MAX_CONCURRENT_REREADS = 4
REREAD_BYTES = 2 << 20
MAX_ABSENT_FILES = 100_000


class FileReplicator:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        name: str,
        peers: StorePeers,
        inventory: Inventory,
        receiver: FileReceiver,
        fetcher: Fetcher,
    ) -> None:
        self._name = name
        self._peers = peers
        self._inventory = inventory
        self._receiver = receiver
        self._fetcher = fetcher
        self._locator = Locator(tasks, peers)
        self._reader = RangeReader(peers)
        self._replications: SingleFlight[Availability | None] = SingleFlight(tasks)
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)
        # The last search found no copy of these. A fetch makes a file IN_FLIGHT here, so sites that kept
        # fetching a lost file would prevent each other from confirming the loss.
        self._absent_files: LRUCache[FileRef, None] = LRUCache(MAX_ABSENT_FILES)

    async def ensure_replicas(self, _caller: Identity, request: ReplicaRequest) -> list[Availability | None]:
        files, options = request.files, request.options
        validate_files(files)
        if unknown_sites := [site for site in options.sites if site not in self._peers.placements]:
            raise RpcError(ErrorCode.INVALID, f"source sites {unknown_sites} are not in the cluster")
        if options.rereads_copy:
            await process_items(self._reread_file, files, MAX_CONCURRENT_REREADS)
        copy_count = self._get_copy_count(options)
        holders = await self._locator.find_likely_holders(files, copy_count)
        indexes = [index for index, stores in enumerate(holders) if len(stores) < copy_count]
        outcomes = await gather_results(
            self._restore_copies(files[index], options, holders[index]) for index in indexes
        )
        results: list[Availability | None] = [Availability.HELD] * len(files)
        for index, outcome in zip(indexes, outcomes, strict=True):
            results[index] = outcome
            self._inventory.count_if_revoked(files[index])
        return results

    async def _reread_file(self, file: FileRef) -> None:
        """A read quarantines each corrupt copy that it meets, which the search for holders then misses."""
        with suppress(RpcError):
            for offset in range(0, file.size, REREAD_BYTES):
                await self._reader.read_ranges([(file, offset, min(REREAD_BYTES, file.size - offset))])

    def _get_copy_count(self, options: FetchOptions) -> int:
        pack_copies = self._peers.cluster.get_pack_copies(self._peers.site)
        return min(pack_copies, SHARED_FILE_COPIES) if options.sites else pack_copies

    async def _restore_copies(
        self, file: FileRef, options: FetchOptions, holders: list[str]
    ) -> Availability | None:
        """Start from the likely stores, and search all stores only if that fails."""
        site = self._peers.site
        remote_sites = [source for source in options.sites if source != site]
        sources = {
            source: self._peers.list_likely_holders(file, source)
            for source in remote_sites
            if file not in self._absent_files or self._fetcher.links[source].is_down  # A fetch probes it.
        }
        for _ in range(MAX_ATTEMPTS):
            needs_fetch = not holders and any(sources.values())
            if (
                needs_fetch
                and self._receiver.is_writable
                and await self._fetcher.fetch_file(file, options, sources)
            ):
                holders = [self._name]
            if self._inventory.retention.is_refused(file):
                break
            if holders:
                replicate = partial(self._replicate_file, file, holders, self._get_copy_count(options))
                result = await self._replications.share_call((file, bool(options.sites)), replicate)
                if result is not None:
                    return result
            elif needs_fetch and not self._receiver.is_writable:
                return None
            live_sites = [source for source in remote_sites if not self._fetcher.links[source].is_down]
            if not should_search_all_stores(self._peers, has_silent_source=live_sites != remote_sites):
                self._absent_files.pop(file, None)
                break
            search = await self._locator.search_sites(file, [site, *live_sites])
            holders = self._peers.placements[site].drop_colocated(search[site].holders)
            sources = {source: search[source].holders for source in live_sites}
            if not holders and not any(sources.values()):
                self._absent_files[file] = None
                if live_sites == remote_sites and await self._locator.confirm_loss(file, search):
                    return Availability.LOST
                break
            self._absent_files.pop(file, None)
        return Availability.UNREACHABLE

    async def _replicate_file(
        self, file: FileRef, holders: list[str], copy_count: int
    ) -> Availability | None:
        """Copy `file` inside the site. Return None if no copy of it can be read."""

        async def read_range(offset: int, size: int) -> Buffer:
            return (await self._reader.read_ranges([(file, offset, size)], holders=holders))[0]

        upload = Upload(file, read_range, list(holders))
        async with self._copy_slots:
            with self._inventory.track_copies([file]):
                try:
                    await write_copies(self._peers, [upload], copy_count)
                except RpcError:
                    return None
        if upload.is_refused:
            return Availability.UNREACHABLE
        return Availability.HELD if len(upload.holders) >= copy_count else Availability.DEGRADED
