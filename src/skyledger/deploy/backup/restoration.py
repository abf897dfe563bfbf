"""`cluster restore`: checks a whole backup, marks a staged copy of each node, and only then installs it."""

import contextlib
import hashlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.deploy.backup.archive import Archive, format_storage_name, get_archive_path
from skyledger.deploy.backup.consistency import compare_backups
from skyledger.deploy.backup.installation import Installation
from skyledger.deploy.backup.nodes import (
    get_storage_url,
    lock_stopped_nodes,
    read_directory_stamp,
    verify_logs,
)
from skyledger.deploy.backup.sources import NodeBackup, open_node_backup
from skyledger.deploy.backup.trees import StorageTree, TreeEntry, list_node_data
from skyledger.deploy.rehearsal import mark_as_rehearsal
from skyledger.deploy.upgrade import derive_cluster_id, write_derived_stamp
from skyledger.net.validation import REHEARSAL_ID_PREFIX
from skyledger.node import stamp as stamps
from skyledger.node.discovery import is_ledger_quorum
from skyledger.node.registry import LEDGER_GROUP
from skyledger.node.rejoin import ALL_SITES_MARKER, format_marker_path
from skyledger.protocol.deployment import Stamp
from skyledger.raft.directory import GroupDirectory
from skyledger.system.disk import Disk
from skyledger.system.errors import InputError, NodeRefusedError


@dataclass(frozen=True)
class RestoreOptions:
    has_new_identity: bool = False
    rolls_back_ledger: bool = False
    replaces_data: bool = False
    includes_storage: bool = True
    omits_third_site: bool = False
    allows_lost_results: bool = False


class RestoredNode(msgspec.Struct, frozen=True):
    name: str
    directory: Path
    is_changed: bool  # False if an earlier call restored it.
    replaced_directories: list[Path]  # The data that this and earlier restores have set aside.


class RestoredStorage(msgspec.Struct, frozen=True):
    url: str
    added_file_count: int


class RestoreReport(msgspec.Struct, frozen=True):
    cluster_id: str | None  # None if no node is selected.
    nodes: list[RestoredNode]
    storages: list[RestoredStorage]
    needs_all_sites: bool = False  # The ledger's first election waits for every voting site.
    uncompared_nodes: list[str] = []  # A rollback could not read their backups.


def restore_backup(
    cluster: ClusterConfig,
    cluster_path: Path,
    nodes: Sequence[Node],
    data_directory: Path,
    backup_directory: Path,
    options: RestoreOptions,
) -> RestoreReport:
    if not nodes:
        return RestoreReport(None, [], [])
    if backup_directory.resolve() == data_directory.resolve():
        raise InputError(f"{backup_directory} is the data directory; move the copies elsewhere first")
    with contextlib.ExitStack() as stack:
        backups = {node: stack.enter_context(open_node_backup(backup_directory, node)) for node in nodes}
        origin_id = _find_cluster_id(cluster, cluster_path, backups)
        cluster_id = derive_rehearsal_id(cluster, origin_id) if options.has_new_identity else origin_id
        rolls_back_ledger = options.rolls_back_ledger or options.has_new_identity
        if not rolls_back_ledger:
            _check_remaining_quorum(cluster, nodes)
        needs_all_sites, unread_nodes = _compare_sites(cluster, backup_directory, options)
        for node in nodes:
            (data_directory / node.name).mkdir(parents=True, exist_ok=True)
        stack.enter_context(lock_stopped_nodes(nodes, data_directory))
        installations = {
            node: Installation(
                data_directory / node.name,
                (
                    backup.checksum,
                    cluster_id,
                    options.rolls_back_ledger,
                    cluster.get_incarnation(node.name),
                    options.omits_third_site,
                ),
            )
            for node, backup in backups.items()
        }
        pending = {node: each for node, each in installations.items() if not each.is_complete()}
        for installation in pending.values():
            _check_existing_data(installation, cluster_id, options)
        storage_copies = [
            copy
            for node, backup in backups.items()
            if options.includes_storage and (url := get_storage_url(cluster, node))
            for copy in _plan_storage_copy(url, node.site, backup, backup_directory, origin_id, cluster_id)
        ]
        for backup in backups.values():
            if backup.archive:
                backup.archive.verify_contents()
        if options.includes_storage and cluster_id == origin_id:
            for node, backup in backups.items():
                if url := get_storage_url(cluster, node):
                    tree = StorageTree(url, cluster_id, node.site, backup.site_incarnation)
                    tree.wait_for_deletions_to_expire()

        for node, installation in pending.items():
            stack.callback(installation.discard_staged_entries)
            disk = installation.stage_entries(backups[node].read_entries())
            stamp = backups[node].stamp or stamps.build_stamp(cluster, node.name, origin_id)
            if options.has_new_identity:
                write_rehearsal_stamp(disk, stamp, cluster_id)
            elif backups[node].stamp is None:
                write_derived_stamp(disk, stamp)
            if node.role == Role.REGISTRY:
                verify_logs(disk, f"the backup of {node.name}", "use another backup")
                keeps_ledger = rolls_back_ledger or stamp.follows_ledger
                mark_as_restored(disk, cluster.get_incarnation(node.name), rolls_back_ledger=keeps_ledger)
                if needs_all_sites:
                    stamps.write_file(disk, ALL_SITES_MARKER, b"")
        if options.has_new_identity:
            mark_as_rehearsal(cluster_path)
        storages = [
            RestoredStorage(tree.url, tree.add_missing_files(read())) for tree, read in storage_copies
        ]
        for installation in pending.values():
            installation.block_start()
        for installation in pending.values():
            installation.install_entries()
    reports = [
        RestoredNode(node.name, each.directory, node in pending, each.list_replaced_directories())
        for node, each in installations.items()
    ]
    return RestoreReport(
        cluster_id, reports, storages, needs_all_sites and len(cluster.ledger_members) > 1, unread_nodes
    )


def mark_as_restored(disk: Disk, incarnation: int, *, rolls_back_ledger: bool) -> None:
    """Make a registry node rejoin (R12.10). A blank ledger counts in no quorum until it has caught up."""
    stamps.write_file(disk, format_marker_path(incarnation), b"")
    if not rolls_back_ledger:
        GroupDirectory(disk, LEDGER_GROUP).set_blank()


def derive_rehearsal_id(cluster: ClusterConfig, origin_id: str) -> str:
    """All machines of a rehearsal get the same id without a message, and those at other addresses another."""
    digest = hashlib.sha256(f"{origin_id} {cluster.compute_digest()}".encode()).hexdigest()
    return f"{REHEARSAL_ID_PREFIX}{digest[:16]}-{origin_id}"  # See `derive_record_key`.


def write_rehearsal_stamp(disk: Disk, stamp: Stamp, cluster_id: str) -> None:
    for path in (stamps.UNCONFIRMED_FILE, stamps.NONCES_FILE):
        disk.remove_file(path)
    stamps.write_stamp(disk, replace(stamp, cluster_id=cluster_id, node_token="", cluster_tokens=()))


def _find_cluster_id(cluster: ClusterConfig, cluster_path: Path, backups: dict[Node, NodeBackup]) -> str:
    names_by_id = {}
    for node, backup in backups.items():
        if backup.site_incarnation < (incarnation := cluster.all_sites[node.site].incarnation):
            raise InputError(
                f"the backup of {node.name} belongs to incarnation {backup.site_incarnation} of {node.site}, "
                f"but sites.{node.site}.incarnation is {incarnation}, so no node could start on it; use a "
                "backup from after `site rebuild`, or select the other sites with --site"
            )
        if backup.stamp is None:
            names_by_id[derive_cluster_id(cluster, cluster_path)] = f"{node.name}, which has no stamp,"
            continue
        try:
            stamps.check_membership(backup.stamp, cluster)
        except NodeRefusedError as error:
            raise InputError(f"the backup of {node.name} does not fit {cluster_path}: {error}") from error
        names_by_id[backup.stamp.cluster_id] = node.name
    if len(names_by_id) > 1:
        owners = " and ".join(f"{name} belongs to cluster {each}" for each, name in names_by_id.items())
        raise InputError(f"the backup mixes clusters: {owners}")
    return next(iter(names_by_id))


def _check_remaining_quorum(cluster: ClusterConfig, nodes: Sequence[Node]) -> None:
    if not is_ledger_quorum(cluster, cluster.nodes.keys() - {node.name for node in nodes}):
        raise InputError(
            "restored sites rejoin from the ledger of two other sites, and this restore leaves fewer. Select "
            "one site with --site, or pass --roll-back-ledger to discard what was committed since the backup"
        )


def _compare_sites(
    cluster: ClusterConfig, backup_directory: Path, options: RestoreOptions
) -> tuple[bool, list[str]]:
    """Return whether the ledger's first election needs every voting site, and the nodes not compared."""
    if options.has_new_identity:
        return not (options.omits_third_site or options.rolls_back_ledger), []
    if not options.rolls_back_ledger:
        return False, []
    comparison = compare_backups(cluster, backup_directory)
    if comparison.diverging_nodes and not options.allows_lost_results:
        raise InputError(
            f"the backups of {', '.join(comparison.diverging_nodes)} know ledger entries that no voter's "
            "backup has, so those nodes could not rejoin. Use an earlier backup of them, or pass "
            "--allow-lost-results, and rebuild a site that does not vote or omit a grown registry's node"
        )
    if comparison.lost_block_counts and not options.allows_lost_results:
        counts = " and ".join(f"{count:,} of {name}" for name, count in comparison.lost_block_counts.items())
        raise InputError(
            f"the newest ledger in {backup_directory} has accepted blocks that no backup there has "
            f"({counts}), because the sites were backed up at different times. Use a backup of stopped sites "
            "or paused campaigns, or pass --allow-lost-results: unless a site that is not restored has those "
            "blocks, an open campaign then needs a successor with reuse_from, and a release stays incomplete"
        )
    return comparison.needs_all_sites and not options.omits_third_site, comparison.unread_nodes


def _check_existing_data(installation: Installation, cluster_id: str, options: RestoreOptions) -> None:
    directory = installation.directory
    if installation.is_interrupted() or not list_node_data(directory):
        return
    stamp = read_directory_stamp(directory)
    if stamp and stamp.cluster_id != cluster_id:
        raise InputError(
            f"{directory} belongs to cluster {stamp.cluster_id}, and the restored node to cluster "
            f"{cluster_id}; pass another --data-directory, or move that directory away"
        )
    if not options.replaces_data:
        raise InputError(f"{directory} has data; pass --replace to move it aside inside that directory")


def _plan_storage_copy(
    url: str, site: str, backup: NodeBackup, backup_directory: Path, origin_id: str, cluster_id: str
) -> Iterator[tuple[StorageTree, Callable[[], Iterator[TreeEntry]]]]:
    """Yield the target and the verified source, unless the site keeps its storage as it is."""
    incarnation = backup.site_incarnation
    path = get_archive_path(backup_directory, name := format_storage_name(site))
    if path.exists():
        archive = Archive(backup_directory, name)
        if not archive.header.stamp or archive.header.stamp.cluster_id != origin_id:
            raise InputError(f"the backup mixes clusters: {path} does not belong to cluster {origin_id}")
        archive.verify_contents()
        yield StorageTree(url, cluster_id, site, incarnation), archive.read_entries
    elif backup.archive and backup.archive.header.has_storage:
        raise InputError(
            f"the backup is incomplete: {path} does not exist. To keep the storage as it is, pass "
            "--without-storage"
        )
    elif cluster_id != origin_id:
        if not (origin := StorageTree(url, origin_id, site, incarnation)).has_marker():
            raise InputError(
                f"the rehearsal needs {site}'s files, but neither {path} nor {origin.url} has them; "
                "put a copy of the site's storage at the latter"
            )
        yield StorageTree(url, cluster_id, site, incarnation), origin.read_entries
