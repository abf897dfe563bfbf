"""Extracts whole absolute paths from strings and shell words, which may contain any character."""

import ast
import os
import re
from collections.abc import Collection, Iterator

from skyledger.pipeline.environment.references import list_words
from skyledger.pipeline.generated_scripts import remove_comments

# Matches a path, with any expression that it continues, as in f"{root}/data" and root + "/data".
PATH = re.compile(r"""([\w})*]["']?(?<![\s(\[,=][rf]["'])|\+\s*f?["'])?(~?/[\w./+@~-]*)""")
_SHELL_PATH = re.compile(
    r"""(?:(?<![^\s=(<])|(?<=\s-[A-Za-z]))(?:"(/[^"\n]*)"|'(/[^'\n]*)'|(~?/[^\s;&|<>()"'`]*))"""
)
# A name that a job completes in a temporary directory, such as `/tmp/job$$`, is no input.
_TEMPORARY_NAME = re.compile(r"((/var)?/tmp|/dev/shm)?/[^/]*[{%*?$]")
# Nor is a file name that it completes with its process ID, or in a directory such as `logs`.
_JOB_FILE_NAME = re.compile(r"[^{%*?$]*(\$\$|/(logs?|te?mp)/[^/{%*?$]+[{%$])[^/]*")


def list_shell_paths(text: str) -> set[str]:
    """Return the words of `text` that start with a slash, with their wildcards and without their quotes."""
    paths = map("".join, _SHELL_PATH.findall(remove_comments(text)))
    return {path for path in paths if not (_TEMPORARY_NAME.match(path) or _JOB_FILE_NAME.fullmatch(path))}


def list_python_paths(nodes: Collection[ast.AST]) -> set[str]:
    """Return the paths in the strings' values, which escapes and line breaks hide in the source."""
    paths: set[str] = set()
    for text in _iterate_strings(nodes):
        paths |= list_shell_paths(text) | {path for prefix, path in PATH.findall(text) if not prefix}
    return paths


def list_message_words(nodes: Collection[ast.AST]) -> set[str]:
    """Return the words that occur only in the literal messages of `raise` statements."""
    messages: set[ast.AST] = set()
    for node in nodes:
        match node:
            case ast.Raise(ast.Call(args=[message])):
                messages.update(_list_parts(message) or [message])
    constants = [
        node for node in nodes if isinstance(node, ast.Constant) and isinstance(node.value, str | bytes)
    ]
    other_text = " ".join(str(node.value) for node in constants if node not in messages)
    words = list_words(" ".join(str(node.value) for node in constants if node in messages))
    return {word for word in words if word not in other_text}


def _iterate_strings(nodes: Collection[ast.AST]) -> Iterator[str]:
    """Yield each string or concatenation, except docstrings."""
    skipped_nodes: set[ast.AST] = set()
    for node in nodes:
        if isinstance(node, ast.Expr):
            skipped_nodes.add(node.value)
        skipped_nodes.update(_list_parts(node))
    for node in nodes:
        if node not in skipped_nodes and (isinstance(node, ast.Constant) or _list_parts(node)):
            yield _render_string(node)


def _list_parts(node: ast.AST) -> list[ast.expr]:
    match node:
        case ast.JoinedStr(parts):
            return parts
        case ast.BinOp(left, ast.Add(), right):
            return [left, right]
    return []


def _render_string(node: ast.AST) -> str:
    """Return the text of `node`, with `{}` for each computed part."""
    texts, pending_nodes = [], [node]
    while pending_nodes:
        if parts := _list_parts(node := pending_nodes.pop()):
            pending_nodes += reversed(parts)
        elif isinstance(node, ast.Constant) and isinstance(node.value, str | bytes):
            texts.append(os.fsdecode(node.value))
        else:
            texts.append("{}")
    return "".join(texts)
