"""Detects that a job has changed the state of the pipeline's modules, which the next job must not see.

The state is everything that their globals refer to, short of the libraries' modules, classes and functions.
Its description is pickled into a hash and never loaded. A value that cannot be described counts as changed.
"""

import contextlib
import gc
import hashlib
import io
import itertools
import os
import pickle
import re
import sys
import sysconfig
import threading
import time
import traceback
import types
from collections.abc import Iterator
from importlib.machinery import EXTENSION_SUFFIXES
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.specs.pipeline import PipelineSpec
from skyledger.worker.processes.object_layout import get_namespace
from skyledger.worker.processes.object_state import ObjectDescriber, select_state

# Comparing more would take longer than starting another process.
MAX_STATE_BYTES = 256 << 20
MAX_SMALL_OBJECT_BYTES = 4 << 20  # This also bounds the memory of pickle's memo.
# Describing an instance takes about 5 µs. These allow half the time of a process's start and import.
BASE_INSTANCE_LIMIT = 10_000
INSTANCE_LIMIT_PER_IMPORT_S = 100_000
MAX_FRAME_BYTES = 128 << 10  # Pickle writes small objects in frames below this size.
ARRAY_CHUNK_BYTES = 128 << 10
MAX_RECURSION_LIMIT = 4000  # Pickle recurses on the C stack, which Python 3.11 guards by this limit alone.
LIBRARY_PATH = re.compile(f"/(site|dist)-packages/|^{re.escape(sysconfig.get_path('stdlib'))}/")


def list_own_packages(spec: PipelineSpec, stage_name: str) -> frozenset[str]:
    """Return the top-level names of the pipeline's modules, which may be installed like libraries."""
    names = (spec.stages[stage_name].module_name, *spec.imported_modules)
    return frozenset(name.partition(".")[0] for name in names)


def flush_files() -> None:
    """Save what the pipeline's open files have buffered, since its process is killed without cleanup."""
    for value in gc.get_objects():
        if type(value) in (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom):
            with contextlib.suppress(OSError, ValueError):
                if value.writable() and value.seekable():  # A pipe could block.
                    value.flush()


class ModuleState:
    """Create it before the pipeline is imported, and call `record_baseline` afterwards."""

    def __init__(self, own_packages: frozenset[str]) -> None:
        self._own_packages = own_packages
        self._known_names = {*sys.modules, "__mp_main__"}  # `multiprocessing`'s alias of `__main__`.
        self._module_count = len(sys.modules)
        self._modules: dict[str, Any] = {}
        self._baseline: list[tuple[str, bytes]] = []
        self._constants: list[object] = []  # Referenced, so that no other object can get one of their ids.
        self._import_started_at = time.monotonic()
        self._instance_limit = BASE_INSTANCE_LIMIT

    def record_baseline(self) -> str:
        """Return the reason why the state cannot be compared, or ""."""
        import_duration_s = time.monotonic() - self._import_started_at
        self._instance_limit += int(import_duration_s * INSTANCE_LIMIT_PER_IMPORT_S)
        try:
            self._baseline, self._constants = self._compute_digests()
        except _UncomparableError as error:
            return str(error)
        return self._find_thread()

    def find_change(self) -> str:
        """Describe the first difference from the baseline, or return ""."""
        try:
            digests, _ = self._compute_digests()
        except _UncomparableError as error:
            return str(error)
        if digests == self._baseline:
            return self._find_thread()
        pairs = itertools.zip_longest(digests, self._baseline)
        name, _ = next(current or recorded for current, recorded in pairs if current != recorded)
        return f"a job changed {name}"

    def _find_thread(self) -> str:
        """Describe another thread that runs the pipeline's code. Its local variables are state too."""
        for thread_id, innermost in sys._current_frames().items():
            if thread_id != threading.get_ident():
                for frame, _ in traceback.walk_stack(innermost):
                    if (name := frame.f_globals.get("__name__")) in self._modules:
                        return f"a thread still runs {name}.{frame.f_code.co_name}"
        return ""

    def _compute_digests(self) -> tuple[list[tuple[str, bytes]], list[object]]:
        """Return the cumulative digest after each global, and the objects whose ids they include."""
        self._add_new_modules()
        writer, digests = _HashWriter(), []
        describer = ObjectDescriber(self._modules, writer.write_array)
        pickler = _StatePickler(writer, describer, self._instance_limit)
        with _limit_recursion():
            for name, value in self._list_globals():
                try:
                    pickler.dump(value)
                except Exception as error:  # Also a `RecursionError`, or a field that a library has renamed.
                    raise _UncomparableError(f"{name} cannot be compared ({error})") from error
                digests.append((name, writer.hash.digest()))
        return digests, describer.constants

    def _list_globals(self) -> Iterator[tuple[str, object]]:
        yield "os.environ", vars(os.environ).get("_data")  # Decoding the variables would double the time.
        for module_name, module in self._modules.items():
            namespace = get_namespace(module)
            if str(namespace.get("__file__")).endswith(tuple(EXTENSION_SUFFIXES)):
                raise _UncomparableError(f"the compiled module {module_name} cannot be compared")
            if type(module) is not types.ModuleType:
                yield module_name, type(module)
            for name, value in select_state(namespace).items():
                yield f"{module_name}.{name}", value

    def _add_new_modules(self) -> None:
        if len(sys.modules) == self._module_count:
            return
        modules = sys.modules.copy()
        for name in sorted(modules.keys() - self._known_names):
            package, path = name.partition(".")[0], str(get_namespace(modules[name]).get("__file__"))
            is_own = package in self._own_packages or (os.path.isabs(path) and not LIBRARY_PATH.search(path))
            if is_own and package != "skyledger":
                self._modules[name] = modules[name]
        self._known_names.update(modules)
        self._module_count = len(modules)


@contextlib.contextmanager
def _limit_recursion() -> Iterator[None]:
    previous_limit = sys.getrecursionlimit()
    sys.setrecursionlimit(min(previous_limit, MAX_RECURSION_LIMIT))
    try:
        yield
    finally:
        sys.setrecursionlimit(previous_limit)


class _UncomparableError(Exception):
    pass


class _HashWriter:
    def __init__(self) -> None:
        self.hash = hashlib.sha256()
        self._byte_count = self._small_object_bytes = 0

    def write(self, data: Any) -> None:
        view = data.raw() if isinstance(data, pickle.PickleBuffer) else data
        self._small_object_bytes += len(view) if len(view) < MAX_FRAME_BYTES else 0
        self.add_size(len(view))
        self.hash.update(view)

    def write_array(self, array: NDArray[Any]) -> None:
        """Pickle would copy a whole array, unless it is contiguous and of no subclass."""
        self.add_size(array.nbytes)
        if array.dtype.hasobject:  # Its description contains the items.
            return
        flags: Any = ["external_loop", "buffered", "zerosize_ok"]
        chunk_item_count = 1 + ARRAY_CHUNK_BYTES // max(array.itemsize, 1)
        for chunk in np.nditer(array, flags, buffersize=chunk_item_count):
            self.hash.update(np.asarray(chunk).tobytes())

    def add_size(self, byte_count: int) -> None:
        self._byte_count += byte_count
        if self._byte_count > MAX_STATE_BYTES or self._small_object_bytes > MAX_SMALL_OBJECT_BYTES:
            raise ValueError("the modules hold too much data")


class _StatePickler(pickle.Pickler):
    """Pickle itself handles only the exact builtin scalars and containers, which runs no other code."""

    def __init__(self, writer: _HashWriter, describer: ObjectDescriber, instance_limit: int) -> None:
        super().__init__(writer, pickle.HIGHEST_PROTOCOL)
        self._describer = describer
        self._remaining_instance_count = instance_limit

    def persistent_id(self, value: Any) -> int | None:
        """Pickle would encode a long string as a whole, and the string would keep that copy."""
        if type(value) is str and len(value) >= MAX_FRAME_BYTES:
            return self._describer.get_id(value)
        return None

    def reducer_override(self, value: Any) -> Any:
        """Pickle memoizes an object before its state, so the state may refer to the object."""
        self._remaining_instance_count -= 1
        if self._remaining_instance_count < 0:
            raise ValueError("the modules hold too many instances")
        return NotImplemented if value is int else (int, (), self._describer.describe_object(value))
