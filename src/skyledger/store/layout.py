"""Paths in a store's directory. A name encodes the whole `FileRef`, so listing rebuilds the index."""

import re
import zlib

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import NO_BLOCK, RING_SIZE, FileKind, FileRef
from skyledger.system.disk import Disk

FILES_DIRECTORY = "files"
PARTIAL_DIRECTORY = "partial"  # Files that arrive in pieces. They survive a restart.
TEMPORARY_DIRECTORY = "temporary"  # Emptied at each start.
QUARANTINE_DIRECTORY = "quarantine"
UNREADABLE_DIRECTORY = "unreadable"
# A default ext4 directory is full at 3.6M of these names. This many hold more than ext4 has inodes.
SUBDIRECTORY_COUNT = 4096
MONITOR_PROBE_PATH = f"{TEMPORARY_DIRECTORY}/monitor"
MAX_FILE_BYTES = 1 << 40
MAX_NUMBER = 1 << 32

_CAMPAIGN_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_SUBDIRECTORY_NAME = re.compile(r"[0-9a-f]{3}")
_STAGED_SUFFIX = ".deleting-"
_KIND_NAMES = {kind: kind.name.lower() for kind in FileKind}


def validate_file(file: FileRef) -> None:
    """Raise INVALID unless `file` gives a path inside the store's directory."""
    if not _CAMPAIGN_NAME.fullmatch(file.campaign):
        problem = f"campaign {file.campaign[:80]!r} does not match {_CAMPAIGN_NAME.pattern}"
    elif not (NO_BLOCK <= file.block < MAX_NUMBER and 0 <= file.epoch < MAX_NUMBER):
        problem = f"block {file.block} or epoch {file.epoch} is out of range"
    elif (file.block == NO_BLOCK) != (file.kind == FileKind.DOCUMENT):
        problem = f"block must be {NO_BLOCK} for documents, and only for them"
    elif len(file.digest) != 32:
        problem = f"digest has {len(file.digest)} bytes instead of 32"
    elif not 0 <= file.size <= MAX_FILE_BYTES:
        problem = f"size {file.size} is not between 0 and {MAX_FILE_BYTES}"
    elif not 0 <= (file.ring_position or 0) < RING_SIZE:
        problem = f"ring position {file.ring_position} is not between 0 and {RING_SIZE - 1}"
    else:
        return
    raise RpcError(ErrorCode.INVALID, f"{file}: {problem}")


def format_path(file: FileRef, directory: str = FILES_DIRECTORY) -> str:
    prefix = f"{file.campaign}+{file.block}+{file.epoch}"
    suffix = "" if file.ring_position is None else f"@{file.ring_position}"
    return f"{directory}/{prefix}+{_KIND_NAMES[file.kind]}+{file.digest.hex()}+{file.size}{suffix}"


def format_subdirectory(file: FileRef) -> str:
    """A block's files share fsyncs. Consecutive blocks, which may all be large, share no directory."""
    return f"{FILES_DIRECTORY}/{(zlib.crc32(file.campaign.encode()) + file.block) % SUBDIRECTORY_COUNT:03x}"


def format_nested_path(file: FileRef) -> str:
    return format_path(file, format_subdirectory(file))


def format_partial_path(file: FileRef) -> str:
    return format_path(file, PARTIAL_DIRECTORY)


def parse_name(name: str) -> FileRef | None:
    """Invert the last component of `format_path`. Return None for any other name."""
    stem, _, position = name.partition("@")
    try:
        campaign, block, epoch, kind, digest, size = stem.split("+")
        contents = (FileKind[kind.upper()], bytes.fromhex(digest), int(size))
        file = FileRef(campaign, int(block), int(epoch), *contents, int(position) if position else None)
    except (KeyError, ValueError):
        return None
    return file if format_path(file, "") == f"/{name}" else None


def format_staged_deletion(path: str, nonce: int) -> str:
    """Return the path that a file on a shared filesystem has between the two steps of its deletion."""
    return f"{path}{_STAGED_SUFFIX}{nonce:x}"


def parse_staged_deletion(name: str) -> FileRef | None:
    """Invert the last component of `format_staged_deletion`. Return None for any other name."""
    return parse_name(name.rpartition(_STAGED_SUFFIX)[0])


def list_files(disk: Disk, directory: str) -> list[FileRef]:
    return [file for name in disk.list_directory(directory) if (file := parse_name(name))]


def list_nested_files(disk: Disk) -> list[FileRef]:
    names = filter(_SUBDIRECTORY_NAME.fullmatch, disk.list_directory(FILES_DIRECTORY))
    return [file for name in names for file in list_files(disk, f"{FILES_DIRECTORY}/{name}")]


def create_directories(disk: Disk) -> None:
    for directory in (FILES_DIRECTORY, PARTIAL_DIRECTORY, TEMPORARY_DIRECTORY):
        disk.make_directory(directory)
    disk.sync_directory("")
