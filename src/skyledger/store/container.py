"""The format of a stored file: a header, one checksum for each chunk, then the contents. Calls block."""

import hashlib
import struct
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager

from xxhash import xxh3_64_digest

from skyledger.blobs.interface import Blob
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import CHUNK_BYTES
from skyledger.system.buffers import Contents, view_contents
from skyledger.system.disk import Buffer, Disk, File, read_range
from skyledger.system.errors import SkyledgerError

MAGIC = b"SKYSTORE"
VERSION = 1
CHECKSUM_BYTES = 8
SCAN_CHUNK_COUNT = 32  # Chunks in memory at once while a whole file is read.
MAX_JOINED_CHUNK_COUNT = 128  # A read is extended to further ranges up to this size.
_HEADER = struct.Struct("<8sII")


class CorruptFileError(SkyledgerError):
    """Stored bytes differ from those that were written."""


def count_chunks(size: int) -> int:
    return -(-size // CHUNK_BYTES)


def get_chunk_range(offset: int, size: int) -> range:
    return range(offset // CHUNK_BYTES, count_chunks(offset + size))


def encode_header(version: int) -> bytes:
    # The checksum distinguishes another release's file, which must be kept, from a corrupt one.
    return _HEADER.pack(MAGIC, version, zlib.crc32(MAGIC, version))


def encode_prefix(file: FileRef, data: Contents) -> bytes:
    """Return the header, and the checksums of `data`, which starts at offset 0 of `file`."""
    return encode_header(VERSION) + _compute_checksums(file, 0, data)


def _compute_checksums(file: FileRef, first_chunk: int, data: Contents) -> bytes:
    # Seeding by digest and chunk index also detects intact bytes at the wrong position.
    view, first_seed = view_contents(data), int.from_bytes(file.digest[:7], "little") + first_chunk
    starts = enumerate(range(0, len(view), CHUNK_BYTES), first_seed)
    return b"".join([xxh3_64_digest(view[start : start + CHUNK_BYTES], seed) for seed, start in starts])


def _group_ranges(offsets: Sequence[int], sizes: Sequence[int]) -> Iterator[tuple[range, list[int]]]:
    """Yield runs of chunks, each with the indexes of its ranges. No run has a chunk that no range needs."""
    run, end, indexes = range(0), 0, list[int]()
    for index in sorted(range(len(offsets)), key=offsets.__getitem__):
        if offsets[index] + sizes[index] > end:
            chunks = get_chunk_range(offsets[index], sizes[index])
            if indexes and (chunks.start > run.stop or chunks.stop - run.start > MAX_JOINED_CHUNK_COUNT):
                yield run, indexes
                indexes = []
            run, end = range(run.start if indexes else chunks.start, chunks.stop), chunks.stop * CHUNK_BYTES
        indexes.append(index)
    if indexes:
        yield run, indexes


class Container:
    def __init__(self, handle: Blob, file: FileRef) -> None:
        self.handle = handle
        self._file = file
        self._chunk_count = count_chunks(file.size)
        self._data_offset = _HEADER.size + CHECKSUM_BYTES * self._chunk_count

    def verify_header(self) -> None:
        header = read_range(self.handle, 0, _HEADER.size)
        _, version, _ = _HEADER.unpack(header.ljust(_HEADER.size))
        if header != encode_header(version):
            raise CorruptFileError(f"{self._file} has a corrupt header")
        if version != VERSION:
            raise SkyledgerError(f"{self._file} has format version {version}; this release reads {VERSION}")

    def verify_size(self) -> None:
        if (size := self.handle.get_size() - self._data_offset) != self._file.size:
            raise CorruptFileError(f"{self._file} has {size} bytes instead of {self._file.size}")

    def read_chunks(self, chunks: range) -> bytes:
        offset = chunks.start * CHUNK_BYTES
        size = min(len(chunks) * CHUNK_BYTES, self._file.size - offset)
        data = read_range(self.handle, self._data_offset + offset, size)
        checksums = read_range(
            self.handle, _HEADER.size + CHECKSUM_BYTES * chunks.start, CHECKSUM_BYTES * len(chunks)
        )
        if len(data) != size or _compute_checksums(self._file, chunks.start, data) != checksums:
            raise CorruptFileError(f"{self._file} is corrupt in the {size} bytes at offset {offset}")
        return data

    def read_buffers(self, offsets: Sequence[int], sizes: Sequence[int]) -> list[Buffer]:
        """Return each range. Ranges in the same or adjacent chunks share one read and its verification."""
        parts: list[Buffer] = [b""] * len(offsets)
        for chunks, indexes in _group_ranges(offsets, sizes):
            data, data_offset = self.read_chunks(chunks), chunks.start * CHUNK_BYTES
            for index in indexes:
                start, size = offsets[index] - data_offset, sizes[index]
                # A view of a small range would keep whole chunks in memory.
                source = memoryview(data) if CHUNK_BYTES <= size < len(data) else data
                parts[index] = source[start : start + size]
        return parts

    def _iterate_contents(self) -> Iterator[bytes]:
        for start in range(0, self._chunk_count, SCAN_CHUNK_COUNT):
            yield self.read_chunks(range(start, min(start + SCAN_CHUNK_COUNT, self._chunk_count)))

    def iterate_verified_parts(self) -> Iterator[bytes]:
        """Yield the bytes of a copy of the container. Raises `CorruptFileError` at a corrupt chunk."""
        yield encode_header(VERSION) + read_range(
            self.handle, _HEADER.size, CHECKSUM_BYTES * self._chunk_count
        )
        yield from self._iterate_contents()

    def compute_digest(self) -> bytes:
        digest = hashlib.sha256()
        for part in self._iterate_contents():
            digest.update(part)
        return digest.digest()

    def iterate_missing_chunks(self) -> Iterator[int]:
        """Yield the chunks of a partial file that were never written, or that a crash has damaged."""
        for chunk in range(self._chunk_count):
            try:
                if chunk == 0:
                    self.verify_header()
                self.read_chunks(range(chunk, chunk + 1))
            except SkyledgerError:
                yield chunk


class WritableContainer(Container):
    handle: File

    def write_chunks(self, offset: int, data: Buffer) -> None:
        """Write whole chunks from `offset`, which is a chunk boundary. Chunk 0 includes the header."""
        first_chunk = offset // CHUNK_BYTES
        if first_chunk == 0:
            self.handle.write(0, encode_prefix(self._file, data))
        else:
            checksums = _compute_checksums(self._file, first_chunk, data)
            self.handle.write(_HEADER.size + CHECKSUM_BYTES * first_chunk, checksums)
        self.handle.write(self._data_offset + offset, data)


@contextmanager
def open_container(
    disk: Disk, path: str, file: FileRef, *, create: bool = False
) -> Iterator[WritableContainer]:
    with closing(disk.open_file(path, create=create)) as handle:
        yield WritableContainer(handle, file)
