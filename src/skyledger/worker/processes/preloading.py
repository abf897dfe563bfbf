"""The fork server of one module's functions. It imports the installed libraries once for all their children.

Each child imports the pipeline's own modules, so that it has its own random generators, files and threads.
"""

import gc
import importlib
import operator
import os
import pickle
import signal
import socket
import sys
import tempfile
from functools import partial
from itertools import compress, filterfalse, repeat
from pathlib import Path, PurePath
from typing import Any, NamedTuple

from skyledger.software.evaluation import JOB_DIRECTORY_PREFIX
from skyledger.system.procfs import has_reaped_children
from skyledger.worker.processes.fork_server import prepare_server, serve_requests
from skyledger.worker.processes.forks import fork_process, has_children
from skyledger.worker.processes.function_server import serve_calls
from skyledger.worker.processes.import_state import is_generator_type, read_global_generators
from skyledger.worker.processes.library_imports import LibraryImporter
from skyledger.worker.processes.tracing import leave_tracer

IMPORT_TIMEOUT_S = 600
_MAX_UNTRACKED_DEPTH, _MAX_UNTRACKED_COUNT = 100, 20_000_000  # Beyond these, each child imports.
# Compiled code may keep TMPDIR where `_holds_text` cannot see it. In a child, this names its own directory.
_IMPORT_TMPDIR = "/proc/thread-self/cwd"


def main() -> None:
    """The first message has a file with a `Preload`. The last argument is the id of this process's tracer."""
    prepare_server()
    with socket.socket(fileno=os.dup(sys.stdin.fileno())) as requests:
        _, descriptors, _, _ = socket.recv_fds(requests, 1, 1)
    if descriptors:  # Otherwise the worker has exited.
        with open(descriptors[0], "rb") as file:
            preload: Preload = pickle.load(file)
        preload.run_server(int(sys.argv.pop()))
    os._exit(0)


class Preload(NamedTuple):
    module_name: str  # Empty imports no library.
    parent_directory: str
    # False if only a child may run them, because nothing would notice a signal to one of this server.
    allows_subprocesses: bool

    def run_server(self, tracer_pid: int) -> None:
        def serve_with_libraries() -> None:
            with tempfile.TemporaryDirectory(prefix=JOB_DIRECTORY_PREFIX, dir=self.parent_directory) as path:
                os.chdir(path)
                os.environ["TMPDIR"], tempfile.tempdir = _IMPORT_TMPDIR, None
                signal.alarm(IMPORT_TIMEOUT_S)  # A child then repeats the import, and reports the timeout.
                can_share = _import_libraries(self.module_name, Path(path).name, self.allows_subprocesses)
                signal.alarm(0)
            os.chdir("/")
            if can_share:
                leave_tracer(tracer_pid)
                serve_requests(serve_calls)
            else:
                print(f"each child imports the libraries of {self.module_name} itself", file=sys.stderr)

        if self.module_name:
            # `multiprocessing` records the working directory on import, which is harmless.
            importlib.import_module("multiprocessing")
            gc.freeze()
            os.waitpid(fork_process(serve_with_libraries), 0)
        leave_tracer(tracer_pid)
        serve_requests(serve_calls)  # The call returns at once if the socket has closed meanwhile.


def _import_libraries(module_name: str, directory_name: str, allows_subprocesses: bool) -> bool:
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
    modules = LibraryImporter(module_name).import_libraries()
    if modules is None or (not allows_subprocesses and has_reaped_children(pid)):
        return False
    values: list[object] = [sys.path]
    for module in modules:
        values += getattr(module, "__dict__", {}).values()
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
    """Search `values`, and one level at a time their referents that the garbage collector does not track.

    Untracked objects form no cycle. Removing duplicates would cost more, since `id` calls the audit hook.
    """
    for _ in range(_MAX_UNTRACKED_DEPTH):
        types = list(map(type, values))
        text_types = {kind for kind in set(types) if issubclass(kind, str | bytes | PurePath)}
        items = compress(values, map(text_types.__contains__, types))
        strings = [item if type(item) is str else os.fsdecode(item) for item in items]
        if any(any(map(operator.contains, strings, repeat(text))) for text in texts):
            return True
        values = list(filterfalse(gc.is_tracked, gc.get_referents(*values)))
        if not 0 < len(values) <= _MAX_UNTRACKED_COUNT:
            break
    return bool(values)


def _list_process_resources() -> list[object]:
    """A child reseeds the global random generators, which would undo a library's own seed."""
    entries = map(os.listdir, ("/proc/self/fd", "/proc/self/task", "."))
    return [*entries, has_children(), tempfile.tempdir, read_global_generators()]
