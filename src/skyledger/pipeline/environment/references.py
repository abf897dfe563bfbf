"""Extracts the names of modules and programs from source code."""

import ast
import os
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeGuard

from skyledger.pipeline.environment.libraries import OpaqueEnvironmentError
from skyledger.pipeline.imports import parse_imports, parse_nodes

_WORD = re.compile(r"[\w./+@~-]{1,255}")
_ASSIGNMENT = re.compile(r"""(\w+)=["']?(/[\w./+@-]+)""")
_IMPORT = r"(?:from +(\w[\w.]*) +import +\(?\s*(\w*)|import +(\w[\w., ]*))"
_IMPORT_LINE = re.compile(rf"\n[ \t]*{_IMPORT}")
_INLINE_IMPORT = re.compile(rf"\b{_IMPORT}")  # As in `python -c`.
_MODULE_OPTION = re.compile(r"""(?<!\S)-[a-zA-Z]*?m\s*["']?([A-Za-z_][\w.]*)""")
_COMMAND_START = r"(?:^|[;&|(]|\b(?:exec|then|do)\s)\s*"
_SOURCED_FILE = re.compile(rf"{_COMMAND_START}(?:source|\.)\s+([^;&|\n]+)", re.MULTILINE)
# These select software by rules that only running them would reveal.
_LAUNCHER = re.compile(
    rf"bin/activate|{_COMMAND_START}(?:\S*/)?"
    r"(?:apptainer|conda|docker|(?:micro)?mamba|module|pixi|podman|poetry|setup|shifter|singularity|spack|uvx?)\s",
    re.MULTILINE,
)
_EXECUTES_FILES = re.compile(
    r"subprocess|ctypes|runpy|from_file_location|\b(?:system|popen|exec(?:[lv]p?e?)?|posix_spawnp?)\("
)
_LITERAL_PROGRAM = re.compile(r"""subprocess\.\w+\(\s*[\[(]?\s*["']([\w./+-]+)""")
_COMPUTED_IMPORT = re.compile(
    r"""\b(?:import_module|__import__)\((?!\s*["'][\w.]+["']\s*[,)])|entry_points\("""
)
_NAMED_PACKAGE = re.compile(
    r"""\b(?:files|get_data|resources\.\w+|run_module)\(\s*["']([A-Za-z_][\w.]*)["']"""
)


@dataclass(slots=True)
class References:
    modules: set[str] = field(default_factory=set)
    required_modules: set[str] = field(default_factory=set)  # If one is not found, inspection has failed.
    words: set[str] = field(default_factory=set)  # Each may name a program, a file or a directory.
    sourced_words: set[str] = field(default_factory=set)  # Each may name a file that a shell executes.
    executes_files: bool = False  # The code may start a program, or load code by its path.
    computes_imports: bool = False
    changes_search_path: bool = False
    uses_own_path: bool = False


def list_words(text: str) -> set[str]:
    """Omit the names of shell variables, as in $DIRECTORY/program and ${PROGRAM:-default}."""
    return set(_WORD.findall(re.sub(r"\$\{?\w+(:?-)?", " ", text)))


def parse_shell_text(text: str) -> References:
    """`text` is a command line, or a script in any language but Python."""
    text = os.path.expandvars(re.sub(r"(?m)(?:^|\s)#(?!!).*", "", text))
    for name, value in _ASSIGNMENT.findall(text):
        text = value.join(re.split(rf"\${name}\b|\$\{{{name}\}}", text))
    _check_launchers(text)
    return References(
        modules={*_find_imports(_INLINE_IMPORT, text), *_MODULE_OPTION.findall(text)},
        required_modules=set(re.findall(rf"python[\d.]*\s+{_MODULE_OPTION.pattern}", text)),
        words=list_words(text),
        sourced_words=list_words(" ".join(_SOURCED_FILE.findall(text))),
        executes_files=True,
        computes_imports=bool(re.search(r"""python.*\s-m\s*\S*[${]""", text)),
        changes_search_path="PATH=" in text or bool(re.search(r"\bcd\s", text)),
    )


def parse_python_file(path: Path, package: str) -> References:
    source = path.read_bytes()
    nodes, text = parse_nodes(source), source.decode(errors="replace")
    imports = {name.removesuffix(".*") for name in parse_imports(path, package) if name}
    _check_launchers("".join(f"{program}\n" for program in _LITERAL_PROGRAM.findall(text)))
    docstrings = {node.value for node in nodes if isinstance(node, ast.Expr)}
    constants = [node.value for node in nodes if isinstance(node, ast.Constant) and node not in docstrings]
    # A string may name the environment variable that holds a path.
    strings = " ".join(f"{item} {os.getenv(item, '')}" for item in constants if _is_printable_text(item))
    return References(
        modules={
            *imports,
            *_MODULE_OPTION.findall(strings),
            *_NAMED_PACKAGE.findall(text),
        },
        required_modules=imports if "sys.path" in text else set(),
        words=list_words(strings if nodes else text),
        executes_files=bool(_EXECUTES_FILES.search(text)),
        computes_imports=bool(_COMPUTED_IMPORT.search(text)),
        changes_search_path="sys.path" in text or "addsitedir" in text,
        uses_own_path="__file__" in text,
    )


def parse_installed_file(path: str) -> References:
    """A regular expression takes a small fraction of the time of parsing a library as large as astropy."""
    text = "\n" + Path(path).read_text(errors="replace")
    return References(_find_imports(_IMPORT_LINE, text), set(_LITERAL_PROGRAM.findall(text)))


def _check_launchers(commands: str) -> None:
    if launcher := _LAUNCHER.search(commands):
        raise OpaqueEnvironmentError(f"the stage selects its software with {launcher[0].strip()!r}")


def _is_printable_text(value: object) -> TypeGuard[str]:
    return isinstance(value, str) and value.replace("\n", "").isprintable()


def _find_imports(pattern: re.Pattern[str], text: str) -> set[str]:
    modules: set[str] = set()
    for package, member, names in pattern.findall(text):
        modules.update(
            [f"{package}.{member}".rstrip(".")] if package else re.findall(r"(?:^|,) *([\w.]+)", names)
        )
    return modules
