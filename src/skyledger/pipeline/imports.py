"""Finds the pipeline's own modules that its code imports, by parsing that code instead of running it."""

import ast
import glob
import importlib.util
import re
import sys
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path

from skyledger.system.errors import InputError
from skyledger.system.python_source import parse_source

_IMPORT_STATEMENT = re.compile(rb"(?:from +[\w.]+ +)?import +(?:\([^)]*\)|(?:.*\\\n)*.*)")
_FORMAT_FIELD = re.compile(r"\{[^{}]*\}|%(?:\(\w+\))?[\d.]*[sdi]")
_UNPICKLER = re.compile(
    rb"\b(?:import|from) [\w., ]*\b(?:\w*pickle|dill|shelve|joblib)\b"
    rb"|read_pickle|allow_pickle\s*=\s*True|torch\.load"
)
LIBRARY_NAMES = sys.stdlib_module_names | {"skyledger"}
LIBRARY_DIRECTORIES = ("site-packages", "dist-packages")


def find_module_file(name: str, root: Path) -> Path | None:
    path = root.joinpath(*name.split("."))
    return next(filter(Path.is_file, (path / "__init__.py", path.with_name(f"{path.name}.py"))), None)


def match_modules(pattern: str, root: Path) -> Iterator[str]:
    """Yield the names that a glob `pattern` matches under `root`, and the modules of a matched package."""
    if "*" not in pattern:
        yield pattern
        return
    path_pattern = re.sub(r"\*+", "*", pattern).strip(".").replace(".", "/")
    for suffix in (".py", "/__init__.py"):
        for match in glob.glob(path_pattern + suffix, root_dir=root):
            parts = match.removesuffix(suffix).split("/")
            if not any("." in part for part in parts) and parts[-1] != "__init__":
                yield (name := ".".join(parts))
                if suffix != ".py" and not (root / match).parent.is_symlink():  # Links may form a cycle.
                    yield from match_modules(f"{name}.*", root)


def find_installed_roots(name: str) -> list[Path]:
    """Return the directories from which this process would import the top-level package of `name`."""
    top_name = name.partition(".")[0]
    if top_name == "__main__" or (spec := importlib.util.find_spec(top_name)) is None:
        return []
    locations = spec.submodule_search_locations or (
        [spec.origin] if spec.origin and spec.has_location else []
    )
    return [Path(location).parent for location in locations]


def find_function_imports(module_name: str, directory: Path | None, digest_version: int) -> dict[str, Path]:
    """Return the modules that `module_name` imports from `directory` or from its own installation."""
    if module_name.startswith("skyledger."):
        return {}
    roots = [root for root in find_installed_roots(module_name) if find_module_file(module_name, root)]
    # All libraries share such a directory, so only the module's distribution belongs to the pipeline.
    own_files = {
        root: _list_distribution_files(root, module_name)
        for root in roots
        if root.name in LIBRARY_DIRECTORIES
    }

    def find_own_module(name: str) -> Path | None:
        for root in filter(None, (*roots, directory)):
            if (path := find_module_file(name, root)) and (root not in own_files or path in own_files[root]):
                return path
        return None

    star_roots = list(filter(None, (*roots, directory))) if digest_version >= 4 else []
    return _follow_imports([module_name], find_own_module, LIBRARY_NAMES, star_roots)


def is_python_script(path: Path) -> bool:
    first_line = read_source(path, 256).partition(b"\n")[0]
    return path.suffix == ".py" or (first_line.startswith(b"#!") and b"python" in first_line)


def can_unpickle(source: bytes) -> bool:
    return bool(_UNPICKLER.search(source))


def find_script_imports(script: Path, digest_version: int) -> list[Path]:
    """Return the files that a Python script imports from its own directory. Other files import none."""
    if not (script.is_file() and is_python_script(script)):
        return []
    target = script.resolve() if script.is_symlink() else script  # Python resolves the link too.
    names, find_sibling = list(parse_imports(script, "")), partial(find_module_file, root=target.parent)
    if digest_version < 4:
        return list(_follow_imports(names, find_sibling, LIBRARY_NAMES, []).values())
    # The script's directory precedes the standard library in `sys.path`.
    return list(_follow_imports(names, find_sibling, (), [target.parent]).values())


def _list_distribution_files(root: Path, module_name: str) -> set[Path]:
    import importlib.metadata  # Deferred, because workers never need it.

    path = find_module_file(module_name, root)
    assert path is not None
    for distribution in importlib.metadata.distributions(path=[str(root)]):
        if f"\n{path.relative_to(root)}," in f"\n{distribution.read_text('RECORD')}":
            return {root / file for file in distribution.files or ()}
    return {path}


def _follow_imports(
    names: list[str],
    find_module: Callable[[str], Path | None],
    ignored_names: Collection[str],
    star_roots: Sequence[Path],
) -> dict[str, Path]:
    """Return the files of `names`, of their parent packages, and of all that these import in turn.

    `from PACKAGE import *` imports the modules that `__all__` names, so it covers all under `star_roots`.
    """
    files: dict[str, Path] = {}
    visited = {""}
    while names:
        name = names.pop()
        if name in visited or name.partition(".")[0] in ignored_names:
            continue
        visited.add(name)
        names.append(parent := name.rpartition(".")[0])
        if name.endswith(".*") and find_module(parent):
            names += sorted(match for root in star_roots for match in match_modules(name, root))
        elif path := find_module(name):
            files[name] = path
            names += parse_imports(path, name if path.name == "__init__.py" else parent)
    return files


def read_source(path: Path, max_bytes: int = -1) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(max_bytes)
    except OSError as error:
        raise InputError(f"cannot read the pipeline's file {path}: {error.strerror}") from error


def parse_imports(path: Path, package: str) -> Iterator[str]:
    """Yield every name that may be an imported module, from within functions too."""
    source = read_source(path)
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


def parse_computed_imports(path: Path, package: str) -> Iterator[str]:
    """Yield a glob pattern for the name in each call that imports a module."""
    patterns = build_patterns(nodes := parse_nodes(read_source(path)))
    for node in nodes:
        match node:
            case ast.Call(
                func=ast.Name(id=name) | ast.Attribute(attr=name), args=arguments, keywords=keywords
            ) if name in ("import_module", "__import__", "run_module") and (arguments or keywords):
                pattern, *others = (
                    patterns[value] for value in [*arguments, *(item.value for item in keywords)]
                )
                anchor = others[0] if others and others[0] != "*" else package
                yield _resolve_name(pattern, anchor)


def build_patterns(nodes: Sequence[ast.AST]) -> dict[ast.AST, str]:
    """Return a glob pattern for the text that each node from `parse_nodes` may have."""
    patterns: dict[ast.AST, str] = {}
    for node in reversed(nodes):  # Children come first. A long sum is deeper than the recursion limit.
        patterns[node] = _build_pattern(node, patterns)
    return patterns


def _build_pattern(node: ast.AST, patterns: Mapping[ast.AST, str]) -> str:
    match node:
        case ast.Constant(value=str(text)):
            return _FORMAT_FIELD.sub("*", text)
        case ast.JoinedStr(values=parts):
            return re.sub(r"\*+", "*", "".join(patterns[part] for part in parts))
        case ast.BinOp(op=ast.Add(), left=left, right=right):
            return re.sub(r"\*+", "*", patterns[left] + patterns[right])
        case (
            ast.BinOp(op=ast.Mod(), left=template)
            | ast.Call(func=ast.Attribute(attr="format", value=template))
        ):
            return patterns[template]
    return "*"


def parse_nodes(source: bytes) -> list[ast.AST]:
    try:
        return list(ast.walk(parse_source(source)))
    except (SyntaxError, ValueError, RecursionError):
        return []


def _resolve_name(name: str, package: str) -> str:
    """Return "" for a relative import that would fail, since code may try one before an absolute import."""
    try:
        return importlib.util.resolve_name(name, package)
    except ImportError:
        return ""
