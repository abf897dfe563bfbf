"""Keeps a connection to each store open, because a remote handshake costs a request two round trips."""

import asyncio
import contextlib

from skyledger.net.rpc import RpcError
from skyledger.net.transport import IDLE_TIMEOUT_S
from skyledger.protocol.store import FIRST_BULK_LANE, PING_STORE
from skyledger.store.peers import StorePeers
from skyledger.system.concurrency import gather_results, process_items

PING_INTERVAL_S = IDLE_TIMEOUT_S / 2
# For each site, so that the timeouts of one delay no other. A handshake takes milliseconds of CPU time.
MAX_CONCURRENT_PINGS = 8


async def maintain_connections(peers: StorePeers) -> None:
    async def ping_store(store: str) -> None:
        with contextlib.suppress(RpcError):  # A read from `store` reports the same error.
            await peers.call_store(store, PING_STORE, None, lane=FIRST_BULK_LANE)

    async def ping_site(site: str) -> None:
        while True:
            await process_items(ping_store, peers.placements[site].stores, MAX_CONCURRENT_PINGS)
            await asyncio.sleep(PING_INTERVAL_S)

    await gather_results(map(ping_site, peers.placements))
