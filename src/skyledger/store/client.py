"""How workers, operators, registries and stores use the stores."""

import asyncio
import hashlib
import operator
from collections.abc import Callable, Collection, Coroutine, Iterable, Sequence
from functools import partial
from typing import Any, TypeVar

from skyledger.blobs.backends import check_client_library
from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method, Network, ReplyT, RequestT, RpcError
from skyledger.protocol.files import FileRef, Seal
from skyledger.protocol.operator import PublishReply
from skyledger.protocol.release import BUILD_RELEASE, BuildRequest
from skyledger.protocol.reuse import (
    ADOPT_BLOCK,
    LIST_SOURCE_USES,
    MATCH_BLOCK,
    AdoptionReply,
    AdoptionRequest,
    MatchRequest,
)
from skyledger.protocol.software import SoftwareUse
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, SealRequest
from skyledger.protocol.store import (
    CACHE_DOCUMENT,
    ENSURE_BLOCK_REPLICAS,
    ENSURE_REPLICAS,
    FIRST_BULK_LANE,
    MAX_REQUEST_FILES,
    READ_LOCATIONS,
    SEAL_BLOCK,
    SHARED_PART_BYTES,
    FileRanges,
    LocationsReply,
    LocationsRequest,
    ReplicaRequest,
)
from skyledger.protocol.trace import EXTRACT_ROWS, QUERY_TIMEOUT_S, RowExtraction, SelectedRows
from skyledger.protocol.work import Completion
from skyledger.store.concurrency import split_batches
from skyledger.store.connections import maintain_connections
from skyledger.store.direct import DirectAccess
from skyledger.store.hedging import run_hedged_read
from skyledger.store.peers import CALL_TIMEOUT_S, CALLER_ERROR_CODES, StorePeers
from skyledger.store.placement import PlacementKey, get_block_key, get_file_key
from skyledger.store.reader import RangeReader
from skyledger.store.routes import is_route_refusal
from skyledger.store.shared_reads import read_shared_range
from skyledger.store.writer import Upload, write_copies
from skyledger.system.buffers import Contents, SplitBuffer, view_contents
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results, process_items
from skyledger.system.deadlines import start_child_task
from skyledger.system.disk import Buffer

ItemT = TypeVar("ItemT")

# Keepalives detect a dead store, and a store ends a transfer that has stalled, so this is only a bound.
REPLICATION_TIMEOUT_S = 24 * 3600.0
REPLICATION_PIPELINE_DEPTH = 4
BUILD_TIMEOUT_S = 1800.0
# A read of a lost file starts a repair, which hides the loss for a moment. Nodes repeat a failed read anyway.
IN_FLIGHT_TIMEOUT_S = 10.0
MAX_COORDINATOR_ATTEMPTS = 8
AVOIDANCE_S = 30.0
LOCATION_TO_JOB_SIZE_RATIO = 16
# With more, a worker uses only its front end and that store's partners, except to read inputs.
# Otherwise every store would need a connection from every worker.
MAX_SMALL_SITE_STORES = 6
MAX_INLINE_HASH_BYTES = 128 << 10  # Hashing this much costs about as much as a switch to a thread.


class StoreClient:
    def __init__(self, network: Network, cluster: ClusterConfig, peers: StorePeers | None = None) -> None:
        """A store passes the `peers` that it shares with its handoffs."""
        self.cluster = cluster
        self.site = network.identity.site
        self._peers = peers or StorePeers(network, cluster)
        is_operator = network.identity.role == Role.OPERATOR
        self._reader = RangeReader(self._peers, IN_FLIGHT_TIMEOUT_S if is_operator else 0.0)
        self._is_worker = network.identity.role == Role.WORKER
        self.is_large_site = len(cluster.sites[network.identity.site].stores) > MAX_SMALL_SITE_STORES
        self._copy_count = cluster.get_pack_copies(self.site)
        storage_url = cluster.sites[self.site].storage
        self._has_relays = self.is_large_site and not storage_url
        self._nearest_holders = [self._peers.own_name] if self._peers.own_name and storage_url else []
        self._failed_sealers: dict[str, float] = {}
        self._direct: DirectAccess | None = None
        if storage_url and network.identity.role == Role.WORKER:
            check_client_library(storage_url)
            self._direct = DirectAccess(
                partial(self._call_first_store, timeout_s=CALL_TIMEOUT_S, lane=CONTROL_LANE)
            )

    def report_down_sites(self, sites: Collection[str]) -> None:
        self._peers.report_down_sites(sites)

    def rank_sites(self, sites: Iterable[str]) -> list[str]:
        return self._peers.rank_sites(sites)

    def get_ring_position(self, store: str | None) -> int | None:
        """Return the position of files to keep near `store`. Site storage has no placement."""
        placement = self._peers.placements[self.site]
        return placement.get_ring_position(store) if store and not self._direct else None

    def list_nearest_stores(self, file: FileRef, site: str, count: int) -> list[str]:
        """Return the working stores of `site` that can read `file` most cheaply."""
        return self._peers.list_likely_holders(file, site, count)

    async def run_task(
        self, store: str, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float
    ) -> ReplyT | RpcError:
        """Return the reply, or the error if another store may succeed."""
        return await self._peers.call_store(store, method, request, timeout_s=timeout_s)

    async def extract_rows(self, extractions: list[RowExtraction]) -> list[SelectedRows]:
        """Make one call, to a local store with the first manifest. That store distributes the others."""
        key = get_file_key(manifest) if (manifest := extractions[0].manifest) else b""
        try:
            return await self._call_first_store(key, EXTRACT_ROWS, extractions, QUERY_TIMEOUT_S, CONTROL_LANE)
        except RpcError as error:
            if error.code in CALLER_ERROR_CODES:
                raise
            return [SelectedRows("unreachable")] * len(extractions)

    async def run_hedged_read(
        self, read: Callable[[str], Coroutine[Any, Any, ItemT]], sites: Sequence[str]
    ) -> ItemT:
        return await run_hedged_read(self._peers, read, sites)

    async def maintain_connections(self) -> None:
        await maintain_connections(self._peers)

    async def put_files(
        self, files: Sequence[tuple[FileRef, Contents]], min_copy_count: int | None = None
    ) -> None:
        """Return once every file is durable at this site: on its storage, or on `pack_copies` stores (R16).

        Raises UNAVAILABLE if fewer stores took a file than that, or than `min_copy_count`, or else REVOKED
        if one is refused under R8. The other files are stored in both cases.
        """
        views = [(file, view_contents(contents)) for file, contents in files]
        for file, view in views:
            if len(view) != file.size:
                raise RpcError(ErrorCode.INVALID, f"{file} has size {file.size}, but {len(view)} bytes")
        if self._direct and views:
            await self._direct.put_files(views)
        else:
            uploads = [Upload(file, partial(_slice_view, view)) for file, view in views]
            await self._upload_copies(uploads, min_copy_count or self._copy_count)

    async def _upload_copies(self, uploads: list[Upload], min_copy_count: int) -> None:
        await write_copies(self._peers, uploads, self._copy_count)
        for upload in uploads:
            if len(upload.holders) < min_copy_count and not upload.is_refused:
                reasons = "".join(
                    f"; {store}: {reason}" for store, reason in list(upload.failures.items())[:3]
                )
                message = f"{upload.file} has {len(upload.holders)} of {self._copy_count} copies{reasons}"
                raise RpcError(ErrorCode.UNAVAILABLE, message)
        for upload in uploads:
            if upload.is_refused:
                raise RpcError(ErrorCode.REVOKED, f"{upload.file} is revoked or no longer needed")

    async def read_file(self, file: FileRef, sites: Sequence[str] = ()) -> bytes:
        return (await self.read_files([file], sites))[0]

    async def read_files(
        self, files: Sequence[FileRef], sites: Sequence[str] = (), first_site: str | None = None
    ) -> list[bytes]:
        """Read whole files as `read_ranges` does, and check their SHA-256 digests."""
        buffers = await self.read_ranges([(file, 0, file.size) for file in files], sites, first_site)
        if sum(file.size for file in files) <= MAX_INLINE_HASH_BYTES:
            return _verify_digests(files, buffers)
        return await asyncio.to_thread(_verify_digests, files, buffers)

    async def read_document(self, file: FileRef, near_store: str) -> bytes:
        """Read a document that many processes need at once. In a large site, `near_store` relays it."""
        if self._direct:
            self._direct.store_key = self._peers.placements[self.site].get_ring_position(near_store)
        if not self._has_relays:
            return await self.read_file(file)
        if self._is_worker:
            # After a failure, a search would cost a handshake with every store.
            if error := await self._peers.call_store(near_store, CACHE_DOCUMENT, file):
                raise error
            buffers = await self._reader.read_ranges([(file, 0, file.size)], holders=[near_store])
        else:
            buffers = [b"".join(await self.read_shared([FileRanges(file, [0], [file.size])], near_store))]
        return (await asyncio.to_thread(_verify_digests, [file], buffers))[0]

    async def read_shared(self, requests: Sequence[FileRanges], near_store: str) -> list[Buffer]:
        """Do as `read_concatenated` for bytes that all of the site's workers need at once."""
        if not self._has_relays or sum(sum(request.sizes) for request in requests) <= SHARED_PART_BYTES:
            return await self.read_concatenated(requests)
        _check_bounds(requests)
        return [
            part
            for file, offset, size in _list_ranges(requests)
            for part in await read_shared_range(self._peers, self._reader, near_store, file, offset, size)
        ]

    async def read_concatenated(
        self, requests: Sequence[FileRanges], sites: Sequence[str] = ()
    ) -> list[Buffer]:
        """Do as `read_ranges`, but return buffers whose concatenation is that of all ranges."""
        if self._direct or self._nearest_holders:
            return await self.read_ranges(_list_ranges(requests), sites)
        _check_bounds(requests)
        return await self._reader.read_concatenated(requests, sites)

    async def read_locations(self, request: LocationsRequest) -> LocationsReply:
        key = get_file_key(request.manifest)
        reply_size = len(request.jobs) * len(request.names) * LOCATION_TO_JOB_SIZE_RATIO
        lane = CONTROL_LANE if self._peers.is_small_transfer(reply_size) else FIRST_BULK_LANE
        return await self._call_first_store(key, READ_LOCATIONS, request, CALL_TIMEOUT_S, lane)

    async def read_ranges(
        self,
        ranges: Sequence[tuple[FileRef, int, int]],
        sites: Sequence[str] = (),
        first_site: str | None = None,
    ) -> list[Buffer]:
        """Read each (file, offset, size) from `first_site`, or else this site, or else `sites`.

        Raises NOT_FOUND if no store has a file, and UNREACHABLE if one that may have it did not answer.
        """
        for file, offset, size in ranges:
            if not 0 <= offset <= offset + size <= file.size:
                raise RpcError(ErrorCode.INVALID, f"offset {offset} and size {size} are outside {file}")
        if self._direct and (buffers := await self._direct.read_ranges(ranges)) is not None:
            return buffers
        holders = self._nearest_holders if first_site is None else []
        return await self._reader.read_ranges(ranges, sites, holders, first_site)

    async def ensure_replicas(self, files: Sequence[FileRef], options: FetchOptions) -> list[Availability]:
        """Make this site hold the required copies of `files`. Waits as long as transfers progress."""
        keys = [get_file_key(file) for file in files]
        return await self._replicate_items(
            files, keys, ENSURE_REPLICAS, partial(ReplicaRequest, options=options)
        )

    async def ensure_block_replicas(self, blocks: Sequence[BlockFiles]) -> list[Availability]:
        """Do as `ensure_replicas` for each manifest and the packs of the given kinds that it names."""
        keys = [get_file_key(block.manifest) for block in blocks]
        return await self._replicate_items(blocks, keys, ENSURE_BLOCK_REPLICAS, list)

    async def _replicate_items(
        self,
        items: Sequence[ItemT],
        keys: list[PlacementKey],
        method: Method[RequestT, Any],
        build_request: Callable[[list[ItemT]], RequestT],
    ) -> list[Availability]:
        """Send each item to the first working store for its key, where requests for one file meet."""
        results = [Availability.UNREACHABLE] * len(items)
        refusing_stores: set[str] = set()  # They lack routes, and use none of MAX_COORDINATOR_ATTEMPTS.

        async def dispatch_items(indexes: Sequence[int], tried: tuple[str, ...]) -> None:
            by_store: dict[str, list[int]] = {}
            for index in indexes:
                for store in self._peers.choose_targets(keys[index], 1, tried):
                    by_store.setdefault(store, []).append(index)
            await gather_results(
                process_items(
                    partial(send_batch, store, tried),
                    split_batches(group, MAX_REQUEST_FILES),
                    REPLICATION_PIPELINE_DEPTH,
                )
                for store, group in by_store.items()
            )

        async def send_batch(store: str, tried: tuple[str, ...], indexes: list[int]) -> None:
            request = build_request([items[index] for index in indexes])
            reply = await self._peers.call_store(store, method, request, timeout_s=REPLICATION_TIMEOUT_S)
            unsettled = indexes
            if not isinstance(reply, RpcError):
                unsettled = []
                for index, availability in zip(indexes, reply, strict=True):
                    if availability is None:
                        self._peers.record_full_disk(store)
                        unsettled.append(index)
                    else:
                        results[index] = availability
            if isinstance(reply, RpcError) and is_route_refusal(reply):
                refusing_stores.add(store)
                # A new task bounds the stack depth, whatever the number of refusals.
                await start_child_task(dispatch_items(unsettled, (*tried, store)))
            elif unsettled and len(set(tried) - refusing_stores) + 1 < MAX_COORDINATOR_ATTEMPTS:
                await dispatch_items(unsettled, (*tried, store))

        await dispatch_items(range(len(items)), ())
        return results

    async def seal_block(self, request: SealRequest) -> Seal:
        """Have a store build the block's manifest and store `pack_copies` copies of it.

        The rows may move in the log during a slow failure, so the same store must not be first again.
        """
        position = request.ring_position
        key = get_block_key(request.campaign, request.block) if position is None else position
        return await self._call_first_store(
            key, SEAL_BLOCK, request, BUILD_TIMEOUT_S, CONTROL_LANE, self._failed_sealers
        )

    async def match_block(self, request: MatchRequest, shard: int) -> list[Completion]:
        """Have a store find the block's reusable results. One store expands all blocks of `shard`."""
        key = get_block_key(request.plan.campaign, shard)
        return await self._call_first_store(key, MATCH_BLOCK, request, BUILD_TIMEOUT_S, FIRST_BULK_LANE)

    async def adopt_block(self, request: AdoptionRequest) -> AdoptionReply:
        """Have a store that is near the first instance's packs copy them for a block that repeats it."""
        key = get_file_key(request.first_manifest)
        return await self._call_first_store(key, ADOPT_BLOCK, request, BUILD_TIMEOUT_S, FIRST_BULK_LANE)

    async def list_source_uses(self, request: MatchRequest, shard: int) -> list[tuple[SoftwareUse, bytes]]:
        """Have the store of `match_block` list the software of the results that it may reuse."""
        key = get_block_key(request.plan.campaign, shard)
        return await self._call_first_store(key, LIST_SOURCE_USES, request, BUILD_TIMEOUT_S, FIRST_BULK_LANE)

    async def build_release(self, request: BuildRequest) -> PublishReply:
        """Have a store that holds the plan build the release's documents and root digest."""
        key = get_file_key(request.records.spec.plan)
        return await self._call_first_store(key, BUILD_RELEASE, request, BUILD_TIMEOUT_S, FIRST_BULK_LANE)

    async def _call_first_store(
        self,
        key: PlacementKey,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        timeout_s: float,
        lane: int,
        failure_times: dict[str, float] | None = None,
    ) -> ReplyT:
        """Call the first working store for `key`, where equal requests meet.

        `failure_times` records when each store last failed as the first choice. It then goes last for a time.
        """
        failure_times = {} if failure_times is None else failure_times
        avoided = [store for store, time in failure_times.items() if get_time() - time < AVOIDANCE_S]
        tried: list[str] = []
        error = RpcError(ErrorCode.UNAVAILABLE, f"site {self.site} has no store")
        while len(tried) < MAX_COORDINATOR_ATTEMPTS and (
            stores := self._peers.choose_targets(key, 1, tried + avoided)
            or self._peers.choose_targets(key, 1, tried)
        ):
            reply = await self._peers.call_store(stores[0], method, request, timeout_s=timeout_s, lane=lane)
            if not isinstance(reply, RpcError):
                return reply
            if not tried:
                if stores[0] in avoided:  # All have failed, so they take turns again.
                    failure_times.clear()
                failure_times[stores[0]] = get_time()
            error = reply
            tried += stores
        raise error


async def _slice_view(view: memoryview | SplitBuffer, offset: int, size: int) -> Buffer:
    return view[offset : offset + size]


def _list_ranges(requests: Sequence[FileRanges]) -> list[tuple[FileRef, int, int]]:
    return [
        (item.file, *extent) for item in requests for extent in zip(item.offsets, item.sizes, strict=True)
    ]


def _check_bounds(requests: Sequence[FileRanges]) -> None:
    for item in requests:
        if (
            min(item.offsets + item.sizes) < 0
            or max(map(operator.add, item.offsets, item.sizes)) > item.file.size
        ):
            raise RpcError(ErrorCode.INVALID, f"a range is outside {item.file}")


def _verify_digests(files: Sequence[FileRef], buffers: list[Buffer]) -> list[bytes]:
    for file, buffer in zip(files, buffers, strict=True):
        if hashlib.sha256(buffer).digest() != file.digest:
            raise RpcError(ErrorCode.INTERNAL, f"the bytes read for {file} do not match its digest")
    return [bytes(buffer) for buffer in buffers]
