"""Measures the memory of a job's processes."""

import mmap


def read_resident_bytes(pid: int) -> int:
    """Return the resident memory that no file backs, or 0 if the process has exited."""
    try:
        with open(f"/proc/{pid}/statm", "rb") as file:
            resident_pages, file_pages = map(int, file.read().split()[1:3])
    except (OSError, ValueError):
        return 0
    return (resident_pages - file_pages) * mmap.PAGESIZE
