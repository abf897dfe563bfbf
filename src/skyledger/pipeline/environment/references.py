"""Extracts the names of modules and programs from source code."""

import ast
import re
from dataclasses import dataclass, field
from pathlib import Path
from string import Template

from skyledger.pipeline.environment.variables import find_variable_names, select_substituted_variables
from skyledger.pipeline.generated_scripts import remove_comments
from skyledger.pipeline.imports import parse_imports, parse_nodes

MAX_WHOLLY_SCANNED_MODULES = 32
_WORD = re.compile(r"[\w./+@~-]{1,255}")
_SHELL_WORD = re.compile(r"[\w./+@~${}-]+")
_ASSIGNMENT = re.compile(r"""\b(\w+)=["']?(/[\w./+@-]+)""")
_IMPORT = r"(?:from +(\w[\w.]*) +import +\(?\s*(\w*)|import +(\w[\w., ]*))"
_IMPORT_LINE = re.compile(rf"\n[ \t]*{_IMPORT}")
_INLINE_IMPORT = re.compile(rf"\b{_IMPORT}")  # As in `python -c`.
_MODULE_OPTION = re.compile(r"""(?<!\S)-[a-zA-Z]*?m\s*["']?([A-Za-z_][\w.]*)""")
_COMMAND_START = r"(?:^|[;&|(]|\b(?:exec|then|do)\s)[^\S\n]*"
_SOURCED_FILE = re.compile(rf"{_COMMAND_START}(?:source|\.)\s+([^;&|\n]+)", re.MULTILINE)
# Launchers select software by rules that only running them would reveal.
_LAUNCHER = re.compile(
    rf"bin/activate|{_COMMAND_START}(?:[^\s;&|(]*/)?"
    r"(?:apptainer|conda|docker|(?:micro)?mamba|ml|module|pixi|podman|poetry|setup|shifter|singularity|spack"
    r"|uvx?)\s",
    re.MULTILINE,
)
_EXECUTES_FILES = re.compile(
    r"subprocess|ctypes|runpy|from_file_location"
    r"|\b(?:system|popen|dlopen|exec(?:[lv]p?e?)?|spawn[lv]p?e?|posix_spawnp?)\("
)
_LOADING_CALLS = (
    "subprocess",
    "os.system(",
    "popen(",
    "DLL(",
    "LoadLibrary(",
    "entry_points",
    "import_module(",
)
# The name is a whole string, or precedes a command's arguments.
_QUOTED_NAME = re.compile(r"""["']([\w./+-]+)(?:["':{]| [-{%"'])""")
_LITERAL_PROGRAM = re.compile(r"""subprocess\.\w+\(\s*[\[(]?\s*["']([\w./+-]+)""")
_ROW_PROGRAM = re.compile(r"""(?:subprocess\.\w+|os\.system)\(\s*[\[(]?\s*(?:f["']\{|str\()?\w+\.row\b""")
_LITERAL_MODULE = re.compile(r"""import_module\(\s*["']([\w.]+)""")
_SHORT_LIBRARY_NAME = re.compile(r"""_library\(\s*["'](?:lib)?([\w+-]+)""")  # As in `find_library`.
_COMPUTED_IMPORT = re.compile(
    r"""\b(?:import_module|__import__)\((?!\s*["'][\w.]+["']\s*[,)])|entry_points\("""
)


@dataclass(slots=True)
class References:
    modules: set[str] = field(default_factory=set)
    required_modules: set[str] = field(default_factory=set)  # If one is not found, inspection has failed.
    words: set[str] = field(default_factory=set)  # Each may name a program, a file or a directory.
    sourced_words: set[str] = field(default_factory=set)  # Each may name a file that a shell executes.
    message_words: set[str] = field(default_factory=set)  # The `words` that only error messages have.
    variable_names: set[str] = field(default_factory=set)
    is_code: bool = False  # Otherwise the source is a settings or data file.
    executes_files: bool = False  # The code may start a program, or load code by its path.
    computes_imports: bool = False
    changes_search_path: bool = False
    uses_own_path: bool = False
    ancestor_count: int = 0  # The code may ascend this many levels from its own directory.
    joined_paths: set[str] = field(default_factory=set)  # Each may follow a computed directory.
    name_patterns: set[str] = field(default_factory=set)  # Globs in the code's own directory.
    launcher: re.Match[str] | None = None


def list_words(text: str) -> set[str]:
    """Omit the names of shell variables, as in $DIRECTORY/program and ${PROGRAM:-default}."""
    return set(_WORD.findall(re.sub(r"\$\{?\w+(:?-)?", " ", text)))


def list_setting_words(text: str) -> set[str]:
    """Omit the comments and numbers of a settings file, and all of a binary file."""
    words = set() if "\0" in text else list_words(remove_comments(text))
    return {word for word in words if not word.lstrip("+-.")[:1].isdigit()}


def parse_shell_text(text: str) -> References:
    """`text` is a command line, or a script in any language but Python."""
    variable_names = find_variable_names(text := remove_comments(text))
    text = _substitute_variables(text)
    for name, value in _ASSIGNMENT.findall(text):
        text = value.join(re.split(rf"\${name}\b|\$\{{{name}\}}", text))
    return References(
        modules={*_find_imports(_INLINE_IMPORT, text), *_MODULE_OPTION.findall(text)},
        required_modules=set(re.findall(rf"python[\d.]*\s+{_MODULE_OPTION.pattern}", text)),
        words=list_words(text),
        sourced_words=list_words(" ".join(_SOURCED_FILE.findall(text))),
        variable_names=variable_names,
        executes_files=True,
        computes_imports=bool(re.search(r"""(?m)^(?>.*?python).*\s-m\s*\S*[${]""", text)),
        changes_search_path="PATH=" in text or bool(re.search(r"\bcd\s", text)),
        launcher=_LAUNCHER.search(text),
    )


def parse_python_file(path: Path, package: str) -> References:
    source = path.read_bytes()
    nodes, text = parse_nodes(source), source.decode(errors="replace")
    imports = {name.removesuffix(".*") for name in parse_imports(path, package) if name}
    variables = select_substituted_variables()
    docstrings = {node.value for node in nodes if isinstance(node, ast.Expr)}
    constants = [node.value for node in nodes if isinstance(node, ast.Constant) and node not in docstrings]
    # A string may name the environment variable that holds a path.
    strings = " ".join(f"{item} {variables.get(item, '')}" for item in constants if isinstance(item, str))
    programs = "".join(f"{program}\n" for program in _LITERAL_PROGRAM.findall(text))
    return References(
        modules={*imports, *_MODULE_OPTION.findall(strings)},
        required_modules=imports if "sys.path" in text else set(),
        words=list_words(strings if nodes else text) | _find_library_names(text),
        variable_names=find_variable_names(text),
        executes_files=bool(_EXECUTES_FILES.search(text)),
        computes_imports=bool(_COMPUTED_IMPORT.search(text)),
        changes_search_path="sys.path" in text or "addsitedir" in text,
        uses_own_path="__file__" in text,
        launcher=_LAUNCHER.search(programs) or _ROW_PROGRAM.search(text),
    )


def parse_library(paths: tuple[str, ...]) -> References:
    """Regular expressions take a small fraction of the time of parsing a library as large as astropy."""
    texts = ["\n" + Path(path).read_text(errors="replace") for path in paths]
    loaders = [text for text in texts if any(call in text for call in _LOADING_CALLS)]
    is_small = len(texts) <= MAX_WHOLLY_SCANNED_MODULES
    # All strings of a large library would name most programs of the operating system.
    text = "".join(texts if loaders and is_small else loaders)
    words = {*_QUOTED_NAME.findall(text), *_find_library_names(text)}
    named_modules = words if is_small and "import_module(" in text else _LITERAL_MODULE.findall(text)
    readers = [text for text in texts if "environ" in text or "getenv" in text or "expandvars" in text]
    return References(
        modules={*_find_imports(_IMPORT_LINE, "".join(texts)), *named_modules},
        words=words,
        variable_names=find_variable_names("".join(readers)),
    )


def _substitute_variables(text: str) -> str:
    variables, path_variables = (select_substituted_variables(is_in_path=item) for item in (False, True))
    return _SHELL_WORD.sub(
        lambda word: Template(word[0]).safe_substitute(path_variables if "/" in word[0] else variables), text
    )


def _find_library_names(text: str) -> set[str]:
    return {f"lib{name}.so" for name in _SHORT_LIBRARY_NAME.findall(text)}


def _find_imports(pattern: re.Pattern[str], text: str) -> set[str]:
    modules: set[str] = set()
    for package, member, names in pattern.findall(text):
        modules.update(
            [f"{package}.{member}".rstrip(".")] if package else re.findall(r"(?:^|,) *([\w.]+)", names)
        )
    return modules
