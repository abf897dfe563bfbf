"""Decides whether a registry node with an empty data directory is new or wiped (R12.6).

`cluster init` creates a *seed*, a non-blank directory, for each node. Seeds are distributed with the cluster
file, so a replacement machine has one too. A node therefore installs its seed only if every registry node of
every site says that it has never started: no earlier incarnation can then have promised anything to a peer.
No node starts before all have made that observation, or the later ones would have to start blank.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import Identity, Network, RpcError
from skyledger.node.registry import LEDGER_GROUP, REGISTRY_GROUP
from skyledger.protocol.deployment import GET_FORMATION_STATE, FormationState
from skyledger.system.disk import Disk

logger = logging.getLogger(__name__)

SEED_DIRECTORY = "seeds"  # Beside the cluster file.
GROUPS = (REGISTRY_GROUP, LEDGER_GROUP)
PREPARED_MARKER = "prepared"
POLL_INTERVAL_S = 0.2
CALL_TIMEOUT_S = 3.0


def read_seed(directory: Path) -> dict[str, bytes]:
    """Return the contents of the seed's files by relative path, or nothing if `directory` is absent."""
    paths = sorted(path for group in GROUPS for path in directory.glob(f"{group}/*"))
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


class Formation:
    def __init__(
        self, name: str, cluster: ClusterConfig, network: Network, disk: Disk, seed: dict[str, bytes]
    ) -> None:
        self._network = network
        self._disk = disk
        self._seed = seed
        self._peers = [
            peer for site in cluster.sites for peer in cluster.list_nodes(site, Role.REGISTRY) if peer != name
        ]
        self._state = _read_state(disk)
        self.wait_reason: str | None = None
        network.register_handler(GET_FORMATION_STATE, self._get_state)

    async def prepare_disk(self) -> None:
        """Return when Raft may start: the disk then has its earlier state, the seed, or nothing."""
        if self._state == FormationState.EMPTY:
            if await self._wait_for_peers(lambda state: state is not None and bool(self._seed)):
                logger.warning("the data directory is empty in an existing cluster; starting blank")
            else:
                await asyncio.to_thread(_write_file, self._disk, PREPARED_MARKER, b"")
                self._state = FormationState.PREPARED
        if self._state == FormationState.PREPARED:
            await self._wait_for_peers(lambda state: state == FormationState.PREPARED)
            await asyncio.to_thread(self._install_seed)
            logger.info("forming a new cluster")
        self._state, self.wait_reason = FormationState.STARTED, None

    async def _wait_for_peers(self, is_ready: Callable[[FormationState | None], bool]) -> bool:
        """Return True as soon as one peer has started, or False when all are ready."""
        while True:
            states = await asyncio.gather(*map(self._fetch_state, self._peers))
            if FormationState.STARTED in states:
                return True
            awaited = [peer for peer, state in zip(self._peers, states, strict=True) if not is_ready(state)]
            if not awaited:
                return False
            reason = f"waiting for {', '.join(awaited)} to form a new cluster"
            if not self._seed:
                reason = "waiting for a running registry node, because seeds/ has no directory for this one"
            if reason != self.wait_reason:
                logger.info("%s", reason)
            self.wait_reason = reason
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _fetch_state(self, peer: str) -> FormationState | None:
        try:
            return await self._network.call(peer, GET_FORMATION_STATE, None, timeout_s=CALL_TIMEOUT_S)
        except RpcError:
            return None

    async def _get_state(self, _caller: Identity, _request: None) -> FormationState:
        return self._state

    def _install_seed(self) -> None:
        """The marker is removed last, so a crash repeats the copy."""
        for group in GROUPS:
            if group in self._disk.list_directory(""):
                self._disk.remove_directory(group)
            self._disk.make_directory(group)
        for path, data in self._seed.items():
            _write_file(self._disk, path, data)
        self._disk.sync_directory("")
        self._disk.remove_file(PREPARED_MARKER)
        self._disk.sync_directory("")


def _read_state(disk: Disk) -> FormationState:
    entries = disk.list_directory("")
    if PREPARED_MARKER in entries:
        return FormationState.PREPARED
    return FormationState.STARTED if any(group in entries for group in GROUPS) else FormationState.EMPTY


def _write_file(disk: Disk, path: str, data: bytes) -> None:
    with closing(disk.open_file(path, create=True)) as file:
        file.write(0, data)
        file.sync()
    disk.sync_directory(path.rpartition("/")[0])
