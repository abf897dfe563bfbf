"""Hashes each version of a file once for all of a user's processes on a machine."""

import contextlib
import errno
import functools
import hashlib
import os
import stat
import time
from typing import NamedTuple

from skyledger.system.file_versions import FileVersion, get_file_version, track_mapped_writes
from skyledger.system.procfs import read_proc_file

# A write within this time of the previous one may leave a file's timestamps as they are.
TIMESTAMP_RESOLUTION_NS = 2_000_000_000
SHARED_TABLE_PATH = "/dev/shm/skyledger-digests"  # A user's ID follows.
BYTECODE_HEADER_BYTES = 16
ANY_LINK_COUNT = -1  # Stands for that of a file to which jobs add and remove hard links.
_READ_BYTES = 1 << 20
_KEY_BYTES, _VALUE_BYTES, _SLOT_BYTES = 16, 32, 64
_BUCKET_BYTES = 8 * _SLOT_BYTES
_BUCKET_COUNT = 1 << 15


class HashedFile(NamedTuple):
    digest: str
    device: int
    version: FileVersion
    is_settled: bool  # Whether any later write changes `version`.
    link_count: int


class SharedTable:
    """A lossy hash table in a file of at most 16 MiB. A checksum detects a torn slot, so it needs no lock."""

    def __init__(self) -> None:
        path = f"{SHARED_TABLE_PATH}-{os.geteuid()}"
        self._boot_id = read_proc_file("/proc/sys/kernel/random/boot_id")
        try:
            self._descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW, 0o600)
            status = os.fstat(self._descriptor)
            if status.st_uid == os.geteuid() and not status.st_mode & 0o077:
                return
            os.close(self._descriptor)  # Another user could forge its digests.
        except OSError:
            pass
        self._descriptor = -1

    def __del__(self) -> None:
        with contextlib.suppress(OSError):
            os.close(self._descriptor)

    def read_value(self, key: object) -> bytes | None:
        key_hash, _, bucket = self._read_bucket(key)
        if (index := bucket.find(key_hash)) < 0:
            return None
        value = bucket[index + _KEY_BYTES :][:_VALUE_BYTES]
        return value if bucket.startswith(_encode_slot(key_hash, value), index) else None

    def write_value(self, key: object, value: bytes) -> None:
        """`value` has 32 bytes."""
        key_hash, bucket_offset, bucket = self._read_bucket(key)
        slot_keys = [bucket[index : index + _KEY_BYTES] for index in range(0, _BUCKET_BYTES, _SLOT_BYTES)]
        slot_index = next(
            (slot_keys.index(item) for item in (key_hash, bytes(_KEY_BYTES)) if item in slot_keys),
            key_hash[-1] % len(slot_keys),
        )
        with contextlib.suppress(OSError):
            os.pwrite(
                self._descriptor, _encode_slot(key_hash, value), bucket_offset + slot_index * _SLOT_BYTES
            )

    def _read_bucket(self, key: object) -> tuple[bytes, int, bytes]:
        key_hash = hashlib.blake2b(self._boot_id + ascii(key).encode(), digest_size=_KEY_BYTES).digest()
        offset = int.from_bytes(key_hash[:4]) % _BUCKET_COUNT * _BUCKET_BYTES
        try:
            bucket = os.pread(self._descriptor, _BUCKET_BYTES, offset)
        except OSError:
            bucket = b""
        return key_hash, offset, bucket.ljust(_BUCKET_BYTES, b"\0")


class FileHasher:
    """It is thread-safe."""

    def __init__(self) -> None:
        self.table = SharedTable()

    def hash_file(self, path: str, offset: int = 0) -> HashedFile:
        """Blocks. Opening the file makes an NFS client revalidate its attributes. Raises `OSError`."""
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
        try:
            status = os.fstat(descriptor)
            return self.find_digest(status, offset) or self._read_file(descriptor, status, offset)
        finally:
            os.close(descriptor)

    def find_digest(self, status: os.stat_result, offset: int = 0) -> HashedFile | None:
        version = get_file_version(status)
        digest = self.table.read_value(_build_key(status, offset))
        return HashedFile(digest.hex(), status.st_dev, version, True, status.st_nlink) if digest else None

    def _read_file(self, descriptor: int, status: os.stat_result, offset: int) -> HashedFile:
        if not stat.S_ISREG(status.st_mode):
            raise OSError(errno.EINVAL, "not a regular file")
        version = get_file_version(status)
        is_settled = time.time_ns() - status.st_ctime_ns > TIMESTAMP_RESOLUTION_NS and track_mapped_writes(
            descriptor
        )
        digest = _hash_range(descriptor, offset, status.st_size)  # The file may keep growing.
        if is_settled := is_settled and get_file_version(os.fstat(descriptor)) == version:
            self.table.write_value(_build_key(status, offset), digest)
        return HashedFile(digest.hex(), status.st_dev, version, is_settled, status.st_nlink)


def has_only_grown(path: str, file: HashedFile) -> bool:
    """Blocks. Whether the file at `path` still starts with the contents that `file` describes."""
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK | os.O_NOCTTY)
        try:
            return _hash_range(descriptor, 0, file.version[0]).hex() == file.digest
        finally:
            os.close(descriptor)
    except OSError:
        return False


def _hash_range(descriptor: int, start: int, end: int) -> bytes:
    digest = hashlib.sha256()
    for position in range(start, end, _READ_BYTES):
        digest.update(_read_exactly(descriptor, min(_READ_BYTES, end - position), position))
    return digest.digest()


def _build_key(status: os.stat_result, offset: int) -> object:
    """squashfs reports its mtime as the ctime, so two images, mounted in turn, can have equal versions."""
    *_, modified_at_ns, changed_at_ns = version = get_file_version(status)
    may_lack_ctime = changed_at_ns == modified_at_ns and not changed_at_ns % 10**9
    return status.st_dev, version, offset, may_lack_ctime and _identify_session()


@functools.cache
def _identify_session() -> object:
    """The start time of its leader tells the sessions of two PID namespaces apart."""
    session_id = os.getsid(0)
    return session_id, read_proc_file(f"/proc/{session_id or 1}/stat").rpartition(b")")[2].split()[19:20]


def _read_exactly(descriptor: int, byte_count: int, position: int) -> bytes:
    """Return less only at the end of the file."""
    data = b""
    while len(data) < byte_count and (
        part := os.pread(descriptor, byte_count - len(data), position + len(data))
    ):
        data += part
    return data


def _encode_slot(key_hash: bytes, value: bytes) -> bytes:
    checksum = hashlib.blake2b(key_hash + value, digest_size=_SLOT_BYTES - _KEY_BYTES - _VALUE_BYTES)
    return key_hash + value + checksum.digest()
