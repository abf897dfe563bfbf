"""The files of one group, and the records that their frames hold."""

from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Annotated

import msgspec

from skyledger.raft.errors import SyncFailedError
from skyledger.raft.messages import Fingerprint, Nonces
from skyledger.raft.quorum import Status
from skyledger.raft.state import HardState
from skyledger.specs.stored import AddedIn
from skyledger.system.disk import Disk, has_file, is_out_of_descriptors

SEGMENT = "segment"
SNAPSHOT = "snapshot"
MARKER = "initialized"  # Absent while the node is blank, so that setting blank needs no free space.


class LogRecord(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """One `Write`. The frame holds one payload per entry."""

    previous_checksum: int
    nonce: int
    hard_state: HardState
    commit_index: int
    snapshot_index: int
    previous_index: int
    previous_term: int
    entries: list[tuple[int, Nonces | None]]

    @property
    def last_index(self) -> int:
        return self.previous_index + len(self.entries)


class SnapshotRecord(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """The frame holds one payload per chunk."""

    index: int
    term: int
    nonces: Nonces
    history: Annotated[list[Fingerprint], AddedIn(2)] = []  # 2 is the frame's version.


class RuntimeRecord(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    nonce: int
    status: Status
    frame_checksum: int


def get_runtime_path(name: str) -> str:
    return f"{name}/runtime"


@contextmanager
def convert_sync_error(path: str) -> Iterator[None]:
    """R12.5: a failed fsync must not be retried like a failed write, even if it reports a full disk."""
    try:
        yield
    except OSError as error:
        if is_out_of_descriptors(error):
            raise
        raise SyncFailedError(f"{path}: fsync failed: {error}") from error


class GroupDirectory:
    def __init__(self, disk: Disk, name: str) -> None:
        self.disk = disk
        self.name = name

    def exists(self) -> bool:
        return self.name in self.disk.list_directory("") or not self.is_blank()

    def create_directory(self) -> None:
        self.disk.make_directory(self.name)
        with convert_sync_error(self.name):
            self.disk.sync_directory("")

    def sync_directory(self) -> None:
        with convert_sync_error(self.name):
            self.disk.sync_directory(self.name)

    def get_path(self, kind: str, number: int) -> str:
        return f"{self.name}/{number:016d}.{kind}"

    def list_numbers(self, kind: str) -> list[int]:
        names = (name.partition(".") for name in self.disk.list_directory(self.name))
        return [int(stem) for stem, _, suffix in names if suffix == kind and stem.isdecimal()]

    def remove_file(self, kind: str, number: int) -> None:
        self.disk.remove_file(self.get_path(kind, number))

    def is_blank(self) -> bool:
        return not has_file(self.disk, f"{self.name}/{MARKER}")

    def set_blank(self) -> None:
        self.disk.remove_file(f"{self.name}/{MARKER}")
        self.sync_directory()

    def clear_blank(self) -> None:
        path = f"{self.name}/{MARKER}"
        with closing(self.disk.open_file(path, create=True)) as file, convert_sync_error(path):
            file.sync()
        self.sync_directory()
