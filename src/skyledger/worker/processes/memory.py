"""Measures the memory of a job's processes. Mapped files and inputs do not count towards a limit."""

import contextlib
import glob
import mmap
import re
import resource

_PROPORTIONAL_SIZE = re.compile(rb"Pss_Anon: *(\d+) kB")


def read_resident_bytes(pid: int) -> int:
    """Return the resident memory that no file backs, or 0 if the process has exited."""
    pages = _read_file(f"/proc/{pid}/statm").split()
    return (int(pages[1]) - int(pages[2])) * mmap.PAGESIZE if pages else 0


def do_descendants_exceed(pid: int, limit_bytes: int) -> bool:
    """Resident sizes are cheap to read, but count a page again in each fork that shares it."""
    pids = _list_descendants(pid)
    return all(sum(map(read, pids)) > limit_bytes for read in (read_resident_bytes, _read_proportional_bytes))


class PeakMeter:
    """Measures the largest resident set of this process, or of a child that it waits for, from now on."""

    def __init__(self) -> None:
        self._children_kib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss
        with contextlib.suppress(OSError), open("/proc/self/clear_refs", "wb", buffering=0) as file:
            file.write(b"5")  # Resets the peak.

    def read_peak_mib(self) -> int:
        own_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        children_kib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss  # This peak cannot be reset.
        return max(own_kib, children_kib * (children_kib > self._children_kib)) >> 10


def _read_proportional_bytes(pid: int) -> int:
    match = _PROPORTIONAL_SIZE.search(_read_file(f"/proc/{pid}/smaps_rollup"))
    return int(match[1]) << 10 if match else read_resident_bytes(pid)  # Old kernels lack the field.


def _list_descendants(pid: int) -> list[int]:
    pids = [pid]
    for parent in pids:
        for path in glob.glob(f"/proc/{parent}/task/*/children"):
            pids.extend(map(int, _read_file(path).split()))
    return pids[1:]


def _read_file(path: str) -> bytes:
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.read()
    return b""
