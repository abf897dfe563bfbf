"""Finds the loader that the kernel opens for a program, which no system call names."""

import os
import struct

_MAGIC = b"\x7fELF\x02\x01"  # 64-bit and little-endian, like both supported architectures.
_HEADER = struct.Struct("<32xQ14xHH")  # The offset, entry size and entry count of the program headers.
_PROGRAM_HEADER = struct.Struct("<I4xQ16xQ")  # The type, file offset and file size of a segment.
_PT_INTERP = 3
_MAX_PATH_BYTES = 4096


def read_loader(path: str) -> str | None:
    """Return "" for a program without a loader, and None for a file of another format."""
    with open(path, "rb") as file:
        if not (header := file.read(_HEADER.size)).startswith(_MAGIC):
            return None
        try:
            table_offset, entry_size, entry_count = _HEADER.unpack(header)
            for index in range(entry_count):
                file.seek(table_offset + index * entry_size)
                segment_type, offset, size = _PROGRAM_HEADER.unpack(file.read(_PROGRAM_HEADER.size))
                if segment_type == _PT_INTERP:
                    file.seek(offset)
                    return os.fsdecode(file.read(min(size, _MAX_PATH_BYTES)).rstrip(b"\0"))
        except (struct.error, ValueError):
            return None
    return ""
