"""Marks a cluster directory as a rehearsal's, for the commands that contact no node."""

from pathlib import Path

from skyledger.node.stamp import write_file
from skyledger.system.disk import LocalDisk


def get_rehearsal_marker(cluster_path: Path) -> Path:
    return cluster_path.with_name("rehearsal.marker")


def mark_as_rehearsal(cluster_path: Path) -> None:
    if not (path := get_rehearsal_marker(cluster_path)).exists():  # A copy of the directory may be read-only.
        write_file(LocalDisk(path.parent), path.name, b"")
