"""An in-memory `Disk` that tracks which changes are durable. It needs no event loop."""

import contextlib
import errno
import os
import pickle
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from random import Random
from typing import NamedTuple

from skyledger.system.disk import Buffer
from tests.simulation.capacity import Device
from tests.simulation.loop import raise_if_killed

SECTOR_BYTES = 512


def _create_error(code: int, path: str) -> OSError:
    return OSError(code, os.strerror(code), path)


class _Change(NamedTuple):
    offset: int
    data: bytes | None  # None truncates to `offset`.
    previous_data: bytearray
    previous_size: int


@dataclass(eq=False)
class _Inode:
    content: bytearray = field(default_factory=bytearray)
    unsynced_changes: list[_Change] = field(default_factory=list)
    synced_size: int = 0  # At the last fsync.
    size_before_failure: int | None = None  # `synced_size` at the latest write, if that failed.

    def change_content(self, offset: int, data: bytes | None) -> None:
        end = None if data is None else offset + len(data)
        self.unsynced_changes.append(_Change(offset, data, self.content[offset:end], len(self.content)))
        self._apply_change(offset, data)

    def lose_power(self, random: Random, keep_probability: float) -> None:
        changes, self.unsynced_changes = self.unsynced_changes, []
        for change in reversed(changes):
            self._apply_change(change.offset, change.previous_data)
            self._apply_change(change.previous_size, None)
        for offset, data, _, _ in changes:
            if random.random() < keep_probability:
                self._apply_change(offset, data)
            elif data and random.random() < keep_probability:
                self._tear_write(offset, data, random)

    def _tear_write(self, offset: int, data: bytes, random: Random) -> None:
        """Persist either a prefix of `data` or a random subset of its sectors."""
        if random.random() < 0.5:
            self._apply_change(offset, data[: random.randrange(len(data))])
            return
        for boundary in range(-(offset % SECTOR_BYTES), len(data), SECTOR_BYTES):
            if random.random() < 0.5:
                start = max(boundary, 0)
                self._apply_change(offset + start, data[start : boundary + SECTOR_BYTES])

    def _apply_change(self, offset: int, data: Buffer | None) -> None:
        self.content.extend(bytes(max(0, offset - len(self.content))))
        if data is None:
            del self.content[offset:]
        else:
            self.content[offset : offset + len(data)] = data


@dataclass(eq=False)
class _Directory:
    entries: dict[str, "_Directory | _Inode"] = field(default_factory=dict)

    def walk_files(self, prefix: str = "") -> Iterator[tuple[str, _Inode]]:
        for name, entry in sorted(self.entries.items()):
            if isinstance(entry, _Directory):
                yield from entry.walk_files(f"{prefix}{name}/")
            else:
                yield prefix + name, entry


_Location = tuple[_Directory, str]
_Entries = dict[_Location, _Directory | _Inode | None]


class _Operation(NamedTuple):
    """An atomic change of directory entries. None stands for an absent entry."""

    entries: _Entries
    previous_entries: _Entries


def _apply_entries(entries: _Entries) -> None:
    for (directory, name), entry in entries.items():
        if entry is None:
            directory.entries.pop(name, None)
        else:
            directory.entries[name] = entry


@dataclass(eq=False)
class ReadFault:
    """Fails one kind of call that only reads, without changing a stored byte."""

    method: str = "read"  # Or "open_file", "get_size" or "list_directory".
    code: int | None = errno.EIO  # None makes a read short, or a listing empty, without an error.
    prefix: str = ""  # Of the affected paths.
    sector: tuple[_Inode, int] | None = None  # Only the reads that include this offset of this file fail.
    is_active: Callable[[], bool] = lambda: True  # Asked for each call that could fail.


class SimulatedFile:
    def __init__(self, disk: "SimulatedDisk", path: str, inode: _Inode) -> None:
        self._disk = disk
        self._path = path
        self._inode: _Inode | None = inode

    def read(self, offset: int, size: int) -> bytes:
        inode = self._get_inode()
        data = bytes(memoryview(inode.content)[offset : offset + size])
        is_short = self._disk.apply_read_faults("read", self._path, inode, range(offset, offset + len(data)))
        return data[: len(data) // 2] if is_short else data

    def write(self, offset: int, data: Buffer) -> None:
        inode, data = self._get_inode(), bytes(data)
        if offset < inode.synced_size:
            self._disk.observe_overwrite(self._path)
        size = len(inode.content)
        growth = self._disk.allocate_bytes(max(0, offset + len(data) - size))
        if prefix := data[: max(0, size + growth - offset)]:
            inode.change_content(offset, prefix)
        inode.size_before_failure = inode.synced_size if len(prefix) < len(data) else None
        if len(prefix) < len(data):
            raise _create_error(errno.ENOSPC, self._path)

    def truncate(self, size: int) -> None:
        # The next process syncs the part of a frame that a full disk took, and then truncates it.
        inode = self._get_inode()
        if size < (inode.synced_size if inode.size_before_failure is None else inode.size_before_failure):
            self._disk.observe_overwrite(self._path)
        inode.size_before_failure = None
        inode.change_content(size, None)

    def get_size(self) -> int:
        self._disk.apply_read_faults("get_size", self._path)
        return len(self._get_inode().content)

    def sync(self) -> None:
        inode = self._get_inode()
        changes, inode.unsynced_changes = inode.unsynced_changes, []
        inode.synced_size = len(inode.content)
        self._disk.device.queue_sync()
        self._disk.observe_sync(self._path, [change.data for change in changes if change.data])

    def evict_cache(self) -> None:
        self._get_inode()

    def close(self) -> None:
        self._get_inode()
        self._inode = None

    def _get_inode(self) -> _Inode:
        raise_if_killed()
        if self._inode is None:
            raise _create_error(errno.EBADF, self._path)
        return self._inode


class SimulatedDisk:
    def __init__(self) -> None:
        self.device = Device()
        self.read_faults: list[ReadFault] = []
        self._root = _Directory()
        self._set_unsynced_operations([])
        self._free_bytes: int | None = None  # None is unlimited.

    def open_file(self, path: str, *, create: bool = False) -> SimulatedFile:
        directory, name = self._locate_entry(path)
        self.apply_read_faults("open_file", path)
        if create and name not in directory.entries:
            self._change_entries({(directory, name): _Inode()})
        return SimulatedFile(self, path, self._find_inode(path))

    def list_directory(self, path: str) -> list[str]:
        names = sorted(self._find_directory(path).entries)
        return [] if self.apply_read_faults("list_directory", path) else names

    def make_directory(self, path: str) -> None:
        names = [name for name in path.split("/") if name]
        for depth in range(1, len(names) + 1):
            directory, name = self._locate_entry("/".join(names[:depth]))
            if name not in directory.entries:
                if self._free_bytes == 0:
                    raise _create_error(errno.ENOSPC, path)
                self._change_entries({(directory, name): _Directory()})
            elif depth == len(names) and isinstance(directory.entries[name], _Inode):
                raise _create_error(errno.EEXIST, path)

    def sync_directory(self, path: str) -> None:
        """Persist the operations in `path`, and the earlier operations on the entries that they change."""
        directory = self._find_directory(path)
        synced: _Entries = {}
        operations, unsynced = self._unsynced_operations, []
        directories = {directory}  # Only these can have a further operation to persist.
        while operations and any(map(self._unsynced_names.get, directories)):
            operation = operations.pop()
            if any(location[0] is directory or location in synced for location in operation.entries):
                synced |= operation.entries
                directories.update(location[0] for location in operation.entries)
                self._count_operation(operation, -1)
            else:
                unsynced.append(operation)
        operations += reversed(unsynced)
        self.device.queue_sync()
        self.observe_sync(path, [])

    def sync_filesystem(self) -> None:
        for _, inode in self._find_directory("").walk_files():
            inode.unsynced_changes = []
        self._set_unsynced_operations([])
        self.sync_directory("")

    def rename_file(self, source: str, target: str) -> None:
        directory, name = self._locate_entry(source)
        entry = directory.entries.get(name) or self._find_inode(source)
        with contextlib.suppress(FileNotFoundError):
            self._find_inode(target)  # Raises EISDIR for a directory.
        self._change_entries({self._locate_entry(source): None, self._locate_entry(target): entry})

    def remove_file(self, path: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self._find_inode(path)
            self._change_entries({self._locate_entry(path): None})

    def remove_directory(self, path: str) -> None:
        self._find_directory(path)
        self._change_entries({self._locate_entry(path): None})

    def get_free_bytes(self) -> int:
        return 1 << 40 if self._free_bytes is None else self._free_bytes

    def get_device_id(self) -> int:
        return 0

    def allocate_bytes(self, size: int) -> int:
        """Consume up to `size` free bytes and return how many were available."""
        if self._free_bytes is not None:
            size = min(size, self._free_bytes)
            self._free_bytes -= size
        return size

    def apply_read_faults(
        self, method: str, path: str, inode: _Inode | None = None, offsets: range = range(0)
    ) -> bool:
        """Raise the error of a fault that affects this call, or return whether its result is incomplete."""
        for fault in self.read_faults:
            is_in_range = fault.sector is None or (fault.sector[0] is inode and fault.sector[1] in offsets)
            if fault.method == method and path.startswith(fault.prefix) and is_in_range and fault.is_active():
                if fault.code is None:
                    return True
                raise _create_error(fault.code, path)
        return False

    @contextlib.contextmanager
    def fail_reads(self, fault: ReadFault) -> Iterator[None]:
        self.read_faults.append(fault)
        try:
            yield
        finally:
            self.read_faults.remove(fault)

    def fail_sector(self, path: str, offset: int) -> contextlib.AbstractContextManager[None]:
        """The fault stays with the file when that is renamed, and spares a new file of the same name."""
        return self.fail_reads(ReadFault(sector=(self._find_inode(path), offset)))

    def list_files(self) -> list[str]:
        """Return the paths of all files, recursively."""
        return [path for path, _ in self._root.walk_files()]

    def read_file(self, path: str) -> bytes | None:
        """Return the contents of `path`, or None if it does not exist."""
        try:
            return bytes(self._find_inode(path).content)
        except FileNotFoundError:
            return None

    def is_durable(self, path: str) -> bool:
        """Return whether the file `path` exists and would survive any power loss unchanged."""
        entry = self._root
        for name in path.split("/"):
            directory, entry = entry, entry.entries.get(name)
            if entry is None or name in self._unsynced_names.get(directory, ()):
                return False
        return not entry.unsynced_changes

    def observe_sync(self, path: str, data: list[bytes]) -> None:
        """Let a subclass see that `path` was synced, which made the writes of `data` durable."""

    def observe_overwrite(self, path: str) -> None:
        """Let a subclass see that fsynced bytes of `path` are about to be truncated or overwritten."""

    def set_full(self, is_full: bool = True, *, free_bytes: int = 0) -> None:
        """While `is_full`, files grow by `free_bytes` in total, and then writes fail with ENOSPC."""
        self._free_bytes = free_bytes if is_full else None

    def lose_power(self, random: Random) -> None:
        """Keep, lose or tear each unsynced change. Kill the disk's process first."""
        keep_probability = random.choice((0.0, 0.5, 0.5, 0.9))
        operations = self._unsynced_operations
        self._set_unsynced_operations([])
        for operation in reversed(operations):
            _apply_entries(operation.previous_entries)
        lost: _Entries = {}
        for entries, _ in operations:
            if random.random() < keep_probability and lost.keys().isdisjoint(entries):
                _apply_entries(entries)
            else:
                lost |= entries
        for _, inode in self._root.walk_files():
            inode.lose_power(random, keep_probability)

    def copy(self) -> "SimulatedDisk":
        """Return an independent disk with the same contents and the same unsynced changes."""
        disk = SimulatedDisk()
        state = pickle.dumps(
            (self._root, self._unsynced_operations, self._free_bytes)
        )  # Faster than deepcopy.
        disk._root, operations, disk._free_bytes = pickle.loads(state)
        disk._set_unsynced_operations(operations)
        return disk

    def restore(self, snapshot: "SimulatedDisk") -> None:
        """Roll back to `snapshot`, a result of `copy`, which stays reusable."""
        snapshot = snapshot.copy()
        self._root = snapshot._root
        self._set_unsynced_operations(snapshot._unsynced_operations)

    def wipe(self) -> None:
        self.restore(SimulatedDisk())

    def flip_bytes(self, path: str, offset: int, size: int = 1) -> None:
        content = self._find_inode(path).content
        for index in range(offset, offset + size):
            content[index] ^= 0xFF

    def _set_unsynced_operations(self, operations: list[_Operation]) -> None:
        self._unsynced_operations = operations
        # An index of their entries. Deletions are never synced, so there may be thousands.
        self._unsynced_names: dict[_Directory, dict[str, int]] = {}
        for operation in operations:
            self._count_operation(operation, 1)

    def _count_operation(self, operation: _Operation, change: int) -> None:
        for directory, name in operation.entries:
            counts = self._unsynced_names.setdefault(directory, {})
            if count := counts.pop(name, 0) + change:
                counts[name] = count

    def _find_directory(self, path: str) -> _Directory:
        raise_if_killed()
        directory = self._root
        for name in filter(None, path.split("/")):
            directory = directory.entries.get(name)
            if not isinstance(directory, _Directory):
                raise _create_error(errno.ENOENT if directory is None else errno.ENOTDIR, path)
        return directory

    def _locate_entry(self, path: str) -> _Location:
        parent, _, name = path.rstrip("/").rpartition("/")
        return self._find_directory(parent), name

    def _find_inode(self, path: str) -> _Inode:
        directory, name = self._locate_entry(path)
        entry = directory.entries.get(name)
        if not isinstance(entry, _Inode):
            raise _create_error(errno.ENOENT if entry is None else errno.EISDIR, path)
        return entry

    def _change_entries(self, entries: _Entries) -> None:
        previous_entries = {(directory, name): directory.entries.get(name) for directory, name in entries}
        self._unsynced_operations.append(operation := _Operation(entries, previous_entries))
        self._count_operation(operation, 1)
        _apply_entries(entries)
