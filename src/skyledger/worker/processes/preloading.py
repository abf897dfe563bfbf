"""The fork server of one function. It imports the installed libraries once for all the function's children.

Each child imports the pipeline's own modules, so that it has its own random generators, files and threads.
"""

import ast
import contextlib
import gc
import importlib
import os
import pickle
import re
import signal
import sys
import sysconfig
import tempfile
from functools import cache, partial
from itertools import filterfalse
from pathlib import Path, PurePath
from types import FrameType, SimpleNamespace
from typing import Any, NamedTuple

from skyledger.software.evaluation import JOB_DIRECTORY_PREFIX
from skyledger.system.python_source import parse_source
from skyledger.worker.processes.fork_server import MAX_MESSAGE_BYTES, prepare_server, serve_requests
from skyledger.worker.processes.forks import fork_process, has_children
from skyledger.worker.processes.function_server import serve_calls
from skyledger.worker.processes.import_state import is_generator_type, read_global_generators
from skyledger.worker.processes.tracing import leave_tracer

_LIBRARY_PATH = re.compile(f"/(site|dist)-packages/|^{re.escape(sysconfig.get_path('stdlib'))}/")
# Compiled code may keep TMPDIR where `_holds_text` cannot see it. In a child, this names its own directory.
_IMPORT_TMPDIR = "/proc/thread-self/cwd"
# Executing these nodes can neither change nor read a library's state. `ImportFrom` is checked separately.
_INERT_STATEMENTS = ast.Import | ast.ImportFrom | ast.Assign | ast.AnnAssign | ast.Expr | ast.If | ast.Try
_INERT_OPERANDS = ast.Constant | ast.Name | ast.Tuple | ast.List | ast.Dict | ast.alias | ast.arg


def main() -> None:
    """The first message is a `Preload`, and the last argument is the id of this process's tracer."""
    prepare_server()
    preload: Preload = pickle.loads(os.read(sys.stdin.fileno(), MAX_MESSAGE_BYTES))
    preload.run_server(int(sys.argv.pop()))
    os._exit(0)


class Preload(NamedTuple):
    module_name: str
    parent_directory: str
    timeout_s: float
    is_enabled: bool  # A stage with only one child would only start later.

    def run_server(self, tracer_pid: int) -> None:
        def serve_with_libraries() -> None:
            with tempfile.TemporaryDirectory(prefix=JOB_DIRECTORY_PREFIX, dir=self.parent_directory) as path:
                os.chdir(path)
                os.environ["TMPDIR"], tempfile.tempdir = _IMPORT_TMPDIR, None
                can_share = _import_libraries(self._list_libraries(), Path(path).name)
            os.chdir("/")
            if can_share:
                leave_tracer(tracer_pid)
                serve_requests(serve_calls)
            else:
                print(f"each child imports the libraries of {self.module_name} itself", file=sys.stderr)

        if self.is_enabled:
            # `multiprocessing` records the working directory on import, which is harmless.
            importlib.import_module("multiprocessing")
            gc.freeze()
            os.waitpid(fork_process(serve_with_libraries), 0)
        leave_tracer(tracer_pid)
        serve_requests(serve_calls)  # The call returns at once if the socket has closed meanwhile.

    def _list_libraries(self) -> list[str]:
        """Import the pipeline in a temporary process, and return the modules that may precede that import.

        The list is in the order in which the imports began, because one library may configure another.
        It ends at the first statement outside the libraries that is not known to be inert.
        """

        def is_library(name: str, path: object) -> bool:
            return name.partition(".")[0] != own_package and bool(_LIBRARY_PATH.search(str(path)))

        def end_list() -> None:
            sys.settrace(None)
            if finder in sys.meta_path:
                sys.meta_path.remove(finder)
                paths = {name: getattr(sys.modules.get(name), "__file__", None) for name in started_names}
                names = [name for name, path in paths.items() if is_library(name, path)]
                # The side effects of the pipeline's extension modules cannot be traced.
                other_paths = {path for name, path in paths.items() if path and not is_library(name, path)}
                if other_paths <= namespaces.keys() and not any(map(_has_stale_import, namespaces.values())):
                    print(*names, file=file, flush=True)
                    settings.append(_read_import_settings())

        def trace_frame(frame: FrameType, event: str, _argument: object) -> Any:
            path = frame.f_code.co_filename
            if event == "call":
                name = frame.f_globals.get("__name__", "")
                if path != frame.f_globals.get("__file__") or name in known_names or is_library(name, path):
                    return None
                namespaces[path] = frame.f_globals
            elif event == "exception" or frame.f_lineno in _find_side_effects(path):
                end_list()
            return trace_frame

        def import_pipeline() -> None:
            os.setsid()
            signal.setitimer(signal.ITIMER_REAL, self.timeout_s)
            for target in (sys.stdin, sys.stdout, sys.stderr):
                os.dup2(os.open(os.devnull, os.O_RDWR), target.fileno())
            sys.meta_path.insert(0, finder)
            sys.settrace(trace_frame)
            with contextlib.suppress(BaseException):  # A child reports the error.
                importlib.import_module(self.module_name)
                end_list()
                # pyarrow imports pandas, if that is installed, when a job first converts a list.
                if "pandas" not in sys.modules and settings == [_read_import_settings()]:
                    print("pandas", file=file, flush=True)
            os._exit(0)

        own_package = self.module_name.partition(".")[0]  # It may be installed like a library.
        known_names, started_names = set(sys.modules), list[str]()
        finder: Any = SimpleNamespace(find_spec=lambda name, *_: started_names.append(name))
        namespaces: dict[str, dict[str, Any]] = {}  # The globals of each traced module, by its path.
        settings: list[object] = []  # The value of `_read_import_settings` where the list ended.
        with open(os.memfd_create("libraries"), "r+") as file:
            os.waitpid(pid := fork_process(import_pipeline), 0)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
            file.seek(0)
            return file.read().split()


def _read_import_settings() -> object:
    return dict(os.environ), list(sys.path)


@cache
def _list_nodes(path: str) -> list[Any]:
    return [node for node in ast.walk(parse_source(Path(path).read_bytes())) if hasattr(node, "lineno")]


@cache
def _find_side_effects(path: str) -> set[int]:
    """Return the numbers of the lines that do more than import, name a literal or define a plain function."""
    line_numbers: set[int] = set()
    for node in _list_nodes(path):
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
            line_numbers.update(decorator.lineno for decorator in node.decorator_list)
        elif not isinstance(node, _INERT_STATEMENTS | _INERT_OPERANDS):
            line_numbers.add(node.lineno)
    return line_numbers


def _has_stale_import(namespace: dict[str, Any]) -> bool:
    """Return whether a value of `from MODULE import NAME` has since been replaced in that module."""
    for node in _list_nodes(namespace["__file__"]):
        if isinstance(node, ast.ImportFrom) and not node.level and node.module in sys.modules:
            exported = vars(sys.modules[node.module])
            for alias in node.names:
                value = namespace.get(alias.asname or alias.name)
                if value is not None and exported.get(alias.name, value) is not value:
                    return True
    return False


def _import_libraries(names: list[str], directory_name: str) -> bool:
    """Return False if the imports left state that forks would lose or must not share."""

    def record_new_path(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("os.mkdir", "tempfile.mkstemp") and os.getpid() == pid:
            path = os.fsdecode(arguments[0])
            if "__pycache__" not in path and not os.path.exists(path):
                new_paths.append(path)

    pid, new_paths = os.getpid(), list[str]()
    sys.addaudithook(record_new_path)
    gc.freeze()  # `gc.get_objects` then returns only new objects.
    resources = _list_process_resources()
    values: list[object] = [sys.path]
    for name in names:
        with contextlib.suppress(Exception):  # A child imports the module again.
            values += vars(importlib.import_module(name)).values()
    # OpenBLAS stops its threads before a fork, and restarts them on demand.
    os.waitpid(fork_process(partial(os._exit, 0)), 0)
    values += gc.get_objects()
    values += [value for name, value in os.environ.items() if name != "TMPDIR"]
    return not (
        _list_process_resources() != resources
        or any(map(is_generator_type, set(map(type, values))))
        or any(map(os.path.exists, new_paths))  # Such as a private directory under $SCRATCH.
        or _holds_text(values, (directory_name, _IMPORT_TMPDIR))
    )


def _holds_text(values: list[Any], texts: tuple[str, ...]) -> bool:
    """Search and consume `values`, with their referents that the garbage collector does not track."""
    visited_ids: set[int] = set()
    while values:
        value = values.pop()
        if issubclass(type(value), str | bytes | PurePath):
            if any(map(os.fsdecode(value).__contains__, texts)):
                return True
        elif id(value) not in visited_ids:
            visited_ids.add(id(value))
            values += filterfalse(gc.is_tracked, gc.get_referents(value))
    return False


def _list_process_resources() -> list[object]:
    """A child reseeds the global random generators, which would undo a library's own seed."""
    entries = map(os.listdir, ("/proc/self/fd", "/proc/self/task", "."))
    return [*entries, has_children(), tempfile.tempdir, read_global_generators()]
