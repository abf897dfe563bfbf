"""Decides whether a function can reach any state that would outlast its call (R19).

If it cannot, its calls may share a process without `shares_module_state`. The test admits only what
it knows, so a wrong "no" costs a process for each call. Like all isolation here, it is against accidents.
"""

import dis
import re
from collections.abc import Iterator
from pathlib import PosixPath
from types import CodeType, FunctionType, ModuleType, NoneType

# None of these returns one mutable object twice. `_SETTER_NAME` matches what changes their state.
_KNOWN_LIBRARIES = frozenset(
    {"asyncio", "contextlib", "datetime", "hashlib", "io", "itertools", "json", "math", "os", "pathlib"}
    | {"posix", "posixpath", "random", "struct", "time", "numpy", "pyarrow"}
)
_JOB_MODULES = ("skyledger", "skyledger.pipeline", "skyledger.pipeline.jobs")
_SETTER_NAME = re.compile(
    r"(set|register|unregister|enable|disable).+|.*(seed|state|printoptions|context)|_(?!exit$|_file__$).*"
    r"|(put|unset)env|f?chdir|umask|nice|tzset|dup2|sched_set.+|sys|sctypeDict|mtrand|get_bit_generator"
    r"|globals|vars|exec|eval|delattr|(all|current)_tasks?|get_(running|event)_loop.*"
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
            for instruction in _list_instructions(value.__code__):
                operation, argument = instruction.opname, instruction.argval
                if operation == "IMPORT_NAME" and not _is_known_module(argument):
                    return False
                if operation in ("LOAD_GLOBAL", "LOAD_NAME"):
                    pending.append(value.__globals__.get(argument))
                names.add(instruction.argrepr if operation == "BINARY_OP" else operation)
                if instruction.opcode in dis.hasname:
                    names.add(argument)
    changes_environment = names & {"environ", "environb"} and names & _MAPPING_WRITERS
    return not (changes_environment or names & _STORE_OPERATIONS or any(map(_SETTER_NAME.fullmatch, names)))


def _is_known_module(name: object) -> bool:
    return name in _JOB_MODULES or str(name).partition(".")[0] in _KNOWN_LIBRARIES


def _is_library_callable(value: object) -> bool:
    """A bound method or a callable instance has its own state, and so has a class of the pipeline."""
    owner = getattr(value, "__self__", None)
    is_function = isinstance(value, type | FunctionType) or isinstance(owner, ModuleType)
    # A decorator's result has its module's name, but may hold the pipeline's objects.
    has_wrapper = isinstance(value, FunctionType) and bool(value.__closure__)
    return is_function and not has_wrapper and _is_known_module(getattr(value, "__module__", None))


def _list_instructions(code: CodeType) -> Iterator[dis.Instruction]:
    yield from dis.get_instructions(code)
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _list_instructions(constant)
