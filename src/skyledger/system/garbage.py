"""Bounds the memory that reference cycles retain.

Python starts a collection after a number of allocations, whatever their size. An exception that passes
through a future forms a cycle with its traceback, so each failed call retains its megabyte buffers
with a few dozen objects, and a node that retries would grow by gigabytes between collections.
"""

import asyncio
import ctypes
import gc
import os
import platform
import time

from skyledger.system.procfs import read_resident_bytes

CHECK_INTERVAL_S = 0.5
MIN_GROWTH_BYTES = 256 << 20
MAX_CPU_SHARE = 0.02


async def collect_garbage_on_growth() -> None:
    """Collect whenever the resident memory has doubled, and grown by `MIN_GROWTH_BYTES`."""
    duration_s = 0.0
    while True:
        live_bytes = read_resident_bytes(os.getpid())
        await asyncio.sleep(duration_s / MAX_CPU_SHARE)
        while read_resident_bytes(os.getpid()) < live_bytes + max(live_bytes, MIN_GROWTH_BYTES):
            await asyncio.sleep(CHECK_INTERVAL_S)
        started_at = time.thread_time()
        gc.collect()
        if platform.libc_ver()[0] == "glibc":
            ctypes.CDLL(None).malloc_trim(0)  # Free pages would otherwise count as live in the next round.
        duration_s = time.thread_time() - started_at
