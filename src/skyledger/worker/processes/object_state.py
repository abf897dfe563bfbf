"""Describes the state of one object, without running code that could change it or omit a part.

A class's `__reduce__` or `__getstate__` may do both. An instance is therefore described by its `__dict__`,
its slots and the contents of its compiled base class, which must have a rule in `_COMPILED_RULES`.
"""

import _random
import array
import collections
import datetime
import decimal
import enum
import functools
import gc
import io
import logging
import mmap
import operator
import pathlib
import random
import re
import struct
import sys
import threading
import time
import types
import weakref
from collections.abc import Callable, Container
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.worker.processes.object_layout import (
    get_layout,
    get_namespace,
    get_type_field,
    get_type_name,
    is_python_class,
)

MAX_ITEM_COUNT = 300_000  # Of a container whose description copies its items.
# The interpreter's own entries in the namespace of a module or a class.
_IGNORED_NAMES = {
    *("__builtins__", "__cached__", "__doc__", "__file__", "__loader__", "__name__", "__package__"),
    *("__path__", "__spec__", "__annotations__", "__slotnames__", "__warningregistry__", "_abc_impl"),
}
_CONTAINER_TYPES = (dict, tuple, list, set, frozenset, collections.deque)
_BUFFERED_FILE_TYPES = (io.BufferedReader, io.BufferedWriter, io.BufferedRandom)
_RAW_FILE_NAMES = ("_io.FileIO", "gzip.GzipFile", "bz2.BZ2File", "lzma.LZMAFile")

_Rule = Callable[["ObjectDescriber", Any], object]


class ObjectDescriber:
    """A description may contain other objects, which the caller describes in turn."""

    def __init__(self, own_modules: Container[str], write_array: Callable[[NDArray[Any]], None]) -> None:
        self._own_modules = own_modules
        self._write_array = write_array
        self.constants: list[object] = []  # The objects whose ids the descriptions contain.
        self._written_ranges: set[tuple[int, int]] = set()  # The address and size of Arrow buffers.

    def describe_object(self, value: Any) -> object:
        """Raise `TypeError` if a part of the state of `value` cannot be read."""
        kind = type(value)
        if id(kind) not in _rules:
            _rules[id(get_layout(kind).kind)] = _select_rule(kind)
        return _rules[id(kind)](self, value)

    def get_id(self, value: object) -> int:
        self.constants.append(value)
        return id(value)

    def describe_module(self, module: object) -> object:
        namespace = get_namespace(module)
        return self.get_id(module) if _is_imported(namespace) else select_state(namespace)

    def describe_function(self, function: types.FunctionType) -> object:
        if self._is_library_member(function, function.__module__, function.__name__):
            return self.get_id(function)
        if function.__globals__ is vars(functools) and "registry" in vars(function):  # `singledispatch`.
            return _omit_names(
                vars(function), ("register", "dispatch", "_clear_cache")
            )  # They hold its cache.
        namespace = {} if _is_imported(function.__globals__) else select_state(function.__globals__)
        defaults = function.__defaults__, function.__kwdefaults__
        return self.get_id(function.__code__), defaults, function.__closure__, vars(function), namespace

    def describe_class(self, kind: type) -> object:
        names = get_type_field(kind, "__module__"), get_type_field(kind, "__name__")
        if not is_python_class(kind) or self._is_library_member(kind, *names):
            return self.get_id(kind)
        namespace = select_state(get_type_field(kind, "__dict__"))
        if issubclass(type(kind), enum.EnumType) and type.__subclasscheck__(enum.Flag, kind):
            namespace.pop("_value2member_map_", None)  # It memoizes each union of members.
        return type(kind), get_type_field(kind, "__bases__"), namespace

    def describe_array(self, value: Any) -> object:
        plain_array = (np.ndarray if issubclass(type(value), np.ndarray) else np.void).__array__(value)
        if _is_read_only_mapping(plain_array):
            return plain_array.__array_interface__
        self._write_array(plain_array)
        items = None
        if plain_array.dtype.hasobject:
            _check_item_count(plain_array.size)
            items = plain_array.tolist()
        return plain_array.shape, plain_array.dtype, plain_array.flags.writeable, items

    def describe_bytes(self, value: Any) -> None:
        self._write_array(np.frombuffer(value, np.uint8))

    def describe_arrow_buffer(self, buffer: Any) -> object:
        """An immutable buffer may map a file, and all slices of an array have the same buffers."""
        self.constants.append(buffer)  # No other buffer can then get its address.
        mutable_buffer, ancestor = None, buffer
        while ancestor is not None:  # A job can write through the parent of an immutable slice.
            mutable_buffer, ancestor = ancestor if ancestor.is_mutable else mutable_buffer, ancestor.parent
        if mutable_buffer is not None:
            memory_range = mutable_buffer.address, mutable_buffer.size
            if memory_range not in self._written_ranges:
                self._written_ranges.add(memory_range)
                self.describe_bytes(mutable_buffer)
        return buffer.address, buffer.size

    def describe_mapping(self, mapping: mmap.mmap) -> object:
        if mmap.mmap.closed.__get__(mapping):  # type: ignore[attr-defined]
            return None
        if not _is_read_only_mapping(mapping):
            self.describe_bytes(mapping)
        return mmap.mmap.tell(mapping)

    def describe_file(self, file: Any) -> object:
        raw_file = file.buffer if type(file) is io.TextIOWrapper else file
        if any(type(raw_file) is kind for kind in _BUFFERED_FILE_TYPES):
            raw_file = raw_file.raw
        if get_type_name(type(raw_file)) not in _RAW_FILE_NAMES:
            raise _create_type_error(type(raw_file))
        if not raw_file.closed and raw_file.readable():
            raise TypeError("a file is open for reading")
        return self.get_id(file), raw_file.closed

    def describe_cython_function(self, function: Any) -> object:
        if "<locals>" in function.__qualname__:  # Its closure is not accessible.
            raise _create_type_error(type(function))
        return self.get_id(function)

    def describe_builtin(self, function: Any) -> object:
        """The `__self__` of a library's function may be opaque, as with pybind11."""
        if self._is_library_member(function, function.__module__, function.__name__):
            return self.get_id(function)
        return _describe_callable(self, function)

    def describe_opaque_callable(self, value: object) -> object:
        """Accept a global of a library, such as a function of `scipy.fft` or f2py, which may have no name."""
        if id(value) not in _library_callables:
            libraries = _omit_names(sys.modules, self._own_modules).values()
            members = (member for module in libraries for member in get_namespace(module).copy().values())
            if not any(member is value for member in members):
                raise _create_type_error(type(value))
            _library_callables[id(value)] = value
        return self.get_id(value)

    def describe_generator(self, generator: Any) -> object:
        if generator is random._inst or generator is np.random.mtrand._rand:  # Part of their libraries.
            return self.get_id(generator)
        if issubclass(type(generator), _random.Random):
            return _random.Random.getstate(generator)
        return np.random.RandomState.get_state(generator, legacy=False)

    def _is_library_member(self, value: object, module_name: str, name: str) -> bool:
        """Whether a library defines the class or function under its name, and did not create it on demand."""
        namespace = get_namespace(sys.modules.get(module_name))
        return module_name not in self._own_modules and namespace.get(name) is value


def select_state(namespace: Any) -> dict[str, object]:
    return _omit_names(namespace, _IGNORED_NAMES)


def _omit_names(namespace: Any, names: Container[str]) -> dict[str, object]:
    return {name: value for name, value in namespace.copy().items() if name not in names}


def _is_imported(namespace: dict[str, Any]) -> bool:
    """The module is then a library, or its globals are compared separately."""
    return get_namespace(sys.modules.get(namespace.get("__name__", ""))) is namespace


def _is_read_only_mapping(value: Any) -> bool:
    """Such a file may be far larger than memory, and no job can change it through `value`."""
    while issubclass(type(value), np.ndarray):
        value = vars(np.ndarray)["base"].__get__(value)
    if type(value) is memoryview:  # The base of `np.frombuffer`.
        value = value.obj
    if type(value) is not mmap.mmap:
        return False
    with memoryview(value) as view:
        return view.readonly


def _create_type_error(kind: type) -> TypeError:
    return TypeError(f"the state of a {get_type_name(kind)} is not accessible")


def _check_item_count(item_count: int) -> None:
    if item_count > MAX_ITEM_COUNT:
        raise ValueError(f"a container has over {MAX_ITEM_COUNT} items")


def _list_referents(_describer: ObjectDescriber, value: object) -> object:
    return gc.get_referents(value)


def _describe_dict(_describer: ObjectDescriber, value: Any) -> object:
    """The referents lack string keys, but have an `OrderedDict`'s order and a `defaultdict`'s factory."""
    return list(dict.items(value)), gc.get_referents(value)


def _describe_callable(describer: ObjectDescriber, value: object) -> object:
    return describer.get_id(value), gc.get_referents(value)


def _reduce_value(_describer: ObjectDescriber, value: Any) -> object:
    if is_python_class(type(value)):  # The reduction would call its methods.
        raise _create_type_error(type(value))
    return value.__reduce__()[1:]


def _create_field_rule(*names: str) -> _Rule:
    def read_fields(_describer: ObjectDescriber, value: object) -> object:
        base = get_layout(type(value)).compiled_base
        return [getattr(base, name).__get__(value) for name in names]

    return read_fields


def _assign_rule(rule: _Rule, *kinds: type | str) -> dict[str, _Rule]:
    """A class of a library that may not be imported is given by its name."""
    return {kind if isinstance(kind, str) else get_type_name(kind): rule for kind in kinds}


# Each rule describes the fields of a compiled class, and of its subclasses in the same package.
_COMPILED_RULES: dict[str, _Rule] = {
    **_assign_rule(  # Immutable.
        ObjectDescriber.get_id,
        *(int, float, complex, str, bytes, range, decimal.Decimal, re.Pattern, re.Match, struct.Struct),
        *(datetime.date, datetime.time, datetime.timedelta, datetime.timezone, "zoneinfo.ZoneInfo"),
        *(time.struct_time, type(sys.float_info), type(sys.version_info), types.CodeType),
        *(types.GetSetDescriptorType, types.MemberDescriptorType, types.MethodDescriptorType),
        *(types.WrapperDescriptorType, types.ClassMethodDescriptorType),
        *("_collections._tuplegetter", "collections._tuplegetter", "typing.TypeVar", "typing.TypeAliasType"),
        "functools._lru_list_elem",  # Its cache also refers to the key and the result.
        *(np.generic, type(np.mean), "pyarrow.lib.Scalar", "pandas._libs.internals.BlockPlacement"),
        *("pandas._libs.tslibs.timestamps._Timestamp", "pandas._libs.tslibs.timedeltas._Timedelta"),
        *("pandas._libs.tslibs.nattype._NaT", "pandas._libs.tslibs.offsets.BaseOffset"),
        *("pydantic_core._pydantic_core.SchemaValidator", "pydantic_core._pydantic_core.SchemaSerializer"),
    ),
    **_assign_rule(  # Their references are their whole mutable state.
        _list_referents,
        *(tuple, list, set, frozenset, slice, collections.deque, types.SimpleNamespace, BaseException),
        *(types.CellType, types.MappingProxyType, types.MethodType, property, classmethod, staticmethod),
        *(functools.partial, functools._lru_cache_wrapper, operator.attrgetter, operator.itemgetter),
        *(type({}.keys()), type({}.values()), type({}.items()), types.GenericAlias, types.UnionType),
    ),
    **_assign_rule(  # Their reductions are complete and have no side effects.
        _reduce_value,
        *(np.dtype, "pyarrow.lib.DataType", "pyarrow.lib.Field", "pyarrow.lib.Schema", "pyarrow.lib.Array"),
        *("pyarrow.lib.ChunkedArray", "pyarrow.lib.RecordBatch", "pyarrow.lib.Table"),
    ),
    **_assign_rule(_describe_dict, dict, collections.OrderedDict, collections.defaultdict),
    **_assign_rule(_describe_callable, types.MethodWrapperType, np.ufunc),
    **_assign_rule(ObjectDescriber.describe_builtin, types.BuiltinFunctionType),
    **_assign_rule(ObjectDescriber.describe_array, np.ndarray, np.void),
    **_assign_rule(ObjectDescriber.describe_mapping, mmap.mmap),
    **_assign_rule(ObjectDescriber.describe_generator, _random.Random, np.random.RandomState),
    **_assign_rule(ObjectDescriber.describe_arrow_buffer, "pyarrow.lib.Buffer"),
    **_assign_rule(ObjectDescriber.describe_bytes, array.array),
    **_assign_rule(lambda _, value: weakref.ref.__call__(value), weakref.ref),
    **_assign_rule(
        lambda _, value: get_layout(type(value)).compiled_base.__repr__(value),  # type: ignore[call-arg]
        *(type(threading.Lock()), type(threading.RLock())),
    ),
    **_assign_rule(_create_field_rule("bit_generator"), np.random.Generator),
    **_assign_rule(_create_field_rule("state", "_seed_seq"), np.random.BitGenerator),
    **_assign_rule(_create_field_rule("state", "pool"), np.random.SeedSequence),
    **_assign_rule(_create_field_rule("blocks", "axes"), "pandas._libs.internals.BlockManager"),
    **_assign_rule(_create_field_rule("values", "_mgr_locs"), "pandas._libs.internals.Block"),
    **_assign_rule(_create_field_rule("_ndarray", "_dtype"), "pandas._libs.arrays.NDArrayBacked"),
    **_assign_rule(
        _create_field_rule("data", "indices", "mins", "maxes", "boxsize"), "scipy.spatial._ckdtree.cKDTree"
    ),
}
# Each rule describes a whole instance of a class, and of its subclasses in the same package.
_INSTANCE_RULES: dict[str, _Rule] = {
    **_assign_rule(  # Immutable, except for memoized immutable values.
        ObjectDescriber.get_id,
        *(pathlib.PurePath, random.SystemRandom, "astropy.units.core.UnitBase"),
        "astropy.units.function.core.FunctionUnitBase",
        "typing._SpecialForm",  # `Literal` refers to a cache of its uses in all modules.
    ),
    **_assign_rule(ObjectDescriber.describe_file, io.TextIOWrapper, *_BUFFERED_FILE_TYPES, *_RAW_FILE_NAMES),
    **_assign_rule(ObjectDescriber.describe_function, types.FunctionType),
    # The rest of its state is the machine code of that function.
    **_assign_rule(lambda _, value: get_namespace(value)["py_func"], "numba.core.dispatcher.Dispatcher"),
}
_rules: dict[int, _Rule] = {}  # By the id of the class.
_library_callables: dict[int, object] = {}  # By id. Searching all modules takes milliseconds.


def _get_package(kind: type) -> str:
    return get_type_name(kind).partition(".")[0]


def _find_rule(rules: dict[str, _Rule], kind: type) -> _Rule | None:
    """A subclass in another package may have more state."""
    for base in get_type_field(kind, "__mro__"):
        if (name := get_type_name(base)) in rules and _get_package(base) == _get_package(kind):
            return rules[name]
    return None


def _select_rule(kind: type) -> _Rule:
    if issubclass(kind, type):
        return ObjectDescriber.describe_class
    if issubclass(kind, types.ModuleType):
        return ObjectDescriber.describe_module
    if issubclass(kind, logging.Logger):  # Part of its library.
        return ObjectDescriber.get_id
    if get_type_field(kind, "__name__") in ("cython_function_or_method", "fused_cython_function"):
        return ObjectDescriber.describe_cython_function
    return _find_rule(_INSTANCE_RULES, kind) or _create_instance_rule(kind)


def _create_instance_rule(kind: type) -> _Rule:
    layout = get_layout(kind)
    base = layout.compiled_base
    describe_base = _find_rule(_COMPILED_RULES, base)
    if describe_base is None and (base.__basicsize__ > object.__basicsize__ or base.__itemsize__):
        if base is kind and "__call__" in get_type_field(kind, "__dict__"):
            return ObjectDescriber.describe_opaque_callable
        raise _create_type_error(base)
    if layout.dict_descriptor is None and get_type_field(kind, "__dictoffset__") != base.__dictoffset__:
        raise _create_type_error(kind)  # The class has replaced the descriptor of `__dict__`.
    names = _get_package(kind), *map(get_type_name, get_type_field(kind, "__mro__"))
    select_attributes = next(filter(None, map(_ATTRIBUTE_FILTERS.get, names)), dict.copy)
    container: Any = next((item for item in _CONTAINER_TYPES if issubclass(base, item)), None)

    def describe_instance(describer: ObjectDescriber, value: object) -> object:
        if container:
            _check_item_count(container.__len__(value))
        # Reading `__dict__` may create it, which changes the referents, so that comes first.
        attributes = select_attributes(layout.get_namespace(value))
        return kind, attributes, layout.read_slots(value), describe_base and describe_base(describer, value)

    return describe_instance


def _select_table_attributes(namespace: dict[str, Any]) -> object:
    meta = namespace.get("_meta")  # Reading `meta` creates an empty one.
    is_empty = (type(meta) is dict or type(meta) is collections.OrderedDict) and not meta
    return _omit_names(namespace, ("_first_colname", "_meta")), None if is_empty else meta


def _select_pandas_attributes(namespace: dict[str, Any]) -> object:
    """Omit the list of an index's views, and memoized properties except arrays, which a job could change."""
    cache = namespace.get("_cache", {})
    arrays = {name: value for name, value in cache.items() if issubclass(type(value), np.ndarray)}
    if type(numbers := namespace.get("_range")) is range and "_data" in arrays:  # A `RangeIndex`.
        expected = np.arange(numbers.start, numbers.stop, numbers.step)
        arrays = _omit_names(arrays, ["_data"] * np.array_equal(arrays["_data"], expected))
    return _omit_names(namespace, ("_cache", "_references")), arrays


# By package or base class. They omit what reading an instance memoizes, if no job can change that.
_ATTRIBUTE_FILTERS: dict[str, Callable[[dict[str, Any]], object]] = {
    "enum.Flag": lambda namespace: _omit_names(namespace, ("_inverted_",)),
    "astropy.constants.constant.Constant": lambda namespace: _omit_names(
        namespace, ("_unit", "_checked_units")
    ),
    "astropy.table.table.Table": _select_table_attributes,
    "pandas": _select_pandas_attributes,
    "typing": lambda namespace: _omit_names(
        namespace, ("__msgspec_cache__",)
    ),  # Modules share equal aliases.
}
