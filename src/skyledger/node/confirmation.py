"""R13: confirms that a registry directory which `cluster upgrade` stamped belongs to this cluster.

That command derives the id from the CAs, which a rehearsal may share. The ledger's log has better evidence:
the random nonces of its members (R12.3). Two logs have one in common only if they are of one cluster, or of a
copy of it. A copy that has run has also committed nonces that the cluster's own nodes never drew.

Compaction removes nonces, so the confirmed nodes record lasting evidence. Each has a random `node_token`, and
takes as its `cluster_tokens` those of a ledger quorum. Quorums intersect, so any two nodes' sets do too.
A quorum that is restored from an earlier build's backup draws new tokens, so a cluster that such a build has
stamped also records its nonces as tokens, by which its stores recognize that quorum.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.net.validation import NONCE_TOKEN_PREFIX, are_tokens_conflicting
from skyledger.node.discovery import CALL_TIMEOUT_S, build_ledger_membership, is_ledger_quorum
from skyledger.node.stamp import (
    FOREIGN_DIRECTORY_REMEDY,
    NONCES_FILE,
    UNCONFIRMED_FILE,
    read_file,
    write_file,
)
from skyledger.protocol.deployment import GET_LEDGER_NONCES, LedgerNonces, Stamp
from skyledger.raft.directory import GroupDirectory, get_runtime_path
from skyledger.raft.messages import LogSummary
from skyledger.raft.quorum import Status
from skyledger.raft.recovery import summarize_log
from skyledger.system.clock import get_time
from skyledger.system.disk import Disk
from skyledger.system.errors import NodeRefusedError, SkyledgerError

LEDGER_DIRECTORY = "ledger"  # As a5ad806 named it.
RUNTIME_TOKEN_PATH = f"{LEDGER_DIRECTORY}/node_token"
NONCES_LIFETIME_S = 30.0
MAX_NONCE_TOKENS = 128  # Bounds the sizes of a stamp and a `Hello`.


def check_local_directories(cluster: ClusterConfig, disks: Mapping[str, Disk]) -> None:
    """Refuse a foreign directory before it is stamped, if `disks`, by node, include a ledger quorum."""
    nonces = {name: each for name, disk in disks.items() if (each := _summarize_ledger(disk).nonces)}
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


def record_node_token(runtime_disk: Disk, node_token: str) -> None:
    """Make the start cold if the node has offered another token since the boot, so its disk was restored.

    The runtime record alone misses that restore, because a draw precedes the node's first log write.
    """
    if read_file(runtime_disk, RUNTIME_TOKEN_PATH) not in (None, b"", node_token.encode()):
        runtime_disk.remove_file(get_runtime_path(LEDGER_DIRECTORY))
    with suppress(OSError):  # The directory is absent after a reboot, and Raft reports other faults.
        write_file(runtime_disk, RUNTIME_TOKEN_PATH, node_token.encode())


class DirectoryConfirmation:
    """Answers the peers of one stamped registry node, and compares its ledger with theirs."""

    def __init__(
        self,
        cluster: ClusterConfig,
        network: Network,
        disk: Disk,
        runtime_disk: Disk | None,
        get_stamp: Callable[[], Stamp],
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._disk = disk
        self._runtime_disk = runtime_disk
        self._get_stamp = get_stamp
        self._log = LogSummary()
        self._reread_at = -math.inf
        self._read_lock = asyncio.Lock()
        network.register_handler(GET_LEDGER_NONCES, self._answer_request)

    async def confirm_directory(self, wait_for: Callable[[str], Awaitable[None]]) -> tuple[str, ...]:
        """Wait until peers with the same ledger determine the `cluster_tokens`, and return those.

        Raises `NodeRefusedError`.
        """
        while await self.read_nonces():
            replies = await self._poll_nodes()
            matching = self._select_matching(replies)
            if tokens := self._choose_tokens(replies, matching):
                return tokens
            self._check_peers(
                matching, {node: reply for node, reply in replies.items() if reply.is_confirmed}
            )
            condition = (
                "a majority of two sites' registry nodes (at a site with a rebooted or restored node, all of "
                "them) to confirm this upgraded directory; "
                f"{', '.join(sorted(matching)) or 'none'} answered with the same ledger"
            )
            if holders := self._list_possible_holders(replies):
                condition += (
                    f". {', '.join(holders)} started earlier, and too few nodes answer to tell whether in "
                    "this cluster or in a rehearsal"
                )
            await wait_for(condition)
        return ()  # A log without entries contradicts no cluster.

    async def fetch_tokens(self) -> tuple[str, ...]:
        """Return the `cluster_tokens` of the nodes with the same ledger, if they are known.

        Raises `NodeRefusedError` if a ledger quorum has tokens and another ledger.
        """
        if not await self.read_nonces():
            return ()
        replies = await self._poll_nodes()
        matching = self._select_matching(replies)
        if tokens := self._choose_tokens(replies, matching, _select_nonce_tokens(matching.values())):
            return tokens
        self._check_peers(
            matching, {node: reply for node, reply in replies.items() if reply.stamp.cluster_tokens}
        )
        return ()

    async def save_nonces(self) -> None:
        text = " ".join(map(str, sorted(await self.read_nonces())))
        await asyncio.to_thread(write_file, self._disk, NONCES_FILE, text.encode())

    def _select_matching(self, replies: Mapping[str, LedgerNonces]) -> dict[str, LedgerNonces]:
        """A copy of the cluster shares the nonces from before the copy, so one common nonce is not enough."""
        replies = _select_nonempty_logs(replies)
        contradicting = {node for node in replies if _is_contradicted(self._log, node, replies[node].log)}
        if is_ledger_quorum(self._cluster, contradicting):
            return {}
        return {
            node: reply
            for node, reply in replies.items()
            if node not in contradicting and reply.log.nonces & self._log.nonces
        }

    def _check_peers(self, matching: Collection[str], started: Mapping[str, LedgerNonces]) -> None:
        if is_ledger_quorum(self._cluster, _select_nonempty_logs(started).keys() - matching):
            raise NodeRefusedError(_describe_foreign_directory(self._get_stamp().node))

    def _choose_tokens(
        self,
        replies: Mapping[str, LedgerNonces],
        matching: Mapping[str, LedgerNonces],
        nonce_tokens: Iterable[str] = (),
    ) -> tuple[str, ...]:
        stamps = {node: reply.stamp for node, reply in matching.items()}
        node_tokens = {
            node: stamp.node_token
            for node, stamp in stamps.items()
            if stamp.node_token and not stamp.cluster_tokens
        }
        for node, stamp in stamps.items():
            if stamp.cluster_tokens and self._are_tokens_trusted(node, replies, node_tokens.values()):
                return stamp.cluster_tokens
        if self._can_draw_tokens(replies, node_tokens) and not self._list_possible_holders(replies):
            return tuple(sorted({*node_tokens.values(), *nonce_tokens}))
        return ()

    def _can_draw_tokens(self, replies: Mapping[str, LedgerNonces], pending_nodes: Iterable[str]) -> bool:
        """R12's quorum: a node that is not a voter may have lost tokens that a silent peer holds."""
        statuses = dict.fromkeys(replies, Status.BLANK) | {
            node: Status.VOTER if replies[node].log.is_voter else Status.RECOVERING
            for node in pending_nodes
            if not replies[node].log.is_blank
        }
        return build_ledger_membership(self._cluster).has_quorum(statuses)

    def _list_possible_holders(self, replies: Mapping[str, LedgerNonces]) -> list[str]:
        """Return the nodes whose `cluster_tokens` may be this cluster's, as no quorum disputes their log.

        A new set might not intersect theirs, because a node that is restored from a backup has a new token.
        """
        replies = _select_nonempty_logs(replies)
        return [
            node
            for node, reply in replies.items()
            if reply.stamp.cluster_tokens
            and not is_ledger_quorum(self._cluster, replies.keys() - _select_consistent_nodes(node, replies))
        ]

    def _are_tokens_trusted(
        self, holder: str, replies: Mapping[str, LedgerNonces], pending_tokens: Iterable[str]
    ) -> bool:
        """Return whether `holder`'s `cluster_tokens` are this cluster's, and not a rehearsal's.

        `pending_tokens` are the `node_token`s of the nodes that have no `cluster_tokens` yet.
        """
        if is_ledger_quorum(self._cluster, _select_consistent_nodes(holder, replies)):
            return True
        tokens, replies = replies[holder].stamp.cluster_tokens, _select_nonempty_logs(replies)
        holders = {
            node
            for node, reply in replies.items()
            if reply.stamp.cluster_tokens and not are_tokens_conflicting(tokens, reply.stamp.cluster_tokens)
        }
        if not set(tokens).isdisjoint(pending_tokens) or is_ledger_quorum(self._cluster, holders):
            return True
        name = self._get_stamp().node
        holders = {node for node in holders if not _is_contradicted(replies[node].log, name, self._log)}
        sites = self._cluster.ledger_members.values()
        return any(2 * len(holders.intersection(nodes)) > len(nodes) for nodes in sites)

    async def _poll_nodes(self) -> dict[str, LedgerNonces]:
        nodes = [node for members in self._cluster.ledger_members.values() for node in members]
        results = await asyncio.gather(*map(self._fetch_nonces, nodes))
        return {node: reply for node, reply in zip(nodes, results, strict=True) if reply}

    async def read_nonces(self) -> frozenset[int]:
        async with self._read_lock:
            if not self._log.nonces or get_time() >= self._reread_at:  # A blank node has none at first.
                log = await asyncio.to_thread(_summarize_ledger, self._disk, self._runtime_disk)
                self._log = replace(log, nonces=log.nonces | self._log.nonces)
                self._reread_at = get_time() + NONCES_LIFETIME_S
            return self._log.nonces

    async def _answer_request(self, _caller: Identity, log: LogSummary) -> LedgerNonces:
        if _is_contradicted(log, self._get_stamp().node, self._log):
            self._reread_at = -math.inf  # The cached summary may precede the caller's.
        try:
            await self.read_nonces()
            confirmed = await asyncio.to_thread(is_confirmed, self._disk)
        except OSError as error:
            raise RpcError(ErrorCode.UNAVAILABLE, f"cannot read the ledger's log: {error}") from error
        return LedgerNonces(self._log, confirmed, self._get_stamp())

    async def _fetch_nonces(self, node: str) -> LedgerNonces | None:
        try:
            return await self._network.call(node, GET_LEDGER_NONCES, self._log, timeout_s=CALL_TIMEOUT_S)
        except RpcError:
            return None


def _is_contradicted(log: LogSummary, peer: str, peer_log: LogSummary) -> bool:
    """Return whether `log` has committed a nonce that `peer` never drew, or only nonces that it lacks.

    A node logs its nonce before it sends it, so then `log` is foreign or `peer` has an old disk.
    """
    if not log.committed_nonces:
        return False
    if log.commit_index < peer_log.snapshot_index:
        return peer_log.nonces.isdisjoint(log.committed_nonces.values())
    nonce = log.committed_nonces.get(peer)
    return nonce is not None and nonce not in peer_log.nonces | peer_log.own_nonces


def _select_nonempty_logs(replies: Mapping[str, LedgerNonces]) -> dict[str, LedgerNonces]:
    """An empty log neither confirms nor contradicts another."""
    return {node: reply for node, reply in replies.items() if reply.log.nonces}


def _select_consistent_nodes(node: str, replies: Mapping[str, LedgerNonces]) -> set[str]:
    """Return the nodes whose log can have the same history as that of `node`."""
    log = replies[node].log
    return {
        peer
        for peer, reply in replies.items()
        if reply.log.nonces & log.nonces
        and not _is_contradicted(log, peer, reply.log)
        and not _is_contradicted(reply.log, node, log)
    }


def _select_nonce_tokens(replies: Iterable[LedgerNonces]) -> list[str]:
    """Return the lowest replicated nonces, so that similar logs give intersecting selections."""
    counts = Counter(nonce for reply in replies for nonce in reply.log.nonces)
    nonces = sorted(nonce for nonce, count in counts.items() if count > 1)
    return [f"{NONCE_TOKEN_PREFIX}{nonce:x}" for nonce in nonces[:MAX_NONCE_TOKENS]]


def _summarize_ledger(disk: Disk, runtime_disk: Disk | None = None) -> LogSummary:
    saved_nonces = map(int, filter(bytes.isdigit, (read_file(disk, NONCES_FILE) or b"").split()))
    log = summarize_log(GroupDirectory(disk, LEDGER_DIRECTORY), runtime_disk)
    return replace(log, nonces=log.nonces.union(saved_nonces))


def _describe_foreign_directory(name: str) -> str:
    return (
        f"{name} has a foreign data directory: its ledger has another history than that of a majority at "
        f"two sites; {FOREIGN_DIRECTORY_REMEDY}"
    )
