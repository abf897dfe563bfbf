"""Stamps the data directories of a5ad806, which had no cluster id (R13)."""

import contextlib
import hashlib
import secrets
from collections.abc import Collection
from pathlib import Path

from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig
from skyledger.net.certificates import read_public_key
from skyledger.net.tls import AUTHORITY, get_certificate_path
from skyledger.node.confirmation import check_local_directories
from skyledger.node.directory import lock_data_directory
from skyledger.node.stamp import (
    PREPARED_FILE,
    STAMP_FILE,
    UNCONFIRMED_FILE,
    build_stamp,
    has_data,
    read_stamp,
    write_file,
    write_stamp,
)
from skyledger.protocol.deployment import Stamp
from skyledger.system.disk import Disk, LocalDisk
from skyledger.system.errors import SkyledgerError

RELEASED_PREPARED_MARKER = "prepared"  # This file means that a5ad806 had not yet installed the seed.


def stamp_directories(
    cluster: ClusterConfig, cluster_path: Path, hosts: Collection[str], data_directory: Path
) -> list[str]:
    """Stamp the unstamped directories of the stopped nodes of `hosts`, and return those nodes' names."""
    directories = {name: data_directory / name for name, node in cluster.nodes.items() if node.host in hosts}
    markers = {name: data_directory / f"{name}.upgraded" for name in directories}
    try:
        names = [name for name, directory in directories.items() if needs_stamp(directory)]
        with contextlib.ExitStack() as locks:
            for name in names:
                if markers[name].exists():
                    raise SkyledgerError(
                        f"{directories[name]} has no stamp although {name} was upgraded before, so it is "
                        "a restored backup, possibly of another cluster. Move it away, and its peers "
                        "refill an empty directory. "
                        "Only to repeat the upgrade of a whole site or cluster that was restored from "
                        f"its own backup, delete {markers[name]}"
                    )
                locks.enter_context(lock_data_directory(directories[name]))
            # A directory with the derived id and no marker was upgraded elsewhere, possibly in a rehearsal.
            unmarked_names = [name for name in directories if not markers[name].exists()]
            cluster_id = derive_cluster_id(cluster, cluster_path)
            disks = {
                name: LocalDisk(directories[name])
                for name in unmarked_names
                if name in names or _read_cluster_id(directories[name], name) == cluster_id
            }
            check_local_directories(cluster, disks)
            for name, disk in disks.items():
                write_derived_stamp(disk, read_stamp(disk, name) or build_stamp(cluster, name, cluster_id))
        for name, directory in directories.items():  # An interrupted call may have stamped the others.
            if _has_stamp(directory):
                write_file(LocalDisk(data_directory), markers[name].name, b"")
    except OSError as error:
        raise SkyledgerError(f"cannot stamp the directories in {data_directory}: {error}") from error
    return names


def write_derived_stamp(disk: Disk, stamp: Stamp) -> None:
    """A node must confirm the stamp with the registry nodes, since other clusters may derive the same id."""
    write_file(disk, UNCONFIRMED_FILE, b"")
    if stamp.membership and not stamp.node_token:
        stamp = replace(stamp, node_token=secrets.token_hex(8))
    is_prepared = RELEASED_PREPARED_MARKER in disk.list_directory("")
    write_stamp(disk, stamp, PREPARED_FILE if is_prepared else STAMP_FILE)


def needs_stamp(directory: Path) -> bool:
    return directory.is_dir() and not _has_stamp(directory) and has_data(LocalDisk(directory))


def _read_cluster_id(directory: Path, name: str) -> str | None:
    stamp = read_stamp(LocalDisk(directory), name) if directory.is_dir() else None
    return stamp.cluster_id if stamp else None


def _has_stamp(directory: Path) -> bool:
    return any((directory / path).exists() for path in (STAMP_FILE, PREPARED_FILE))


def derive_cluster_id(cluster: ClusterConfig, cluster_path: Path) -> str:
    """The CAs' public keys are the only random data that all stopped machines have in common."""
    paths = (
        get_certificate_path(cluster_path.parent, site, AUTHORITY) for site in sorted(cluster.voting_sites)
    )
    return hashlib.sha256(b"".join(map(read_public_key, paths))).hexdigest()[:16]
