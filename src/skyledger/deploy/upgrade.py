"""Stamps the data directories of a5ad806, which had no cluster id (R13)."""

import contextlib
import hashlib
from collections.abc import Collection
from pathlib import Path

from skyledger.config.cluster import ClusterConfig
from skyledger.net.certificates import read_public_key
from skyledger.net.tls import AUTHORITY, get_certificate_path
from skyledger.node.directory import lock_data_directory
from skyledger.node.stamp import PREPARED_FILE, STAMP_FILE, build_stamp, has_data, write_stamp
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError

RELEASED_PREPARED_MARKER = "prepared"  # This file means that a5ad806 had not yet installed the seed.


def stamp_directories(
    cluster: ClusterConfig, cluster_path: Path, hosts: Collection[str], data_directory: Path
) -> list[str]:
    """Stamp the unstamped directories of the stopped nodes of `hosts`, and return those nodes' names."""
    names = [name for name, node in cluster.nodes.items() if node.host in hosts]
    try:
        names = [name for name in names if needs_stamp(data_directory / name)]
        markers = {name: data_directory / f"{name}.upgraded" for name in names}
        with contextlib.ExitStack() as locks:
            for name, marker in markers.items():
                if marker.exists():
                    raise SkyledgerError(
                        f"{data_directory / name} has no stamp although {name} was upgraded before, so it is "
                        "a restored backup, possibly of another cluster. Empty it, and its peers refill it. "
                        f"Only to repeat the upgrade of the whole cluster, delete {marker}"
                    )
                locks.enter_context(lock_data_directory(data_directory / name))
            for name, marker in markers.items():
                disk = LocalDisk(data_directory / name)
                path = PREPARED_FILE if RELEASED_PREPARED_MARKER in disk.list_directory("") else STAMP_FILE
                write_stamp(disk, build_stamp(cluster, name, _derive_cluster_id(cluster, cluster_path)), path)
                marker.touch()
    except OSError as error:
        raise SkyledgerError(f"cannot stamp the directories in {data_directory}: {error}") from error
    return names


def needs_stamp(directory: Path) -> bool:
    has_stamp = any((directory / path).exists() for path in (STAMP_FILE, PREPARED_FILE))
    return directory.is_dir() and not has_stamp and has_data(LocalDisk(directory))


def _derive_cluster_id(cluster: ClusterConfig, cluster_path: Path) -> str:
    """The CAs' public keys are the only random data that all stopped machines have in common."""
    paths = (get_certificate_path(cluster_path.parent, site, AUTHORITY) for site in sorted(cluster.sites))
    return hashlib.sha256(b"".join(map(read_public_key, paths))).hexdigest()[:16]
