"""Validates and serves uploads, reads and checks."""

import operator
from contextlib import suppress

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.caps import Direction, LinkBudget, create_budgets
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.store import (
    CHECK_FILES,
    CHUNK_BYTES,
    ECHO_BYTES,
    FETCH_RANGES,
    LOOK_UP_FILES,
    MAX_READ_BYTES,
    MAX_REQUEST_FILES,
    PACK_KINDS,
    PING_STORE,
    PUT_PIECES,
    READ_RANGES,
    REPAIR_PIECES,
    CheckReply,
    FetchReply,
    FileRanges,
    FileState,
    Piece,
)
from skyledger.store.client import StoreClient
from skyledger.store.inventory import Inventory
from skyledger.store.layout import validate_file
from skyledger.store.receiver import FileReceiver
from skyledger.store.routes import RouteProber
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results

_WRITABLE_KINDS: dict[Role, tuple[FileKind, ...]] = {
    Role.WORKER: (*PACK_KINDS, FileKind.DOCUMENT),
    Role.OPERATOR: (FileKind.DOCUMENT,),
    Role.REGISTRY: (FileKind.DOCUMENT,),
    Role.STORE: tuple(FileKind),
}


class FileServer:
    def __init__(
        self,
        network: Network,
        cluster: ClusterConfig,
        inventory: Inventory,
        receiver: FileReceiver,
        client: StoreClient,
        prober: RouteProber,
    ) -> None:
        self._inventory = inventory
        self._receiver = receiver
        self._client = client
        self._prober = prober
        self._store_count = len(cluster.sites[network.identity.site].stores)
        # By role, or the small requests of handoffs would spend the credit that a large read accumulates.
        self._budgets = {role: create_budgets(network, cluster, Direction.SEND) for role in Role}

    def register_handlers(self, network: Network) -> None:
        network.register_handler(PING_STORE, _answer_ping)
        network.register_handler(ECHO_BYTES, _echo_bytes)
        network.register_handler(PUT_PIECES, self._put_pieces)
        network.register_handler(REPAIR_PIECES, self._put_pieces)
        network.register_handler(READ_RANGES, self._read_ranges)
        network.register_handler(FETCH_RANGES, self._fetch_ranges)
        network.register_handler(CHECK_FILES, self._check_files)
        network.register_handler(LOOK_UP_FILES, self._look_up_files)

    async def _put_pieces(self, caller: Identity, pieces: list[Piece]) -> list[FileState]:
        validate_files([piece.file for piece in pieces])
        for piece in pieces:
            if piece.file.kind not in _WRITABLE_KINDS[caller.role]:
                raise RpcError(ErrorCode.FORBIDDEN, f"role {caller.role} may not write {piece.file}")
            _validate_piece(piece)
        self._inventory.check_admission()
        for piece in pieces:
            if piece.offset == 0:
                self._inventory.count_if_revoked(piece.file)
        states = await self._receiver.write_pieces(pieces)
        for piece, state in zip(pieces, states, strict=True):
            self._inventory.colocated_file_count += piece.is_colocated and state == FileState.HELD
        return states

    async def _fetch_ranges(self, caller: Identity, requests: list[FileRanges]) -> FetchReply:
        if any(request.follows_failure for request in requests):
            self._prober.check_failed_route(caller.site)
        received_at = get_time()
        results = await self._read_ranges(caller, requests)
        budget = self._budgets[caller.role][caller.site]
        if not self._inventory.is_site_wide:
            lacks_routes = caller.site in self._prober.probed_sites
            indexes = [
                index
                for index, request in enumerate(requests)
                if results[index] == FileState.ABSENT and (lacks_routes or request.needs_relay)
            ]
            relayed = await gather_results(self._relay_read(budget, requests[index]) for index in indexes)
            for index, result in zip(indexes, relayed, strict=True):
                results[index] = result
        return FetchReply(results, budget.delayed_until > received_at)

    async def _relay_read(self, budget: LinkBudget, request: FileRanges) -> bytes | FileState:
        """Read an ABSENT file from this site's other stores, which the caller may be unable to reach."""
        ranges = [(request.file, *extent) for extent in zip(request.offsets, request.sizes, strict=True)]
        with suppress(RpcError):
            data = b"".join(await self._client.read_ranges(ranges))
            if budget.is_capped:
                await budget.acquire_credit(len(data))
            return data
        return FileState.ABSENT

    async def _read_ranges(self, caller: Identity, requests: list[FileRanges]) -> list[bytes | FileState]:
        validate_files([request.file for request in requests])
        for request in requests:
            _validate_ranges(request)
        if (size := sum(sum(request.sizes) for request in requests)) > MAX_READ_BYTES:
            raise RpcError(ErrorCode.INVALID, f"a read of {size} bytes exceeds the limit of {MAX_READ_BYTES}")
        if (budget := self._budgets[caller.role][caller.site]).is_capped:
            held = (request for request in requests if self._may_hold_file(request.file))
            await budget.acquire_credit(sum(sum(request.sizes) for request in held))
        return await self._inventory.read_ranges(requests)

    def _may_hold_file(self, file: FileRef) -> bool:
        return self._inventory.is_site_wide or self._inventory.get_state(file) == FileState.HELD

    async def _check_files(self, _caller: Identity, files: list[FileRef]) -> CheckReply:
        validate_files(files)
        return self._build_check_reply(await self._inventory.check_files(files))

    async def _look_up_files(self, _caller: Identity, files: list[FileRef]) -> CheckReply:
        validate_files(files)
        return self._build_check_reply(await self._inventory.look_up_files(files))

    def _build_check_reply(self, states: list[FileState]) -> CheckReply:
        token = self._inventory.contents_token if self._inventory.retention.is_loaded else None
        return CheckReply(
            states, token, self._inventory.is_site_wide, self._store_count, self._inventory.is_admitted
        )


async def _answer_ping(_caller: Identity, _request: None) -> None:
    """Any reply shows that the store has started, and that its disk works."""


async def _echo_bytes(_caller: Identity, data: bytes) -> bytes:
    return data


def validate_files(files: list[FileRef]) -> None:
    if len(files) > MAX_REQUEST_FILES:
        raise RpcError(
            ErrorCode.INVALID, f"{len(files)} files exceed a request's limit of {MAX_REQUEST_FILES}"
        )
    for file in files:
        validate_file(file)


def _validate_piece(piece: Piece) -> None:
    start, end, size = piece.offset, piece.offset + len(piece.data), piece.file.size
    is_inside = 0 <= start < end <= size or start == end == size == 0
    if not is_inside or start % CHUNK_BYTES or (end % CHUNK_BYTES and end != size):
        message = f"bytes {start} to {end} are not whole chunks of {piece.file}, which has size {size}"
        raise RpcError(ErrorCode.INVALID, message)


def _validate_ranges(request: FileRanges) -> None:
    offsets, sizes = request.offsets, request.sizes
    if not 0 < len(offsets) == len(sizes):
        raise RpcError(ErrorCode.INVALID, f"a read has {len(offsets)} offsets and {len(sizes)} sizes")
    if min(offsets) < 0 or min(sizes) < 0 or max(map(operator.add, offsets, sizes)) > request.file.size:
        raise RpcError(
            ErrorCode.INVALID, f"a range is outside {request.file}, which has size {request.file.size}"
        )
