"""Refuses outputs that the worker could not hold, since running out of memory would end all its jobs."""

import mmap
import os
import resource

from skyledger.system.limits import detect_memory_mib, list_free_cgroup_bytes
from skyledger.system.procfs import read_proc_file, read_resident_bytes
from skyledger.worker.failures import ProcessError

MIN_CHECKED_BYTES = 16 << 20
OUTPUT_COPY_COUNT = 2  # The outputs, and the pack that has them.
LEAF_COPY_COUNT = 3  # Of a loaded table's rows in the patch, which are sorted, encoded and packed.
RESERVED_BYTES = 128 << 20  # For the buffers of uploads, and for other jobs' outputs.
_STATM_FIELDS = {resource.RLIMIT_AS: 0, resource.RLIMIT_DATA: 5}  # The usage that each limit applies to.


def check_output_size(byte_count: int, copy_count: int = OUTPUT_COPY_COUNT) -> None:
    """Raise `ProcessError` unless this process can load and upload one call's outputs of `byte_count`."""
    if byte_count < MIN_CHECKED_BYTES:
        return
    required_bytes = copy_count * byte_count + RESERVED_BYTES
    if required_bytes > _measure_free_bytes():
        raise ProcessError(
            f"the outputs do not fit in the worker's memory, which must hold {copy_count} copies; "
            "raise its limit\n"
            f"They have {byte_count >> 20} MiB, and need {required_bytes >> 20} MiB of free memory."
        )


def _measure_free_bytes() -> int:
    free_bytes = [(detect_memory_mib(os.environ) << 20) - read_resident_bytes(os.getpid())]
    free_bytes += list_free_cgroup_bytes()
    page_counts = read_proc_file("/proc/self/statm").split()
    for kind, field in _STATM_FIELDS.items():
        if (limit := resource.getrlimit(kind)[0]) != resource.RLIM_INFINITY:
            free_bytes.append(limit - int(page_counts[field]) * mmap.PAGESIZE)
    return min(free_bytes)
