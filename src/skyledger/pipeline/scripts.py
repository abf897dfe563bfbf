"""Finds the scripts of the pipeline's directory that covered code can load by a path or a computed name.

These rules are part of code digest version 4, so a change to them needs another version.
"""

import ast
import glob
import os
import re
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import cache, partial
from itertools import islice
from pathlib import Path

from skyledger.pipeline import imports
from skyledger.pipeline.generated_scripts import is_shell_script, mask_generated_paths, remove_comments
from skyledger.system.errors import InputError

MAX_SCRIPT_BYTES = 1 << 20
_SCRIPT_SUFFIXES = (".py", ".sh", ".bash", ".zsh", ".ksh", ".csh", ".tcsh", ".pl", ".R", ".jl", ".awk")
MAX_SETTINGS_LENGTH = 32 << 10
_SCRIPT_SUFFIX = re.compile(rf"\.(?:{'|'.join(suffix[1:] for suffix in _SCRIPT_SUFFIXES)})\b")
_INSTALLATION_MARKERS = ("pyvenv.cfg", "conda-meta")
_WORD = re.compile(r"[\w./+@*-]{1,255}")
_LETTER = re.compile(r"[^\W\deE]")  # A number may have an exponent.
_EXPANSION = re.compile(r"\$\([^()]*\)|`[^`]*`|\$\{(?!\w+\})[^{}]*\}")  # The innermost, if they are nested.
_DEFAULT_VALUE = re.compile(r"\$\{\w+:?[-=]((?:[^{}]|\{\w+\})*)\}")
_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\d|\w+)")
_ASSIGNMENT = re.compile(r"\b(\w+)=([^\s;&|]+)|\bfor\s+(\w+)\s+in\s+([^;\n]+)")
_SOURCED_FILE = re.compile(
    r"(?:^|[;&|(){]|\b(?:if|then|else|do)\s)[^\S\n]*(?:source|\.)\s+([^\s;&|)]+)", re.MULTILINE
)
_MAIN_MODULE = re.compile(
    r"\s-[bBdEIOPqsSuv]*m\s*(\w[\w.*]*)|python.{0,4096}\s-[bBdEIOPqsSuv]*m\s*(\*[\w.*]*)"
)
_PYTHON_PROGRAM = re.compile(r"(?:.*/)?python[\d.]*")
_IMPORTED_MODULE = re.compile(r"\b(?:import|from)\s+([\w.]+)")
# A pattern such as `*_*`, from the text of a message, would match unrelated scripts.
_SCRIPT_WORD = re.compile(r"[^*]+|.*\.[A-Za-z]+|(?=.*/).*[A-Za-z].*")
_CHANGES_SEARCH_PATH = re.compile(r"sys\.path|addsitedir|PYTHONPATH|\b(?:cd|pushd)\s")
_PLACEHOLDER_END = re.compile(r"[]})>%](?=/)")  # The path in `{root}/flat.sh` is not absolute.
MAX_VARIABLE_DEPTH = 3
MAX_SCANNED_ENTRY_COUNT = 1000


def is_pipeline_script(path: Path, directory: Path) -> bool:
    """Return whether `path` is interpreted code of the pipeline. Sites compile their own binaries."""
    return path.suffix in ("", *_SCRIPT_SUFFIXES) and _is_pipeline_file(path, directory) and is_script(path)


def is_script(path: Path) -> bool:
    return path.suffix in _SCRIPT_SUFFIXES if path.suffix else imports.read_source(path, 2) == b"#!"


def _is_pipeline_file(path: Path, directory: Path) -> bool:
    """Hidden files and installed libraries vary by machine."""
    if not path.is_relative_to(directory) or not path.is_file():
        return False
    name = path.relative_to(directory)
    return not (
        any(part.startswith(".") for part in name.parts)
        or any(is_installation(directory / item) for item in name.parents[:-1])
    )


def is_installation(directory: Path) -> bool:
    return directory.name in imports.LIBRARY_DIRECTORIES or any(
        os.path.exists(directory / marker) for marker in _INSTALLATION_MARKERS
    )


class ScriptFinder:
    """A *word* is a glob pattern, with `*` for each part that is known only when a job runs."""

    def __init__(self, directory: Path, function_modules: set[Path], *, is_relocated: bool = False) -> None:
        """The imports of `function_modules` are also checked while a job runs, so fewer are assumed.

        With `is_relocated`, the start of any absolute path may be a site's copy of `directory`.
        """
        self._function_modules, self._is_relocated = function_modules, is_relocated
        self.paths: set[Path] = set()
        self._directory, self._real_directory = directory, os.path.realpath(directory)
        self._module_patterns: set[str] = set()
        self.named_directories = {directory}  # Those to which code may append a name from data.
        self._module_roots: set[Path] = set()  # The directories that code may add to Python's search path.

    def add_file(self, path: Path) -> None:
        if path in self.paths:
            return
        self.paths.add(path)
        text = imports.read_source(path, MAX_SCRIPT_BYTES).decode(errors="replace")
        if not imports.is_python_script(path):
            self.add_shell_text(
                mask_generated_paths(text) if is_shell_script(path, text) else text, path.parent
            )
            return
        strings = _list_python_strings(path)
        words = {word for string in strings for word in _WORD.findall(string)}
        directories = self._add_words(words, set(), path.parent, text)
        if "sys.executable" in text or any(map(_PYTHON_PROGRAM.fullmatch, words)):
            self._add_main_files(words, path.parent)
        if main_modules := {name for string in strings for name in _list_main_modules(string)}:
            # A subprocess may have any named directory as its working directory.
            self._add_modules(main_modules, self._list_directories(words, path.parent))
        is_function = path in self._function_modules
        root, package = self._locate_package(path)
        patterns = set(imports.parse_computed_imports(path, package)) - ({"*"} if is_function else set())
        names = set(imports.parse_imports(path, package))
        if is_function:  # Its directory is last in `sys.path`, and its other imports are covered as modules.
            names = {name for name in names if name.partition(".")[0] not in imports.LIBRARY_NAMES}
        self._add_modules(patterns if is_function else patterns | names, {root, path.parent})
        self._extend_search_path(patterns | names, directories)

    def add_shell_text(self, text: str, parent: Path) -> None:
        """`text` is a command line, or a script of the directory `parent` in any language but Python."""
        text = re.sub("""["']""", "", remove_comments(text))
        text += "\n" + _DEFAULT_VALUE.sub(r"\1", text)
        while _EXPANSION.search(text):  # A substituted command may run a script too.
            commands = [
                item.removeprefix("$(").strip(")`")
                for item in _EXPANSION.findall(text)
                if not item.startswith("${")
            ]
            text = "\n".join([_EXPANSION.sub("*", text), *commands])
        sourced_words = {_VARIABLE.sub("*", word) for word in _list_sourced_words(text)}
        text = _VARIABLE.sub("*", text)
        directories = self._add_words(words := set(_WORD.findall(text)), sourced_words, parent, text)
        self._add_main_files(words, parent)
        self._extend_search_path(_list_main_modules(text).union(_IMPORTED_MODULE.findall(text)), directories)

    def add_data(self, texts: Iterable[str], paths: Iterable[Path]) -> None:
        """Add the scripts that `texts` or the settings files `paths` name. Call it after adding the code."""
        unread = {path: _read_settings(path) for path in paths}
        words = set[str]().union(*map(list_data_words, texts))
        can_contain_script = cache(_can_contain_script)  # Each word is matched in each named directory.
        self.named_directories.update(filter(can_contain_script, {path.parent for path in unread}))
        searched: set[Path] = set()
        while self.named_directories != searched:  # An added script may name further directories.
            searched = set(self.named_directories)
            entries = [path for directory in searched for path in _list_entries(directory)]
            markers = {path.name + "/" * path.is_dir() for path in entries if not path.suffix}
            for path in [path for path, text in unread.items() if _can_name_script(text, markers)]:
                words |= list_data_words(remove_comments(unread.pop(path)))
            names = {path.name for path in entries}
            candidates = {  # A table has too many words for a call of `glob` each.
                word
                for word in map(self._remove_directory, words)
                if "*" in word or _SCRIPT_SUFFIX.search(word) or word.lstrip("./").partition("/")[0] in names
            }
            self.named_directories |= self._list_directories(candidates, self._directory, can_contain_script)
            for word in candidates:
                for path in match_data_word(word, searched):
                    if is_pipeline_script(path, self._directory):
                        self.add_file(path)

    def _remove_directory(self, word: str) -> str:
        word = remove_directory(word, [self._real_directory])
        if self._is_relocated and word.startswith("/") and Path(word).suffix in ("", *_SCRIPT_SUFFIXES):
            names = (str(Path(word).relative_to(parent)) for parent in reversed(Path(word).parents))
            return next((name for name in names if any(_match_word(name, [self._directory]))), word)
        return word

    def _add_words(self, words: set[str], sourced_words: set[str], parent: Path, text: str) -> set[Path]:
        """Return the directories that `text` may add to Python's search path."""
        directories = self._list_directories(words, parent)
        self.named_directories |= directories
        for word in sourced_words.union(filter(_SCRIPT_WORD.fullmatch, words)):
            is_named = bool(word.rpartition("/")[2].strip("*"))
            is_any_script = word in sourced_words and "/" in word and not word.strip("*/.")  # `. $HERE/$1`
            is_code = _is_pipeline_file if is_named and word in sourced_words else is_pipeline_script
            for path in _match_word("*.*sh" if is_any_script else self._remove_directory(word), directories):
                if is_code(path, self._directory):
                    self.add_file(path)
        return directories if _CHANGES_SEARCH_PATH.search(text) else set()

    def _add_main_files(self, words: set[str], parent: Path) -> None:
        """`python DIRECTORY` runs the directory's `__main__.py`."""
        for directory in self._list_directories(words, parent) - {parent, *parent.parents}:
            if _is_pipeline_file(path := directory / "__main__.py", self._directory):
                self.add_file(path)

    def _list_directories(
        self, words: set[str], parent: Path, is_relevant: Callable[[Path], bool] = lambda _: True
    ) -> set[Path]:
        """A path may be joined from several words, and may start at any ancestor of its script."""
        names = [word for word in words if "*" not in word.lstrip("*/.")]
        directories: set[Path] = set()
        found = {path for path in (parent, *parent.parents) if path.is_relative_to(self._directory)}
        while found:
            directories |= found
            targets = set(map(Path.resolve, directories))  # Links may form a cycle.
            matches = (path for name in names for path in _match_word(name, found))
            found = {
                path
                for path in matches
                if path.is_dir() and path.resolve() not in targets and is_relevant(path)
            }
        return directories

    def _locate_package(self, path: Path) -> tuple[Path, str]:
        root = path.parent
        while root != self._directory and (root / "__init__.py").is_file():
            root = root.parent
        return root, ".".join(path.parent.relative_to(root).parts)

    def _extend_search_path(self, patterns: set[str], roots: set[Path]) -> None:
        """One file may change the search path for the imports of another."""
        new_patterns, new_roots = patterns - self._module_patterns, roots - self._module_roots
        self._module_patterns |= patterns
        self._module_roots |= roots
        self._add_modules(new_patterns, set(self._module_roots))
        self._add_modules(set(self._module_patterns), new_roots)

    def _add_modules(self, patterns: set[str], roots: set[Path]) -> None:
        for root in roots:
            names = {name for pattern in patterns for name in imports.match_modules(pattern, root)}
            names |= {name[: dot.start()] for name in names for dot in re.finditer(r"\.", name)}
            for path in map(partial(imports.find_module_file, root=root), filter(None, names)):
                if path and _is_pipeline_file(path, self._directory):
                    self.add_file(path)


def remove_directory(word: str, real_directories: Collection[str]) -> str:
    """Make an absolute path under one of `real_directories` relative, also through a link to it."""
    if word.startswith("/") and Path(word).suffix in ("", *_SCRIPT_SUFFIXES):
        for parent in Path(word).parents:
            if os.path.realpath(parent) in real_directories:
                return str(Path(word).relative_to(parent))
    return word


def _can_contain_script(directory: Path) -> bool:
    """A tree with too many entries to scan, or with an unreadable file, counts as containing one."""
    entries = (
        Path(parent, name)
        for parent, directory_names, file_names in os.walk(directory, followlinks=True)
        for name in directory_names + file_names
    )
    paths = list(islice(entries, MAX_SCANNED_ENTRY_COUNT))
    try:
        return len(paths) == MAX_SCANNED_ENTRY_COUNT or any(map(is_script, filter(os.path.isfile, paths)))
    except InputError:
        return True


def _match_word(word: str, directories: Collection[Path]) -> Iterator[Path]:
    """Leading components without a name stand for one of `directories`, or all but the first for children."""
    parts = re.sub(r"\*+", "*", word).split("/")
    if (start := next((index for index, part in enumerate(parts) if part.strip("*.")), None)) is None:
        return
    for index in range(min(start, 1), start + 1):
        if parts[index] and ".." not in parts[index:]:
            for directory in directories:
                yield from map(directory.joinpath, glob.glob("/".join(parts[index:]), root_dir=directory))


def match_data_word(word: str, directories: Collection[Path]) -> list[Path]:
    """Return the paths that a word of a parameter, a settings file or a row can name under `directories`.

    Code may replace the start of a path, as in `@ROOT@/flat.sh`, so the longest end that exists counts.
    An absolute path is not shortened: apply `remove_directory` first.
    """
    parts, suffix = word.split("/"), Path(word).suffix
    if suffix not in ("", *_SCRIPT_SUFFIXES) and "*" not in suffix:
        return []
    for index in range(len(parts) if suffix in _SCRIPT_SUFFIXES and parts[0] else 1):
        pattern = "/".join(parts[index:])
        if "*" in pattern and not (_SCRIPT_WORD.fullmatch(pattern) and _has_literal_stem(pattern)):
            break
        if paths := list(_match_word(pattern, directories)):
            return paths
    return []


def _has_literal_stem(pattern: str) -> bool:
    """`*.py` would match unrelated scripts, unlike `flat*.py` or `steps/*.py`."""
    return bool(_SCRIPT_SUFFIX.sub("", pattern).strip("*/._-"))


def _list_entries(directory: Path) -> Iterator[Path]:
    return map(directory.joinpath, glob.glob("*", root_dir=directory))


def _read_settings(path: Path) -> str:
    """Return "" for a binary file."""
    if b"\0" in imports.read_source(path, 512):
        return ""
    return imports.read_source(path, MAX_SCRIPT_BYTES).decode(errors="replace")


def _can_name_script(text: str, markers: set[str]) -> bool:
    """Splitting large tables into words would slow every load. `markers` start names without a suffix."""
    return (
        len(text) <= MAX_SETTINGS_LENGTH
        or bool(_SCRIPT_SUFFIX.search(text))
        or any(marker in text for marker in markers)
    )


def list_data_words(text: str) -> set[str]:
    text = _PLACEHOLDER_END.sub(" *", _VARIABLE.sub("*", text))
    return set(filter(_LETTER.search, set(_WORD.findall(text))))


def _list_main_modules(command: str) -> set[str]:
    """`python -m NAME` runs `NAME.__main__` if `NAME` is a package."""
    return {
        "".join(groups) + suffix for groups in _MAIN_MODULE.findall(command) for suffix in ("", ".__main__")
    }


def _list_python_strings(path: Path) -> set[str]:
    """Return the pattern of each expression, and a command line for each argument list and `run_module`."""
    patterns = imports.build_patterns(nodes := imports.parse_nodes(imports.read_source(path)))
    docstrings = {node.value for node in nodes if isinstance(node, ast.Expr)}
    strings = {patterns[node] for node in nodes if node not in docstrings}
    for node in nodes:
        match node:
            case ast.List(elts=items) | ast.Tuple(elts=items):
                strings.add("".join(f" {patterns[item]}" for item in items))
            case ast.Call(func=ast.Name(id="run_module") | ast.Attribute(attr="run_module"), args=[name, *_]):
                strings.add(f" -m {patterns[name]}")
    return strings


def _list_sourced_words(text: str) -> set[str]:
    """Return the arguments of `source` and `.`, also with each value of their variables."""
    values: dict[str, set[str]] = {}
    for name, value, loop_name, loop_values in _ASSIGNMENT.findall(text):
        values.setdefault(name or loop_name, set()).update((value or loop_values).split())
    words = set(_SOURCED_FILE.findall(text))
    for _ in range(MAX_VARIABLE_DEPTH):
        words |= {
            word[: match.start()] + value + word[match.end() :]
            for word in words
            for match in _VARIABLE.finditer(word)
            for value in values.get(match[1] or match[2], ())
        }
    return words
