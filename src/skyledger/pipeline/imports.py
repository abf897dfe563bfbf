"""Finds the pipeline's own modules that its code imports, by parsing that code instead of running it."""

import ast
import importlib.util
import re
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from skyledger.system.errors import InputError

_IMPORT_STATEMENT = re.compile(rb"(?:from +[\w.]+ +)?import +(?:\([^)]*\)|(?:.*\\\n)*.*)")
_LIBRARY_NAMES = sys.stdlib_module_names | {"skyledger"}
_LIBRARY_DIRECTORIES = ("site-packages", "dist-packages")


def find_module_file(name: str, root: Path) -> Path | None:
    path = root.joinpath(*name.split("."))
    return next(filter(Path.is_file, (path / "__init__.py", path.with_name(f"{path.name}.py"))), None)


def find_installed_roots(name: str) -> list[Path]:
    """Return the directories from which this process would import the top-level package of `name`."""
    top_name = name.partition(".")[0]
    if top_name == "__main__" or (spec := importlib.util.find_spec(top_name)) is None:
        return []
    locations = spec.submodule_search_locations or (
        [spec.origin] if spec.origin and spec.has_location else []
    )
    return [Path(location).parent for location in locations]


def find_function_imports(module_name: str, directory: Path | None) -> dict[str, Path]:
    """Return the modules that `module_name` imports from `directory` or from its own installation."""
    if module_name.startswith("skyledger."):
        return {}
    roots = [root for root in find_installed_roots(module_name) if find_module_file(module_name, root)]
    # All libraries share such a directory, so only the module's distribution belongs to the pipeline.
    own_files = {
        root: _list_distribution_files(root, module_name)
        for root in roots
        if root.name in _LIBRARY_DIRECTORIES
    }

    def find_own_module(name: str) -> Path | None:
        for root in filter(None, (*roots, directory)):
            if (path := find_module_file(name, root)) and (root not in own_files or path in own_files[root]):
                return path
        return None

    return _follow_imports([module_name], find_own_module)


def find_script_imports(script: Path) -> list[Path]:
    """Return the files that a Python script imports from its own directory. Other files import none."""
    if not script.is_file():
        return []
    with script.open("rb") as file:
        first_line = file.readline(256)
    if script.suffix != ".py" and not (first_line.startswith(b"#!") and b"python" in first_line):
        return []
    target = script.resolve() if script.is_symlink() else script  # Python resolves the link too.
    find_sibling = partial(find_module_file, root=target.parent)
    return list(_follow_imports(list(parse_imports(script, "")), find_sibling).values())


def _list_distribution_files(root: Path, module_name: str) -> set[Path]:
    import importlib.metadata  # Deferred, because workers never need it.

    path = find_module_file(module_name, root)
    assert path is not None
    for distribution in importlib.metadata.distributions(path=[str(root)]):
        if f"\n{path.relative_to(root)}," in f"\n{distribution.read_text('RECORD')}":
            return {root / file for file in distribution.files or ()}
    return {path}


def _follow_imports(names: list[str], find_module: Callable[[str], Path | None]) -> dict[str, Path]:
    """Return the files of `names`, of their parent packages, and of all that these import in turn."""
    files: dict[str, Path] = {}
    visited = {""}
    while names:
        name = names.pop()
        if name in visited or name.partition(".")[0] in _LIBRARY_NAMES:
            continue
        visited.add(name)
        names.append(parent := name.rpartition(".")[0])
        if path := find_module(name):
            files[name] = path
            names += parse_imports(path, name if path.name == "__init__.py" else parent)
    return files


def parse_imports(path: Path, package: str) -> Iterator[str]:
    """Yield every name that may be an imported module, from within functions too."""
    try:
        source = path.read_bytes()
    except OSError as error:
        raise InputError(f"cannot read the pipeline's file {path}: {error.strerror}") from error
    # A command's interpreter may have a newer syntax than this one, so single statements are tried next.
    statements = _IMPORT_STATEMENT.findall(source)
    for node in parse_nodes(source) or [node for statement in statements for node in parse_nodes(statement)]:
        match node:
            case ast.Import(names=aliases):
                yield from (alias.name for alias in aliases)
            case ast.ImportFrom(module=module, names=aliases, level=level):
                if base := _resolve_name("." * level + (module or ""), package):
                    yield from (f"{base}.{alias.name}" for alias in aliases)
            case ast.Call(
                func=ast.Name(id="import_module" | "__import__") | ast.Attribute(attr="import_module"),
                args=[ast.Constant(value=str(name)), *_],
            ):
                yield _resolve_name(name, package)


def parse_nodes(source: bytes) -> list[ast.AST]:
    try:
        return list(ast.walk(ast.parse(source)))
    except (SyntaxError, ValueError):
        return []


def _resolve_name(name: str, package: str) -> str:
    """Return "" for a relative import that would fail, since code may try one before an absolute import."""
    try:
        return importlib.util.resolve_name(name, package)
    except ImportError:
        return ""
