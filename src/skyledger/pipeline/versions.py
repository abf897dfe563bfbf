"""Binds a pipeline version to the digest of its code, without importing or running that code."""

import hashlib
import importlib.util
import math
import os
from collections.abc import Iterable, Iterator, Mapping
from importlib.machinery import ModuleSpec, PathFinder
from itertools import chain, filterfalse
from pathlib import Path

import msgspec
from msgspec.structs import replace

from skyledger.config.command import expand_placeholders
from skyledger.pipeline import imports, reachable_scripts
from skyledger.pipeline.command_files import (
    find_command_paths,
    list_files,
    list_literal_paths,
    names_whole_directory,
)
from skyledger.pipeline.directory_changes import DirectorySnapshot
from skyledger.pipeline.environment.mounts import MountTimeoutError, read_mount
from skyledger.pipeline.environment.variables import find_variable_names, select_variables
from skyledger.pipeline.scripts import ScriptFinder, is_pipeline_script, is_script
from skyledger.pipeline.wal_databases import (
    ReaderMonitor,
    describe_logs,
    describe_wal_database,
    find_logs,
    is_reader_file,
)
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.system.errors import InputError
from skyledger.system.file_versions import FileSnapshot

CODE_DIGEST_VERSION = 4


class CodeMismatchError(InputError):
    """The installed code is not that of the pipeline version."""


class FileVersionError(CodeMismatchError):
    """A file has the expected contents again. A job that causes this would cause it in every attempt."""


def pin_pipeline(
    spec: PipelineSpec, directory: str | Path, digest_version: int = CODE_DIGEST_VERSION
) -> PipelineSpec:
    """Return `spec` with the digest of its code, which is installed or in the campaign's `directory`."""
    directory = Path(directory).resolve()
    spec = replace(spec, code_digest_version=digest_version)
    if digest_version >= 2:
        spec = _pin_stages(spec, directory)
    return replace(spec, code_digest=_hash_files(find_code_files(spec, directory)))


def _pin_stages(spec: PipelineSpec, directory: Path) -> PipelineSpec:
    # The spec lists the imports, because a worker could not tell them from libraries once all are installed.
    modules: set[str] = set()
    stages: dict[str, StageSpec] = {}
    files = list(spec.files)
    importlib.invalidate_caches()
    script_imports = _find_script_imports(spec, directory)
    for key, stage in spec.stages.items():
        scripts = script_imports[key]
        if spec.code_digest_version >= 4:
            spec = _add_stage_files(spec, key, script_imports, directory)
        stage_modules = sorted(_find_stage_modules(spec, key, directory))
        code = _find_files(spec, [key], set(stage_modules) - {stage.module_name}, scripts, directory)
        declared_files = _find_files(spec, (), (), spec.files + spec.stages[key].files, directory)
        stages[key] = replace(
            spec.stages[key], code_digest=_hash_files(code), files_digest=_hash_files(declared_files)
        )
        if spec.code_digest_version >= 4:
            covered = {*code.values(), *declared_files.values()}
            digests = _hash_reachable_scripts(spec, key, covered, directory)
            stages[key] = replace(stages[key], reachable_scripts=digests)
        modules.update(stage_modules)
        files += scripts
        if stage.environment and not (stage.environment.startswith("/") or ":" in stage.environment):
            files.append(stage.environment)  # Workers must have the operator's copy of this lock file.
    return replace(
        spec,
        **stages,
        files=tuple(dict.fromkeys(files)),
        imported_modules=tuple(sorted(modules - {stage.module_name for stage in spec.stages.values()})),
    )


def _add_stage_files(
    spec: PipelineSpec, key: str, script_imports: Mapping[str, list[str]], directory: Path
) -> PipelineSpec:
    """Return `spec` with the undeclared scripts that the stage can load in the stage's `files`."""

    def add_names(spec: PipelineSpec, names: Iterable[str]) -> PipelineSpec:
        stage = spec.stages[key]
        new_names = tuple(name for name in names if name not in stage.files)
        return replace(spec, **{key: replace(stage, files=stage.files + new_names)})

    def add_references(spec: PipelineSpec) -> PipelineSpec:
        modules = _find_stage_modules(spec, key, directory).keys() - {spec.stages[key].module_name}
        names = [*script_imports[key], *spec.files, *spec.stages[key].files]
        covered = set(_find_files(spec, [key], modules, names, directory).values())
        return add_names(spec, _list_referenced_scripts(spec, key, covered, directory))

    # `find_stage_files` takes a command's import in `spec.files` for an undeclared one.
    spec = add_references(
        add_names(spec, (name for name in spec.files if name in chain(*script_imports.values())))
    )
    if not _can_unpickle_inputs(spec, key, directory):
        return spec
    image_files = _find_files(spec, (), (), [*script_imports["image"], *spec.image.files], directory)
    return add_references(add_names(spec, sorted(name for name in image_files if name.endswith(".py"))))


def _find_stage_modules(spec: PipelineSpec, key: str, directory: Path | None) -> dict[str, Path]:
    modules = _find_function_imports(spec, key, directory)
    if _can_unpickle_inputs(spec, key, directory):
        modules |= _find_function_imports(spec, "image", directory)
    return modules


def _find_function_imports(spec: PipelineSpec, key: str, directory: Path | None) -> dict[str, Path]:
    stage, version = spec.stages[key], spec.code_digest_version
    return {} if stage.command else imports.find_function_imports(stage.module_name, directory, version)


def _find_script_imports(spec: PipelineSpec, directory: Path | None) -> dict[str, list[str]]:
    return {
        key: list(_list_script_imports(spec, key, directory)) if stage.command and directory else []
        for key, stage in spec.stages.items()
    }


def _can_unpickle_inputs(spec: PipelineSpec, key: str, directory: Path | None) -> bool:
    """Unpickling imports the image stage's modules, whose code can change without changing an input."""
    if key != "patch" or spec.code_digest_version < 4:
        return False
    paths = list(_find_function_imports(spec, key, directory).values())
    if directory:
        scripts = _find_script_imports(spec, directory)
        names = _list_declared_names(spec, key, scripts).union(scripts[key])
        paths += _find_files(spec, [key] if spec.patch.command else (), (), names, directory).values()
    sources = (
        imports.read_source(path)
        for path in paths
        if path.is_file() and (imports.is_python_script(path) or is_script(path))
    )
    return any(map(imports.can_unpickle, chain([" ".join(spec.patch.command or ()).encode()], sources)))


def _list_declared_names(spec: PipelineSpec, key: str, script_imports: Mapping[str, list[str]]) -> set[str]:
    """`_pin_stages` adds every command's imports to `spec.files`."""
    return set(spec.files).difference(*script_imports.values()).union(spec.stages[key].files)


def _list_referenced_scripts(
    spec: PipelineSpec, key: str, covered: set[Path], directory: Path, site_values: Iterable[str] = ()
) -> tuple[str, ...]:
    """Return the further scripts that the stage's `covered` files can load, relative to `directory`."""
    finder, modules = _search_scripts(spec, key, covered, directory, site_values)
    return tuple(sorted(str(path.relative_to(directory)) for path in finder.paths - covered - modules))


def _hash_reachable_scripts(
    spec: PipelineSpec, key: str, covered: set[Path], directory: Path
) -> dict[str, str]:
    """Return `StageSpec.reachable_scripts` for a stage with the `covered` files."""
    finder, modules = _search_scripts(spec, key, covered, directory, (), is_relocated=True)
    paths = _add_read_scripts(spec, key, finder, covered, modules, directory)
    return reachable_scripts.hash_scripts(paths, directory)


def _add_read_scripts(
    spec: PipelineSpec,
    key: str,
    finder: ScriptFinder,
    covered: set[Path],
    modules: set[Path],
    directory: Path,
) -> set[Path]:
    """Add the scripts that a name from data can select to `finder`, and return its uncovered ones."""
    # A correction of the other stage must not run this one again.
    entry_points = {
        path
        for other in spec.stages.keys() - {key}
        for path in _find_files(spec, [other], (), (), directory).values()
        if not spec.stages[other].command
        or path.name in map(os.path.basename, spec.stages[other].command or ())
    }
    languages: set[str] = set()
    while new := reachable_scripts.find_read_languages(spec, key, finder.paths, modules) - languages:
        languages |= new
        paths = set(reachable_scripts.list_scripts(spec, key, directory, new)) - entry_points
        if len(paths - covered) > (limit := reachable_scripts.MAX_REACHABLE_SCRIPT_COUNT):
            raise InputError(reachable_scripts.describe_excess(key, f"{limit:,} scripts"))
        for path in paths:
            finder.add_file(path)
    return {
        path
        for path in finder.paths - covered - modules
        if not spec.stages[key].is_unchecked_script(str(path.relative_to(directory)))
    }


def describe_site_scripts(spec: PipelineSpec, key: str, directory: Path | None) -> list[str]:
    """Return a line for each reachable script that only this site has, or that only it lacks."""
    if directory is None or spec.code_digest_version < 4:
        return []
    submitted = spec.stages[key].reachable_scripts
    covered = set(chain(*find_stage_files(spec, key, directory)))
    covered -= {directory / item.environment for item in spec.stages.values() if item.environment}
    digests = _hash_reachable_scripts(spec, key, covered, directory)
    return [f"script {name} {digest}" for name, digest in digests.items() if name not in submitted] + [
        f"script {name} is absent" for name in submitted if not os.path.isfile(directory / name)
    ]


def find_script_directories(spec: PipelineSpec, key: str, covered: set[Path], directory: Path) -> set[Path]:
    """Return the directories to which a command with the `covered` files may append a name from a row."""
    values = _list_variable_values(spec.stages[key], covered, directory)
    return _search_scripts(spec, key, covered, directory, values)[0].named_directories


def _search_scripts(
    spec: PipelineSpec,
    key: str,
    covered: set[Path],
    directory: Path,
    site_values: Iterable[str],
    *,
    is_relocated: bool = False,
) -> tuple[ScriptFinder, set[Path]]:
    """Return the finished search, and the stage's modules."""
    stage = spec.stages[key]
    modules = set(_find_stage_modules(spec, key, directory).values())
    if stage.command is None:
        modules.update(_find_files(spec, [key], (), (), directory).values())
    finder = ScriptFinder(directory, modules, is_relocated=is_relocated)
    # A site may install a package without the directory, so it must not need files there.
    finder.paths |= {path for path in modules if path.parent != directory}
    for path in covered:
        if is_pipeline_script(path, directory):
            finder.add_file(path)
    if names_whole_directory(stage):
        command = " ".join(expand_placeholders(item, lambda _: "*") for item in stage.command or ())
        finder.add_shell_text(command, directory)
    if stage.command or finder.paths - modules:  # A function's own modules are checked while it runs.
        settings = (path for path in covered - finder.paths if path.is_relative_to(directory))
        finder.add_data(chain(_list_texts(spec.get_parameters(key)), site_values), settings)
    return finder, modules


def _list_texts(value: object) -> Iterator[str]:
    if isinstance(value, str):
        yield value
    elif isinstance(value, dict | list | tuple):
        for item in value.items() if isinstance(value, dict) else value:
            yield from _list_texts(item)


def check_site_scripts(spec: PipelineSpec, code: "InstalledCode", directory: Path | None) -> None:
    """Raise `CodeMismatchError` if a command can load a script that the submitted directory did not have."""
    for key, stage in spec.stages.items():
        if stage.command and directory and spec.code_digest_version >= 4:
            paths = set(chain(*find_stage_files(spec, key, directory)))
            # `_pin_stages` adds lock files to `spec.files` without following their references.
            paths -= {directory / item.environment for item in spec.stages.values() if item.environment}
            values = _list_variable_values(stage, paths, directory)
            values += _list_linked_scripts(values, directory)
            names = _list_referenced_scripts(spec, key, paths, directory, values)
            paths.update(
                directory / name
                for name in names
                if not (name in stage.reachable_scripts or stage.is_unchecked_script(name))
            )
            if extra_paths := paths - set(code.files.values()):
                raise CodeMismatchError(
                    f"pipeline.{key} can load {min(extra_paths)}, which is not part of pipeline version "
                    f"{spec.version!r}; remove the file, or submit a version whose files include it"
                )


def _list_variable_values(stage: StageSpec, paths: set[Path], directory: Path) -> list[str]:
    """Return this worker's values of the environment variables that the command or its scripts mention."""
    scripts = (path for path in paths if is_pipeline_script(path, directory))
    texts = [imports.read_source(path).decode(errors="replace") for path in scripts]
    return list(select_variables(find_variable_names("\n".join([*texts, *(stage.command or ())]))).values())


def _list_linked_scripts(values: list[str], directory: Path) -> list[str]:
    """Return the scripts of `directory` that the absolute paths in `values` reach through symbolic links."""
    links, root = [value for value in values if value.startswith("/")], directory.resolve()
    try:
        targets = read_mount("a variable's path", lambda: [Path(os.path.realpath(link)) for link in links])
    except MountTimeoutError:  # Jobs may not need the mount. The stage then has no environment digest.
        return []
    paths = (directory / target.relative_to(root) for target in targets if target.is_relative_to(root))
    return [str(path) for path in paths if is_pipeline_script(path, directory)]


def is_same_pipeline(spec: PipelineSpec, directory: Path, stored: PipelineSpec) -> bool:
    """Whether `stored` is the unpinned `spec` with its code, under the digest rules that `stored` has."""
    pinned = pin_pipeline(spec, directory, stored.code_digest_version)
    # `in_worker` changes no result, and earlier releases stored the synthetic pipeline without it.
    stages = {
        name: replace(stage, in_worker=stored.stages[name].in_worker) for name, stage in pinned.stages.items()
    }
    pinned = replace(pinned, **stages)
    # Equality would ignore the order of a table, and take 1.0 for 1.
    return msgspec.msgpack.encode(pinned) == msgspec.msgpack.encode(stored)


class InstalledCode:
    """A worker's copy of a version's code. A version without a `code_digest` matches any code."""

    def __init__(self, spec: PipelineSpec, directory: Path | None) -> None:
        self._spec = spec
        self._directory = directory
        self.files: dict[str, Path] = {}  # Set by the first successful `verify_digest`.
        self._snapshot, self._directories = FileSnapshot(), DirectorySnapshot()
        self._readers = ReaderMonitor()

    def is_unchanged(self, max_path_count: float = math.inf) -> bool:
        """Return whether at most `max_path_count` calls of `stat` show that nothing has changed."""
        snapshot = self._snapshot
        return not self._spec.code_digest or (
            0 < len(snapshot.versions) <= max_path_count
            and not snapshot.find_changed_path()
            and not self._directories.find_changed_link()
            and not self._readers.has_logged_write()
        )

    def verify_digest(self) -> None:
        """Blocks. Raise `CodeMismatchError` unless the files match, and have since the first call."""
        if self.is_unchanged():
            return
        try:
            files = find_code_files(self._spec, self._directory)
        except InputError as error:
            raise CodeMismatchError(str(error)) from error
        whole_directories = _list_whole_directories(self._spec, self._directory)
        parents = _add_ancestors(
            {path.parent for path in files.values()} | whole_directories, self._directory
        )
        if not self.files and self._spec.code_digest_version >= 4:  # It must precede the first snapshot.
            self._readers = ReaderMonitor(set(files.values()), whole_directories)
        scripts = self._list_reachable_scripts()
        snapshot = FileSnapshot(map(str, [*files.values(), *parents, *scripts]))
        self._verify_reachable_scripts()
        directories = DirectorySnapshot(files.values(), parents, whole_directories)
        changed_path = self._snapshot.find_changed_path(
            str(path) for path in [*self.files.values(), *scripts] if self._snapshot.versions.get(str(path))
        )
        is_verified = self._snapshot.versions and files == self.files and not changed_path
        if not is_verified and (digest := _hash_files(files)) != self._spec.code_digest:
            raise CodeMismatchError(
                f"the installed code has digest {digest[:12]}, but pipeline version "
                f"{self._spec.version!r} has code_digest {self._spec.code_digest[:12]}"
                + describe_wal_database(
                    (path for name, path in files.items() if f"{name}-shm" in files), whole_directories
                )
                + describe_logs(files)
            )
        if changed_path:
            raise FileVersionError(
                f"the pipeline's file {changed_path} was rewritten, hard-linked or given another mode"
            )
        if changed_directory := self._directories.find_changed_path(self._readers):
            raise FileVersionError(
                f"the pipeline's directory or link {changed_directory} was replaced, or its entries changed"
                + describe_wal_database(files.values(), whole_directories & {changed_directory})
            )
        self.files, self._snapshot, self._directories = files, snapshot, directories

    def _list_reachable_scripts(self) -> list[Path]:
        names = (name for stage in self._spec.stages.values() for name in stage.reachable_scripts)
        return [self._directory / name for name in names] if self._directory else []

    def _verify_reachable_scripts(self) -> None:
        try:
            for key, stage in self._spec.stages.items():
                if self._directory:
                    reachable_scripts.verify_scripts(key, stage.reachable_scripts, self._directory)
        except InputError as error:
            raise CodeMismatchError(str(error)) from error


def _list_whole_directories(spec: PipelineSpec, directory: Path | None) -> set[Path]:
    """Return the directories in which any new file would be covered, including empty ones."""
    if directory is None:
        return set()
    names = [_list_command_paths(spec, key, directory) for key, stage in spec.stages.items() if stage.command]
    roots = [directory / name for name in chain(spec.list_files(), *names) if (directory / name).is_dir()]
    paths = {path.parent for root in roots for path in list_files(root, spec.code_digest_version >= 2)}
    return paths | {
        path
        for root in roots
        for path in root.glob("**")
        if not any(part.startswith(".") or part == "__pycache__" for part in path.relative_to(root).parts)
    }


def _add_ancestors(paths: set[Path], directory: Path | None) -> set[Path]:
    return paths | {
        item for path in paths for item in path.parents if directory and item.is_relative_to(directory)
    }


def find_code_files(spec: PipelineSpec, directory: Path | None) -> dict[str, Path]:
    """Return the files that `code_digest` covers, by names that are the same on every machine."""
    importlib.invalidate_caches()
    return _find_files(spec, spec.stages, spec.imported_modules, spec.list_files(), directory)


def find_stage_files(spec: PipelineSpec, key: str, directory: Path | None) -> tuple[list[Path], list[Path]]:
    """Return the files that the `code_digest` of a pinned stage covers, and those of its `files_digest`."""
    stage = spec.stages[key]
    scripts = _find_script_imports(spec, directory)
    modules = _find_stage_modules(spec, key, directory)
    other_modules = {item.module_name for item in spec.stages.values()} - {stage.module_name}
    covered_modules = modules.keys() & other_modules.union(spec.imported_modules)
    code = _find_files(spec, [key], covered_modules, scripts[key], directory)
    declared_names = _list_declared_names(spec, key, scripts)
    return list(code.values()), list(_find_files(spec, (), (), declared_names, directory).values())


def _find_files(
    spec: PipelineSpec,
    stage_names: Iterable[str],
    module_names: Iterable[str],
    file_names: Iterable[str],
    directory: Path | None,
) -> dict[str, Path]:
    files: dict[str, Path] = {}
    names, follow_links = list(file_names), spec.code_digest_version >= 2
    for key in stage_names:
        stage = spec.stages[key]
        if stage.command is None:
            files |= _find_module_files(key, stage.module_name, directory, follow_links)
        else:
            names += _list_command_paths(spec, key, directory)
    for name in module_names:
        files |= _find_imported_file(name, directory)
    for name in names:
        if directory is None:
            raise InputError(f"the pipeline's file {name!r} requires the worker option --pipeline-path")
        paths = list_files(directory / name, follow_links)
        if spec.code_digest_version >= 4:
            paths = filterfalse(is_reader_file, paths)
        files |= (named_files := {str(path.relative_to(directory)): path for path in paths})
        if spec.code_digest_version >= 4:
            files |= find_logs(named_files)
    return files


def _list_command_paths(spec: PipelineSpec, key: str, directory: Path | None) -> Iterable[str]:
    if spec.code_digest_version >= 3 and directory:
        return find_command_paths(spec.stages[key], spec.get_parameters(key), directory)
    return list_literal_paths(spec.stages[key])


def _list_script_imports(spec: PipelineSpec, key: str, directory: Path) -> Iterator[str]:
    for name in _list_command_paths(spec, key, directory):
        for path in sorted(imports.find_script_imports(directory / name, spec.code_digest_version)):
            if ".." in path.parts or not path.is_relative_to(directory):
                raise InputError(
                    f"{name} imports {path}, which code_digest cannot cover outside {directory}; "
                    "add a symbolic link to the script's directory there, and run the script through it"
                )
            yield str(path.relative_to(directory))


def _find_imported_file(module_name: str, directory: Path | None) -> dict[str, Path]:
    installed, local = (
        {
            f"import {module_name}": path
            for root in reversed(roots)
            if (path := imports.find_module_file(module_name, root))
        }
        for roots in (imports.find_installed_roots(module_name), [directory] if directory else [])
    )
    return _choose_copy(f"pipeline: imported module {module_name!r}", installed, local, directory)


def _find_module_files(
    key: str, module_name: str, directory: Path | None, follow_links: bool
) -> dict[str, Path]:
    """`directory` is last in a worker's `sys.path`, so that its files cannot shadow a library."""
    top_name = module_name.partition(".")[0]
    installed = _list_sources(importlib.util.find_spec(top_name), module_name, follow_links)
    local_spec = PathFinder.find_spec(top_name, [str(directory)]) if directory else None
    local = _list_sources(local_spec, module_name, follow_links)
    return _choose_copy(f"pipeline.{key}: module {module_name!r}", installed, local, directory)


def _choose_copy(
    subject: str, installed: dict[str, Path], local: dict[str, Path], directory: Path | None
) -> dict[str, Path]:
    if not installed and not local:
        location = directory or "--pipeline-path"
        raise InputError(f"{subject} is neither installed nor in {location}")
    if installed and local and installed != local and _hash_files(installed) != _hash_files(local):
        raise InputError(
            f"{subject} in {directory} differs from the installed one at "
            f"{min(installed.values())}, which would be imported instead; update, rename or remove one"
        )
    return installed or local


def _list_sources(top_module: ModuleSpec | None, module_name: str, follow_links: bool) -> dict[str, Path]:
    """Return the sources of the innermost package that is or contains the module, or else its one file."""
    if top_module is None:
        return {}
    top_name, *child_names = module_name.split(".")
    if top_module.origin and not top_module.submodule_search_locations:
        return {top_name: Path(top_module.origin)}
    for root in map(Path, top_module.submodule_search_locations or ()):
        path = root.joinpath(*child_names)
        if path.is_dir() or any(path.parent.glob(f"{path.name}.*")):
            files = list_files(path if path.is_dir() else path.parent, follow_links)
            return {f"{top_name}/{file.relative_to(root)}": file for file in files if file.suffix == ".py"}
    return {}


def _hash_files(files: Mapping[str, Path]) -> str:
    digest = hashlib.sha256()
    for name, path in sorted(files.items()):
        try:
            with path.open("rb") as file:
                digest.update(name.encode() + b"\0" + hashlib.file_digest(file, "sha256").digest())
        except OSError as error:
            raise CodeMismatchError(f"cannot read the pipeline's file {path}: {error.strerror}") from error
    return digest.hexdigest()
