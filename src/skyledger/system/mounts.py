"""Reads which filesystems this machine has mounted, and which it is configured to mount."""

import functools
import os
import re
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from skyledger.system.procfs import read_proc_file

MOUNT_INFO_PATH = "/proc/self/mountinfo"
FSTAB_PATH = Path("/etc/fstab")
MOUNTS_PATH = Path("/proc/self/mounts")
_NETWORK_FILESYSTEM_TYPE = re.compile(
    r"nfs4?|lustre|gpfs|beegfs|ceph|panfs|wekafs|pvfs2|cifs|smb3|gfs2|ocfs2|fuse\.(ceph-fuse|glusterfs)"
)


class Mount(NamedTuple):
    """Its paths have no final slash, so the root's is empty."""

    identifier: int
    parent_identifier: int
    device: str
    root: str  # The directory of the filesystem that it shows.
    mount_point: str
    filesystem_type: str


def list_mounts(pid: int) -> list[Mount]:
    """Return the mounts under the process's root."""
    rows = (line.split(b" ") for line in read_proc_file(f"/proc/{pid}/mountinfo").splitlines())
    return [
        Mount(
            int(row[0]),
            int(row[1]),
            *(_decode_field(field).rstrip("/") for field in (*row[2:5], row[row.index(b"-", 6) + 1])),
        )
        for row in rows
    ]


def find_missing_mount(path: Path) -> Path | None:
    """Return a mount point at or above `path` that is in fstab and has nothing mounted."""
    expected, mounted = _read_mount_table(FSTAB_PATH), {*_read_mount_table(MOUNTS_PATH), Path("/")}
    resolved_path = path.resolve()
    directories = takewhile(lambda item: item not in mounted, (resolved_path, *resolved_path.parents))
    return next((item for item in directories if item in expected), None)


def is_mount_point(path: Path) -> bool:
    """Unlike `Path.is_mount`, also recognize a bind mount from the parent's filesystem."""
    return path.resolve() in _read_mount_table(MOUNTS_PATH)


def is_on_network_filesystem(path: Path) -> bool:
    types, resolved_path = _read_mount_table(MOUNTS_PATH), path.resolve()
    filesystem_type = next(
        (types[item] for item in (resolved_path, *resolved_path.parents) if item in types), ""
    )
    return _NETWORK_FILESYSTEM_TYPE.fullmatch(filesystem_type) is not None


def list_network_devices() -> set[int]:
    return {device for device, name, _ in _read_devices() if _NETWORK_FILESYSTEM_TYPE.fullmatch(name)}


def list_immutable_devices() -> set[int]:
    """Return the devices of the filesystems on which an open file never changes."""
    return {
        device
        for device, filesystem_type, source in _read_devices()
        if filesystem_type in ("squashfs", "erofs", "fuse.squashfuse", "fuse.squashfuse_ll")
        or source == "cvmfs2"
    }


@functools.lru_cache(256)
def read_filesystem_type(device: int) -> str:
    """Return "" for a device that no mount has, such as one that overlayfs gives a layer's files."""
    return next((name for item, name, _ in _read_devices() if item == device), "")


def _read_devices() -> list[tuple[int, str, str]]:
    """Return the device, filesystem type and source of each mount."""
    entries = re.findall(
        rb"^\d+ \d+ (\d+):(\d+) .*? - (\S+) (\S*)", read_proc_file(MOUNT_INFO_PATH), re.MULTILINE
    )
    return [
        (os.makedev(int(major), int(minor)), _decode_field(filesystem_type), _decode_field(source))
        for major, minor, filesystem_type, source in entries
    ]


def _read_mount_table(table_path: Path) -> dict[Path, str]:
    """Return the filesystem type by mount point, which fstab(5) spells with octal escapes for spaces."""
    try:
        table = table_path.read_bytes()
    except FileNotFoundError:  # A container may have no fstab.
        return {}
    entries = re.findall(rb"^[ \t]*[^#\s]\S*[ \t]+(/\S*)[ \t]*(\S*)", table, re.MULTILINE)
    return {Path(_decode_field(path)): _decode_field(filesystem_type) for path, filesystem_type in entries}


def _decode_field(field: bytes) -> str:
    return os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), field))
