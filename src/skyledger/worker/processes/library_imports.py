"""Imports the installed libraries with which a pipeline's module starts, but none of its own modules."""

import ast
import contextlib
import importlib
import importlib.util
import re
import sys
import sysconfig
from functools import cache
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any

from skyledger.system.python_source import parse_source

_LIBRARY_PATH = re.compile(f"/(site|dist)-packages/|^{re.escape(sysconfig.get_path('stdlib'))}/")
# Executing these nodes can neither change nor read a library's state. `ImportFrom` is checked separately.
_INERT_STATEMENTS = ast.Import | ast.ImportFrom | ast.Assign | ast.AnnAssign | ast.Expr | ast.If | ast.Try
_INERT_OPERANDS = ast.Constant | ast.Name | ast.Tuple | ast.List | ast.Dict | ast.alias | ast.arg


class _StopImport(BaseException):
    """Unwinds the pipeline's own modules."""


class LibraryImporter:
    """Runs the import of `module_name` up to the first statement outside the libraries that is not inert.

    The libraries thus load in their real order, which matters because one may configure another.
    """

    def __init__(self, module_name: str) -> None:
        self._module_name = module_name
        self._own_package = module_name.partition(".")[0]  # It may be installed like a library.
        self._known_names = set(sys.modules)
        self._namespaces: dict[str, dict[str, Any]] = {}  # The globals of each traced module, by its path.

    def import_libraries(self) -> list[ModuleType] | None:
        """Return them, or None if a later import of the module in this process could behave differently."""
        sys.settrace(self._trace_frame)
        try:
            with contextlib.suppress(_StopImport):
                importlib.import_module(self._module_name)
        except BaseException:  # A child repeats the import, and reports the error.
            return None
        finally:
            sys.settrace(None)
        modules = {name: module for name, module in sys.modules.items() if name not in self._known_names}
        paths = {name: getattr(module, "__dict__", {}).get("__file__") for name, module in modules.items()}
        own_paths = {name: path for name, path in paths.items() if path and not self._is_library(name, path)}
        # These were not traced: an extension module, or one that a library has imported.
        has_unknown_code = not self._namespaces.keys() >= set(own_paths.values())
        if has_unknown_code or any(map(_has_stale_import, self._namespaces.values())):
            return None
        for name in own_paths:
            parent_name, _, attribute = name.rpartition(".")
            getattr(sys.modules.get(parent_name), "__dict__", {}).pop(attribute, None)
            del sys.modules[name]
        return [module for name, module in modules.items() if paths[name] and name not in own_paths]

    def _is_library(self, name: str, path: object) -> bool:
        return name.partition(".")[0] != self._own_package and bool(_LIBRARY_PATH.search(str(path)))

    def _trace_frame(self, frame: FrameType, event: str, _argument: object) -> Any:
        path = frame.f_code.co_filename
        if event == "call":
            name = frame.f_globals.get("__name__", "")
            if path != frame.f_globals.get("__file__") or name in self._known_names:
                return None
            if frame.f_code.co_name != "<module>" and path not in self._namespaces:
                return None
            if self._is_library(name, path):
                raise _StopImport
            self._namespaces[path] = frame.f_globals
        elif event == "exception" or (event == "line" and frame.f_lineno in _find_side_effects(path)):
            raise _StopImport
        elif event == "line":
            try:
                for name, attributes in _find_imports(path).get(frame.f_lineno, ()):
                    if not self._import_library(name, attributes):
                        break
            except Exception as error:  # The pipeline could catch it, and continue untraced.
                raise _StopImport from error
        return self._trace_frame

    def _import_library(self, name: str, attributes: list[str]) -> bool:
        """Return False for an own module. Python suspends tracing here, which halves the import's time."""
        if not (spec := name and importlib.util.find_spec(name.partition(".")[0])):
            return False
        paths = spec.submodule_search_locations or [str(spec.origin)]
        if spec.origin not in ("built-in", "frozen") and not all(
            self._is_library(name, item) for item in paths
        ):
            return False
        __import__(name, fromlist=attributes)
        return True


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
        elif not isinstance(node, _INERT_STATEMENTS | _INERT_OPERANDS) or _can_catch_stop(node):
            line_numbers.add(node.lineno)
    # An import on the line of a compound statement's header may not run.
    others = {
        node.lineno
        for node in _list_nodes(path)
        if isinstance(node, ast.If | ast.Try | ast.FunctionDef | ast.AsyncFunctionDef)
    }
    return line_numbers | (others & _find_imports(path).keys())


@cache
def _find_imports(path: str) -> dict[int, list[tuple[str, list[str]]]]:
    """Return each line's modules with the names from them. A relative import has an empty module."""
    imports: dict[int, list[tuple[str, list[str]]]] = {}
    for node in _list_nodes(path):
        if isinstance(node, ast.Import):
            imports.setdefault(node.lineno, []).extend((alias.name, []) for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module_name = "" if node.level else node.module or ""
            imports.setdefault(node.lineno, []).append((module_name, [alias.name for alias in node.names]))
    return imports


def _can_catch_stop(node: ast.AST) -> bool:
    if not isinstance(node, ast.Try):
        return False
    types = [item for handler in node.handlers for item in getattr(handler.type, "elts", [handler.type])]
    return bool(node.finalbody) or any(
        getattr(item, "id", "BaseException") == "BaseException" for item in types
    )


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
