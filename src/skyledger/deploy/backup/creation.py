"""`cluster backup`: writes one archive for each stopped node, and for each site's storage."""

import time
from collections.abc import Sequence
from pathlib import Path

import msgspec

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.deploy.backup.archive import (
    Archive,
    ArchiveHeader,
    compute_checksum,
    format_storage_name,
    get_archive_path,
    write_archive,
)
from skyledger.deploy.backup.nodes import get_storage_url, lock_stopped_nodes, validate_directory, verify_logs
from skyledger.deploy.backup.trees import StorageTree, read_directory
from skyledger.protocol.deployment import Stamp
from skyledger.store.layout import FILES_DIRECTORY
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError


class ArchiveReport(msgspec.Struct, frozen=True):
    name: str
    path: Path
    size_bytes: int
    is_changed: bool  # False if an earlier call wrote it.


def create_backup(
    cluster: ClusterConfig,
    nodes: Sequence[Node],
    data_directory: Path,
    backup_directory: Path,
    *,
    includes_storage: bool,
) -> list[ArchiveReport]:
    """Complete the backup in `backup_directory`. No existing archive is replaced."""
    for directory in (data_directory / node.name for node in nodes):
        if not directory.is_dir():
            raise InputError(
                f"{directory} does not exist; pass --data-directory, or select nodes with --node"
            )
        if backup_directory.resolve().is_relative_to(directory.resolve()):
            raise InputError(
                f"the backup directory {backup_directory} is inside the data directory {directory}"
            )
    with lock_stopped_nodes(nodes, data_directory):
        stamps = {node: validate_directory(data_directory / node.name, node) for node in nodes}
        for node in nodes:
            if node.role == Role.REGISTRY:  # A restore would refuse the archive.
                disk = LocalDisk(data_directory / node.name)
                verify_logs(disk, str(disk.root), "start the node, so that its peers repair it")
        storages = {
            node: _open_storage(url, stamp, node.site)
            for node, stamp in stamps.items()
            if includes_storage and stamp and (url := get_storage_url(cluster, node))
        }
        for node in nodes:
            _check_existing_archives(node, data_directory / node.name, backup_directory, storages.get(node))
        LocalDisk(backup_directory)  # Creates it.
        LocalDisk(backup_directory.resolve().parent).sync_directory("")
        # The storage comes last, so that a repeated call never keeps a copy that is older than the nodes'.
        trees = [(node.name, node, read_directory(data_directory / node.name)) for node in nodes]
        trees += [
            (format_storage_name(node.site), node, tree.read_entries()) for node, tree in storages.items()
        ]
        reports = []
        for name, node, entries in trees:
            if is_new := not (path := get_archive_path(backup_directory, name)).exists():
                write_archive(path, ArchiveHeader(name, stamps[node], time.time(), node in storages), entries)
            reports.append(ArchiveReport(name, path, path.stat().st_size, is_new))
        return reports


def _open_storage(url: str, stamp: Stamp, site: str) -> StorageTree:
    tree = StorageTree(url, stamp.cluster_id, site, stamp.site_incarnation)
    if not tree.has_marker():
        raise InputError(f"{tree.url} has no marker; mount the storage, or pass --without-storage")
    return tree


def _check_existing_archives(
    node: Node, directory: Path, backup_directory: Path, storage: StorageTree | None
) -> None:
    """Success must mean that the backup is intact, and has the node's current data."""
    storage_name = format_storage_name(node.site)
    has_storage_archive = storage is not None and get_archive_path(backup_directory, storage_name).exists()
    if get_archive_path(backup_directory, node.name).exists():
        archive = Archive(backup_directory, node.name)
        archive.verify_contents()
        is_current = archive.checksum == compute_checksum(read_directory(directory))
    else:
        is_current = not has_storage_archive
    if not is_current:
        raise InputError(f"{backup_directory} has an earlier backup of {node.name}; name a new directory")
    if storage and has_storage_archive:
        # The store's own directory never changes, and the other stores keep rewriting their probes.
        paths = {entry.path for entry in Archive(backup_directory, storage_name).read_entries()}
        files = (
            entry.path for entry in storage.read_entries() if entry.path.startswith(f"{FILES_DIRECTORY}/")
        )
        if not paths.issuperset(files):
            raise InputError(
                f"{backup_directory} has an earlier backup of {storage.url}; name a new directory"
            )
