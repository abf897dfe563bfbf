"""What a backup and a restore both need to know about a machine's nodes."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.deploy.assignment import is_listening, select_hosts
from skyledger.deploy.backup.trees import list_node_data
from skyledger.deploy.upgrade import RELEASED_PREPARED_MARKER, needs_stamp
from skyledger.node.directory import DirectoryLockedError, lock_data_directory
from skyledger.node.registry import list_groups
from skyledger.node.stamp import PREPARED_FILE, RESTORE_FILES, STAMP_FILE, decode_stamp, read_file
from skyledger.protocol.deployment import Stamp
from skyledger.raft.directory import MARKER, SEGMENT, GroupDirectory
from skyledger.raft.recovery import scan_log
from skyledger.raft.repair import REPAIR_SUFFIX, finish_repair
from skyledger.system.disk import Disk
from skyledger.system.errors import InputError, SkyledgerError


def select_nodes(
    cluster: ClusterConfig, requested_hosts: Sequence[str], sites: Sequence[str], names: Sequence[str]
) -> list[Node]:
    """Return this machine's registry nodes and stores. Non-empty `sites` and `names` each restrict them."""
    hosts = select_hosts(cluster, requested_hosts)
    for site in sites:
        cluster.check_site(site, may_only_vote=True)
    nodes = [
        node
        for node in cluster.nodes.values()
        if node.host in hosts and node.site in (sites or cluster.all_sites)
    ]
    if unknown_names := set(names).difference(node.name for node in nodes):
        raise InputError(
            f"--node: {min(unknown_names)!r} is not among the selected nodes of {', '.join(hosts)}"
        )
    return [node for node in nodes if not names or node.name in names]


def get_storage_url(cluster: ClusterConfig, node: Node) -> str | None:
    """A site's storage is copied once, with its first store."""
    is_first_store = node.name in cluster.list_nodes(node.site, Role.STORE)[:1]
    return cluster.sites[node.site].storage if is_first_store else None


@contextlib.contextmanager
def lock_stopped_nodes(nodes: Sequence[Node], data_directory: Path) -> Iterator[None]:
    with contextlib.ExitStack() as locks:
        for node in nodes:
            directory = data_directory / node.name
            try:
                locks.enter_context(lock_data_directory(directory))
                is_running = needs_stamp(directory) and is_listening(node)
            except DirectoryLockedError:
                is_running = True
            if is_running:
                raise SkyledgerError(
                    f"{node.name} is running on {directory}, or another backup or restore uses it; "
                    "run `skyledger cluster down` on this machine first"
                )
        yield


def read_directory_stamp(directory: Path) -> Stamp | None:
    """Return None if the stamp is absent or corrupt. Unlike a `Disk`, this works on a read-only copy."""
    try:
        return decode_stamp((directory / STAMP_FILE).read_bytes())
    except FileNotFoundError:
        return None


def validate_directory(directory: Path, node: Node) -> Stamp | None:
    """Require a directory on which `node` has run, and return its stamp. Those of a5ad806 have none."""
    names = {path.name for path in list_node_data(directory)}
    stamp = read_directory_stamp(directory)
    has_ledger = not (stamp and stamp.follows_ledger)
    groups = list_groups(has_ledger=has_ledger) if node.role == Role.REGISTRY else ()
    if not names.isdisjoint(RESTORE_FILES):
        problem = "holds an interrupted restore"
    elif not names or not names.isdisjoint((PREPARED_FILE, RELEASED_PREPARED_MARKER)):
        problem = "has no data of a running cluster"
    elif STAMP_FILE in names and stamp is None:
        problem = "has a corrupt stamp"
    elif stamp and stamp.node != node.name:
        problem = f"belongs to {stamp.node}"
    elif missing_groups := [group for group in groups if not _has_log(directory, group)]:
        problem = f"has no log in {missing_groups[0]}/"
    else:
        return stamp
    raise InputError(f"{directory} {problem}; to omit {node.name}, select the other nodes with --node")


def verify_logs(disk: Disk, subject: str, remedy: str) -> None:
    """Require that a registry node's logs are intact. First install a finished repair, as a start would."""
    stamp = decode_stamp(read_file(disk, STAMP_FILE) or b"")
    for group in list_groups(has_ledger=not (stamp and stamp.follows_ledger)):
        finish_repair(directory := GroupDirectory(disk, group))
        if corruption := scan_log(directory).corruption:
            raise InputError(
                f"{subject} has a damaged {group} log: {corruption}; {remedy}, "
                "or select the other nodes with --node"
            )


def _has_log(directory: Path, group: str) -> bool:
    """Between the two renames of a repair, only the copy exists."""
    return (
        any(directory.glob(f"{group}/*.{SEGMENT}"))
        or (directory / f"{group}{REPAIR_SUFFIX}" / MARKER).exists()
    )
