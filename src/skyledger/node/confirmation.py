"""R13: confirms that a registry directory which `cluster upgrade` stamped belongs to this cluster.

That command derives the id from the CAs, which a rehearsal may share. The ledger's log has better evidence:
the random nonces of its members (R12.3). Two logs have one in common only if they are of one cluster.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Mapping

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.node.discovery import CALL_TIMEOUT_S
from skyledger.node.stamp import EMPTY_DIRECTORY_REMEDY, UNCONFIRMED_FILE
from skyledger.protocol.deployment import GET_LEDGER_NONCES, LedgerNonces
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.recovery import read_logged_nonces
from skyledger.system.disk import Disk
from skyledger.system.errors import NodeRefusedError, SkyledgerError

LEDGER_DIRECTORY = "ledger"  # As a5ad806 named it.


def check_local_directories(cluster: ClusterConfig, disks: Mapping[str, Disk]) -> None:
    """Refuse a foreign directory before it is stamped, if `disks`, by node, include a ledger quorum."""
    nonces = {name: each for name, disk in disks.items() if (each := _read_ledger_nonces(disk))}
    matching_nodes = {name: {peer for peer in nonces if nonces[peer] & nonces[name]} for name in nonces}
    confirmed_nodes = {name for name in nonces if _is_quorum(cluster, matching_nodes[name])}
    for name in nonces:
        if confirmed_nodes and not matching_nodes[name] & confirmed_nodes:
            raise SkyledgerError(_describe_foreign_directory(name))


class DirectoryConfirmation:
    """Answers the peers of one stamped registry node, and delays its Raft groups while it is unconfirmed."""

    def __init__(self, name: str, cluster: ClusterConfig, network: Network, disk: Disk) -> None:
        self._name = name
        self._cluster = cluster
        self._network = network
        self._disk = disk
        self._nonces: frozenset[int] = frozenset()
        self._read_lock = asyncio.Lock()
        network.register_handler(GET_LEDGER_NONCES, self._answer_request)

    async def confirm_directory(self, wait_for: Callable[[str], Awaitable[None]]) -> None:
        """Return once a confirmed peer or a ledger quorum shares a nonce. Raises `NodeRefusedError`."""
        if await asyncio.to_thread(self._is_confirmed):
            return
        nonces = await self._read_nonces()
        while nonces:  # A log without entries contradicts no cluster.
            nodes = self._cluster.list_registry_nodes(self._cluster.sites)
            results = await asyncio.gather(*map(self._fetch_nonces, nodes))
            replies = {
                node: reply for node, reply in zip(nodes, results, strict=True) if reply and reply.nonces
            }
            matching_nodes = {node for node, reply in replies.items() if reply.nonces & nonces}
            confirmed_nodes = {node for node, reply in replies.items() if reply.is_confirmed}
            if matching_nodes & confirmed_nodes or _is_quorum(self._cluster, matching_nodes):
                break
            if _is_quorum(self._cluster, confirmed_nodes):
                raise NodeRefusedError(_describe_foreign_directory(self._name))
            await wait_for(
                "a majority of two sites' registry nodes to confirm this upgraded directory; only "
                f"{', '.join(sorted(matching_nodes))} answered with the same ledger"
            )
        await asyncio.to_thread(self._disk.remove_file, UNCONFIRMED_FILE)
        await asyncio.to_thread(self._disk.sync_directory, "")

    def _is_confirmed(self) -> bool:
        return UNCONFIRMED_FILE not in self._disk.list_directory("")

    async def _read_nonces(self) -> frozenset[int]:
        async with self._read_lock:
            if not self._nonces:  # A blank node has none until it catches up.
                self._nonces = await asyncio.to_thread(_read_ledger_nonces, self._disk)
            return self._nonces

    async def _answer_request(self, _caller: Identity, _request: None) -> LedgerNonces:
        try:
            return LedgerNonces(await self._read_nonces(), await asyncio.to_thread(self._is_confirmed))
        except OSError as error:
            raise RpcError(ErrorCode.UNAVAILABLE, f"cannot read the ledger's log: {error}") from error

    async def _fetch_nonces(self, node: str) -> LedgerNonces | None:
        try:
            return await self._network.call(node, GET_LEDGER_NONCES, None, timeout_s=CALL_TIMEOUT_S)
        except RpcError:
            return None


def _read_ledger_nonces(disk: Disk) -> frozenset[int]:
    return read_logged_nonces(GroupDirectory(disk, LEDGER_DIRECTORY))


def _is_quorum(cluster: ClusterConfig, nodes: Iterable[str]) -> bool:
    membership = Membership({site: cluster.list_nodes(site, Role.REGISTRY) for site in cluster.sites})
    return membership.has_quorum(dict.fromkeys(nodes, Status.VOTER))


def _describe_foreign_directory(name: str) -> str:
    return (
        f"{name} has a foreign data directory: its ledger has nothing in common with that of a majority at "
        f"two sites; {EMPTY_DIRECTORY_REMEDY}"
    )
