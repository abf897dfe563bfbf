"""What has reached the disks, observed below the product's code."""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable

from skyledger.formats.manifest import Manifest
from skyledger.protocol.files import FileKind, FileRef
from skyledger.store.layout import (
    FILES_DIRECTORY,
    PARTIAL_DIRECTORY,
    TEMPORARY_DIRECTORY,
    UNREADABLE_DIRECTORY,
    parse_name,
    parse_staged_deletion,
)
from tests.simulation.disk import SimulatedDisk
from tests.simulation.invariants.logs import LogDisk
from tests.simulation.invariants.violations import check_rule
from tests.simulation.links import get_virtual_time


def get_site(node: str) -> str:
    return node.partition("-")[0]


def _parse_path(path: str) -> FileRef | None:
    *directories, name = path.split("/")
    return parse_name(name) if FILES_DIRECTORY in directories else None


def _parse_moved_path(path: str) -> FileRef | None:
    """Parse the path of a file that is set aside, or whose deletion is staged."""
    directory, _, name = path.rpartition("/")
    if directory == UNREADABLE_DIRECTORY:
        return parse_name(name.rpartition(".")[0])
    return parse_staged_deletion(name)


class RegistryDisk(LogDisk):
    def __init__(self) -> None:
        super().__init__()
        self.synced_bytes: defaultdict[str, bytearray] = defaultdict(bytearray)  # By Raft group.
        self.synced_rows: dict[str, bytes] = {}  # By path: every spool file that was ever durable here.
        self._synced_contents: dict[str, bytes] = {}
        self._renamed_rows: dict[str, bytes] = {}

    def has_corrupt_spool(self) -> bool:
        return any(self.read_file(path) not in (None, rows) for path, rows in self.synced_rows.items())

    def rename_file(self, source: str, target: str) -> None:
        super().rename_file(source, target)
        if source.startswith("spool/"):
            self._renamed_rows[target] = self._synced_contents.pop(source, b"")

    def observe_sync(self, path: str, data: list[bytes]) -> None:
        directory = path.partition("/")[0]
        self.synced_bytes[directory] += b"".join(data)
        if path.endswith(".repair/initialized"):  # R22: a learner's entries count from its promotion on.
            self.synced_bytes[directory.removesuffix(".repair")] += self.synced_bytes.pop(directory)
        if path.startswith("spool/"):
            self._synced_contents[path] = b"".join(data)
        for target in list(filter(self.is_durable, self._renamed_rows)):
            self.synced_rows[target] = self._renamed_rows.pop(target)


class StoreDisk(SimulatedDisk):
    def __init__(self, name: str, index: "FileIndex", copy_count: int) -> None:
        super().__init__()
        self.name = name
        self.copy_count = copy_count  # What one file here counts as.
        self.paths: dict[FileRef, str] = {}  # Every file that was ever installed here.
        self.loss_times: dict[FileRef, float] = {}  # Of durable copies; infinite until a fault destroys one.
        self.write_count = 0  # Installations of files, repeated ones included.
        self._index = index
        self._corrupted_paths: set[str] = set()
        self._unsynced_files: dict[FileRef, None] = {}

    def rename_file(self, source: str, target: str) -> None:
        files = {_parse_path(path) or _parse_moved_path(path) for path in (source, target)}
        if len(files) > 1:  # The store can no longer find the file under its new name.
            self._observe_removal(source)
        super().rename_file(source, target)
        if file := _parse_path(target):
            self.paths[file] = target
            self.write_count += 1
            self._unsynced_files[file] = None
            # A staged file that a fault has corrupted cannot be the reference for other copies.
            if source not in self._corrupted_paths:
                container = self.read_file(target)
                digest = hashlib.sha256(container[len(container) - file.size :]).digest()
                check_rule(
                    "R2", digest == file.digest, "%s installed %s with other contents", self.name, file
                )
                self._index.containers.setdefault(file, container)
        if source in self._corrupted_paths:
            self._corrupted_paths.remove(source)
            if not source.startswith((PARTIAL_DIRECTORY, TEMPORARY_DIRECTORY)):  # It may be moved again.
                self._corrupted_paths.add(target)

    def flip_bytes(self, path: str, offset: int, size: int = 1) -> None:
        super().flip_bytes(path, offset, size)
        self._corrupted_paths.add(path)

    def observe_sync(self, path: str, data: list[bytes]) -> None:
        for file in list(self._unsynced_files):
            if self.is_durable(self.paths[file]):
                del self._unsynced_files[file]
                self.loss_times[file] = math.inf
            elif self.loss_times.get(file) == math.inf and self.read_file(self.paths[file]) is None:
                del self._unsynced_files[file]  # It was durable, was renamed back, and has been deleted.

    def remove_file(self, path: str) -> None:
        self._observe_removal(path)
        super().remove_file(path)

    def remove_directory(self, path: str) -> None:
        for file_path in self.list_files():
            if file_path.startswith(f"{path}/"):
                self._observe_removal(file_path)
        super().remove_directory(path)

    def restore(self, snapshot: SimulatedDisk) -> None:
        super().restore(snapshot)
        self.paths |= {file: path for path in self.list_files() if (file := _parse_path(path)) in self.paths}
        present = [file for file, path in self.paths.items() if self.read_file(path) is not None]
        self._unsynced_files = dict.fromkeys(present)
        for file, loss_time in self.loss_times.items():
            self.loss_times[file] = min(loss_time, get_virtual_time())
        self.observe_sync("", [])

    def lose_file(self, file: FileRef) -> None:
        if file in self.loss_times:
            self.loss_times[file] = min(self.loss_times[file], get_virtual_time())
            super().remove_file(self.paths[file])

    def has_intact_copy(self, file: FileRef) -> bool:
        reference = self._index.containers.get(file)
        return reference is not None and file in self.paths and self.read_file(self.paths[file]) == reference

    def list_intact_files(self) -> list[FileRef]:
        return list(filter(self.has_intact_copy, self.paths))

    def _observe_removal(self, path: str) -> None:
        """Check the removal of an intact copy, unless another at `paths` remains."""
        file = _parse_path(path) or _parse_moved_path(path)
        if file in self._index.containers and self.read_file(path) == self._index.containers[file]:
            is_duplicate = self.paths.get(file) != path and self.has_intact_copy(file)
            if not is_duplicate:
                self._index.on_deletion(self.name, file)


class FileIndex:
    def __init__(self, pack_copies: int, site_count: int = 2) -> None:
        self.site_count = site_count
        self.pack_copies = pack_copies
        self.disks: dict[str, StoreDisk] = {}
        self.containers: dict[FileRef, bytes] = {}
        self.on_deletion: Callable[[str, FileRef], None] = lambda store, file: None
        self._manifests: dict[FileRef, Manifest] = {}

    def create_disk(self, store: str, copy_count: int = 1) -> StoreDisk:
        return self.disks.setdefault(store, StoreDisk(store, self, copy_count))

    def get_contents(self, file: FileRef) -> bytes:
        container = self.containers[file]
        return container[len(container) - file.size :]

    def hash_range(self, file: FileRef, offset: int, size: int) -> bytes:
        return hashlib.sha256(self.get_contents(file)[offset : offset + size]).digest()

    def get_manifest(self, file: FileRef) -> Manifest:
        if file not in self._manifests:
            self._manifests[file] = Manifest(self.get_contents(file))
        return self._manifests[file]

    def list_packs(self, manifest: FileRef, kinds: Collection[FileKind] = tuple(FileKind)) -> list[FileRef]:
        return [pack for pack in self.get_manifest(manifest).header.list_packs() if pack.kind in kinds]

    def count_synced_copies(self, file: FileRef, since: float = 0.0) -> Counter[str]:
        """Count, by site, the copies that were fsynced and that no fault destroyed before `since`."""
        disks = self.disks.values()
        return self._count_copies(disk.name for disk in disks if disk.loss_times.get(file, -1.0) >= since)

    def list_intact_stores(self, file: FileRef) -> list[str]:
        return [name for name, disk in self.disks.items() if disk.has_intact_copy(file)]

    def count_intact_copies(self, file: FileRef) -> Counter[str]:
        return self._count_copies(self.list_intact_stores(file))

    def _count_copies(self, disks: Iterable[str]) -> Counter[str]:
        return Counter(get_site(name) for name in disks for _ in range(self.disks[name].copy_count))

    def is_at_two_sites(self, copy_counts: Counter[str]) -> bool:
        """Return whether two sites, or the cluster's only one, each have `pack_copies` copies."""
        return sum(count >= self.pack_copies for count in copy_counts.values()) >= self.site_count
