"""Finds filesystems that this machine is configured to mount, and has not mounted."""

import os
import re
from itertools import takewhile
from pathlib import Path

FSTAB_PATH = Path("/etc/fstab")
MOUNTS_PATH = Path("/proc/self/mounts")


def find_missing_mount(path: Path) -> Path | None:
    """Return a mount point at or above `path` that is in fstab and has nothing mounted."""
    expected, mounted = _read_mount_points(FSTAB_PATH), _read_mount_points(MOUNTS_PATH) | {Path("/")}
    resolved_path = path.resolve()
    directories = takewhile(lambda item: item not in mounted, (resolved_path, *resolved_path.parents))
    return next((item for item in directories if item in expected), None)


def _read_mount_points(table_path: Path) -> set[Path]:
    """fstab(5): the second field is the mount point, with octal escapes for spaces."""
    try:
        table = table_path.read_bytes()
    except FileNotFoundError:  # A container may have no fstab.
        return set()
    fields = re.findall(rb"^[ \t]*[^#\s]\S*[ \t]+(/\S*)", table, re.MULTILINE)
    return {
        Path(os.fsdecode(re.sub(rb"\\([0-3][0-7]{2})", lambda match: bytes([int(match[1], 8)]), field)))
        for field in fields
    }
