"""Writes copies of files to the stores of the caller's site (R2)."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import cast

from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FIRST_BULK_LANE, PUT_PIECES, FileState, Piece
from skyledger.store.concurrency import split_batches
from skyledger.store.peers import CALL_TIMEOUT_S, StorePeers
from skyledger.store.placement import get_file_key
from skyledger.store.reader import REQUEST_BYTES
from skyledger.system.concurrency import gather_results, process_items
from skyledger.system.disk import Buffer

PIPELINE_DEPTH = 3
MIN_COMMIT_BYTES_PER_S = 20e6  # The reply to a file's last piece waits for its digest and its fsync.

_PutMethod = Method[list[Piece], list[FileState]]


@dataclass(slots=True)
class Upload:
    file: FileRef
    read_range: Callable[[int, int], Awaitable[Buffer]]  # Takes an offset and a size.
    holders: list[str] = field(default_factory=list)
    failures: dict[str, str] = field(default_factory=dict)  # Reasons, by store.
    is_refused: bool = False
    is_colocated: bool = False


async def write_copies(
    peers: StorePeers, uploads: Sequence[Upload], copy_count: int, method: _PutMethod = PUT_PIECES
) -> None:
    """Return once each upload has `copy_count` holders, is refused, or has tried every store."""
    while True:
        by_store: dict[str, list[Upload]] = {}
        for upload in uploads:
            missing_count = copy_count - len(upload.holders)
            if missing_count > 0 and not upload.is_refused:
                key, tried = get_file_key(upload.file), {*upload.holders, *upload.failures}
                targets = peers.choose_targets(key, missing_count, tried, upload.holders)
                stores = upload.holders + targets
                upload.is_colocated = len(peers.placements[peers.site].drop_colocated(stores)) < len(stores)
                for store in targets:
                    by_store.setdefault(store, []).append(upload)
        if not by_store:
            return
        await gather_results(
            _write_to_store(peers, store, batch, method) for store, batch in by_store.items()
        )


async def _write_to_store(peers: StorePeers, store: str, uploads: list[Upload], method: _PutMethod) -> None:
    failure: RpcError | None = None

    async def send_pieces(batch: list[tuple[Upload, int, int]]) -> None:
        nonlocal failure
        if failure is not None:
            return
        # MessagePack encodes any buffer as bytes, so no copy is needed.
        pieces = [
            Piece(
                upload.file, offset, cast(bytes, await upload.read_range(offset, size)), upload.is_colocated
            )
            for upload, offset, size in batch
        ]
        timeout_s = CALL_TIMEOUT_S + sum(piece.file.size for piece in pieces) / MIN_COMMIT_BYTES_PER_S
        is_small = peers.is_small_transfer(sum(piece.file.size for piece in pieces))
        lane = CONTROL_LANE if is_small else FIRST_BULK_LANE
        reply = await peers.call_store(store, method, pieces, timeout_s=timeout_s, lane=lane)
        if isinstance(reply, RpcError):
            failure = reply
            if reply.code == ErrorCode.UNAVAILABLE:
                peers.record_full_disk(store)
            return
        for (upload, _, _), state in zip(batch, reply, strict=True):
            upload.is_refused |= state == FileState.REFUSED
            if state == FileState.HELD and store not in upload.holders:
                upload.holders.append(store)

    extents = (
        (upload, offset, min(REQUEST_BYTES, upload.file.size - offset))
        for upload in uploads
        for offset in range(0, upload.file.size or 1, REQUEST_BYTES)
    )
    await process_items(
        send_pieces, split_batches(extents, REQUEST_BYTES, lambda item: item[2]), PIPELINE_DEPTH
    )
    for upload in uploads:
        if store not in upload.holders:
            upload.failures[store] = str(failure or "it lost a part of the upload")
