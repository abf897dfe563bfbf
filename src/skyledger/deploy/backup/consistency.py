"""Compares the sites' backups before the ledger is rolled back, as far as one directory has them."""

import contextlib
import tempfile
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.deploy.backup.archive import Archive, format_storage_name
from skyledger.deploy.backup.nodes import get_storage_url
from skyledger.deploy.backup.sources import open_node_backup
from skyledger.deploy.backup.trees import TreeEntry, write_directory
from skyledger.ledger.machine import LedgerMachine
from skyledger.ledger.state import Ledger
from skyledger.node.discovery import is_ledger_quorum
from skyledger.node.registry import LEDGER_GROUP
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.frames import read_payloads
from skyledger.raft.log import Location, Payload
from skyledger.raft.recovery import scan_log
from skyledger.store.layout import parse_name
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError


class BackupComparison(NamedTuple):
    # Whether the ledger of a site that is absent from the first election could be the newest.
    needs_all_sites: bool = True
    lost_block_counts: dict[str, int] = {}  # By campaign: accepted in the newest ledger, and in no backup.


def compare_backups(cluster: ClusterConfig, backup_directory: Path) -> BackupComparison:
    """An absent or unreadable backup proves nothing, and the restore of its own node reports it."""
    comparison = BackupComparison()
    with contextlib.suppress(SkyledgerError, OSError):
        members = [node for node in cluster.nodes.values() if cluster.is_ledger_member(node.name)]
        logs = {node: _replay_ledger(backup_directory, node) for node in members}
        _, newest = max(logs.values(), key=lambda item: item[0])
        sites = {node.site for node, (_, ledger) in logs.items() if ledger.position == newest.position}
        has_quorum = is_ledger_quorum(cluster, {node.name for node in members if node.site in sites})
        comparison = BackupComparison(needs_all_sites=not has_quorum)
        return BackupComparison(not has_quorum, _count_lost_blocks(cluster, backup_directory, newest))
    return comparison


def _replay_ledger(backup_directory: Path, node: Node) -> tuple[tuple[int, int], Ledger]:
    """Return the term and index by which an election ranks the log, and the state if all of it commits."""
    with open_node_backup(backup_directory, node) as backup, tempfile.TemporaryDirectory() as directory:
        entries = (entry for entry in backup.scan_entries() if entry.path.split("/")[0] == LEDGER_GROUP)
        write_directory(root := Path(directory, node.name), entries)
        log, machine = scan_log(GroupDirectory(disk := LocalDisk(root), LEDGER_GROUP)), LedgerMachine()
        if log.corruption:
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


def _count_lost_blocks(cluster: ClusterConfig, backup_directory: Path, ledger: Ledger) -> dict[str, int]:
    """A site stores a block's manifest after its packs."""
    missing = {
        (name, record.block, record.seal.manifest.digest)
        for name, campaign in ledger.campaigns.items()
        if not campaign.is_discarded
        for record in campaign.records.values()
        if record.seal
    }

    def discard_files(entries: Iterable[TreeEntry]) -> None:
        for entry in entries:
            if file := parse_name(entry.path.rpartition("/")[2]):
                missing.discard((file.campaign, file.block, file.digest))

    for node in cluster.nodes.values():
        if node.role == Role.STORE and missing:
            with open_node_backup(backup_directory, node) as backup:
                discard_files(backup.scan_entries())
            if get_storage_url(cluster, node):
                discard_files(Archive(backup_directory, format_storage_name(node.site)).scan_entries())
    return dict(Counter(name for name, _, _ in missing))
