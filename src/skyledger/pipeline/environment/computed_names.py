"""Derives glob patterns for the names that code computes beside itself, as in `ROOT / f"{band}.fits"`."""

import ast
import re
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path

_LOCATION = "\0"  # Stands for the code's directory, or one of its parents.
_ASSIGNMENT = re.compile(r"^[ \t]*(?:\w+\.)?(\w+)(?::[\w .]+)? *= *([^#\n]+)", re.MULTILINE)
_NAME_LITERAL = re.compile(r"""["'][^"']*\w[^"']*["']""")
_PLACEHOLDER = re.compile(r"\{[^{}]*\}|%(?:\(\w+\))?[\d.]*[sdf]")
_SHELL_WORD = re.compile(r"""(?:\$\([^()]*\)|[^\s;&|<>()=,])+""")
_SHELL_EXPANSION = re.compile(r"\$\([^()]*\)|\$\{[^{}]*\}|\$\w+")
_COMPUTED_PATH = re.compile(rf"{_LOCATION}/((?:\.\./)*[\w.+@-]*\*[\w*./+@-]*)")
_COMPUTED_FILE_NAME = re.compile(r"[\w*.+@-]*\*[\w*.+@-]*\.[A-Za-z]\w*")
_CAMPAIGN_TABLE = re.compile(rb"^\[pipeline[.\]]", re.MULTILINE)
# A usage message has `sys.argv[0]` too, but does not treat it as a path.
_OWN_PATH = re.compile(
    r"\b__spec__\.origin|\b(?:inspect\.)?get(?:abs|source)?file(?=\()|\bco_filename\b"
    r"|(?:(?<=Path\()|(?<=dirname\()|(?<=abspath\()|(?<=realpath\())(?:sys\.)?argv\[0\]"
)
_OWN_DIRECTORY = re.compile(r"\bsys\.path\[0\](?! *=[^=])")
_PARENT_STEP = re.compile(
    r"""\.parent\b|\bdirname\b|\bpardir\b|%/\*|\.parents\[(\d)|(?<=[/"'])\.\.(?![.\w]|/[\w$%{*])"""
)
# The end of `ROOT / name` or `join(ROOT, name)`. A constant may be ".." or empty.
_CHILD_PATH = re.compile(
    r"""(?:/|\bjoin\([\w.]+,) *(?:(?!.*pardir)[a-z][\w.]*|f?["'][\w{][^"'/]*["'])\)? *$"""
)
MAX_CAMPAIGN_BYTES = 1 << 20


def normalize_own_path(source: str) -> str:
    """Return `source` with `__file__` in place of the other expressions for a module's location."""
    return _OWN_DIRECTORY.sub("dirname(__file__)", _OWN_PATH.sub("__file__", source))


def count_ancestors(text: str, location_names: Collection[str]) -> int:
    """Return how many levels `text` ascends from its directory, also through `location_names`."""
    child_names = _find_child_names(text, location_names)
    levels = dict.fromkeys(location_names, 1) | dict.fromkeys(
        [*child_names, "__file__", "$0", "BASH_SOURCE"], 0
    )
    highest_level = 1
    for line in text.splitlines():
        assignment = _ASSIGNMENT.match(line)
        words = re.findall(r"\$0|\w+", assignment[2] if assignment else line.replace("${0", "$0"))
        if starts := [levels[word] for word in words if word in levels]:
            level = max(starts) + sum(int(index or 0) + 1 for index in _PARENT_STEP.findall(line))
            highest_level = max(level, highest_level)
            if assignment and assignment[1] in location_names:
                levels[assignment[1]] = max(level - (assignment[1] in child_names), 0)
    return highest_level - 1


def _find_child_names(text: str, location_names: Collection[str]) -> set[str]:
    """Return the `location_names` whose every value in `text` is a child path, as `ROOT / name` is."""
    child_names, other_names = set[str](), set[str]()
    for name, value in _ASSIGNMENT.findall(text):
        words = re.findall(r"\w+", value.replace("os.path.", ""))
        if name in location_names and any(word in location_names for word in words):
            (child_names if name not in words and _CHILD_PATH.search(value) else other_names).add(name)
    return child_names - other_names


def join_format_strings(nodes: Iterable[ast.AST]) -> str:
    """Return the left operands of `%` without their placeholders, so that "%s/flat" has no word `s/flat`."""
    operands = (node.left for node in nodes if isinstance(node, ast.BinOp) and isinstance(node.op, ast.Mod))
    return _PLACEHOLDER.sub(
        " ", " ".join(str(node.value) for node in operands if isinstance(node, ast.Constant))
    )


def read_location_names(paths: Iterable[Path]) -> set[str]:
    """Return the variables of the modules at `paths` that may hold their directory, or a parent of it."""
    assignments = [
        (name, set(re.findall(r"\w+", value)))
        for path in paths
        for name, value in _ASSIGNMENT.findall(normalize_own_path(path.read_text(errors="replace")))
        if not _NAME_LITERAL.search(value)  # Such a value is a path in the directory.
    ]
    names = {"__file__"}
    while new_names := {name for name, words in assignments if words & names} - names:
        names |= new_names
    return names


def list_python_patterns(
    nodes: Collection[ast.AST], constants: Mapping[str, str], location_names: Collection[str]
) -> set[str]:
    if not any(_get_name(node) in location_names for node in nodes):
        return set()
    values = {name: value for name, value in constants.items() if name.isupper()}  # Others may be shadowed.
    values |= dict.fromkeys(location_names, _LOCATION)
    expressions = (node for node in nodes if isinstance(node, ast.BinOp | ast.Call | ast.JoinedStr))
    return _select_patterns(_build_template(node, values) for node in expressions)


def list_shell_patterns(text: str, root_pattern: str) -> set[str]:
    """`root_pattern` is a regular expression for the script's directory."""
    words = _SHELL_WORD.findall(re.sub("""["']""", "", re.sub(rf'(?:{root_pattern})"?(?=/)', " \0", text)))
    return _select_patterns(_SHELL_EXPANSION.sub("*", word) for word in words)


def is_campaign_file(path: Path) -> bool:
    """Each successor adds or edits one, and no job reads it."""
    if path.suffix != ".toml":
        return False
    with path.open("rb") as file:
        return bool(_CAMPAIGN_TABLE.search(file.read(MAX_CAMPAIGN_BYTES)))


def _select_patterns(templates: Iterable[str]) -> set[str]:
    """A name without any literal text may be any file name that the same code formats."""
    templates = {template[:1] + template[1:].replace(_LOCATION, "*") for template in templates}
    paths = {match[1].rstrip("/") for match in map(_COMPUTED_PATH.fullmatch, templates) if match}
    patterns = {path for path in paths if re.search("[A-Za-z]", path)}
    if "*" in paths:
        patterns.update(filter(_COMPUTED_FILE_NAME.fullmatch, templates))
    return {re.sub(r"\*+", "*", pattern) for pattern in patterns}


def _get_name(node: ast.AST) -> str | None:
    match node:
        case ast.Name(name) | ast.Attribute(attr=name):
            return name
    return None


def _build_template(node: ast.expr, values: Mapping[str, str]) -> str:
    """Return the path that `node` evaluates to, with an asterisk for each unknown part."""

    def join_parts(parts: Iterable[ast.expr], separator: str) -> str:
        return separator.join(_build_template(part, values) for part in parts)

    match node:
        case ast.Constant(str(text)):
            return _PLACEHOLDER.sub("*", text)
        case ast.JoinedStr(parts):
            return join_parts(parts, "")
        case ast.BinOp(left, ast.Div() | ast.Add() as operator, right):
            return join_parts([left, right], "/" if isinstance(operator, ast.Div) else "")
        case ast.Call(ast.Attribute(root, "joinpath" | "with_name" | "glob" | "rglob"), arguments):
            return join_parts([root, *arguments], "/")
        case ast.Call(ast.Attribute(root, "with_suffix"), [suffix]):
            return join_parts([root, suffix], "")
        case ast.BinOp(ast.Constant(str(text)), ast.Mod(), ast.Tuple([root, *_]) | root) | ast.Call(
            ast.Attribute(ast.Constant(str(text)), "format"), [root, *_]
        ) if text.startswith(("%s/", "{}/", "{0}/")):
            return join_parts([root, ast.Constant(text.partition("/")[2])], "/")
        case ast.Call(function, [_, *_] as arguments) if _get_name(function) in ("join", "Path"):
            return join_parts(arguments, "/")
        case ast.Call(function, [value]) if _get_name(function) in ("str", "dirname", "abspath", "realpath"):
            return _build_template(value, values)
        case (
            ast.FormattedValue(value)
            | ast.BinOp(value, ast.Mod())
            | ast.Attribute(value, "parent")
            | ast.Subscript(ast.Attribute(value, "parents"))
            | ast.Call(ast.Attribute(value, "format" | "resolve" | "absolute"))
        ):
            return _build_template(value, values)
        case ast.Subscript():
            return (
                "**"  # Unlike one asterisk, this is no formatted name. Parameters and rows count elsewhere.
            )
    return values.get(_get_name(node) or "", "*")
