"""Detects that a job has changed the state of the pipeline's modules, which the next job must not see.

The state is everything that their globals refer to, short of the libraries' modules, classes and functions.
It is pickled into a hash and never loaded. A value that cannot be pickled counts as changed.
"""

import contextlib
import copyreg
import functools
import gc
import hashlib
import io
import itertools
import logging
import mmap
import os
import pickle
import random
import re
import struct
import sys
import sysconfig
import threading
import traceback
import types
import weakref
from collections.abc import Iterator
from importlib.machinery import EXTENSION_SUFFIXES
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.specs.pipeline import PipelineSpec

# Comparing more would take longer than starting another process.
MAX_STATE_BYTES = 256 << 20
MAX_SMALL_OBJECT_BYTES = 4 << 20  # This also bounds the memory of pickle's memo.
MAX_FRAME_BYTES = 128 << 10  # Pickle writes small objects in frames below this size.
ARRAY_CHUNK_ITEMS = 1 << 14
LIBRARY_PATH = re.compile(f"/(site|dist)-packages/|^{re.escape(sysconfig.get_path('stdlib'))}/")

# The interpreter's own entries in the namespace of a module or a class.
_IGNORED_NAMES = {
    *("__builtins__", "__cached__", "__doc__", "__file__", "__loader__", "__name__", "__package__"),
    *("__path__", "__spec__", "__annotations__", "__slotnames__", "__warningregistry__", "_abc_impl"),
}
_IMMUTABLE_TYPE_FLAG = 1 << 8
# Their instances are compared by identity.
_CONSTANT_TYPES = (
    *(types.CodeType, types.GetSetDescriptorType, types.MemberDescriptorType),
    *(re.Match, struct.Struct, logging.Logger, random.SystemRandom),
)
# They cannot be pickled by value, but their references are their whole state.
_TRANSPARENT_TYPES: tuple[type, ...] = (
    *(types.CellType, types.MappingProxyType, types.MethodType, property, classmethod, staticmethod),
    *(functools._lru_cache_wrapper, type({}.keys()), type({}.values()), type({}.items())),
)
_LOCK_TYPES = (type(threading.Lock()), type(threading.RLock()))
_FILE_TYPES = (io.TextIOWrapper, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.FileIO)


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
        self._known_names = set(sys.modules)
        self._module_count = len(sys.modules)
        self._modules: dict[str, Any] = {}
        self._baseline: list[tuple[str, bytes]] = []
        self._constants: list[object] = []  # Referenced, so that no other object can get one of their ids.

    def record_baseline(self) -> str:
        """Return the reason why the state cannot be compared, or ""."""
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
        pickler = _StatePickler(writer, self._modules)
        for name, value in self._list_globals():
            try:
                pickler.dump(value)
            except Exception as error:  # A value's own `__reduce__` may raise anything.
                raise _UncomparableError(f"{name} cannot be compared ({error})") from error
            digests.append((name, writer.hash.digest()))
        return digests, pickler.constants

    def _list_globals(self) -> Iterator[tuple[str, object]]:
        yield "os.environ", vars(os.environ).get("_data")  # Decoding the variables would double the time.
        for module_name, module in self._modules.items():
            namespace = _get_namespace(module)
            if str(namespace.get("__file__")).endswith(tuple(EXTENSION_SUFFIXES)):
                raise _UncomparableError(f"the compiled module {module_name} cannot be compared")
            if type(module) is not types.ModuleType:
                yield module_name, type(module)
            for name, value in _select_state(namespace).items():
                yield f"{module_name}.{name}", value

    def _add_new_modules(self) -> None:
        if len(sys.modules) == self._module_count:
            return
        modules = sys.modules.copy()
        for name in sorted(modules.keys() - self._known_names):
            package, path = name.partition(".")[0], str(_get_namespace(modules[name]).get("__file__"))
            is_own = package in self._own_packages or (os.path.isabs(path) and not LIBRARY_PATH.search(path))
            if is_own and package != "skyledger":
                self._modules[name] = modules[name]
        self._known_names, self._module_count = set(modules), len(modules)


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
        flags: Any = ["external_loop", "buffered", "zerosize_ok"]
        for chunk in np.nditer(array, flags, buffersize=ARRAY_CHUNK_ITEMS):
            self.hash.update(np.asarray(chunk).tobytes())

    def add_size(self, byte_count: int) -> None:
        self._byte_count += byte_count
        if self._byte_count > MAX_STATE_BYTES or self._small_object_bytes > MAX_SMALL_OBJECT_BYTES:
            raise ValueError("the modules hold too much data")


class _StatePickler(pickle.Pickler):
    def __init__(self, writer: _HashWriter, own_modules: dict[str, Any]) -> None:
        super().__init__(writer, pickle.HIGHEST_PROTOCOL)
        self._writer = writer
        self._own_modules = own_modules
        self.constants: list[object] = []

    def reducer_override(self, value: Any) -> Any:
        """Pickle memoizes an object before its state, so the state may refer to the object."""
        if value is int:
            return NotImplemented
        if (state := self._describe_object(value)) is not NotImplemented:
            return int, (), state
        if type(value) in copyreg.dispatch_table:
            return NotImplemented
        reduced = value.__reduce_ex__(pickle.HIGHEST_PROTOCOL)
        if isinstance(reduced, str):  # Only its name, as from a decorator.
            return int, (self._get_id(value),), getattr(value, "__dict__", None)
        if any(kind.__module__ in self._own_modules for kind in type(value).__mro__):
            # The pipeline's own `__getstate__` may omit a cache.
            return *reduced[:2], (reduced[2:3], object.__getstate__(value)), *reduced[3:]
        return reduced

    def _describe_object(self, value: Any) -> object:
        """Return the state of `value`, which is its id for a constant, or `NotImplemented` for its pickle."""
        kind = type(value)  # `isinstance` would make a lazy proxy load its target.
        if issubclass(kind, types.ModuleType):
            namespace = _get_namespace(value)
            return self._get_id(value) if _is_imported(namespace) else _select_state(namespace)
        if kind is types.FunctionType:
            if self._is_library_member(value):
                return self._get_id(value)
            namespace = {} if _is_imported(value.__globals__) else _select_state(value.__globals__)
            defaults = value.__defaults__, value.__kwdefaults__
            return self._get_id(value.__code__), defaults, value.__closure__, vars(value), namespace
        if issubclass(kind, type):
            if value.__flags__ & _IMMUTABLE_TYPE_FLAG or self._is_library_member(value):
                return self._get_id(value)
            return kind, value.__bases__, _select_state(vars(value))
        if issubclass(kind, _TRANSPARENT_TYPES):
            return gc.get_referents(value)
        # A bounded cache also refers to the key and the result of each of its elements.
        if issubclass(kind, _CONSTANT_TYPES) or kind.__name__ == "_lru_list_elem":
            return self._get_id(value)
        if value is random._inst or value is np.random.mtrand._rand:  # Part of their libraries.
            return self._get_id(value)
        if issubclass(kind, np.ndarray):
            return kind, self._describe_array(np.asarray(value)), getattr(value, "__dict__", None)
        if kind is mmap.mmap:
            return value.closed or (value.tell(), _is_read_only_mapping(value) or pickle.PickleBuffer(value))
        if kind in _FILE_TYPES and (value.closed or not value.readable()):
            return self._get_id(value), value.closed
        if kind in _LOCK_TYPES:
            return repr(value)
        if issubclass(kind, weakref.ref):
            return (value(),)
        return NotImplemented

    def _describe_array(self, array: NDArray[Any]) -> object:
        if array.dtype.hasobject:
            self._writer.add_size(array.nbytes)
            return array.tolist()
        if _is_read_only_mapping(array):
            return array.__array_interface__
        self._writer.write_array(array)
        return array.shape, array.dtype, array.flags.writeable

    def _get_id(self, value: object) -> int:
        self.constants.append(value)
        return id(value)

    def _is_library_member(self, value: Any) -> bool:
        """Whether a library defines the class or function under its name, and did not create it on demand."""
        name = value.__module__
        namespace = _get_namespace(sys.modules.get(name))
        return name not in self._own_modules and namespace.get(value.__name__) is value


def _get_namespace(module: object) -> dict[str, Any]:
    """`vars` would make a lazy module import itself."""
    try:
        namespace: dict[str, Any] = object.__getattribute__(module, "__dict__")
    except AttributeError:
        return {}
    return namespace


def _is_imported(namespace: dict[str, Any]) -> bool:
    """The module is then a library, or its globals are compared separately."""
    return _get_namespace(sys.modules.get(namespace.get("__name__", ""))) is namespace


def _select_state(namespace: Any) -> dict[str, object]:
    return {name: value for name, value in namespace.copy().items() if name not in _IGNORED_NAMES}


def _is_read_only_mapping(value: Any) -> bool:
    """Such a file may be far larger than memory, and no job can change it through `value`."""
    while isinstance(value, np.ndarray):
        value = value.base
    if not isinstance(value, mmap.mmap):
        return False
    with memoryview(value) as view:
        return view.readonly
