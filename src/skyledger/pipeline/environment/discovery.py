"""Follows a stage's references to programs and libraries, and theirs in turn.

Covering too much only makes a job run again, so any word that names a program or module counts as a use.
"""

import contextlib
import functools
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Collection, Iterable
from itertools import filterfalse, product
from pathlib import Path

from skyledger.config.command import expand_placeholders, qualify_program
from skyledger.pipeline.environment import libraries, references
from skyledger.pipeline.environment.libraries import (
    Distribution,
    Interpreter,
    OpaqueEnvironmentError,
    SoftwareFile,
)
from skyledger.pipeline.environment.mounts import check_mounts, read_mount
from skyledger.pipeline.environment.programs import (
    ProgramIndex,
    is_code_file,
    is_data_file,
    is_executable_program,
    may_be_log,
)
from skyledger.pipeline.environment.references import References
from skyledger.pipeline.environment.searches import Lookups
from skyledger.pipeline.environment.selectable_scripts import list_selectable_scripts
from skyledger.pipeline.environment.unchecked_paths import build_unchecked_filter
from skyledger.pipeline.environment.variables import find_variable_names, omit_login_names
from skyledger.pipeline.imports import find_module_file, is_python_script
from skyledger.pipeline.scripts import is_pipeline_script
from skyledger.pipeline.versions import find_code_files, find_stage_files
from skyledger.specs.pipeline import PipelineSpec

_PYTHON_PROGRAM = re.compile(r"(python|pypy)[\d.]*")
_OTHER_INTERPRETERS = ("Rscript", "idl", "java", "julia", "matlab", "octave", "perl", "ruby")
_SYSTEM_DIRECTORIES = ("/usr/bin/", "/usr/sbin/", "/bin/", "/sbin/")
_PYTHON_LINE = re.compile(rb"#!.*python[\d.]*")  # An installer writes its own location into this line.
_SHARED_LIBRARY = re.compile(r"=> (/.*) \(0x")  # In the output of ldd.
_SHARED_LIBRARY_NAME = re.compile(r"(\S+) => ")  # It also matches one that is not found.
_IGNORED_MODULES = sys.stdlib_module_names | {"skyledger", "__main__", "__pycache__"}
# Libraries name these tools, or have plugins for them.
_DEVELOPMENT_TOOLS = {"IPython", "mypy", "pip", "py", "pytest", "setuptools", "sphinx"}
# These libraries run no program that affects a result, but their strings name some, such as `vim` and `ssh`.
_SELF_CONTAINED_LIBRARIES = {"astropy", "matplotlib", "numpy", "packaging", "pandas", "pyarrow", "scipy"}
_UNUSED_SOURCE = re.compile(r"/(tests?|test_\w+|testing|conftest|distutils|_examples|_pyinstaller)(/|\.py)")
MAX_SCRIPT_BYTES = 1 << 20
MAX_SETTINGS_BYTES = 1 << 16  # A larger file of the pipeline is data, and is not searched for names.


class SoftwareIndex:
    """Lets the stages of one measurement share their reads, since they mostly use the same libraries."""

    def __init__(self, processes: contextlib.ExitStack) -> None:
        self.open_interpreter = functools.cache(functools.partial(Interpreter, processes=processes))
        self.open_site_directory = functools.cache(libraries.SiteDirectory)
        self.list_distribution_files = functools.cache(Distribution.list_files)
        self.list_library_files = functools.cache(libraries.list_library_files)
        self.parse_library = functools.cache(references.parse_library)
        self.parse_python_file = functools.cache(references.parse_python_file)


class SoftwareFinder:
    def __init__(
        self, spec: PipelineSpec, stage_name: str, directory: Path | None, index: SoftwareIndex
    ) -> None:
        self.labels: set[str] = set()  # The versions of the interpreters.
        self.groups: dict[str, list[SoftwareFile]] = {}  # By the path of a program or library.
        # By directory, the files of each distribution's package whose additions `groups` would cover.
        self.installed_packages: dict[str, list[SoftwareFile]] = {}
        self.variable_names: set[str] = set()  # The covered software may read these environment variables.
        self.lookups = Lookups(working_directories={directory.absolute()} if directory else set())
        with contextlib.suppress(FileNotFoundError):
            self.lookups.working_directories.add(Path.cwd())
        self._stage = spec.stages[stage_name]
        is_unchecked = build_unchecked_filter(self._stage, directory)
        self.lookups.is_unchecked_log = lambda path: is_unchecked(path) and may_be_log(path)
        self._parameters = spec.get_parameters(stage_name)
        self._parameter_words = references.list_words(repr(self._parameters))
        self._directory = directory
        # The fingerprint covers these, and `reuse_versions` may waive them.
        self._stage_paths, declared_paths = find_stage_files(spec, stage_name, directory)
        self._code_paths = set(map(os.path.realpath, [*self._stage_paths, *declared_paths]))
        self._selectable_scripts = [
            *(path for path in declared_paths if directory and is_pipeline_script(path, directory)),
            *list_selectable_scripts(self._stage, directory),
        ]
        # The other stage's module must not enter the digest through a word such as `patch`.
        self._ignored_names = _DEVELOPMENT_TOOLS | {
            path.parent.name if path.stem == "__init__" else path.stem
            for path in find_code_files(spec, directory).values()
            if path.suffix == ".py"
        }
        self._programs = ProgramIndex()
        self.lookups.program_directories |= set(map(Path, self._programs.all_directories))
        self._library_words: set[str] = set()  # A library may run or load these names.
        self._index = index
        self._interpreters: dict[str, Interpreter] = {}
        self._sources: list[tuple[Path | None, References]] = []  # Each has the directory of its file.
        self._optional_sources: list[tuple[Path | None, References]] = []  # The stage may run none of these.
        self._modules: set[str] = set()
        self._optional_modules: set[str] = set()  # A distribution or a computed name may import these.
        self._search_directories: set[Path] = set()  # For modules and programs, besides the default paths.
        self._located_names: set[str] = set()  # The top-level modules that have been found.
        self._binary_paths: set[str] = set()
        self._visited: set[object] = set()
        self._checked_paths: set[Path] = set()  # Their mounts have responded.

    def find_software(self) -> None:
        """Fill `labels` and `groups`. Raises `OpaqueEnvironmentError` and `OSError`."""
        self._add_entry_point()
        self._add_selectable_scripts()
        visited_count = -1
        while visited_count < (visited_count := len(self._visited)):
            self._follow_words()
            self._follow_modules()
            if self._library_words:
                self._add_library_programs()
        required_names = {
            name.partition(".")[0] for _, found in self._sources for name in found.required_modules
        }
        if missing_names := required_names - self._located_names - _IGNORED_MODULES:
            raise OpaqueEnvironmentError(f"the module {min(missing_names)} is not on a known path")
        if self._binary_paths and shutil.which("ldd"):
            listing = subprocess.run(["ldd", *self._binary_paths], capture_output=True, check=False).stdout
            for path in _SHARED_LIBRARY.findall(os.fsdecode(listing)):
                self.groups[path] = [SoftwareFile(os.path.basename(path), path)]
            self.lookups.program_words.update(_SHARED_LIBRARY_NAME.findall(os.fsdecode(listing)))

    def list_paths(self) -> set[str]:
        """Return the files that `labels` and `groups` cover."""
        return {file.path for files in self.groups.values() for file in files if file.name} | set(
            self._interpreters
        )

    def _mark_visited(self, *key: object) -> bool:
        """Return whether this is the first visit."""
        is_new = key not in self._visited
        self._visited.add(key)
        return is_new

    def _list_paths(self, words: Iterable[str], directory: Path | None) -> list[Path]:
        """Raises `MountTimeoutError`, so that the caller does not block on one of the paths."""
        paths = _expand_words(words, directory)
        if new_paths := set(paths) - self._checked_paths:
            check_mounts(new_paths)
            self._checked_paths |= new_paths
        return paths

    def _add_entry_point(self) -> None:
        words = set(self._parameter_words)
        if any("/" in word and _PYTHON_PROGRAM.fullmatch(os.path.basename(word)) for word in words):
            # Inspecting it would run a program that `allowed_pipelines` has not allowed.
            raise OpaqueEnvironmentError("a parameter names a Python interpreter")
        for path in map(Path, self._code_paths):
            if not is_code_file(path) and path.stat().st_size <= MAX_SETTINGS_BYTES:
                words |= references.list_setting_words(text := path.read_text(errors="replace"))
                self.variable_names |= find_variable_names(text)
        self.variable_names |= find_variable_names(repr(self._parameters))
        self._sources.append((self._directory, References(words=words)))
        if self._stage.command is None:
            self._add_interpreter(sys.executable, tuple(map(os.path.abspath, sys.path)))
            self._modules.add(name := self._stage.module_name)
            if name.partition(".")[0] in _IGNORED_MODULES:  # `_follow_modules` would skip the stage's code.
                for path in self._stage_paths:
                    self._add_source_file(path, name)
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

    def _add_selectable_scripts(self) -> None:
        """Data may select these. Like a library's, their names are optional, since the stage may run none."""
        paths = list(self._selectable_scripts)
        own_names = {part for path in paths if path.suffix == ".py" for part in (path.stem, path.parent.name)}
        while paths:
            if not self._mark_visited("selectable script", path := paths.pop()):
                continue
            if is_python_script(path):
                found = self._index.parse_python_file(path, "")
            else:
                found = references.parse_shell_text(path.read_text(errors="replace"))
            paths += filter(_is_readable_script, self._list_paths(found.sourced_words, None))
            self._add_search_directories(None, found)
            modules = (name for name in found.modules if name.partition(".")[0] not in own_names)
            self._add_optional_modules(modules)
            self.variable_names |= omit_login_names(found.variable_names)
            if found.executes_files:
                self._optional_sources.append((None, found))
                self._library_words |= found.words
                programs = self._find_programs(found.words, None)
                if found.changes_search_path:  # As in `PATH=/opt/env/bin:$PATH python`.
                    names = filter(_PYTHON_PROGRAM.fullmatch, found.words)
                    candidates = product(self._list_paths(found.words, None), names)
                    programs += filter(is_code_file, (root / name for root, name in candidates))
                for program in programs:
                    if _PYTHON_PROGRAM.fullmatch(program.name):
                        self._add_interpreter(str(program))

    def _add_references(self, directory: Path | None, found: References) -> None:
        _refuse_launcher(found)
        self.variable_names |= found.variable_names
        self._sources.append((directory, found))
        self._modules |= found.modules
        self._add_search_directories(directory, found)

    def _add_search_directories(self, directory: Path | None, found: References) -> None:
        if found.changes_search_path:
            paths = filter(os.path.isdir, self._list_paths(found.words | self._parameter_words, directory))
            # Under the root directory, a name such as `data` would be taken for a namespace package.
            self._search_directories |= {
                Path(path) for path in map(os.path.normpath, paths) if path.strip("/")
            }

    def _add_interpreter(self, program: str, search_path: tuple[str, ...] = ()) -> None:
        if program not in self._interpreters:
            self._interpreters[program] = self._index.open_interpreter(program, search_path)
            self.labels.add(f"python {self._interpreters[program].version}")
            self.lookups.interpreter_directories.update(map(Path, self._interpreters[program].search_path))
            self.lookups.module_directories |= self.lookups.interpreter_directories

    def _follow_words(self) -> None:
        """One file may hold the name of a program that another file uses."""
        sources = list(self._sources)
        if not any(found.executes_files for _, found in sources):
            return
        for directory, found in sources:
            self.lookups.sourced_paths.update(paths := self._list_paths(found.sourced_words, directory))
            for path in filter(os.path.isfile, paths):
                self._add_program(path)
            key = directory, len(self._search_directories)
            words = [word for word in found.words if self._mark_visited("word", word, key)]
            paths = self._find_programs(words, directory)
            for item, word in product(self._search_directories, words):
                if "/" not in word and is_executable_program(item / word):
                    paths.append(item / word)
            for path in paths:
                self._add_program(path)
        for path in self._find_joined_paths(self._sources):
            if _PYTHON_PROGRAM.fullmatch(path.name) and str(path) not in self._interpreters:
                raise OpaqueEnvironmentError(f"the stage may run {path}, but does not name it")
            self._add_program(path)

    def _find_programs(self, words: Collection[str], directory: Path | None) -> list[Path]:
        self.lookups.program_words.update(words)
        self.lookups.program_paths.update(paths := self._list_paths(words, directory))
        return [*filter(self.lookups.is_named_program, paths), *self._programs.find_files(words)]

    def _find_joined_paths(self, sources: list[tuple[Path | None, References]]) -> list[Path]:
        """Return the programs whose directory is one word, and whose name is another."""
        names = {os.path.basename(word) for _, found in sources for word in found.words}
        roots = {path for directory, found in sources for path in self._list_paths(found.words, directory)}
        self.lookups.joined_names |= names
        self.lookups.joined_roots |= self._search_directories | {
            path for _, found in sources for path in _expand_words(found.words, None)
        }
        self.lookups.joined_roots.update(filter(os.path.isdir, roots - self.lookups.joined_roots))
        paths = read_mount(  # A client may have cached a directory's attributes, but not its entries.
            "a directory that the stage names",
            lambda: [path for root in roots for path in self._programs.find_programs_under(root, names)],
        )
        return list(filterfalse(self.lookups.is_unchecked_log, paths))

    def _add_library_programs(self) -> None:
        """Cover what a library may run, by its own or the stage's name, and what those scripts name."""
        words = self._library_words.union(*(found.words for _, found in self._sources))
        words -= _DEVELOPMENT_TOOLS | _IGNORED_MODULES
        joined_paths = self._find_joined_paths(self._sources + self._optional_sources)
        for path in self._find_programs(words, None) + joined_paths:
            if _PYTHON_PROGRAM.fullmatch(path.name) or not self._mark_visited("library program", path):
                continue
            start = self._add_program_file(path)
            if start.startswith(b"#!") and not str(path).startswith(_SYSTEM_DIRECTORIES):
                found = references.parse_shell_text(start.decode(errors="replace"))
                self._add_optional_modules(found.modules)
                if not _PYTHON_LINE.match(start):
                    _refuse_launcher(found)
                    self._library_words |= found.words

    def _add_program(self, path: Path) -> None:
        if not (self._mark_visited("program", path) and os.path.isfile(path)):  # Reading a pipe would block.
            return
        if _PYTHON_PROGRAM.fullmatch(path.name):  # A Python executable may contain its installation path.
            self._add_interpreter(str(path))
            return
        if path.name in _OTHER_INTERPRETERS:
            raise OpaqueEnvironmentError(f"the libraries of {path} cannot be inspected")
        if b"\0" in (start := self._add_program_file(path)):
            return
        directory, python_line = path.resolve().parent, _PYTHON_LINE.match(start)
        if python_line or path.suffix == ".py":
            self._search_directories.add(directory)
            self._add_source_file(path, "")
            start = python_line[0] if python_line else b""
        found = references.parse_shell_text(start.decode(errors="replace"))
        if str(path).startswith(_SYSTEM_DIRECTORIES):  # An ordinary word such as `rename` may have named it.
            found.launcher, found.variable_names = None, set()
            found.words = {word for word in found.words if os.path.basename(word) not in _OTHER_INTERPRETERS}
        self._add_references(directory, found)

    def _add_program_file(self, path: Path) -> bytes:
        """Return the start of the file."""
        with path.open("rb") as file:
            start = file.read(MAX_SCRIPT_BYTES)
        if os.path.realpath(path) not in self._code_paths:
            offset = python_line.end() if (python_line := _PYTHON_LINE.match(start)) else 0
            self.groups[str(path)] = [SoftwareFile(path.name, str(path), offset=offset)]
        if not str(path).startswith(_SYSTEM_DIRECTORIES):
            self.variable_names |= omit_login_names(find_variable_names(start.decode("ascii", "replace")))
        if start.startswith(b"\x7fELF"):
            self._binary_paths.add(str(path))
        return start

    def _follow_modules(self) -> None:
        interpreters, directories = list(self._interpreters.values()), list(self._search_directories)
        words = set[str]().union(*(found.words for _, found in self._sources))
        self._add_optional_modules(words)
        self._add_plugins(words)
        self.lookups.module_directories.update(directories)
        if any(found.computes_imports for _, found in self._sources):
            self.lookups.imports_any_module = True
            for interpreter in interpreters:
                self._optional_modules.update(interpreter.list_modules(directories))
        for name, is_optional in [*product(self._modules, [False]), *product(self._optional_modules, [True])]:
            top_name = name.partition(".")[0]
            if top_name in _IGNORED_MODULES or not all(map(str.isidentifier, name.split("."))):
                continue
            self.lookups.module_names.add(top_name)
            if not is_optional:
                self.lookups.imported_names.add(top_name)
            for interpreter in interpreters:
                if self._mark_visited("module", name, is_optional, interpreter, len(directories)):
                    for location in interpreter.locate_module(top_name, directories):
                        self._located_names.add(top_name)
                        self._add_module(name, location, is_optional=is_optional)

    def _add_module(self, module_name: str, location: Path, *, is_optional: bool) -> None:
        if is_optional and module_name == location.name and not any(location.glob("__init__.*")):
            return  # A word such as `data` names a directory that is not a package.
        root, names = location.parent, [*module_name.split("."), "__main__"]
        if len(names) > 2 and location.is_dir() and not any(location.glob("__init__.*")):
            self.lookups.module_directories.add(location)  # A namespace package.
            self.lookups.module_names.add(names[1])
        candidates = (find_module_file(".".join(names[: index + 1]), root) for index in range(len(names)))
        paths = list(filter(None, candidates))
        own_paths = [path for path in paths if os.path.realpath(path) in self._code_paths]
        if (library := libraries.select_library(location, module_name)) is None:
            return
        self.lookups.package_names.add(names[0])
        name, is_own = os.path.relpath(library, root), bool(paths) and own_paths == paths and not is_optional
        owners = [] if is_own else self._index.open_site_directory(root).find_owners(name)
        for path in own_paths if owners or is_optional else paths:
            self._add_source_file(path, ".".join(path.parent.relative_to(root).parts))
        for distribution in owners:
            self._add_distribution(distribution, is_optional=is_optional)
        if (owners and is_optional) or not self._mark_visited("library", library, is_own, is_optional):
            return
        files = self._index.list_library_files(library, name)
        if owners:  # Only the files that were added after the installation are not yet covered.
            self.installed_packages[str(library)] = list(map(_classify_file, files))
            recorded = {file.path for owner in owners for file in self.groups[str(owner.record.parent)]}
            files = [file for file in files if file.path not in recorded]
        elif is_own:  # The package's other modules may belong to the other stage.
            files = [file for file in files if not file.path.endswith(".py")]
        elif library.is_dir():
            self.lookups.package_directories.update(Path(file.path).parent for file in files)
        for file in files:
            if os.path.realpath(file.path) not in self._code_paths:
                self.groups.setdefault(str(library), []).append(_classify_file(file))
        self._binary_paths |= {file.path for file in files if file.path.endswith(".so")}
        self._add_optional_references(files)

    def _add_source_file(self, path: Path, package: str) -> None:
        if self._mark_visited("source", path):
            self._add_references(path.parent, found := self._index.parse_python_file(path, package))
            if found.uses_own_path and not package and os.path.realpath(path) not in self._code_paths:
                for data_path in filter(os.path.isfile, self._list_paths(found.words, path.parent)):
                    if data_path.is_relative_to(path.parent):
                        self.groups[str(data_path)] = [
                            _classify_file(SoftwareFile(data_path.name, str(data_path)))
                        ]

    def _add_distribution(self, distribution: Distribution, *, is_optional: bool) -> None:
        """An optional dependency's own optional imports are not followed, since they reach every library."""
        key = str(distribution.record.parent)
        if (is_optional and key in self.groups) or not self._mark_visited("distribution", key, is_optional):
            return
        files = self.groups[key] = self._index.list_distribution_files(distribution, is_optional=is_optional)
        siblings = self._index.open_site_directory(distribution.record.parent.parent).distributions
        for name in siblings.keys() & distribution.list_requirements() - {"skyledger"}:
            self._add_distribution(siblings[name], is_optional=is_optional)
        if is_optional:
            return
        if not distribution.bundles_shared_libraries():
            self._binary_paths |= {file.path for file in files if file.path.endswith(".so")}
        self._add_optional_references(files)

    def _add_optional_references(self, files: list[SoftwareFile]) -> None:
        packages = {file.name.removesuffix("/__init__.py") for file in files}
        found = self._index.parse_library(tuple(file.path for file in files if _is_used_source(file)))
        self._add_optional_modules(name for name in found.modules if name.partition(".")[0] not in packages)
        self.lookups.package_names |= {name.partition(".")[0] for name in found.modules}
        self._add_plugins(found.words)
        if not packages & _SELF_CONTAINED_LIBRARIES:
            self._library_words |= found.words
            self.variable_names |= omit_login_names(found.variable_names)

    def _add_optional_modules(self, names: Iterable[str]) -> None:
        self._optional_modules |= {name for name in names if name.split(".")[0] not in self._ignored_names}

    def _add_plugins(self, groups: set[str]) -> None:
        self.lookups.plugin_groups |= groups
        for interpreter in self._interpreters.values():
            self._optional_modules |= {module for group, module in interpreter.plugins if group in groups}


def _refuse_launcher(found: References) -> None:
    if found.launcher:
        raise OpaqueEnvironmentError(f"the stage selects its software with {found.launcher[0].strip()!r}")


def _expand_words(words: Iterable[str], directory: Path | None) -> list[Path]:
    """A word that starts with a slash may follow an expression for its script's own `directory`."""
    paths = []
    for word in words:
        if word.startswith("~/"):
            paths.append(Path(os.path.expanduser(word)))
        if word.startswith("/"):
            paths.append(Path(word))
        if directory:
            paths.append(directory / word.lstrip("/"))
    return [path for path in paths if not str(path).startswith(("/dev/", "/proc/", "/sys/"))]


def _is_readable_script(path: Path) -> bool:
    """The words after `source` include its arguments, which may be large data files."""
    return os.path.isfile(path) and os.access(path, os.R_OK) and path.stat().st_size <= MAX_SCRIPT_BYTES


def _is_used_source(file: SoftwareFile) -> bool:
    return file.path.endswith(".py") and not _UNUSED_SOURCE.search(file.name)


def _classify_file(file: SoftwareFile) -> SoftwareFile:
    return file._replace(is_data=is_data_file(Path(file.path)))
