"""What a pipeline's import has left in a process, and whether a fork of that process equals a new import.

A fork copies private memory. It loses other threads, shares descriptors and shared mappings with later
forks, and repeats the numbers of every random generator.
"""

import contextlib
import fcntl
import gc
import io
import os
import pickle
import random
import re
import stat
import sys
import time
from collections.abc import Iterable
from itertools import filterfalse
from pathlib import Path
from typing import Any

import numpy.random
import pyarrow as pa
import pyarrow.csv

from skyledger.system.libc_random import read_rand48_state, read_random_state
from skyledger.worker.processes.forks import fork_process

THREAD_EXIT_TIMEOUT_S = 0.2
THREAD_CHECK_INTERVAL_S = 0.002
# Compiled random generators, such as PyTorch's and GalSim's, have no common base class.
_GENERATOR_TYPE_NAME = re.compile(r"^Generator$|Deviate$")
_GENERATOR_TYPES = random.Random, numpy.random.BitGenerator, numpy.random.SeedSequence
_WRITER_TYPES = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom


def is_generator_type(kind: type) -> bool:
    is_generator = issubclass(kind, _GENERATOR_TYPES) or _GENERATOR_TYPE_NAME.search(kind.__name__)
    return bool(is_generator) and not issubclass(kind, random.SystemRandom)


def read_global_generators() -> list[Any]:
    numpy_state = pickle.dumps(numpy.random.get_state(legacy=False))
    return [random.getstate(), numpy_state, read_random_state(), read_rand48_state()]


def flush_files(values: Iterable[Any]) -> None:
    """Save what the files among `values` have buffered, since a job's process ends without cleanup."""
    for value in values:
        if type(value) in _WRITER_TYPES:
            with contextlib.suppress(OSError, ValueError):
                if value.writable() and value.seekable():  # A pipe could block.
                    value.flush()


class ImportState:
    """Create it before the pipeline is imported, and call `find_fork_problem` afterwards."""

    def __init__(self) -> None:
        pa.enable_signal_handlers(False)  # Reading a CSV file would leave a thread and a pipe.
        gc.freeze()  # `gc.get_objects` then returns only new objects.
        self._known_descriptors, self._known_mappings = _list_descriptors(), _list_shared_mappings()
        self._global_states = read_global_generators()
        self._has_used_global: list[bool] = []  # Whether the import seeded, or drew from, each of those.
        self._generators: list[object] = []
        self._generator_states = b""
        self._offsets: dict[int, int] = {}  # By the descriptor of a file that is open for reading.
        self._writers: list[object] = []

    def find_fork_problem(self) -> str:
        """Return what the import has left that a fork would lose or share, or ""."""
        values = gc.get_objects()
        values += filterfalse(gc.is_tracked, gc.get_referents(*values))
        self._writers = [value for value in values if type(value) in _WRITER_TYPES]
        flush_files(self._writers)  # Each fork would write a buffer again.
        generator_types = set(filter(is_generator_type, set(map(type, values))))
        self._generators = [value for value in values if type(value) in generator_types]
        del values
        states = read_global_generators()
        self._has_used_global = [new != old for new, old in zip(states, self._global_states, strict=True)]
        self._global_states = states
        if not (generator_states := self._encode_generators()):
            return "a random generator that cannot be pickled"
        self._generator_states = generator_states
        if _list_shared_mappings() - self._known_mappings:
            return "shared memory"
        for descriptor, name in _list_descriptors().items() - self._known_descriptors.items():
            access_mode = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE
            mode = os.fstat(descriptor).st_mode
            if stat.S_ISCHR(mode) and name in (os.devnull, "/dev/random", "/dev/urandom"):
                continue
            if descriptor <= 2 or name == self._known_descriptors.get(2):  # The job's log, or a redirection.
                continue
            if access_mode == os.O_RDWR or not (stat.S_ISREG(mode) or stat.S_ISDIR(mode)):
                return f"{name} open"
            if access_mode == os.O_RDONLY:
                self._offsets[descriptor] = os.lseek(descriptor, 0, os.SEEK_CUR)
        return "a thread" if _has_other_threads() else ""

    def prepare_job(self) -> None:
        """Call this in a new fork, while no other fork runs."""
        for descriptor, offset in self._offsets.items():
            os.lseek(descriptor, offset, os.SEEK_SET)
        if self._has_used_global[0]:  # `os.fork` has reseeded it.
            random.setstate(self._global_states[0])
        if not self._has_used_global[1]:
            numpy.random.seed()

    def has_used_generator(self, has_subprocess: bool) -> bool:
        """Return whether this fork may have drawn numbers that the next fork would repeat."""
        if has_subprocess and (self._generators or any(self._has_used_global)):
            return True  # A subprocess draws from its own copy.
        if any(self._has_used_global):
            states = zip(self._has_used_global, read_global_generators(), self._global_states, strict=True)
            if any(is_tracked and new != old for is_tracked, new, old in states):
                return True
        return self._encode_generators() != self._generator_states

    def flush_files(self) -> None:
        flush_files([*self._writers, *gc.get_objects()])

    def _encode_generators(self) -> bytes:
        """Return b"" if one cannot be pickled."""
        try:
            return b"." + b"".join(map(pickle.dumps, self._generators))
        except Exception:
            return b""


def _list_descriptors() -> dict[int, str]:
    names = {}
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(FileNotFoundError):  # The listing's own descriptor.
            names[int(number)] = os.readlink(f"/proc/self/fd/{number}")
    return names


def _list_shared_mappings() -> set[bytes]:
    return {line for line in Path("/proc/self/maps").read_bytes().splitlines() if line.split()[1] == b"rw-s"}


def _count_threads() -> int:
    return len(os.listdir("/proc/self/task"))


def _has_other_threads() -> bool:
    """OpenBLAS and Arrow restart their threads after a fork. Others, such as OpenMP's, would hang it."""
    if _count_threads() == 1:
        return False
    if len(sys._current_frames()) > 1:
        return True
    sizes = pa.cpu_count(), pa.io_thread_count()
    try:
        # Arrow's threads have no names, so a fork shows how many of them the same operations leave.
        pid = fork_process(lambda: os._exit(_start_smallest_arrow_pools()))
        expected_count = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        _start_smallest_arrow_pools()
        deadline = time.monotonic() + THREAD_EXIT_TIMEOUT_S
        while _count_threads() != expected_count and time.monotonic() < deadline:
            time.sleep(THREAD_CHECK_INTERVAL_S)
        return _count_threads() != expected_count
    except ChildProcessError:  # The import ignores SIGCHLD.
        return True
    finally:
        pa.set_cpu_count(sizes[0])
        pa.set_io_thread_count(sizes[1])


def _start_smallest_arrow_pools() -> int:
    """Return the number of this process's threads, which includes any that are about to exit."""
    pa.set_cpu_count(1)
    pa.set_io_thread_count(1)
    pyarrow.csv.read_csv(io.BytesIO(b"value\n1\n"))  # This uses both pools.
    return _count_threads()
