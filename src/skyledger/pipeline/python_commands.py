"""Translates the calls by which Python code runs a script into shell commands, for `shell_commands.py`.

The analysis ignores control flow and scopes. These rules are part of code digest version 4.
"""

import ast
import re
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from itertools import chain, islice, product

from skyledger.pipeline.imports import parse_nodes
from skyledger.pipeline.shell_commands import (
    MAX_EXPANSION_COUNT,
    MAX_NESTING_DEPTH,
    MAX_STEP_COUNT,
    READ_VALUE,
)

_READER = re.compile(
    r"open|(?:safe_)?load\w*|read\w*|get(?:header|val|data|output)|genfromtxt|check_output|execute"
    r"|[ir]?glob|iterdir|listdir|scandir|walk|stdin|stdout|ConfigParser"
)
_PROCESS_CALL = re.compile(
    r"(?:subprocess\.|sp\.)?(?:run|call|check_call|check_output|Popen|getoutput|getstatusoutput)"
    r"|(?:os\.)?(?:system|popen|execvp?e?)"
)
_STARTS_PROCESS = re.compile(rb"subprocess|system\(|popen\(")
_PATH_ARGUMENTS = {"run_path": 0, "run_module": 0, "spec_from_file_location": 1, "SourceFileLoader": 1}
_CONVERSIONS = ("str", "Path", "fspath", "abspath", "realpath", "split", "list", "open", "compile")
_METHODS = ("resolve", "absolute", "as_posix", "strip", "split", "read", "read_text", "read_bytes")
_UNKNOWN_VALUE = "${0UNKNOWN}"


def list_commands(nodes: list[ast.AST]) -> Iterator[str]:
    """`nodes` are those of all the stage's Python files, since one may pass a name to another."""
    translator = _Translator(nodes)
    for node in nodes:
        if isinstance(node, ast.Call) and (
            arguments := [*node.args, *(item.value for item in node.keywords)]
        ):
            name = _get_name(node.func)
            if name == "exec" and isinstance(node.func, ast.Name):
                yield from (f"python {text}" for text in translator.translate_node(arguments[0]))
            elif _PATH_ARGUMENTS.get(name, len(arguments)) < len(arguments):
                texts = translator.translate_node(arguments[_PATH_ARGUMENTS[name]])
                yield from (f"python {text}" for text in texts)
            elif _is_process_call(node.func, translator.functions):
                has_program = name.startswith("exec") and len(arguments) > 1
                yield from translator.translate_node(arguments[has_program])


def list_function_commands(sources: list[bytes]) -> Iterator[str]:
    """An audit hook checks the names that a function reads itself, but not those that a subprocess reads."""
    if any(map(_STARTS_PROCESS.search, sources)):  # Parsing a large package takes seconds.
        nodes = [node for source in sources for node in parse_nodes(source)]
        yield from (text.replace(READ_VALUE, _UNKNOWN_VALUE) for text in list_commands(nodes))


def _is_process_call(function: ast.expr, own_names: Container[str]) -> bool:
    match function:
        case ast.Name(id=name):
            return name not in own_names and bool(_PROCESS_CALL.fullmatch(name))
        case ast.Attribute(value=ast.Name(id=module), attr=name):
            return bool(_PROCESS_CALL.fullmatch(f"{module}.{name}"))
    return False


def _get_name(node: ast.AST) -> str:
    return node.id if isinstance(node, ast.Name) else node.attr if isinstance(node, ast.Attribute) else ""


class _Translator:
    def __init__(self, nodes: list[ast.AST]) -> None:
        self.functions = {node.name: node for node in nodes if isinstance(node, ast.FunctionDef)}
        self._values: defaultdict[str, list[ast.expr]] = defaultdict(list)  # By variable or function.
        for node in nodes:
            self._record_values(node)
        self._step_count = 0
        self._read_names: set[str] = set()
        names_by_variable = {
            name: {_get_name(node) for value in values for node in ast.walk(value)}
            for name, values in self._values.items()
        }
        while new_names := {
            name
            for name, names in names_by_variable.items()
            if name not in self._read_names and self._has_read_name(names)
        }:
            self._read_names |= new_names

    def _has_read_name(self, names: Iterable[str]) -> bool:
        return any(name in self._read_names or _READER.fullmatch(name) for name in names)

    def _record_values(self, node: ast.AST) -> None:
        match node:
            case ast.Assign(targets=targets, value=value):
                for target in targets:
                    self._bind_target(target, value)
            case (
                ast.AnnAssign(target=target, value=ast.expr() as value)
                | ast.NamedExpr(target=target, value=value)
                | ast.withitem(optional_vars=ast.expr() as target, context_expr=value)
            ):
                self._bind_target(target, value)
            case ast.For(target=target, iter=value) | ast.comprehension(target=target, iter=value):
                elements = value.elts if isinstance(value, ast.List | ast.Tuple) else [_build_element(value)]
                for element in elements:
                    self._bind_target(target, element)
            case ast.FunctionDef(name=name):
                results = (item.value for item in ast.walk(node) if isinstance(item, ast.Return | ast.Yield))
                self._values[name] += filter(None, results)
            case ast.Call(func=function, args=arguments) if _get_name(function) in self.functions:
                parameters = self.functions[_get_name(function)].args
                names = [item.arg for item in parameters.posonlyargs + parameters.args if item.arg != "self"]
                keywords = ((item.arg or "", item.value) for item in node.keywords)
                for name, value in chain(zip(names, arguments, strict=False), keywords):
                    self._values[name].append(value)
                if parameters.vararg:
                    self._values[parameters.vararg.arg].append(ast.List(arguments[len(names) :]))

    def _bind_target(self, target: ast.expr, value: ast.expr) -> None:
        if name := _get_name(target):
            self._values[name].append(value)
        elif isinstance(target, ast.Tuple | ast.List):
            for item in target.elts:
                self._bind_target(item, _build_element(value))

    def translate_node(self, node: ast.expr, names: tuple[str, ...] = ()) -> list[str]:
        """Return the shell text of each value that `node` may have. `names` are its enclosing variables."""

        self._step_count = self._step_count + 1 if names else 0

        def join_nodes(nodes: Iterable[ast.expr], separator: str) -> list[str]:
            texts = product(*(self.translate_node(item, (*names, "")) for item in nodes))
            return list(map(separator.join, islice(texts, MAX_EXPANSION_COUNT)))

        match node if len(names) < 2 * MAX_NESTING_DEPTH and self._step_count < MAX_STEP_COUNT else None:
            case ast.Constant(value=str(text)):
                return [text]
            case ast.Attribute(attr="executable"):
                return ["python"]
            case ast.List(elts=items) | ast.Tuple(elts=items):
                # Later arguments name no script, and would multiply the values.
                texts = join_nodes(items[:MAX_NESTING_DEPTH], "\0")
                return [" {} ".format(" ".join(map(_quote_word, text.split("\0")))) for text in texts]
            case ast.JoinedStr(values=items):
                return join_nodes(items, "")
            case ast.BinOp(left=left, op=ast.Add() | ast.Div() as operator, right=right):
                return join_nodes([left, right], "/" * isinstance(operator, ast.Div))
            case ast.BinOp(left=ast.Constant(value=str(text)), op=ast.Mod(), right=value):
                items = value.elts if isinstance(value, ast.Tuple) else [value]
                return join_nodes(_interleave(re.split(r"%[\d.]*[a-z]", text), items), "")
            case ast.Call(func=ast.Attribute(value=ast.Constant(value=str(text)), attr="format"), args=items):
                items = (
                    [*items, *(item.value for item in node.keywords)] if isinstance(node, ast.Call) else []
                )
                return join_nodes(_interleave(re.split(r"\{[^{}]*\}", text), items), "")
            case ast.Call(func=ast.Attribute(value=ast.Attribute(attr="path"), attr="join"), args=items):
                return join_nodes(items, "/")
            case ast.Call(func=ast.Attribute(attr="join"), args=[value]):
                return join_nodes([value], "")
            case ast.Call(func=ast.Name(id="map"), args=[_, value]):
                return join_nodes([value], "")
            case ast.ListComp(generators=[ast.comprehension(iter=value)]):
                return join_nodes([value], "")
            case ast.FormattedValue(value=value) | ast.Starred(value=value):
                return join_nodes([value], "")
            case ast.Call(func=ast.Attribute(value=value, attr=name), args=[]) if name in _METHODS:
                texts = join_nodes([value], "")
                # A script with a literal name is covered, and its contents are searched in turn.
                is_data = name.startswith("read") and not all(text.endswith((".py", ".sh")) for text in texts)
                return [READ_VALUE] if is_data else texts
            case ast.Call(func=function, args=[value, *_]) if _get_name(function) in _CONVERSIONS:
                return join_nodes([value], "")
            case ast.Name(id=name) | ast.Attribute(attr=name) | ast.Call(func=ast.Name(id=name)) if (
                name not in names and self._values.get(name)
            ):
                values = (self.translate_node(value, (*names, name)) for value in self._values[name])
                return list(dict.fromkeys(islice(chain.from_iterable(values), MAX_EXPANSION_COUNT)))
            case ast.Name(id=name) if name in names:  # As in `command = command + options`.
                return [_UNKNOWN_VALUE]
        return [READ_VALUE if self._has_read_name(map(_get_name, ast.walk(node))) else _UNKNOWN_VALUE]


def _build_element(collection: ast.expr) -> ast.expr:
    return ast.Subscript(collection, ast.Constant(0))


def _interleave(texts: list[str], values: list[ast.expr]) -> Iterator[ast.expr]:
    for index, text in enumerate(texts):
        yield ast.Constant(text)
        yield from values[index : index + 1] if index < len(texts) - 1 else ()


def _quote_word(text: str) -> str:
    """A nested list, which starts with a space, already consists of quoted words."""
    return text if text.startswith(" ") else '"{}"'.format(re.sub("""["'\\\\]""", "", text))
