"""Follows a stage's references to programs and libraries, and theirs in turn.

Covering too much only makes a job run again, so any word that names a program counts as a use of it.
"""

import contextlib
import functools
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterable, Sequence
from itertools import product
from pathlib import Path

from skyledger.config.command import expand_placeholders, qualify_program
from skyledger.pipeline.environment import libraries, references
from skyledger.pipeline.environment.libraries import (
    Distribution,
    Interpreter,
    OpaqueEnvironmentError,
    SoftwareFile,
)
from skyledger.pipeline.environment.references import References
from skyledger.pipeline.imports import find_module_file
from skyledger.pipeline.versions import find_stage_files
from skyledger.specs.pipeline import PipelineSpec

_PYTHON_PROGRAM = re.compile(r"(python|pypy)[\d.]*")
_SHARED_LIBRARY = re.compile(r"=> (/.*) \(0x")  # In the output of ldd.
_CODE_SUFFIXES = (".py", ".sh", ".bash", ".csh", ".pl", ".R", ".jl", ".awk", ".jar", ".so")
_IGNORED_MODULES = sys.stdlib_module_names | {"skyledger", "__main__"}
_DEVELOPMENT_TOOLS = {
    "IPython",
    "mypy",
    "pytest",
    "setuptools",
    "sphinx",
}  # Libraries have plugins for these.
_UNUSED_SOURCE = re.compile(r"/(tests?|test_\w+|testing|conftest|distutils|_examples|_pyinstaller)(/|\.py)")
MAX_SCRIPT_BYTES = 1 << 20


class SoftwareFinder:
    def __init__(self, spec: PipelineSpec, stage_name: str, directory: Path | None) -> None:
        self.labels: set[str] = set()  # The versions of the interpreters.
        self.groups: dict[str, list[SoftwareFile]] = {}  # By the path of a program or library.
        self._stage = spec.stages[stage_name]
        self._parameters = spec.get_parameters(stage_name)
        self._parameter_words = references.list_words(repr(self._parameters))
        self._directory = directory
        # The fingerprint covers these, and `reuse_versions` may waive them.
        self._stage_paths, declared_paths = find_stage_files(spec, stage_name, directory)
        self._code_paths = set(map(os.path.realpath, [*self._stage_paths, *declared_paths]))
        self._processes = contextlib.ExitStack()
        self._interpreters: dict[str, Interpreter] = {}
        self._open_site_directory = functools.cache(libraries.SiteDirectory)
        self._sources: list[tuple[Path | None, References]] = []  # Each has the directory of its file.
        self._modules: set[str] = set()
        self._optional_modules: set[str] = set()  # A distribution or a computed name may import these.
        self._search_directories: set[Path] = set()  # For modules and programs, besides the default paths.
        self._located_names: set[str] = set()  # The top-level modules that have been found.
        self._binary_paths: list[str] = []
        self._visited: set[object] = set()

    def find_software(self) -> None:
        """Fill `labels` and `groups`. Raises `OpaqueEnvironmentError` and `OSError`."""
        with self._processes:
            self._add_entry_point()
            visited_count = -1
            while visited_count < (visited_count := len(self._visited)):
                self._follow_words()
                self._follow_modules()
        required_names = {
            name.partition(".")[0] for _, found in self._sources for name in found.required_modules
        }
        if missing_names := required_names - self._located_names - _IGNORED_MODULES:
            raise OpaqueEnvironmentError(f"the module {min(missing_names)} is not on a known path")
        if self._binary_paths and shutil.which("ldd"):
            listing = subprocess.run(["ldd", *self._binary_paths], capture_output=True, check=False).stdout
            for path in _SHARED_LIBRARY.findall(os.fsdecode(listing)):
                self.groups[path] = [SoftwareFile(os.path.basename(path), path)]

    def _mark_visited(self, *key: object) -> bool:
        """Return whether this is the first visit."""
        is_new = key not in self._visited
        self._visited.add(key)
        return is_new

    def _add_entry_point(self) -> None:
        words = self._parameter_words
        if any("/" in word and _PYTHON_PROGRAM.fullmatch(os.path.basename(word)) for word in words):
            # Inspecting it would run a program that `allowed_pipelines` has not allowed.
            raise OpaqueEnvironmentError("a parameter names a Python interpreter")
        self._sources.append((self._directory, References(words=words)))
        if self._stage.command is None:
            self._add_interpreter(sys.executable, list(map(os.path.abspath, sys.path)))
            self._modules.add(self._stage.module_name)
            return
        values = {"pipeline": self._directory, "python": sys.executable}
        values |= {f"parameters.{name}": value for name, value in self._parameters.items()}
        command = [
            expand_placeholders(argument, lambda name: values.get(name, "{}"))
            for argument in qualify_program(self._stage.command)
        ]
        found = references.parse_shell_text("\n".join(command))
        found.words.update(command, map(str, self._stage_paths))  # A path may contain any character.
        self._add_references(None, found)

    def _add_references(self, directory: Path | None, found: References) -> None:
        self._sources.append((directory, found))
        self._modules |= found.modules
        if found.changes_search_path:
            paths = filter(os.path.isdir, _list_paths(found.words | self._parameter_words, directory))
            # Under the root directory, a name such as `data` would be taken for a namespace package.
            self._search_directories |= {Path(os.path.normpath(path)) for path in paths} - {
                Path("/"),
                Path("//"),
            }

    def _add_interpreter(self, program: str, search_path: Sequence[str] = ()) -> None:
        if program not in self._interpreters:
            interpreter = self._interpreters[program] = Interpreter(program, search_path)
            self._processes.enter_context(interpreter.process)
            self.labels.add(f"python {interpreter.read_reply()}")

    def _follow_words(self) -> None:
        """One file may hold the name of a program that another file uses."""
        sources = list(self._sources)
        if not any(found.executes_files for _, found in sources):
            return
        for directory, found in sources:
            for path in filter(os.path.isfile, _list_paths(found.sourced_words, directory)):
                self._add_program(path)
            words = [word for word in found.words if self._mark_visited("word", word, directory)]
            for path in filter(_is_code_file, _list_paths(words, directory)):
                self._add_program(path)
            self._add_named_programs(word for word in found.words if "/" not in word)

    def _add_named_programs(self, names: Iterable[str]) -> None:
        for name in names:
            for directory in (None, *self._search_directories):
                if self._mark_visited("name", name, directory) and (
                    path := shutil.which(name, path=directory)
                ):
                    self._add_program(Path(path).absolute())
                    # A new file in an earlier directory of PATH would replace the program.
                    self.groups[name] = [SoftwareFile("", f"{item}/{name}") for item in os.get_exec_path()]

    def _add_program(self, path: Path) -> None:
        if not (self._mark_visited("program", path) and os.path.isfile(path)):  # Reading a pipe would block.
            return
        if _PYTHON_PROGRAM.fullmatch(path.name):  # Its bytes may contain the installation's path.
            self._add_interpreter(str(path))
            return
        with path.open("rb") as file:
            start = file.read(MAX_SCRIPT_BYTES)
        # An installer writes its interpreter's path into the first line of a script.
        python_line = re.match(rb"#!.*python[\d.]*", start)
        if os.path.realpath(path) not in self._code_paths:
            offset = python_line.end() if python_line else 0
            self.groups[str(path)] = [SoftwareFile(path.name, str(path), offset=offset)]
        if start.startswith(b"\x7fELF"):
            self._binary_paths.append(str(path))
        elif b"\0" not in start:
            directory = path.resolve().parent
            if python_line or path.suffix == ".py":
                self._search_directories.add(directory)
                self._add_source_file(path, "")
                start = python_line[0] if python_line else b""
            self._add_references(directory, references.parse_shell_text(start.decode(errors="replace")))

    def _follow_modules(self) -> None:
        interpreters, directories = list(self._interpreters.values()), list(self._search_directories)
        if any(found.computes_imports for _, found in self._sources):
            for interpreter in interpreters:
                self._optional_modules.update(interpreter.list_modules(directories))
        for name, is_optional in [*product(self._modules, [False]), *product(self._optional_modules, [True])]:
            top_name = name.partition(".")[0]
            if top_name in _IGNORED_MODULES or not all(map(str.isidentifier, name.split("."))):
                continue
            for interpreter in interpreters:
                if self._mark_visited("module", name, is_optional, interpreter, len(directories)):
                    for location in interpreter.locate_module(top_name, directories):
                        self._located_names.add(top_name)
                        self._add_module(name, location, is_optional=is_optional)

    def _add_module(self, module_name: str, location: Path, *, is_optional: bool) -> None:
        root, names = location.parent, [*module_name.split("."), "__main__"]
        candidates = (find_module_file(".".join(names[: index + 1]), root) for index in range(len(names)))
        paths = list(filter(None, candidates))
        own_paths = [path for path in paths if os.path.realpath(path) in self._code_paths]
        if (library := libraries.select_library(location, module_name)) is None:
            return
        name, is_own = os.path.relpath(library, root), bool(paths) and own_paths == paths and not is_optional
        owners = [] if is_own else self._open_site_directory(root).find_owners(name)
        for path in own_paths if owners or is_optional else paths:
            self._add_source_file(path, ".".join(path.parent.relative_to(root).parts))
        for distribution in owners:
            self._add_distribution(distribution, is_optional=is_optional)
        if (owners and is_optional) or not self._mark_visited("library", library, is_own, is_optional):
            return
        files = list(libraries.list_library_files(library, name))
        if owners:  # Only the files that were added after the installation are not yet covered.
            recorded = {file.path for owner in owners for file in self.groups[str(owner.record.parent)]}
            files = [file for file in files if file.path not in recorded]
        elif is_own:  # The package's other modules may belong to the other stage.
            files = [file for file in files if not file.path.endswith(".py")]
        for file in files:
            if os.path.realpath(file.path) not in self._code_paths:
                self.groups.setdefault(str(library), []).append(file)
        self._binary_paths += [file.path for file in files if file.path.endswith(".so")]
        self._add_optional_references(files)

    def _add_source_file(self, path: Path, package: str) -> None:
        if self._mark_visited("source", path):
            self._add_references(path.parent, found := references.parse_python_file(path, package))
            if found.uses_own_path and not package and os.path.realpath(path) not in self._code_paths:
                for data_path in filter(os.path.isfile, _list_paths(found.words, path.parent)):
                    if data_path.is_relative_to(path.parent):
                        self.groups[str(data_path)] = [SoftwareFile(data_path.name, str(data_path))]

    def _add_distribution(self, distribution: Distribution, *, is_optional: bool) -> None:
        """An optional dependency's own optional imports are not followed, since they reach every library."""
        key = str(distribution.record.parent)
        if (is_optional and key in self.groups) or not self._mark_visited("distribution", key, is_optional):
            return
        files = self.groups[key] = list(distribution.list_files(is_optional=is_optional))
        siblings = self._open_site_directory(distribution.record.parent.parent).distributions
        for name in siblings.keys() & distribution.list_requirements() - {"skyledger"}:
            self._add_distribution(siblings[name], is_optional=is_optional)
        if is_optional:
            return
        if not distribution.bundles_shared_libraries():
            self._binary_paths += [file.path for file in files if file.path.endswith(".so")]
        self._add_optional_references(files)

    def _add_optional_references(self, files: list[SoftwareFile]) -> None:
        ignored = _DEVELOPMENT_TOOLS | {file.name.removesuffix("/__init__.py") for file in files}
        for file in files:
            if _is_used_source(file):
                found = references.parse_installed_file(file.path)
                self._optional_modules |= {
                    name for name in found.modules if name.partition(".")[0] not in ignored
                }
                self._add_named_programs(found.words)


def _list_paths(words: Iterable[str], directory: Path | None) -> list[Path]:
    """A word that starts with a slash may follow an expression for its script's own `directory`."""
    paths = []
    for word in words:
        if word.startswith("/"):
            paths.append(Path(word))
        if directory:
            paths.append(directory / word.lstrip("/"))
    return [path for path in paths if not str(path).startswith(("/dev/", "/proc/", "/sys/"))]


def _is_used_source(file: SoftwareFile) -> bool:
    return file.path.endswith(".py") and not _UNUSED_SOURCE.search(file.name)


def _is_code_file(path: Path) -> bool:
    """Other files may be logs or outputs, which would change the digest in every campaign."""
    return os.path.isfile(path) and (path.suffix in _CODE_SUFFIXES or os.access(path, os.X_OK))
