"""An in-memory disk that can stop its process in the middle of a storage call."""

from dataclasses import dataclass
from random import Random

from skyledger.system.disk import Buffer

SECTOR_BYTES = 32  # Smaller than a frame header, so that headers tear too.


class CrashError(Exception):
    """The process died during a disk operation."""


@dataclass
class Inode:
    data: bytes = b""
    synced_data: bytes = b""
    dropped_range: slice | None = None  # Its fsync failed, so it is in the cache only, and stays there.


@dataclass
class CrashingFile:
    disk: "CrashingDisk"
    inode: Inode

    def read(self, offset: int, size: int) -> bytes:
        return self.inode.data[offset : offset + size]

    def write(self, offset: int, data: Buffer) -> None:
        self.disk.count_operation()
        old = self.inode.data
        self.inode.data = old[:offset].ljust(offset, b"\0") + bytes(data) + old[offset + len(data) :]

    def truncate(self, size: int) -> None:
        self.disk.count_operation()
        self.inode.data = self.inode.data[:size]

    def get_size(self) -> int:
        return len(self.inode.data)

    def sync(self) -> None:
        self.disk.count_operation()
        data = bytearray(self.inode.data)
        if dropped_range := self.inode.dropped_range:
            data[dropped_range] = bytes(len(data[dropped_range]))
        self.inode.synced_data = bytes(data)

    def evict_cache(self) -> None:
        self.inode.data, self.inode.dropped_range = self.inode.synced_data, None

    def close(self) -> None:
        pass


class CrashingDisk:
    """Holds one directory. Modifying operation number `crash_countdown` raises `CrashError`."""

    def __init__(self, contents: dict[str, bytes] | None = None) -> None:
        self.inodes = {path: Inode(data, data) for path, data in (contents or {}).items()}
        self.crash_countdown = 0
        self._synced_inodes = dict(self.inodes)

    def count_operation(self) -> None:
        self.crash_countdown -= 1
        if self.crash_countdown == 0:
            raise CrashError

    def copy_contents(self) -> dict[str, bytes]:
        return {path: inode.data for path, inode in self.inodes.items()}

    def lose_power(self, random: Random) -> None:
        """Keep or lose each unsynced directory entry, file size and sector independently."""
        paths = sorted(self.inodes | self._synced_inodes)
        choices = {path: random.choice((self.inodes, self._synced_inodes)).get(path) for path in paths}
        self.inodes = {path: inode for path, inode in choices.items() if inode is not None}
        self._synced_inodes = dict(self.inodes)
        for inode in self.inodes.values():
            if inode.data != inode.synced_data:
                inode.data = inode.synced_data = _tear_write(inode.synced_data, inode.data, random)

    def flip_bit(self, path: str, offset: int) -> None:
        inode = self.inodes[path]
        data = bytearray(inode.data)
        data[offset] ^= 1
        inode.data = inode.synced_data = bytes(data)

    def open_file(self, path: str, *, create: bool = False) -> CrashingFile:
        if path not in self.inodes:
            if not create:
                raise FileNotFoundError(path)
            self.count_operation()
            self.inodes[path] = Inode()
        return CrashingFile(self, self.inodes[path])

    def list_directory(self, path: str) -> list[str]:
        return sorted(name.removeprefix(f"{path}/") for name in self.inodes)

    def make_directory(self, path: str) -> None:
        pass

    def sync_directory(self, path: str) -> None:
        self.count_operation()
        if path:
            self._synced_inodes = dict(self.inodes)

    def remove_file(self, path: str) -> None:
        self.count_operation()
        self.inodes.pop(path, None)


def _tear_write(old: bytes, new: bytes, random: Random) -> bytes:
    size = random.choice((len(old), len(new), random.randint(*sorted((len(old), len(new))))))
    loss_rate = random.choice((0, 0.3))
    new, old = new + old[len(new) :], old.ljust(size, b"\0")
    sectors = (
        (old if random.random() < loss_rate else new)[offset : offset + SECTOR_BYTES]
        for offset in range(0, size, SECTOR_BYTES)
    )
    return b"".join(sectors)[:size]
