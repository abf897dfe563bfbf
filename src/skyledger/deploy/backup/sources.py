"""The backup of one node: an archive, or a plain copy of its data directory from any release."""

import contextlib
import fcntl
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from skyledger.config.cluster import Node
from skyledger.deploy.backup.archive import Archive, get_archive_path
from skyledger.deploy.backup.nodes import validate_directory
from skyledger.deploy.backup.trees import TreeEntry, compute_metadata_digest, read_directory
from skyledger.node.stamp import LOCK_FILE
from skyledger.protocol.deployment import Stamp
from skyledger.system.errors import InputError, SkyledgerError


@dataclass(frozen=True)
class NodeBackup:
    stamp: Stamp | None  # None for a directory of a5ad806.
    checksum: str
    read_entries: Callable[[], Iterator[TreeEntry]]
    archive: Archive | None = None

    @property
    def site_incarnation(self) -> int:
        return self.stamp.site_incarnation if self.stamp else 0

    def scan_entries(self) -> Iterator[TreeEntry]:
        """Read only the contents that the caller asks for."""
        return self.archive.scan_entries() if self.archive else self.read_entries()


@contextlib.contextmanager
def open_node_backup(backup_directory: Path, node: Node) -> Iterator[NodeBackup]:
    directory, archive_path = backup_directory / node.name, get_archive_path(backup_directory, node.name)
    if archive_path.exists():
        archive = Archive(backup_directory, node.name)
        yield NodeBackup(archive.header.stamp, archive.checksum, archive.read_entries, archive)
    elif directory.is_dir():
        with _exclude_node(directory):
            stamp = validate_directory(directory, node)
            yield NodeBackup(stamp, compute_metadata_digest(directory), partial(read_directory, directory))
    else:
        raise InputError(
            f"the backup is incomplete: neither {archive_path} nor a copy {directory}/ exists. "
            "To restore only the nodes that it has, select them with --site or --node"
        )


@contextlib.contextmanager
def _exclude_node(directory: Path) -> Iterator[None]:
    """A shared lock needs no write access."""
    with contextlib.ExitStack() as stack:
        try:
            fcntl.flock(stack.enter_context((directory / LOCK_FILE).open()), fcntl.LOCK_SH | fcntl.LOCK_NB)
        except FileNotFoundError:
            pass
        except BlockingIOError:
            raise SkyledgerError(f"{directory} is no backup: a node is running on it") from None
        yield
