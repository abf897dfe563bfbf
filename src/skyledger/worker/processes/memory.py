"""Measures the memory of a job's processes. Mapped files and inputs do not count towards a limit."""

import contextlib
import re
import resource

from skyledger.system.procfs import list_descendants, read_proc_file, read_resident_bytes

_RESIDENT_SIZE = re.compile(rb"Rss(?:Anon|Shmem):\s*(\d+) kB")
_PROPORTIONAL_SIZE = re.compile(rb"Pss_Anon: *(\d+) kB")
# Writable shared memory of any kind: anonymous, System V or POSIX. Files in a job's directory are exempt.
_SHARED_MAPPING_SIZE = re.compile(
    rb" rw.s .* (?:/dev/zero|\[anon_shmem|/SYSV|/memfd:|/dev/shm/(?!.*skyledger-job-))"
    rb"(?s:.*?)\nPss: *(\d+) kB"
)
_OOM_KILL_COUNT = re.compile(rb"oom_kill (\d+)")


def do_descendants_exceed(pid: int, limit_bytes: int) -> bool:
    """Resident sizes are cheap to read, but count inputs, and count a page again in each fork."""
    pids = list_descendants(pid)
    return all(sum(map(read, pids)) > limit_bytes for read in (_read_upper_bound, _read_proportional_bytes))


def count_oom_kills() -> int:
    """Return the number of processes that this machine's kernel has killed for their memory."""
    return _sum_fields(_OOM_KILL_COUNT, "/proc/vmstat")


class PeakMeter:
    """Measures the largest resident set of this process, or of a child that it waits for, from now on."""

    def __init__(self, is_new_process: bool) -> None:
        self._children_kib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss
        if is_new_process:  # A fork inherits no peak.
            return
        with contextlib.suppress(OSError), open("/proc/self/clear_refs", "wb", buffering=0) as file:
            file.write(b"5")  # Resets the peak.

    def read_peak_mib(self) -> int:
        own_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
        # The peak of `RUSAGE_CHILDREN` cannot be reset.
        children_kib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss
        return max(own_kib, children_kib * (children_kib > self._children_kib)) >> 10


def _read_upper_bound(pid: int) -> int:
    return _sum_fields(_RESIDENT_SIZE, f"/proc/{pid}/status") << 10


def _read_proportional_bytes(pid: int) -> int:
    match = _PROPORTIONAL_SIZE.search(read_proc_file(f"/proc/{pid}/smaps_rollup"))
    private_bytes = int(match[1]) << 10 if match else read_resident_bytes(pid)  # Old kernels lack the field.
    return private_bytes + (_sum_fields(_SHARED_MAPPING_SIZE, f"/proc/{pid}/smaps") << 10)


def _sum_fields(pattern: re.Pattern[bytes], path: str) -> int:
    return sum(map(int, pattern.findall(read_proc_file(path))))
