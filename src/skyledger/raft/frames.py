"""The checksummed frame that log segments, snapshots and the runtime file are made of.

A frame is a fixed header, a MessagePack record with each payload's size and checksum, and the payloads.
"""

import struct
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass
from itertools import groupby
from typing import Generic, TypeVar

import msgspec
from xxhash import xxh3_64_intdigest as compute_checksum

from skyledger.raft.errors import CorruptionError
from skyledger.raft.log import Location
from skyledger.specs.stored import StoredArray
from skyledger.system.disk import Disk, File, open_existing_file, read_range
from skyledger.system.errors import InputError

MAGIC = b"SKRF"
FORMAT_VERSION = 1
SNAPSHOT_FORMAT_VERSION = 2
FIELDS = struct.Struct("<4sIQQQ")  # Magic, version, metadata size, payload size, metadata checksum.
HEADER_BYTES = FIELDS.size + 8  # The fields and their checksum.
MAX_JOINED_BYTES = 64 << 10  # Up to this mean payload size, a copy costs less than a system call each.

RecordT = TypeVar("RecordT", bound=msgspec.Struct)


class Metadata(StoredArray):
    record: msgspec.Raw
    payloads: list[tuple[int, int]]  # Size and checksum.


@dataclass(frozen=True, slots=True)
class Header:
    metadata_size: int
    metadata_checksum: int
    end_offset: int


@dataclass(frozen=True)
class Frame(Generic[RecordT]):
    record: RecordT
    locations: list[Location]
    checksum: int  # `checksum` covers the metadata, and so indirectly the payloads.
    end_offset: int


def write_frame(
    file: File,
    path: str,
    offset: int,
    record: RecordT,
    payloads: Sequence[bytes] = (),
    version: int = FORMAT_VERSION,
) -> Frame[RecordT]:
    table = [(len(data), compute_checksum(data)) for data in payloads]
    metadata = msgspec.msgpack.encode(Metadata(msgspec.Raw(msgspec.msgpack.encode(record)), table))
    checksum = compute_checksum(metadata)
    payload_size = sum(size for size, _ in table)
    fields = FIELDS.pack(MAGIC, version, len(metadata), payload_size, checksum)
    parts = [fields + _compute_header_checksum(fields, offset) + metadata, *payloads]
    locations = _locate_payloads(path, offset + len(parts[0]), table)
    if payload_size <= MAX_JOINED_BYTES * len(payloads):
        parts = [b"".join(parts)]
    for part in parts:
        file.write(offset, part)
        offset += len(part)
    return Frame(record, locations, checksum, offset)


def read_frame(file: File, path: str, offset: int, record_type: type[RecordT]) -> Frame[RecordT]:
    """Verify the whole frame at `offset`, or raise `CorruptionError`. An `OSError` is no verdict."""
    header = _read_header(file, path, offset)
    if header is None:
        raise CorruptionError(f"{path}: invalid frame header at offset {offset}")
    location = Location(path, offset + HEADER_BYTES, header.metadata_size, header.metadata_checksum)
    metadata = msgspec.msgpack.decode(_read_location(file, location), type=Metadata)
    locations = _locate_payloads(path, location.offset + location.size, metadata.payloads)
    for location in locations:
        _read_location(file, location)
    record = msgspec.msgpack.decode(metadata.record, type=record_type)
    return Frame(record, locations, header.metadata_checksum, header.end_offset)


def is_final_frame(file: File, path: str, offset: int) -> bool:
    """Return whether nothing was written after the invalid frame at `offset`."""
    header = _read_header(file, path, offset)
    if header is not None:
        return header.end_offset >= file.get_size()
    remainder = _read_bytes(file, path, offset, file.get_size() - offset)
    position = 0
    while (position := remainder.find(MAGIC, position + 1)) > 0:
        if _read_header(file, path, offset + position) is not None:
            return False
    return True


def read_payloads(disk: Disk, locations: Sequence[Location]) -> list[bytes]:
    """Return the verified bytes at `locations`, or raise `CorruptionError`."""
    payloads = []
    for path, group in groupby(locations, key=lambda location: location.path):
        with closing(open_required_file(disk, path)) as file:
            payloads += [_read_location(file, location) for location in group]
    return payloads


def open_required_file(disk: Disk, path: str) -> File:
    if (file := open_existing_file(disk, path)) is None:
        raise CorruptionError(f"{path}: file is missing")
    return file


def _read_bytes(file: File, path: str, offset: int, size: int) -> bytes:
    try:
        return read_range(file, offset, size)
    except OSError as error:
        raise OSError(error.errno, error.strerror, path) from error  # A descriptor's errors name no file.


def _read_location(file: File, location: Location) -> bytes:
    data = _read_bytes(file, location.path, location.offset, location.size)
    if compute_checksum(data) != location.checksum:
        raise CorruptionError(f"{location.path}: checksum mismatch at offset {location.offset}")
    return data


def _read_header(file: File, path: str, offset: int) -> Header | None:
    data = _read_bytes(file, path, offset, HEADER_BYTES)
    fields = data[: FIELDS.size]
    if data[FIELDS.size :] != _compute_header_checksum(fields, offset):
        return None
    magic, version, metadata_size, payload_size, metadata_checksum = FIELDS.unpack(fields)
    if magic != MAGIC or version > SNAPSHOT_FORMAT_VERSION:
        raise InputError(
            f"{path}: unsupported frame format version {version}, expected up to {SNAPSHOT_FORMAT_VERSION}"
        )
    return Header(metadata_size, metadata_checksum, offset + HEADER_BYTES + metadata_size + payload_size)


def _compute_header_checksum(fields: bytes, offset: int) -> bytes:
    """Seed with `offset`, so that a copy of a header inside a payload is not a valid header."""
    return compute_checksum(fields, seed=offset).to_bytes(8, "little")


def _locate_payloads(path: str, offset: int, table: Sequence[tuple[int, int]]) -> list[Location]:
    locations = []
    for size, checksum in table:
        locations.append(Location(path, offset, size, checksum))
        offset += size
    return locations
