"""Finds the installed libraries that a fork server may import before the pipeline's own modules."""

import ast
import hashlib
import os
import re
import sys
import sysconfig
from functools import cache
from pathlib import Path
from types import FrameType
from typing import Any

from skyledger.pipeline.loader import CONVERSION_LIBRARY, Libraries
from skyledger.system.python_source import parse_source

_LIBRARY_PATH = re.compile(f"/(site|dist)-packages/|^{re.escape(sysconfig.get_path('stdlib'))}/")
# Executing these nodes can neither change nor read a library's state. `ImportFrom` is checked separately.
_INERT_STATEMENTS = ast.Import | ast.ImportFrom | ast.Assign | ast.AnnAssign | ast.Expr | ast.If | ast.Try
_INERT_OPERANDS = ast.Constant | ast.Name | ast.Tuple | ast.List | ast.Dict | ast.alias | ast.arg


class LibraryLister:
    """Create it just before the import of `module_name`, and call `finish_list` afterwards.

    The list is in the order in which the imports began, because one library may configure another.
    It ends at the first statement outside the libraries that is not known to be inert.
    """

    def __init__(self, module_name: str) -> None:
        self._own_package = module_name.partition(".")[0]  # It may be installed like a library.
        self._known_names = set(sys.modules)
        self._started_names: list[str] = []
        self._namespaces: dict[str, dict[str, Any]] = {}  # The globals of each traced module, by its path.
        self._libraries = Libraries()
        self._settings: object = None  # The value of `_read_import_settings` where the list ended.
        sys.meta_path.insert(0, self)
        sys.settrace(self._trace_frame)

    def find_spec(self, name: str, *_: object) -> None:
        self._started_names.append(name)

    def finish_list(self) -> Libraries:
        self._end_list()
        if CONVERSION_LIBRARY in sys.modules or self._settings != _read_import_settings():
            return self._libraries
        return self._libraries._replace(names=(*self._libraries.names, CONVERSION_LIBRARY))

    def _is_library(self, name: str, path: object) -> bool:
        return name.partition(".")[0] != self._own_package and bool(_LIBRARY_PATH.search(str(path)))

    def _trace_frame(self, frame: FrameType, event: str, _argument: object) -> Any:
        path = frame.f_code.co_filename
        if event == "call":
            if frame.f_code.co_name != "<module>" and path not in self._namespaces:  # Nearly every call.
                return None
            name = frame.f_globals.get("__name__", "")
            is_module_code = path == frame.f_globals.get("__file__") and name not in self._known_names
            if not is_module_code or self._is_library(name, path):
                return None
            self._namespaces[path] = frame.f_globals
            return self._trace_frame
        try:
            if event == "exception" or frame.f_lineno in _find_side_effects(path):
                self._end_list()
        except Exception:  # It would otherwise be raised in the pipeline's code.
            self._stop_tracing()
        return self._trace_frame

    def _stop_tracing(self) -> bool:
        """Return whether this call has stopped it."""
        if self not in sys.meta_path:
            return False
        sys.settrace(None)
        sys.meta_path.remove(self)
        return True

    def _end_list(self) -> None:
        if not self._stop_tracing():
            return
        paths = {name: getattr(sys.modules.get(name), "__file__", None) for name in self._started_names}
        # The side effects of the pipeline's extension modules cannot be traced.
        other_paths = {path for name, path in paths.items() if path and not self._is_library(name, path)}
        if other_paths <= self._namespaces.keys() and not any(
            map(_has_stale_import, self._namespaces.values())
        ):
            self._libraries = Libraries(
                tuple(name for name, path in paths.items() if self._is_library(name, path)),
                tuple((path, hashlib.sha256(_read_source(path)).digest()) for path in self._namespaces),
            )
            self._settings = _read_import_settings()


def _read_import_settings() -> object:
    return dict(os.environ), list(sys.path)


@cache
def _read_source(path: str) -> bytes:
    return Path(path).read_bytes()


@cache
def _list_nodes(path: str) -> list[Any]:
    return [node for node in ast.walk(parse_source(_read_source(path))) if hasattr(node, "lineno")]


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
