"""Measures the memory of a job's processes. Mapped files and inputs do not count towards a limit."""

import contextlib
import re
import resource

from skyledger.system.procfs import list_descendants, read_proc_file, read_resident_bytes

_PROPORTIONAL_SIZE = re.compile(rb"Pss_Anon: *(\d+) kB")


def do_descendants_exceed(pid: int, limit_bytes: int) -> bool:
    """Resident sizes are cheap to read, but count a page again in each fork that shares it."""
    pids = list_descendants(pid)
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
    match = _PROPORTIONAL_SIZE.search(read_proc_file(f"/proc/{pid}/smaps_rollup"))
    return int(match[1]) << 10 if match else read_resident_bytes(pid)  # Old kernels lack the field.
