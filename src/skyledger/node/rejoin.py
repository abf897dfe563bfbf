"""Tracks whether a restore may have removed decisions from the site's copy of the ledger."""

import asyncio
from contextlib import suppress
from typing import Any

from skyledger.ledger.machine import LedgerMachine
from skyledger.net.rpc import Network, RpcError
from skyledger.protocol.operator import GET_NODE_STATUS
from skyledger.raft.group import RaftGroup
from skyledger.registry.machine import RegistryMachine

POLL_INTERVAL_S = 0.25
POLL_TIMEOUT_S = 2.0


class RejoinMonitor:
    """A restored site starts with a blank ledger replica on every node.

    Any other blank node has a peer that is not rejoining, so a cut-off site keeps working (P3).
    """

    def __init__(
        self,
        network: Network,
        peers: list[str],
        ledger_group: RaftGroup[Any],
        replica: LedgerMachine,
        registry: RegistryMachine,
    ) -> None:
        self.is_rejoining = True
        self._network = network
        self._peers = peers
        self._ledger_group = ledger_group
        self._replica = replica
        self._registry = registry

    async def run(self) -> None:
        await asyncio.gather(self._wait_for_copy(), *map(self._poll_peer, self._peers))

    async def _wait_for_copy(self) -> None:
        """R12.4: the entry with this node's nonce follows every decision that preceded its start."""
        while not self._ledger_group.has_applied_own_nonce:
            await asyncio.sleep(POLL_INTERVAL_S)
        sequence = self._replica.ledger.sequence
        while self._registry.ledger.sequence < sequence:
            await asyncio.sleep(POLL_INTERVAL_S)
        self.is_rejoining = False

    async def _poll_peer(self, peer: str) -> None:
        while self.is_rejoining:
            with suppress(RpcError):
                status = await self._network.call(peer, GET_NODE_STATUS, None, timeout_s=POLL_TIMEOUT_S)
                self.is_rejoining &= status.is_rejoining
            await asyncio.sleep(POLL_INTERVAL_S)
