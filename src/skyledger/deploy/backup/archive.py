"""The backup file of one node or one site's storage. No node can start on it. See docs/formats.md."""

import hashlib
import json
import os
import re
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from skyledger.deploy.backup.trees import TreeEntry, open_private_file, read_chunks
from skyledger.protocol.deployment import Stamp
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError

FORMAT_VERSION = 1
MAX_LINE_BYTES = 64 << 10
CHECKSUM_LINE_BYTES = 65
_HEADER_LINE = re.compile(rb"skyledger-backup ([0-9a-f]{64}) ((\d{1,9}) (.*))\n")
_END_LINE = b"end\n"


class ArchiveHeader(msgspec.Struct, frozen=True):
    name: str  # A node's name, or SITE-storage.
    stamp: Stamp | None  # The node's, or that of the site's first store. None for a directory of a5ad806.
    created_at: float  # Unix seconds
    has_storage: bool = False  # The backup is incomplete without the archive of the site's storage.


def get_archive_path(backup_directory: Path, name: str) -> Path:
    return backup_directory / f"{name}.backup"


def format_storage_name(site: str) -> str:
    return f"{site}-storage"


def _encode_body(entries: Iterable[TreeEntry]) -> Iterator[bytes]:
    for entry in entries:
        yield f"{json.dumps([entry.path, entry.size])}\n".encode()
        yield from entry.chunks
    yield _END_LINE


def compute_checksum(entries: Iterable[TreeEntry]) -> str:
    """Return the `Archive.checksum` that `entries` would have."""
    digest = hashlib.sha256()
    deque(map(digest.update, _encode_body(entries)), maxlen=0)
    return digest.hexdigest()


def write_archive(path: Path, header: ArchiveHeader, entries: Iterable[TreeEntry]) -> None:
    """`path` appears only when it is complete and durable."""
    partial_path, digest = path.with_name(f"{path.name}.partial"), hashlib.sha256()
    record = b"%d %s" % (FORMAT_VERSION, msgspec.json.encode(header))
    try:
        with open(partial_path, "wb", opener=open_private_file) as file:
            file.write(b"skyledger-backup %s %s\n" % (hashlib.sha256(record).hexdigest().encode(), record))
            for chunk in _encode_body(entries):
                digest.update(chunk)
                file.write(chunk)
            file.write(f"{digest.hexdigest()}\n".encode())
            file.flush()
            os.fsync(file.fileno())
        partial_path.rename(path)
    finally:
        partial_path.unlink(missing_ok=True)
    LocalDisk(path.parent).sync_directory("")


class Archive:
    """Every method raises `InputError` if the file is incomplete or damaged."""

    def __init__(self, backup_directory: Path, name: str) -> None:
        self.path = get_archive_path(backup_directory, name)
        with self.path.open("rb") as file:
            self.header = self._decode_header(file.readline(MAX_LINE_BYTES))
            self._body_offset = file.tell()
            self._end_offset = file.seek(0, os.SEEK_END) - CHECKSUM_LINE_BYTES
            file.seek(max(0, self._end_offset))
            self.checksum = file.read().decode(errors="replace").removesuffix("\n")
        if self.header.name != name:
            raise InputError(f"{self.path} is the backup of {self.header.name}, expected {name}")

    def verify_contents(self) -> None:
        deque(self.read_entries(), maxlen=0)

    def read_entries(self) -> Iterator[TreeEntry]:
        """The entries are verified only once the iteration has ended."""
        digest = hashlib.sha256()
        with self.path.open("rb") as file:

            def read_bytes(size: int) -> bytes:
                digest.update(data := file.read(size))
                return data

            file.seek(self._body_offset)
            while (line := file.readline(MAX_LINE_BYTES)) != _END_LINE:
                digest.update(line)
                path, size = self._decode_entry(line, self._end_offset - file.tell())
                yield TreeEntry(path, size, chunks := read_chunks(read_bytes, size or 0, str(self.path)))
                deque(chunks, maxlen=0)
            digest.update(line)
            if file.tell() != self._end_offset or digest.hexdigest() != self.checksum:
                raise self._build_error("its SHA-256 checksum is wrong")

    def scan_entries(self) -> Iterator[TreeEntry]:
        """Like `read_entries`, but skip the contents that the caller does not read, and verify nothing."""
        with self.path.open("rb") as file:
            file.seek(self._body_offset)
            while (line := file.readline(MAX_LINE_BYTES)) != _END_LINE:
                path, size = self._decode_entry(line, self._end_offset - (offset := file.tell()))
                yield TreeEntry(path, size, read_chunks(file.read, size or 0, str(self.path)))
                file.seek(offset + (size or 0))

    def _decode_header(self, line: bytes) -> ArchiveHeader:
        match = _HEADER_LINE.fullmatch(line)
        if not match or hashlib.sha256(match[2]).hexdigest().encode() != match[1]:
            raise self._build_error("its header is invalid")
        if int(match[3]) != FORMAT_VERSION:
            raise InputError(
                f"{self.path} has format version {int(match[3])}, expected {FORMAT_VERSION}; "
                "install the build that wrote it"
            )
        return msgspec.json.decode(match[4], type=ArchiveHeader)

    def _decode_entry(self, line: bytes, remaining_bytes: int) -> tuple[str, int | None]:
        try:
            path, size = msgspec.convert(json.loads(line), tuple[str, int | None])
        except (ValueError, msgspec.ValidationError):
            raise self._build_error("an entry is missing or invalid") from None
        if not 0 <= (size or 0) <= remaining_bytes:
            raise self._build_error(f"it ends inside {path!r}")
        if not {"", ".", ".."}.isdisjoint(path.split("/")):
            raise self._build_error(f"the path {path!r} is not inside its directory")
        return path, size

    def _build_error(self, cause: str) -> InputError:
        return InputError(f"{self.path} is incomplete or damaged: {cause}; use another copy or backup")
