"""Tells whether a file has changed, without reading it."""

import os
from pathlib import Path

FileVersion = tuple[int, int, int, int]


def read_file_version(path: Path) -> FileVersion | None:
    """Return None for an absent file. A write, rename, new link or change of mode gives another version."""
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
