"""Streams a file that all of a site's workers need at once down a tree of stores, part by part.

A store forwards each part as soon as it has it, so the time hardly grows with the number of stores. It keeps
parts only in memory, where they never count as a copy. If a relay fails, its caller reads from the holders.
"""

import asyncio
from functools import partial

from cachetools import TTLCache

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import READ_SHARED_PART, SHARED_PART_BYTES, SharedPart
from skyledger.store.concurrency import SingleFlight
from skyledger.store.layout import validate_file
from skyledger.store.peers import StorePeers
from skyledger.store.placement import get_file_key
from skyledger.store.reader import PIPELINE_DEPTH, RangeReader
from skyledger.system.clock import get_time
from skyledger.system.concurrency import process_items
from skyledger.system.disk import Buffer

FAN_OUT = 2
MAX_CACHED_PARTS = (64 << 20) // SHARED_PART_BYTES
CACHE_TTL_S = 30.0


async def read_shared_range(
    peers: StorePeers, reader: RangeReader, relay: str, file: FileRef, offset: int, size: int
) -> list[Buffer]:
    """Return buffers whose concatenation is the range."""

    async def read_part(index: int) -> None:
        data = await _read_part(peers, reader, relay, SharedPart(file, index))
        start = offset - index * SHARED_PART_BYTES
        parts[index] = memoryview(data)[max(start, 0) : start + size]

    indexes = range(offset // SHARED_PART_BYTES, -(-(offset + size) // SHARED_PART_BYTES))
    parts: dict[int, Buffer] = {}
    await process_items(read_part, indexes, PIPELINE_DEPTH)
    return [parts[index] for index in indexes]


async def _read_part(peers: StorePeers, reader: RangeReader, relay: str | None, part: SharedPart) -> Buffer:
    if relay and not peers.is_down(relay):
        reply = await peers.call_store(relay, READ_SHARED_PART, part)
        if not isinstance(reply, RpcError):
            return reply
    offset = part.index * SHARED_PART_BYTES
    (data,) = await reader.read_ranges([(part.file, offset, min(SHARED_PART_BYTES, part.file.size - offset))])
    return data


class PartRelay:
    def __init__(self, tasks: asyncio.TaskGroup, name: str, peers: StorePeers) -> None:
        self._name = name
        self._peers = peers
        self._reader = RangeReader(peers)
        self._reads: SingleFlight[bytes] = SingleFlight(tasks)
        self._cache = TTLCache[SharedPart, bytes](MAX_CACHED_PARTS, CACHE_TTL_S, get_time)

    async def read_part(self, _caller: Identity, part: SharedPart) -> bytes:
        validate_file(part.file)
        if not 0 <= part.index * SHARED_PART_BYTES < part.file.size:
            raise RpcError(ErrorCode.INVALID, f"index = {part.index} is no part of {part.file}")
        return self._cache.get(part) or await self._reads.share_call(part, partial(self._load_part, part))

    async def _load_part(self, part: SharedPart) -> bytes:
        data = bytes(await _read_part(self._peers, self._reader, self._find_parent(part.file), part))
        self._cache[part] = data
        asyncio.get_running_loop().call_later(2 * CACHE_TTL_S, self._cache.expire)
        return data

    def _find_parent(self, file: FileRef) -> str | None:
        """Return the nearest working ancestor. The root is the file's likeliest holder."""
        ranking = self._peers.placements[self._peers.site].rank_stores(get_file_key(file))
        rank = ranking.index(self._name)
        while rank:
            rank = (rank - 1) // FAN_OUT
            if not self._peers.is_down(ranking[rank]):
                return ranking[rank]
        return None
