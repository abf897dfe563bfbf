"""R12.10: tracks whether a restore may have removed decisions from the site's copy of the ledger."""

import asyncio
import contextlib
import math
from typing import Any

from skyledger.config.cluster import ClusterConfig
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Network, RpcError
from skyledger.node.stamp import write_file
from skyledger.protocol.ledger import CONFIRM_POSITION
from skyledger.protocol.operator import GET_NODE_STATUS
from skyledger.raft.group import RaftGroup
from skyledger.registry.machine import RegistryMachine
from skyledger.system.disk import Disk
from skyledger.system.disk_retry import DiskRetrier

MARKER_PREFIX = "rejoining."  # The suffix is the incarnation with which the node started blank or restored.
ALL_SITES_MARKER = f"{MARKER_PREFIX}all-sites"  # Every site is restored, as in a rehearsal.
POLL_INTERVAL_S = 0.25
POLL_TIMEOUT_S = 2.0
READ_TIMEOUT_S = 10.0


def format_marker_path(incarnation: int) -> str:
    return f"{MARKER_PREFIX}{incarnation}"


class RejoinMonitor:
    """A node is rejoining if its ledger replica is blank at its start, or `cluster restore` has marked it.

    At a site that does not vote, the registry's directory stands for the replica.

    The site's log is current while a majority is not rejoining, so a cut-off site with one blank node keeps
    working (P3). One such node proves nothing: it may have been down before its peers were restored.
    The replica may vote long before the site's copy is current, so a marker file persists the state.
    """

    def __init__(
        self,
        cluster: ClusterConfig,
        network: Network,
        disk: Disk,
        incarnation: int,
        registry_group: RaftGroup[Any],
        ledger_group: RaftGroup[Any] | None,
        registry: RegistryMachine,
    ) -> None:
        self.is_rejoining = True
        self._retrier = DiskRetrier("the data directory")
        self._cluster = cluster
        self._network = network
        self._disk = disk
        self._marker_path = format_marker_path(incarnation)
        self._is_ledger_blank = False
        self._registry_group = registry_group
        self._ledger_group = ledger_group
        self._registry = registry

    @property
    def pause_cause(self) -> str | None:
        """Why the markers cannot be read, written or removed."""
        return self._retrier.failure

    async def recover_state(self) -> None:
        """Call before the groups run."""
        group = self._ledger_group or self._registry_group
        self._is_ledger_blank = await self._retrier.run_call(group.read_blank_flag)
        marker_paths = await self._retrier.run_call(self._list_markers)
        self.is_rejoining = self._is_ledger_blank or bool(marker_paths)
        # The restore of a site marks only the ledger's directory, but rolls back both groups.
        if self._is_ledger_blank or self._marker_path in marker_paths:
            self._registry_group.adopt_incarnation()
            group.adopt_incarnation()
        if self._ledger_group and ALL_SITES_MARKER in marker_paths:
            self._ledger_group.require_all_sites()

    async def store_marker(self) -> None:
        """Call before the blank group runs, because it clears its flag."""
        if self._is_ledger_blank:
            await self._retrier.run_call(lambda: write_file(self._disk, self._marker_path, b""))

    async def run(self) -> None:
        await asyncio.gather(self._wait_for_copy(), self._wait_for_peers(), self._remove_markers())

    async def check_site_state(self) -> bool:
        """Return whether a majority of the site's registry nodes says that it is not rejoining."""
        peers = self._registry_group.peers
        missing_count = (len(peers) + 1) // 2 + self.is_rejoining
        if not missing_count:  # The site's only registry node is a majority.
            return True
        polls = [asyncio.create_task(self._is_peer_current(peer)) for peer in peers]
        try:
            for poll in asyncio.as_completed(polls):
                if not (missing_count := missing_count - await poll):
                    return True
            return False
        finally:
            for task in polls:
                task.cancel()

    def _list_markers(self) -> list[str]:
        return [name for name in self._disk.list_directory("") if name.startswith(MARKER_PREFIX)]

    async def _remove_markers(self) -> None:
        """The registry's log has stored the adopted incarnation once this node votes."""

        def remove_files() -> None:
            for path in self._list_markers():
                self._disk.remove_file(path)
            self._disk.sync_directory("")

        while self.is_rejoining or not self._registry_group.is_voter:
            await asyncio.sleep(POLL_INTERVAL_S)
        await self._retrier.run_call(remove_files)

    async def _wait_for_copy(self) -> None:
        """Wait for a copy that is in the ledger's history, with every decision before this node's start."""
        while self._ledger_group and not self._ledger_group.has_applied_own_nonce:  # R12.4
            await asyncio.sleep(POLL_INTERVAL_S)
        has_copy = self._registry.site in self._cluster.sites  # Otherwise the site only votes.
        client = LeaderClient(self._network, self._cluster.list_ledger_nodes(self._registry.site))
        required_sequence = math.inf if has_copy else 0
        while self.is_rejoining:
            with contextlib.suppress(RpcError):
                position = self._registry.ledger.position
                sequence = await client.call(CONFIRM_POSITION, position, timeout_s=READ_TIMEOUT_S)
                if position.sequence >= (required_sequence := min(required_sequence, sequence)):
                    self.is_rejoining = False
                    return
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _wait_for_peers(self) -> None:
        """Only a voter has the peers' log, which they lose if they are restored next."""
        while self.is_rejoining and not (self._registry_group.is_voter and await self.check_site_state()):
            await asyncio.sleep(POLL_INTERVAL_S)
        self.is_rejoining = False

    async def _is_peer_current(self, peer: str) -> bool:
        try:
            status = await self._network.call(peer, GET_NODE_STATUS, None, timeout_s=POLL_TIMEOUT_S)
        except RpcError:
            return False
        return not status.is_rejoining
