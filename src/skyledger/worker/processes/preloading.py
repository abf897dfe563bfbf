"""The fork server of one function. It imports the installed libraries once for all the function's children.

Each child imports the pipeline's own modules, so that it has its own random generators, files and threads.
"""

import ast
import contextlib
import gc
import importlib
import os
import random
import re
import signal
import sys
import sysconfig
import tempfile
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path, PurePath
from types import FrameType
from typing import Any, NamedTuple

import numpy.random
import pyarrow as pa

from skyledger.specs.pipeline import SYNTHETIC_MODULE
from skyledger.worker.processes.function_server import serve_calls
from skyledger.worker.processes.supervisor import Program, fork_process, has_children

_LIBRARY_PATH = re.compile(f"/(site|dist)-packages/|^{re.escape(sysconfig.get_path('stdlib'))}/")


class Preload(NamedTuple):
    module_name: str
    own_packages: frozenset[str]  # The top-level names of the pipeline's modules, which may be installed too.
    parent_directory: str
    timeout_s: float

    def run_server(self, descriptor: int, serve_requests: Callable[[Program], None]) -> None:
        def serve_with_libraries() -> None:
            with tempfile.TemporaryDirectory(prefix="skyledger-import-", dir=self.parent_directory) as path:
                os.chdir(path)
                os.environ["TMPDIR"], tempfile.tempdir = path, None
                can_share = _import_libraries(self._list_libraries(), Path(path).name)
            os.chdir("/")
            if can_share:
                gc.freeze()
                serve_requests(serve_calls)
            else:
                print(f"each child imports the libraries of {self.module_name} itself", file=sys.stderr)

        os.dup2(descriptor, sys.stdin.fileno())
        os.close(descriptor)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        gc.freeze()  # A collection in a child would otherwise copy the pages of every imported object.
        if self.module_name != SYNTHETIC_MODULE:
            pa.array([0.0])  # The first conversion of a list imports pandas, if that is installed.
            # `multiprocessing` records the working directory on import, which is harmless.
            importlib.import_module("multiprocessing")
            gc.freeze()
            os.waitpid(fork_process(serve_with_libraries), 0)
        serve_requests(serve_calls)  # The call returns at once if the socket has closed meanwhile.

    def _list_libraries(self) -> list[str]:
        """Import the pipeline in a temporary process, and return the installed modules that it needed.

        The import ends at the first side effect outside those modules, which may configure later ones.
        """

        def is_library(name: str, path: object) -> bool:
            return name.partition(".")[0] not in self.own_packages and bool(_LIBRARY_PATH.search(str(path)))

        def write_names() -> None:
            for name, module in list(sys.modules.items()):
                if name not in known_names and is_library(name, getattr(module, "__file__", "")):
                    print(name, file=file, flush=True)
            os._exit(0)

        def trace_frame(frame: FrameType, event: str, _argument: object) -> Any:
            path = frame.f_code.co_filename
            if event == "call":
                name = frame.f_globals.get("__name__", "")
                if path != frame.f_globals.get("__file__") or name in known_names or is_library(name, path):
                    return None
            elif frame.f_lineno in _find_side_effects(path):
                write_names()
            return trace_frame

        def import_pipeline() -> None:
            os.setsid()
            signal.setitimer(signal.ITIMER_REAL, self.timeout_s)
            for target in (sys.stdin, sys.stdout, sys.stderr):
                os.dup2(os.open(os.devnull, os.O_RDWR), target.fileno())
            sys.settrace(trace_frame)
            with contextlib.suppress(BaseException):  # A child reports the error.
                importlib.import_module(self.module_name)
            write_names()

        known_names = set(sys.modules)
        with open(os.memfd_create("libraries"), "r+") as file:
            os.waitpid(pid := fork_process(import_pipeline), 0)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(pid, signal.SIGKILL)
            file.seek(0)
            return file.read().split()


@cache
def _find_side_effects(path: str) -> set[int]:
    """Return the numbers of lines such as `os.environ[...] = ...` and `sys.path.insert(...)`."""
    line_numbers = set()
    for node in ast.walk(ast.parse(Path(path).read_bytes())):
        match node:
            case (
                ast.Expr(value=ast.Call())
                | ast.With()
                | ast.Subscript(ctx=ast.Store() | ast.Del())
                | ast.Attribute(ctx=ast.Store() | ast.Del())
                | ast.Attribute(attr="setdefault")
            ):
                line_numbers.add(node.lineno)
    return line_numbers


def _import_libraries(names: list[str], directory_name: str) -> bool:
    """Return False if the imports left state that forks would lose or must not share."""
    gc.freeze()  # `gc.get_objects` then returns only new objects.
    resources = _list_process_resources()
    values: list[object] = []
    for name in names:
        with contextlib.suppress(Exception):  # A child imports the module again.
            values += vars(importlib.import_module(name)).values()
    # OpenBLAS stops its threads before a fork, and restarts them on demand.
    os.waitpid(fork_process(partial(os._exit, 0)), 0)
    new_types = set(map(type, gc.get_objects())) - {random.SystemRandom}
    return not (
        _list_process_resources() != resources
        or any(issubclass(kind, random.Random | numpy.random.BitGenerator) for kind in new_types)
        or any(directory_name in str(value) for value in values if issubclass(type(value), str | PurePath))
    )


def _list_process_resources() -> list[object]:
    return [*map(os.listdir, ("/proc/self/fd", "/proc/self/task", ".")), has_children(), tempfile.tempdir]
