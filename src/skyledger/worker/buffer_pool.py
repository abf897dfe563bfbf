"""Memory for large outputs. Fresh pages cost about as much as hashing their bytes."""

import threading
import weakref

import numpy as np
from numpy.typing import NDArray

MIN_POOLED_BYTES = 4 << 20
MAX_POOL_BYTES = 256 << 20


class BufferPool:
    """Reuses the memory of dead buffers. malloc gives each one above 32 MiB back to the kernel."""

    def __init__(self) -> None:
        self._free_arrays: list[NDArray[np.uint8]] = []  # Oldest first.
        self._lock = threading.RLock()  # Any thread's garbage collection can release a buffer.

    def allocate_buffer(self, byte_count: int) -> memoryview:
        """Its contents are arbitrary."""
        if not MIN_POOLED_BYTES <= byte_count <= MAX_POOL_BYTES // 2:
            return np.empty(byte_count, np.uint8).data
        with self._lock:
            arrays, self._free_arrays = self._free_arrays, []
            array = next((item for item in arrays if byte_count <= len(item) <= 2 * byte_count), None)
            self._free_arrays += [item for item in arrays if item is not array]
        if array is None:
            array = np.empty(byte_count + byte_count // 8, np.uint8)  # The next one may be slightly larger.
        # Unlike a slice of `array`, this stays the base of every array and view that derives from it.
        owner = np.frombuffer(array.data[:byte_count], np.uint8)
        weakref.finalize(owner, self._release_array, array).atexit = False
        return owner.data

    def _release_array(self, array: NDArray[np.uint8]) -> None:
        with self._lock:
            self._free_arrays.append(array)
            while sum(map(len, self._free_arrays)) > MAX_POOL_BYTES:
                del self._free_arrays[0]


OUTPUT_BUFFERS = BufferPool()  # For the outputs of all of a process's jobs.
