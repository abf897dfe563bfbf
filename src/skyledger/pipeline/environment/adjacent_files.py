"""Finds the files that a stage's code names relative to its own location."""

import ast
import os
import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import partial
from itertools import groupby, islice
from pathlib import Path

from skyledger.pipeline.environment.computed_names import list_shell_patterns
from skyledger.pipeline.environment.references import References
from skyledger.pipeline.generated_scripts import SHELL_TOKEN, remove_comments

MAX_JOINED_DIRECTORIES = 3
_SCRIPT_PATH = r"(?:\$\{?0|BASH_SOURCE)"
_ASSIGNMENT = re.compile(r"\b(\w+)=(?=([^\n;=]{0,512}))")
_BUILTIN_ASSIGNMENT = re.compile(r"\bprintf +-v +(\w+) |\bread +(?:-r +)?(\w+) *<<<")
# A variable that a name follows, as in `$HERE/flats`, yields a subdirectory.
_ROOT_VARIABLE = re.compile(r"""\$\{?(\w+)\b(?!\}?"?/(?:\.\./)*[\w$])""")
_PARENT_STEP = re.compile(r"\bdirname\b|%/\*|/\.\.(?![.\w])")
_AWK_PROGRAM = re.compile(r"'[^'{]*\{[^']*'")  # Its `$0` is a line.
_CONSTANT = re.compile(rb"""^(\w+)(?:: *\w+)? *= *(?:Path\()?["']([\w./+@ -]+)["']""", re.MULTILINE)
_WORKING_DIRECTORY_CALLS = ("cwd", "getcwd", "gettempdir", "mkdtemp", "TemporaryDirectory")
# Its `$0` only names the script. An output that is assigned, captured, piped or resolved, or that is only
# the path, may yield a directory.
_MESSAGE = re.compile(
    r"""(?:\b[Uu]sage:|(?<![(`])(?<![(`] )\b(?:echo|printf) (?!-v|"?\$\{?0\}?"? *(?:$|[;>])))"""
    r"(?:(?!dirname|readlink|realpath|%/|&&)[^\n;|]){0,512}(?=$|;|&&|\|\|)",
    re.MULTILINE,
)


def find_adjacent_paths(
    sources: Collection[tuple[Path, References]], setting_words: set[str], pipeline_directory: Path | None
) -> dict[Path, str]:
    """Return each path with a name that is independent of the code's location.

    `sources` have the directory of their file. One may define a root that the others import.
    """
    names: dict[Path, str] = {}
    roots: set[Path] = set()
    for parent, found in sources:
        if found.executes_files:
            paths = (parent / word.lstrip("/") for word in found.words | setting_words)
            names |= {path: path.name for path in filter(os.path.isfile, paths)}
        if found.uses_own_path:
            roots.update([parent, *parent.parents[: found.ancestor_count]])
    words = setting_words.union(*(found.words for _, found in sources))
    joined_paths = set[str]().union(*(found.joined_paths for _, found in sources))
    # As in f"{root}/flats/flat-{band}.fits".
    joined_paths |= {word.rstrip("/") for word in words if word.endswith("/")}
    joined_paths |= {f"{word}*" for word in words if "/" in word and word.endswith(("-", "_"))}
    patterns = set[str]().union(*(found.name_patterns for _, found in sources))
    # Code has many ways to find its location, so a file that it names counts without evidence of one.
    code_words = setting_words.union(
        *(found.words - found.message_words for _, found in sources if found.is_code)
    )
    for root in _list_code_directories(sources, pipeline_directory) - roots:
        names |= {path: path.name for path in _iterate_named_files(root, code_words, lists_entries=True)}
    for root in roots:
        names |= {path: path.name for path in _iterate_named_files(root, words)}
        names |= {Path(os.path.normpath(root / pattern)): pattern for pattern in patterns}
        for text in joined_paths:
            path = Path(os.path.normpath(root / text.lstrip("/")))
            exists = os.path.isdir(path.parent) if text.endswith("*") else os.path.exists(path)
            # The code's directory and its parents have campaign files, and often the cluster's data.
            has_code = any(item.is_relative_to(path) for item in (root, pipeline_directory or root))
            if exists and not has_code:
                names[path] = path.name
    return names


def _list_code_directories(
    sources: Iterable[tuple[Path, References]], pipeline_directory: Path | None
) -> set[Path]:
    """Return the directories of the code in `sources`, and their parents up to `pipeline_directory`."""
    directories = {parent for parent, found in sources if found.is_code}
    parents = {parent for directory in directories for parent in directory.parents}
    return directories | {
        item for item in parents if pipeline_directory and item.is_relative_to(pipeline_directory)
    }


def _iterate_named_files(root: Path, words: set[str], *, lists_entries: bool = False) -> Iterator[Path]:
    """One word may name a directory, and another a file in it.

    `lists_entries` saves a `stat` call for each word, but misses an automount point that is not mounted.
    """
    relative_paths = [word.lstrip("/") for word in words if word.strip("/.")]
    directories = {root}
    for _ in range(MAX_JOINED_DIRECTORIES + 1):
        paths = [
            parent / item
            for parent in directories
            for item in (_select_listed_paths(parent, relative_paths) if lists_entries else relative_paths)
        ]
        yield from filter(os.path.isfile, paths)
        directories = set(filter(os.path.isdir, paths))


def _select_listed_paths(directory: Path, relative_paths: list[str]) -> list[str]:
    """Return the paths that start with an entry of `directory`, or all if it is unreadable or large."""
    try:
        with os.scandir(directory) as entries:
            names = [entry.name.lower() for entry in islice(entries, len(relative_paths) + 1)]
    except OSError:  # A directory may permit access by name only.
        return relative_paths
    if len(names) > len(relative_paths):
        return relative_paths
    first_components = {*names, ".", ".."}  # In lower case, since a filesystem may ignore case.
    return [path for path in relative_paths if path.partition("/")[0].lower() in first_components]


def uses_script_path(text: str) -> bool:
    text = _MESSAGE.sub(lambda message: re.sub(_SCRIPT_PATH, "", message[0]), text)
    tokens = (token for token in SHELL_TOKEN.findall(text) if not _AWK_PROGRAM.fullmatch(token))
    return bool(re.search(_SCRIPT_PATH, " ".join(tokens)))


def list_script_paths(text: str) -> set[str]:
    """Return the paths that follow a shell script's directory, as in `$(dirname "$0")/flats`."""
    matches = re.findall(rf"""(?:{_build_root_pattern(text)})"?/([\w./+@-]+)("?[*?\[{{])?""", text)
    return {f"{path}*" if wildcard and not path.endswith("/") else path for path, wildcard in matches}


def list_script_patterns(text: str) -> set[str]:
    """Return glob patterns for the names that follow a shell script's directory, as in `$HERE/$1.fits`."""
    return list_shell_patterns(text := remove_comments(text), _build_root_pattern(text))


def _build_root_pattern(text: str) -> str:
    roots = [
        rf"{_SCRIPT_PATH}(?:%/\*)?[^\n/;]{{0,256}}?[)}}]",
        *(rf"""\$\{{?{name}(?:%/\*)?\}}?(?:"?\))*""" for name in _find_location_variables(text)),
    ]
    return "|".join(roots)


def count_script_ancestors(text: str) -> int:
    """Return how many levels a shell script's variables ascend from its directory."""
    return max([1, *_find_location_variables(text).values()]) - 1


def _find_location_variables(text: str) -> dict[str, int]:
    """Return the variables that derive from the script's path, each with the levels that it ascends."""
    levels: dict[str, int] = {}
    assignments = _ASSIGNMENT.findall(_BUILTIN_ASSIGNMENT.sub(r"\1\2=", text))
    for is_repeat in (False, True):  # A function may use a variable that a later line assigns.
        for name, value in assignments:
            starts = [levels[item] for item in _ROOT_VARIABLE.findall(value) if item in levels]
            if (starts or re.search(_SCRIPT_PATH, value)) and not (is_repeat and name in levels):
                level = max(starts, default=0) + len(_PARENT_STEP.findall(value))
                levels[name] = max(level, levels.get(name, 0))
    return levels


def read_constants(paths: Iterable[Path]) -> dict[str, str]:
    """Return the modules' strings that may be parts of a path, by name. A later module's take precedence."""
    matches = (match for path in paths for match in _CONSTANT.findall(path.read_bytes()))
    return {name.decode(): value.decode() for name, value in matches}


def list_joined_paths(nodes: Collection[ast.AST], constants: Mapping[str, str]) -> set[str]:
    """Return the literal parts of expressions such as `root / "flats" / band`.

    A final asterisk stands for the rest of a formatted name.
    """
    paths: set[str] = set()
    inner_joins = {node.left for node in nodes if isinstance(node, ast.BinOp) and _is_division(node.left)}
    working_names = _find_working_names(nodes)
    for operands in filter(None, map(_list_operands, set(nodes) - inner_joins)):
        if _is_working_directory(operands[0], working_names):
            continue
        for values in ({}, constants):  # A constant may be assigned again.
            for is_literal, texts in groupby(map(partial(_read_component, values), operands[1:]), key=bool):
                if is_literal:
                    prefix, asterisk, _ = "/".join(texts).partition("*")
                    paths.add(prefix if prefix.endswith("/") or not prefix else prefix + asterisk)
    return {path for path in paths if path.strip("/") and path.isprintable()}


def omit_working_paths(nodes: Collection[ast.AST]) -> set[ast.AST]:
    """Return `nodes` without the names that are joined to a job's working directory, or a temporary one."""
    working_names = _find_working_names(nodes)
    joins = filter(None, map(_list_operands, nodes))
    return set(nodes).difference(
        *(names for root, *names in joins if _is_working_directory(root, working_names))
    )


def _find_working_names(nodes: Collection[ast.AST]) -> set[str]:
    """Return the variables that only ever hold a job's working directory, or a temporary one."""
    assignments = (node for node in nodes if isinstance(node, ast.Assign))
    targets = {item for node in assignments if _is_working_directory(node.value) for item in node.targets}
    contexts = (node for node in nodes if isinstance(node, ast.withitem))
    targets.update(
        filter(None, (item.optional_vars for item in contexts if _is_working_directory(item.context_expr)))
    )
    names, other_names = set[str](), {node.arg for node in nodes if isinstance(node, ast.arg)}
    for node in nodes:
        if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
            (names if node in targets else other_names).add(node.id)
    return names - other_names


def _is_working_directory(node: ast.expr, working_names: Collection[str] = ()) -> bool:
    match node:
        case ast.Call(ast.Attribute(attr="Path") | ast.Name("Path"), [argument]):
            return _is_working_directory(argument, working_names)
        case ast.Call(ast.Attribute(attr=name) | ast.Name(name)):
            return name in _WORKING_DIRECTORY_CALLS
    return isinstance(node, ast.Name) and node.id in working_names


def _is_division(node: ast.AST) -> bool:
    return isinstance(node, ast.BinOp) and isinstance(node.op, ast.Div)


def _list_operands(node: ast.AST) -> list[ast.expr]:
    match node:
        case ast.BinOp(left, ast.Div(), right):
            return [*(_list_operands(left) if _is_division(left) else [left]), right]
        case ast.BinOp(root, ast.Add(), ast.Constant(str(text))) if text.startswith("/"):
            return [root, ast.Constant(text)]
        case ast.JoinedStr([ast.FormattedValue(root), ast.Constant(str(text))]) if text.startswith("/"):
            return [root, ast.Constant(text)]
        case ast.Call(ast.Attribute(root, "joinpath" | "with_name"), arguments):
            return [root, *arguments]
        case ast.Call(ast.Attribute(attr=name) | ast.Name(name), arguments) if name in ("join", "Path"):
            return arguments
    return []


def _read_component(constants: Mapping[str, str], node: ast.expr) -> str:
    match node:
        case ast.Name(name) | ast.Attribute(attr=name):
            return constants.get(name, "")
        case ast.Constant(str(text)):
            return text
        case ast.JoinedStr([ast.Constant(str(text)), *_]):
            return f"{text}*"
    return ""
