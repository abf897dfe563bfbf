"""Decodes the arguments and results of the system calls that name a path."""

import os
import struct
from typing import NamedTuple

from skyledger.software.kernel import Tracee
from skyledger.software.system_calls import AT_FDCWD, AT_SYMLINK_NOFOLLOW, Architecture, SystemCall
from skyledger.system.file_versions import FileVersion

# The mask, mode, inode and size, then the ctime and mtime.
_STATX_LAYOUT = struct.Struct("I24xH2xQq48xqI4xqI")
_STATX_MODE_AND_SIZE = 0x203
_NS_PER_S = 10**9


class PathCall(NamedTuple):
    kind: SystemCall
    arguments: tuple[int, ...]
    path: str
    flags: int
    follows_link: bool  # Whether the path ended with a slash.
    creates_file: bool  # Whether it opens a file that did not exist.


class FileStatus(NamedTuple):
    mode: int
    version: FileVersion


def decode_call(tracee: Tracee, kind: SystemCall, arguments: tuple[int, ...], text: str) -> PathCall:
    """Call at the entry. `text` is the path as the tracee has passed it."""
    flags = kind.fixed_flags if kind.flags_index is None else arguments[kind.flags_index]
    if kind.name == "openat2":
        flags = int.from_bytes(tracee.read_memory(flags, 8), "little")
    has_final_slash = text.endswith(("/", "/."))
    path = tracee.qualify_path(
        text,
        AT_FDCWD if kind.directory_index is None else arguments[kind.directory_index],
        follows_link=has_final_slash or _follows_link(kind.operation, flags),
    )
    may_create = kind.operation == "open" and flags & os.O_CREAT
    creates_file = may_create and (flags & os.O_EXCL or not os.path.lexists(path))
    return PathCall(kind, arguments, path, flags, has_final_slash, bool(creates_file))


def _follows_link(operation: str, flags: int) -> bool:
    if operation == "open":
        return not flags & (os.O_NOFOLLOW | os.O_EXCL)
    if operation == "stat":
        return not flags & AT_SYMLINK_NOFOLLOW
    return operation in ("probe", "chdir", "execute")


def get_creation_mode(call: PathCall) -> int:
    """Return the permissions that a call which creates `call.path` asks for."""
    if call.kind.name in ("symlink", "symlinkat", "openat2"):
        return 0o777
    return call.arguments[(call.kind.flags_index or call.kind.path_index or 0) + 1]


def read_new_path(tracee: Tracee, call: PathCall) -> str:
    """Return the second path of a `rename` or `link`."""
    index = call.kind.extra_index
    directory_argument = AT_FDCWD if call.kind.directory_index is None else call.arguments[index - 1]
    return tracee.qualify_path(
        tracee.read_string(call.arguments[index]), directory_argument, follows_link=False
    )


def read_file_status(tracee: Tracee, call: PathCall, architecture: Architecture) -> FileStatus | None:
    """Return what a successful `stat` has written, or None if it lacks a field."""
    address = call.arguments[call.kind.extra_index]
    if call.kind.name == "statx":
        fields = _STATX_LAYOUT.unpack(tracee.read_memory(address, _STATX_LAYOUT.size))
        mask, mode, inode, size, changed_s, changed_ns, modified_s, modified_ns = fields
        if mask & _STATX_MODE_AND_SIZE != _STATX_MODE_AND_SIZE:
            return None
    else:
        fields = architecture.stat_layout.unpack(tracee.read_memory(address, architecture.stat_layout.size))
        inode, mode, size, modified_s, modified_ns, changed_s, changed_ns = fields
    return FileStatus(
        mode, (size, inode, modified_s * _NS_PER_S + modified_ns, changed_s * _NS_PER_S + changed_ns)
    )
