"""Decides whether a function can reach any state that would outlast its call (R19).

If it cannot, its calls may share a process without `shares_module_state`. The test admits only what
it knows, so a wrong "no" costs a process for each call. Like all isolation here, it is against accidents.
"""

import dis
import importlib
import pkgutil
import re
from collections.abc import Iterator
from pathlib import PosixPath
from types import CodeType, FunctionType, ModuleType, NoneType

# None of these returns one mutable object twice. `_SETTER_NAME` matches what changes their state.
_KNOWN_LIBRARIES = frozenset(
    {"asyncio", "contextlib", "datetime", "hashlib", "io", "itertools", "json", "math", "os", "pathlib"}
    | {"posix", "posixpath", "random", "struct", "time", "numpy", "pyarrow"}
)
# Other submodules of these packages can load foreign code, whose state no name shows.
_KNOWN_SUBMODULES = {
    "numpy": {
        "char",
        "dtypes",
        "exceptions",
        "fft",
        "linalg",
        "ma",
        "polynomial",
        "random",
        "rec",
        "strings",
    },
    "pyarrow": {"compute", "csv", "feather", "ipc", "json", "parquet", "types"},
}
_IMPLEMENTATION_MODULE = re.compile(r"(numpy|pyarrow)\.(_\w+|core|lib)(\..+)?")  # Of the packages' own names.
_JOB_MODULES = ("skyledger", "skyledger.pipeline", "skyledger.pipeline.jobs")
_SETTER_NAME = re.compile(
    r"(set|register|unregister|enable|disable).+|.*(seed|state|printoptions|context)|_(?!exit$|_file__$).*"
    r"|(put|unset)env|f?chdir|umask|nice|tzset|dup2|sched_set.+|sys|sctypeDict|mtrand|get_bit_generator"
    r"|globals|vars|exec|eval|delattr|(all|current)_tasks?|get_(running|event)_loop.*|to_pandas"
)
_STORE_OPERATIONS = frozenset({"STORE_GLOBAL", "DELETE_GLOBAL", "STORE_ATTR", "DELETE_ATTR"})
_MAPPING_WRITERS = frozenset({"STORE_SUBSCR", "DELETE_SUBSCR", "update", "pop", "popitem", "clear", "|="})
_CONSTANT_TYPES = NoneType, bool, int, float, complex, str, bytes, range, PosixPath


def is_stateless(function: object) -> bool:
    pending, functions, names = [function], set[FunctionType](), set[str]()
    while pending:
        value = pending.pop()
        if type(value) in (tuple, frozenset):
            pending.extend(value)  # type: ignore[arg-type]
        elif type(value) in _CONSTANT_TYPES:
            continue
        elif isinstance(value, ModuleType):
            if not _is_known_module(value.__name__):
                return False
        elif _is_library_callable(value):
            names.add(getattr(value, "__name__", ""))
        elif not isinstance(value, FunctionType) or value.__closure__ or vars(value):
            return False
        elif value not in functions:
            functions.add(value)
            pending += [*(value.__defaults__ or ()), *(value.__kwdefaults__ or {}).values()]
            if _allows_pickle(value.__code__):
                return False
            for instruction in _list_instructions(value.__code__):
                operation, argument = instruction.opname, instruction.argval
                if operation == "IMPORT_NAME" and not _is_known_module(argument):
                    return False
                if operation in ("LOAD_GLOBAL", "LOAD_NAME"):
                    pending.append(value.__globals__.get(argument))
                names.add(instruction.argrepr if operation == "BINARY_OP" else operation)
                if instruction.opcode in dis.hasname:
                    names.add(argument)
    if any(names & _list_unknown_submodules(name) for name in _KNOWN_SUBMODULES):
        return False
    changes_environment = names & {"environ", "environb"} and names & _MAPPING_WRITERS
    return not (changes_environment or names & _STORE_OPERATIONS or any(map(_SETTER_NAME.fullmatch, names)))


def _is_known_module(name: object) -> bool:
    package, submodule = [*str(name).split("."), ""][:2]
    is_known_part = not submodule or submodule in _KNOWN_SUBMODULES.get(package, (submodule,))
    return name in _JOB_MODULES or (package in _KNOWN_LIBRARIES and is_known_part)


def _list_unknown_submodules(package: str) -> set[str]:
    names = {item.name for item in pkgutil.iter_modules(importlib.import_module(package).__path__)}
    return names - _KNOWN_SUBMODULES[package]


def _is_library_callable(value: object) -> bool:
    """A bound method or a callable instance has its own state, and so has a class of the pipeline."""
    owner = getattr(value, "__self__", None)
    is_function = isinstance(value, type | FunctionType) or isinstance(owner, ModuleType)
    is_function |= type(value).__name__ == "cython_function_or_method"
    # A decorator's result has its module's name, but may hold the pipeline's objects.
    has_wrapper = isinstance(value, FunctionType) and bool(value.__closure__)
    module_name = str(getattr(value, "__module__", None))
    is_known = _is_known_module(module_name) or bool(_IMPLEMENTATION_MODULE.fullmatch(module_name))
    return is_function and not has_wrapper and is_known


def _allows_pickle(constant: object) -> bool:
    """A pickle can import anything. The names of a call's keywords are among the constants."""
    items = constant.co_consts if isinstance(constant, CodeType) else constant
    return any(map(_allows_pickle, items)) if isinstance(items, tuple) else constant == "allow_pickle"


def _list_instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _list_instructions(constant)
