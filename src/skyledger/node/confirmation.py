"""R13: confirms that a registry directory which `cluster upgrade` stamped belongs to this cluster.

That command derives the id from the CAs, which a rehearsal may share. The ledger's log has better evidence:
the random nonces of its members (R12.3). Two logs have one in common only if they are of one cluster.

Compaction removes nonces, so the confirmed nodes record lasting evidence. Each has a random `node_token`, and
takes as its `cluster_tokens` those of a ledger quorum. Quorums intersect, so any two nodes' sets do too.
A quorum that is restored from an earlier build's backup draws new tokens, so a cluster that such a build has
stamped also records its nonces as tokens, by which its stores recognize that quorum.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable, Mapping

from skyledger.config.cluster import ClusterConfig
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.net.validation import NONCE_TOKEN_PREFIX
from skyledger.node.discovery import CALL_TIMEOUT_S, is_ledger_quorum
from skyledger.node.stamp import (
    FOREIGN_DIRECTORY_REMEDY,
    NONCES_FILE,
    UNCONFIRMED_FILE,
    read_file,
    write_file,
)
from skyledger.protocol.deployment import GET_LEDGER_NONCES, LedgerNonces, Stamp
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.recovery import read_logged_nonces
from skyledger.system.clock import get_time
from skyledger.system.disk import Disk
from skyledger.system.errors import NodeRefusedError, SkyledgerError

LEDGER_DIRECTORY = "ledger"  # As a5ad806 named it.
NONCES_LIFETIME_S = 30.0
MAX_NONCE_TOKENS = 128  # Bounds the sizes of a stamp and a `Hello`.


def check_local_directories(cluster: ClusterConfig, disks: Mapping[str, Disk]) -> None:
    """Refuse a foreign directory before it is stamped, if `disks`, by node, include a ledger quorum."""
    nonces = {name: each for name, disk in disks.items() if (each := _read_ledger_nonces(disk))}
    matching_nodes = {name: {peer for peer in nonces if nonces[peer] & nonces[name]} for name in nonces}
    confirmed_nodes = {name for name in nonces if is_ledger_quorum(cluster, matching_nodes[name])}
    for name in nonces:
        if confirmed_nodes and not matching_nodes[name] & confirmed_nodes:
            raise SkyledgerError(_describe_foreign_directory(name))


def is_confirmed(disk: Disk) -> bool:
    return UNCONFIRMED_FILE not in disk.list_directory("")


def record_confirmation(disk: Disk) -> None:
    disk.remove_file(UNCONFIRMED_FILE)
    disk.sync_directory("")


class DirectoryConfirmation:
    """Answers the peers of one stamped registry node, and compares its ledger with theirs."""

    def __init__(
        self, cluster: ClusterConfig, network: Network, disk: Disk, get_stamp: Callable[[], Stamp]
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._disk = disk
        self._get_stamp = get_stamp
        self._nonces: frozenset[int] = frozenset()
        self._reread_at = -math.inf
        self._read_lock = asyncio.Lock()
        network.register_handler(GET_LEDGER_NONCES, self._answer_request)

    async def confirm_directory(self, wait_for: Callable[[str], Awaitable[None]]) -> tuple[str, ...]:
        """Wait until a confirmed peer or a ledger quorum shares a nonce. Raises `NodeRefusedError`.

        Return the `cluster_tokens`, if they are known by then.
        """
        while await self.read_nonces():
            replies = await self._poll_nodes()
            matching = self._select_matching(replies)
            confirmed_nodes = {node for node, reply in replies.items() if reply.is_confirmed}
            if matching.keys() & confirmed_nodes or is_ledger_quorum(self._cluster, matching):
                return self._choose_tokens(matching)
            if is_ledger_quorum(self._cluster, confirmed_nodes):
                raise NodeRefusedError(_describe_foreign_directory(self._get_stamp().node))
            await wait_for(
                "a majority of two sites' registry nodes to confirm this upgraded directory; only "
                f"{', '.join(sorted(matching))} answered with the same ledger"
            )
        return ()  # A log without entries contradicts no cluster.

    async def fetch_tokens(self) -> tuple[str, ...]:
        """Return the `cluster_tokens` of the nodes that share a nonce with this one, if they are known.

        Raises `NodeRefusedError` if a ledger quorum has tokens, and shares no nonce.
        """
        if not await self.read_nonces():
            return ()
        replies = await self._poll_nodes()
        matching = self._select_matching(replies)
        tokens = self._choose_tokens(matching, _select_nonce_tokens(replies[node] for node in matching))
        nodes_with_tokens = (node for node, reply in replies.items() if reply.stamp.cluster_tokens)
        if not tokens and is_ledger_quorum(self._cluster, nodes_with_tokens):
            raise NodeRefusedError(_describe_foreign_directory(self._get_stamp().node))
        return tokens

    async def save_nonces(self) -> None:
        text = " ".join(map(str, sorted(await self.read_nonces())))
        await asyncio.to_thread(write_file, self._disk, NONCES_FILE, text.encode())

    def _select_matching(self, replies: Mapping[str, LedgerNonces]) -> dict[str, Stamp]:
        return {node: reply.stamp for node, reply in replies.items() if reply.nonces & self._nonces}

    def _choose_tokens(
        self, stamps: Mapping[str, Stamp], nonce_tokens: Iterable[str] = ()
    ) -> tuple[str, ...]:
        tokens = {token for stamp in stamps.values() for token in stamp.cluster_tokens}
        node_tokens = {node: stamp.node_token for node, stamp in stamps.items() if stamp.node_token}
        if not tokens and is_ledger_quorum(self._cluster, node_tokens):
            tokens = {*node_tokens.values(), *nonce_tokens}
        return tuple(sorted(tokens))

    async def _poll_nodes(self) -> dict[str, LedgerNonces]:
        nodes = self._cluster.list_registry_nodes(self._cluster.sites)
        results = await asyncio.gather(*map(self._fetch_nonces, nodes))
        return {node: reply for node, reply in zip(nodes, results, strict=True) if reply and reply.nonces}

    async def read_nonces(self) -> frozenset[int]:
        async with self._read_lock:
            if (
                not self._nonces or get_time() >= self._reread_at
            ):  # A blank node has none until it catches up.
                self._nonces |= await asyncio.to_thread(_read_ledger_nonces, self._disk)
                self._reread_at = get_time() + NONCES_LIFETIME_S
            return self._nonces

    async def _answer_request(self, _caller: Identity, _request: None) -> LedgerNonces:
        try:
            nonces = await self.read_nonces()
            return LedgerNonces(nonces, await asyncio.to_thread(is_confirmed, self._disk), self._get_stamp())
        except OSError as error:
            raise RpcError(ErrorCode.UNAVAILABLE, f"cannot read the ledger's log: {error}") from error

    async def _fetch_nonces(self, node: str) -> LedgerNonces | None:
        try:
            return await self._network.call(node, GET_LEDGER_NONCES, None, timeout_s=CALL_TIMEOUT_S)
        except RpcError:
            return None


def _select_nonce_tokens(replies: Iterable[LedgerNonces]) -> list[str]:
    """Return the lowest replicated nonces, so that similar logs give intersecting selections."""
    counts = Counter(nonce for reply in replies for nonce in reply.nonces)
    nonces = sorted(nonce for nonce, count in counts.items() if count > 1)
    return [f"{NONCE_TOKEN_PREFIX}{nonce:x}" for nonce in nonces[:MAX_NONCE_TOKENS]]


def _read_ledger_nonces(disk: Disk) -> frozenset[int]:
    saved_nonces = map(int, filter(bytes.isdigit, (read_file(disk, NONCES_FILE) or b"").split()))
    return read_logged_nonces(GroupDirectory(disk, LEDGER_DIRECTORY)).union(saved_nonces)


def _describe_foreign_directory(name: str) -> str:
    return (
        f"{name} has a foreign data directory: its ledger has nothing in common with that of a majority at "
        f"two sites; {FOREIGN_DIRECTORY_REMEDY}"
    )
