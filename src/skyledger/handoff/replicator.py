"""Makes this site hold files: the one operation behind handoffs, receipts, repair and the release check."""

import asyncio
import contextlib

from cachetools import LRUCache

from skyledger.handoff.copying import BulkCopier
from skyledger.handoff.link import InboundLink
from skyledger.handoff.locator import Locator
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, Purpose
from skyledger.protocol.store import PUT_PIECES, REPAIR_PIECES, FileRanges, FileState, ReplicaRequest
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight, split_batches
from skyledger.store.inventory import Inventory
from skyledger.store.pack_lists import PackLists
from skyledger.store.peers import StorePeers
from skyledger.store.reader import REQUEST_BYTES, RangeReader
from skyledger.store.receiver import FileReceiver
from skyledger.store.routes import RouteProber
from skyledger.store.search import select_searched_sites
from skyledger.store.server import validate_files
from skyledger.store.writer import Upload, write_copies
from skyledger.system.concurrency import gather_results, process_items
from skyledger.system.disk import Buffer

MAX_ATTEMPTS = 3
MAX_READ_ATTEMPTS = 2
MAX_CONCURRENT_COPIES = 32
MAX_CONCURRENT_REREADS = 4
REREAD_FILE_COST = 16 << 10  # In bytes. Limits a batch to 256 files.
MAX_ABSENT_FILES = 100_000
_PRESENT_RESULTS = (Availability.HELD, Availability.DEGRADED)


class Replicator:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        name: str,
        peers: StorePeers,
        inventory: Inventory,
        receiver: FileReceiver,
        links: dict[str, InboundLink],
        client: StoreClient,
        pack_lists: PackLists,
        prober: RouteProber,
    ) -> None:
        self._name = name
        self._peers = peers
        self._copy_count = peers.cluster.get_pack_copies(peers.site)
        self._inventory = inventory
        self._receiver = receiver
        self._links = links
        self._client = client
        self._pack_lists = pack_lists
        self._prober = prober
        self._locator = Locator(tasks, peers)
        self._reader = RangeReader(peers)
        self._bulk_copier = BulkCopier(peers)
        self._replications: SingleFlight[Availability | None] = SingleFlight(tasks)
        self._copy_slots = asyncio.Semaphore(MAX_CONCURRENT_COPIES)
        # The last search found no copy of these. A fetch makes a file IN_FLIGHT here, so sites that kept
        # fetching a lost file would prevent each other from confirming the loss.
        self._absent_files: LRUCache[FileRef, None] = LRUCache(MAX_ABSENT_FILES)

    async def ensure_block_replicas(self, _caller: Identity, blocks: list[BlockFiles]) -> list[Availability]:
        """Expand each block into its files here, so that the registry keeps no state for single files."""
        validate_files([block.manifest for block in blocks])
        self._prober.check_routes()
        groups: dict[FetchOptions, list[BlockFiles]] = {}
        for block in blocks:
            groups.setdefault(block.options, []).append(block)
        results: dict[BlockFiles, Availability] = {}
        for group_results in await gather_results(map(self._replicate_group, groups.values())):
            results |= group_results
        return [results[block] for block in blocks]

    async def _replicate_group(self, blocks: list[BlockFiles]) -> dict[BlockFiles, Availability]:
        """Hold the manifests of blocks with equal options in one call, then their packs in another."""
        options = blocks[0].options
        manifests = [block.manifest for block in blocks if not block.origin]
        manifest_results = iter(await self._client.ensure_replicas(manifests, options))
        expansions = await gather_results(
            self._expand_origin(block) if block.origin else self._expand_block(block, next(manifest_results))
            for block in blocks
        )
        files = list(
            dict.fromkeys(pack for _, packs in expansions for pack in packs)
        )  # Blocks share records.
        results = dict(zip(files, await self._client.ensure_replicas(files, options), strict=True))
        return {
            block: max([availability, *(_classify_pack(block, pack, results[pack]) for pack in packs)])
            for block, (availability, packs) in zip(blocks, expansions, strict=True)
        }

    async def _expand_origin(self, block: BlockFiles) -> tuple[Availability, list[FileRef]]:
        try:
            packs = await self._pack_lists.list_packs(block.manifest, at_any_site=True)
        except RpcError:
            return Availability.UNREACHABLE, []
        return Availability.HELD, [
            pack for pack in packs if pack.kind in block.kinds and (pack.campaign, pack.block) == block.origin
        ]

    async def _expand_block(
        self, block: BlockFiles, availability: Availability
    ) -> tuple[Availability, list[FileRef]]:
        """Given the availability of the block's manifest, return its updated value and the packs to hold."""
        for _ in range(MAX_READ_ATTEMPTS):
            if availability > Availability.DEGRADED or not block.kinds:
                return availability, []
            try:
                packs = await self._pack_lists.list_packs(block.manifest)
            except RpcError as error:
                if error.code == ErrorCode.INVALID or error.is_overload:
                    raise
                # The read may have revealed that the manifest's copies are corrupt.
                [availability] = await self._client.ensure_replicas([block.manifest], block.options)
            else:
                return availability, [pack for pack in packs if _is_required_pack(block, pack)]
        return Availability.UNREACHABLE, []

    async def ensure_replicas(self, _caller: Identity, request: ReplicaRequest) -> list[Availability | None]:
        files, options = request.files, request.options
        validate_files(files)
        if unknown_sites := [site for site in options.sites if site not in self._peers.placements]:
            raise RpcError(ErrorCode.INVALID, f"source sites {unknown_sites} are not in the cluster")
        self._inventory.check_admission()
        self._prober.check_routes()
        unread_files = await self._reread_files(files) if options.rereads_copy else set()
        holders = await self._locator.find_likely_holders(files, self._copy_count)
        indexes = [index for index, stores in enumerate(holders) if len(stores) < self._copy_count]
        outcomes = await gather_results(
            self._restore_copies(files[index], options, holders[index]) for index in indexes
        )
        results: list[Availability | None] = [Availability.HELD] * len(files)
        for index, outcome in zip(indexes, outcomes, strict=True):
            results[index] = outcome
            self._inventory.count_if_revoked(files[index])
        if unread_files:  # A file may have been fetched since its read failed.
            held_files = (file for index, file in enumerate(files) if results[index] in _PRESENT_RESULTS)
            unread_files = await self._reread_files([file for file in held_files if file in unread_files])
        return [
            Availability.UNREACHABLE if file in unread_files else result
            for file, result in zip(files, results, strict=True)
        ]

    async def _reread_files(self, files: list[FileRef]) -> set[FileRef]:
        """Return the files whose read failed. A read quarantines each corrupt copy that it meets."""
        other_files = await self._reread_own_copies(files)
        unread_files = await self._find_absent_files(other_files)

        async def reread_file(file: FileRef) -> None:
            try:
                for offset in range(0, file.size, REQUEST_BYTES):
                    await self._reader.read_ranges([(file, offset, min(REQUEST_BYTES, file.size - offset))])
            except RpcError as error:
                if error.is_overload:
                    raise
                unread_files.add(file)

        present_files = [file for file in other_files if file not in unread_files]
        await process_items(reread_file, present_files, MAX_CONCURRENT_REREADS)
        return unread_files

    async def _find_absent_files(self, files: list[FileRef]) -> set[FileRef]:
        """Concurrent calls share their searches. A failing read would ask every store about its one file."""
        holders = await self._locator.find_likely_holders(files, 1)
        unlocated_files = [file for file, stores in zip(files, holders, strict=True) if not stores]
        results = await self._locator.search_own_site(unlocated_files) if unlocated_files else []
        return {file for file, result in zip(unlocated_files, results, strict=True) if not result.holders}

    async def _reread_own_copies(self, files: list[FileRef]) -> list[FileRef]:
        """Return the files that this store cannot read whole. It is the first choice for most of `files`."""
        unread_files: dict[FileRef, None] = {}
        extents = (
            FileRanges(file, [offset], [min(REQUEST_BYTES, file.size - offset)])
            for file in files
            for offset in range(0, file.size, REQUEST_BYTES)
        )

        async def reread_batch(batch: list[FileRanges]) -> None:
            results: list[bytes | FileState] = [FileState.UNREADABLE] * len(batch)
            with contextlib.suppress(OSError):
                results = await self._inventory.read_ranges(batch)
            for extent, result in zip(batch, results, strict=True):
                if isinstance(result, FileState):
                    unread_files[extent.file] = None

        batches = split_batches(extents, REQUEST_BYTES, lambda extent: extent.sizes[0] + REREAD_FILE_COST)
        await process_items(reread_batch, batches, MAX_CONCURRENT_REREADS)
        return list(unread_files)

    async def _restore_copies(
        self, file: FileRef, options: FetchOptions, holders: list[str]
    ) -> Availability | None:
        """Start from the likely stores, and search all stores only if that fails."""
        site, health = self._peers.site, self._peers.health
        remote_sites = [source for source in options.sites if source != site]
        sources = {
            source: self._peers.list_likely_holders(file, source)
            for source in remote_sites
            if file not in self._absent_files or health[source].is_unreachable  # A fetch probes it.
        }
        counted_holders = holders
        for _ in range(MAX_ATTEMPTS):
            needs_fetch = not holders and any(sources.values())
            if needs_fetch and self._receiver.is_writable and await self._fetch_file(file, options, sources):
                holders = counted_holders = [self._name]
            if self._inventory.retention.is_refused(file):
                break
            if holders:
                result = await self._share_replication(file, holders, counted_holders, options)
                if result is not None:
                    return result
            elif needs_fetch and not self._receiver.is_writable:
                return None
            live_sites = [source for source in remote_sites if not health[source].is_unreachable]
            searched_sites = [site, *live_sites]
            if live_sites != remote_sites:
                searched_sites = select_searched_sites(self._peers, searched_sites, options.holder_sites)
            search = await self._locator.search_sites(file, searched_sites)
            holders, admitted_holders = (
                (search[site].holders, search[site].admitted_holders) if site in search else ([], [])
            )
            counted_holders = self._peers.placements[site].drop_colocated(admitted_holders)
            sources = {source: result.holders for source, result in search.items() if source != site}
            self._absent_files.pop(file, None)
            if not holders and not any(sources.values()):
                # A store that answers may relay the copy of one that does not, but only for a fetch.
                has_silent_store = any(health[source].outages for source in live_sites)
                if searched_sites == [site, *live_sites] and not has_silent_store:
                    self._absent_files[file] = None
                if live_sites == remote_sites and await self._locator.confirm_loss(file, search):
                    return Availability.LOST
                break
        return Availability.UNREACHABLE

    async def _fetch_file(self, file: FileRef, options: FetchOptions, sources: dict[str, list[str]]) -> bool:
        """Try the stores in `sources`, site by site. Return whether this store now holds `file`."""

        def get_rank(site: str) -> tuple[bool, bool]:
            return not self._links[site].is_fetching(file), self._peers.health[site].is_unreachable

        sites = [site for site in sources if sources[site]]
        with self._inventory.track_copies([file]):
            while sites:
                missing_chunks = await self._receiver.find_missing_chunks(file)
                if self._inventory.get_state(file) in (FileState.HELD, FileState.REFUSED):
                    break  # A fetch overwrites an UNREADABLE copy.
                sites.remove(site := min(sites, key=get_rank))
                if await self._links[site].fetch_file(file, sources[site], options, missing_chunks):
                    return True
        return self._inventory.get_state(file) == FileState.HELD

    async def _share_replication(
        self, file: FileRef, holders: list[str], counted_holders: list[str], options: FetchOptions
    ) -> Availability | None:
        """Like `_replicate_file`. An earlier call's result may count a copy that has been lost since."""
        is_own_call = False

        async def replicate_file() -> Availability | None:
            nonlocal is_own_call
            is_own_call = True
            return await self._replicate_file(file, holders, counted_holders, options)

        key = file, options.purpose == Purpose.REPAIR  # A handoff must not wait in the repair queue.
        result = await self._replications.share_call(key, replicate_file)
        if result == Availability.HELD and not is_own_call:
            [stores] = await self._locator.find_likely_holders([file], self._copy_count)
            return result if len(stores) >= self._copy_count else None
        return result

    async def _replicate_file(
        self, file: FileRef, holders: list[str], counted_holders: list[str], options: FetchOptions
    ) -> Availability | None:
        """Copy `file` inside the site. Return None if no copy of it can be read."""

        async def read_range(offset: int, size: int) -> Buffer:
            return (await self._reader.read_ranges([(file, offset, size)], holders=holders))[0]

        upload = Upload(file, read_range, list(counted_holders))
        method = REPAIR_PIECES if options.purpose == Purpose.REPAIR else PUT_PIECES
        async with self._copy_slots:
            with self._inventory.track_copies([file]):
                try:
                    if options.purpose == Purpose.REPAIR or options.rereads_copy:
                        await self._bulk_copier.write_copies(upload, method)
                    else:
                        await write_copies(self._peers, [upload], self._copy_count, method)
                except RpcError:
                    return None
        if upload.is_refused:
            return Availability.UNREACHABLE
        return Availability.HELD if len(upload.holders) >= self._copy_count else Availability.DEGRADED


def _is_required_pack(block: BlockFiles, pack: FileRef) -> bool:
    is_remote = pack.kind == FileKind.INTERMEDIATE and (pack.campaign, pack.block) in block.remote_origins
    return pack.kind in block.kinds and not is_remote


def _classify_pack(block: BlockFiles, pack: FileRef, result: Availability) -> Availability:
    """A result is reused even if its INTERMEDIATE packs are at another site or lost (R17.5)."""
    if block.ignores_losses and result == Availability.LOST:
        return Availability.HELD
    if pack.kind != FileKind.INTERMEDIATE or pack.campaign == block.manifest.campaign:
        return result
    # While a store is down, no absence can be proved. The repair continues, but readers must not wait for it.
    return Availability.HELD if result == Availability.LOST else min(result, Availability.DEGRADED)
