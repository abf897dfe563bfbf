"""Compares the sites' backups before the ledger is rolled back, as far as one directory has them."""

import itertools
import tempfile
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple, TypeVar

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.deploy.backup.archive import Archive, format_storage_name
from skyledger.deploy.backup.nodes import get_storage_url
from skyledger.deploy.backup.sources import open_node_backup
from skyledger.deploy.backup.trees import write_directory
from skyledger.ledger.machine import LedgerMachine
from skyledger.ledger.state import Ledger
from skyledger.node.discovery import is_ledger_quorum
from skyledger.node.registry import LEDGER_GROUP, REGISTRY_GROUP
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.frames import read_payloads
from skyledger.raft.log import Location, Payload
from skyledger.raft.recovery import scan_log
from skyledger.registry.machine import RegistryMachine
from skyledger.store.layout import parse_name
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError

ResultT = TypeVar("ResultT")
_ManifestKey = tuple[str, int, bytes]  # The campaign, the block and the digest.


class BackupComparison(NamedTuple):
    needs_all_sites: bool  # The ledger of a site that is absent from the first election could be the newest.
    lost_block_counts: dict[str, int]  # By campaign: accepted in the newest ledger, and in no backup.
    diverging_nodes: list[str]  # They have no replica, and a copy of the ledger that no replica contains.
    unread_nodes: list[str]


def compare_backups(cluster: ClusterConfig, backup_directory: Path) -> BackupComparison:
    """An absent or unreadable backup proves nothing, and the restore of its own node reports it."""
    unread_nodes: list[str] = []

    def read_nodes(
        nodes: Iterable[Node], read_node: Callable[[Node], ResultT]
    ) -> Iterator[tuple[Node, ResultT]]:
        for node in nodes:
            try:
                yield node, read_node(node)
            except (SkyledgerError, OSError):
                unread_nodes.append(node.name)

    registry_nodes = [node for node in cluster.nodes.values() if node.role == Role.REGISTRY]
    members = [node for node in registry_nodes if cluster.is_ledger_member(node.name)]
    logs = dict(read_nodes(members, lambda node: _replay_log(backup_directory, node, LEDGER_GROUP)))
    if not logs:
        return BackupComparison(True, {}, [], unread_nodes)
    _, newest = max(logs.values(), key=lambda item: item[0])
    sites = {node.site for node, (_, ledger) in logs.items() if ledger.position == newest.position}
    newest_nodes = {node.name for node in members if node.site in sites}
    needs_all_sites = bool(unread_nodes) or not is_ledger_quorum(cluster, newest_nodes)
    has_every_site = {node.site for node in logs} == {node.site for node in members}
    followers = [node for node in registry_nodes if has_every_site and node not in members]
    copies = read_nodes(followers, lambda node: _replay_log(backup_directory, node, REGISTRY_GROUP))
    diverging_nodes = [node.name for node, (_, copy) in copies if not newest.contains_position(copy.position)]
    manifests = _list_accepted_manifests(newest)
    stores = [node for node in cluster.nodes.values() if node.role == Role.STORE]
    discard_manifests = partial(_discard_stored_manifests, manifests, cluster, backup_directory)
    has_every_store = len(list(read_nodes(stores, discard_manifests))) == len(stores)
    lost_block_counts = dict(Counter(name for name, _, _ in manifests)) if has_every_store else {}
    return BackupComparison(needs_all_sites, lost_block_counts, diverging_nodes, unread_nodes)


def _replay_log(backup_directory: Path, node: Node, group: str) -> tuple[tuple[int, int], Ledger]:
    """Return the term and index by which an election ranks the log, and the ledger if all of it commits."""
    machine = LedgerMachine() if group == LEDGER_GROUP else RegistryMachine(node.site)
    with open_node_backup(backup_directory, node) as backup, tempfile.TemporaryDirectory() as directory:
        entries = (entry for entry in backup.scan_entries() if entry.path.split("/")[0] == group)
        write_directory(root := Path(directory, node.name), entries)
        if (log := scan_log(GroupDirectory(disk := LocalDisk(root), group))).corruption:
            raise SkyledgerError(log.corruption)

        def read_bytes(payloads: Iterable[Payload]) -> bytes:
            contents = (payload.content for payload in payloads)
            return b"".join(
                read_payloads(disk, [item])[0] if isinstance(item, Location) else item for item in contents
            )

        if log.snapshot.index:
            machine.restore(read_bytes(log.snapshot.chunks))
        for index, entry in enumerate(log.entries, log.snapshot.index + 1):
            if entry.nonces is None and (data := read_bytes([entry.payload])):
                machine.apply(index, data)
        term = log.entries[-1].term if log.entries else log.snapshot.term
        return (term, log.snapshot.index + len(log.entries)), machine.ledger


def _list_accepted_manifests(ledger: Ledger) -> set[_ManifestKey]:
    return {
        (name, record.block, record.seal.manifest.digest)
        for name, campaign in ledger.campaigns.items()
        if not campaign.is_discarded
        for record in campaign.records.values()
        if record.seal
    }


def _discard_stored_manifests(
    manifests: set[_ManifestKey], cluster: ClusterConfig, backup_directory: Path, store: Node
) -> None:
    """A site stores a block's manifest after its packs."""
    if not manifests:
        return
    with open_node_backup(backup_directory, store) as backup:
        trees = [backup.scan_entries()]
        if get_storage_url(cluster, store):
            trees.append(Archive(backup_directory, format_storage_name(store.site)).scan_entries())
        for entry in itertools.chain(*trees):
            if file := parse_name(entry.path.rpartition("/")[2]):
                manifests.discard((file.campaign, file.block, file.digest))
