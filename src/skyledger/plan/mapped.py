"""An uncompressed format of a plan for local caches. Its arrays are memory-mapped instead of decoded."""

import mmap
import struct
from pathlib import Path
from typing import IO, Any

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from skyledger.plan.plan import Plan

_VERSION = 5  # Seeds the checksum, so a file of another version does not match.
_ALIGNMENT = 64
# A file is the arrays, a MessagePack `Plan` with each array's (shape, dtype, offset), and this footer.
_FOOTER = struct.Struct("<QQ")  # The document's offset, and the checksum of everything before the footer.


def write_mapped_plan(plan: Plan, file: IO[bytes]) -> None:
    checksum = xxhash.xxh3_64(seed=_VERSION)

    def append_aligned(data: bytes | memoryview) -> int:
        padding = bytes(-file.tell() % _ALIGNMENT)
        offset = file.tell() + len(padding)
        for part in (padding, data):
            checksum.update(part)
            file.write(part)
        return offset

    def encode_array(array: NDArray[Any]) -> tuple[tuple[int, ...], str, int]:
        return array.shape, array.dtype.str, append_aligned(array.ravel().view(np.uint8).data)

    document_offset = append_aligned(msgspec.msgpack.encode(plan, enc_hook=encode_array))
    file.write(_FOOTER.pack(document_offset, checksum.intdigest()))


def read_mapped_plan(path: Path) -> Plan:
    """Return a plan with read-only arrays. Raises ValueError if the file is corrupt."""
    with path.open("rb") as file:
        contents = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    if len(contents) < _FOOTER.size:
        raise ValueError(f"{path} has no footer")
    body = contents[: -_FOOTER.size]
    document_offset, checksum = _FOOTER.unpack_from(contents, len(body))
    if xxhash.xxh3_64_intdigest(body, seed=_VERSION) != checksum:
        raise ValueError(f"{path} does not match its checksum")

    def decode_array(_type: type, fields: list[Any]) -> NDArray[Any]:
        shape, dtype, offset = fields
        return np.ndarray(shape, dtype, body, offset)

    return msgspec.msgpack.decode(body[document_offset:], type=Plan, dec_hook=decode_array)
