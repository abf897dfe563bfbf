"""Binds a pipeline version to its files, without importing, running or parsing them.

The digests cover only what the campaign file names, so that a worker refuses other code before its first job.
Whatever else a job reads is in its record, which `own_files` compares with `submitted_files`.
"""

import hashlib
import importlib.util
import re
from collections.abc import Iterable, Mapping
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path

import msgspec
from msgspec.structs import replace

from skyledger.config.command import PIPELINE_PREFIX, list_placeholders, qualify_program
from skyledger.pipeline.earlier_files import find_database_logs, find_imported_file, list_command_names
from skyledger.pipeline.submission import (
    decode_submission,
    is_hidden,
    list_visible_files,
    record_submitted_files,
)
from skyledger.software.databases import INDEX_SUFFIX, is_companion_file, is_empty_log
from skyledger.software.privacy import is_private_file
from skyledger.software.records import CONCEALED_PREFIX, conceal_digest
from skyledger.specs.pipeline import CONTAINER_DIGEST, PipelineSpec, StageSpec
from skyledger.system.errors import InputError
from skyledger.system.file_versions import FileSnapshot

CODE_DIGEST_VERSION = 6
_PLAIN_PATH = re.compile(r"[\w./+-]+")  # Any other argument may be a list, a pattern or a shell command.


def pin_pipeline(spec: PipelineSpec, directory: str | Path, record_key: bytes = b"") -> PipelineSpec:
    """Return `spec` with the digests of its code, which is installed or in the campaign's `directory`.

    A digest that covers a private file is keyed with the cluster's `record_key`. Without that, all digests
    are plain, and no job may read a small owner-only file that the campaign file does not name.
    """
    directory = Path(directory).resolve()
    importlib.invalidate_caches()
    stages = {
        key: replace(
            stage,
            code_digest=_pin_files(_find_entry_files(key, stage, directory), record_key),
            files_digest=_pin_files(
                _omit_reader_files(_find_declared_files(spec.files + stage.files, directory)), record_key
            ),
        )
        for key, stage in spec.stages.items()
    }
    return replace(
        spec.replace_stages(stages),
        code_digest_version=CODE_DIGEST_VERSION,
        code_digest=_pin_files(
            code_files := _omit_reader_files(find_code_files(spec, directory)), record_key
        ),
        submitted_files=record_submitted_files(spec, directory, set(code_files.values()), record_key),
    )


def adopt_digest_forms(
    spec: PipelineSpec, earlier_specs: Iterable[PipelineSpec], record_key: bytes
) -> PipelineSpec:
    """Return `spec` with each digest in the form, plain or keyed, that one of `earlier_specs` has for it.

    Versions are compared without the key, and an unchanged file may have other permissions by now.
    """
    forms = {
        conceal_digest(digest, record_key): digest
        for item in earlier_specs
        for digest in (
            item.code_digest,
            *(stage.code_digest for stage in item.stages.values()),
            *(stage.files_digest for stage in item.stages.values()),
        )
    }

    def get_form(digest: str) -> str:
        return forms.get(conceal_digest(digest, record_key), digest)

    stages = {
        key: replace(
            stage, code_digest=get_form(stage.code_digest), files_digest=get_form(stage.files_digest)
        )
        for key, stage in spec.stages.items()
    }
    return replace(spec.replace_stages(stages), code_digest=get_form(spec.code_digest))


def verify_code(spec: PipelineSpec, directory: Path | None, record_key: bytes = b"") -> FileSnapshot:
    """Blocks. Raise `InputError` unless the files match `code_digest`.

    Return the versions of those that `submitted_files` omits, since no record is compared with them.
    """
    # The synthetic pipeline's code changes with each build.
    has_synthetic_stage = any(stage.is_synthetic for stage in spec.stages.values())
    if not spec.has_records and (has_synthetic_stage or not spec.code_digest):
        return FileSnapshot(())
    all_files = find_code_files(spec, directory) if spec.has_records else _find_earlier_files(spec, directory)
    files = _omit_reader_files(all_files)
    scripts = [
        (directory / name, digest)
        for stage in spec.stages.values()
        for name, digest in stage.reachable_scripts.items()
        if directory
    ]
    paths = [path for name, path in files.items() if is_hidden(f"/{name}") or not spec.has_records]
    snapshot = FileSnapshot(map(str, [*paths, *(path for path, _ in scripts)]))
    remedy = (
        ""
        if spec.has_records
        else "; restore its files, or run `skyledger pipeline update` with a new version"
    )
    digest = _hash_files(files)
    if spec.code_digest.startswith(CONCEALED_PREFIX):
        digest = conceal_digest(digest, record_key)
    # Digest versions other than 4 and 6 cover the files of readers that existed at submission.
    if digest != spec.code_digest and (files == all_files or _hash_files(all_files) != spec.code_digest):
        raise InputError(
            f"the installed code has digest {digest[:12]}, but pipeline version "
            f"{spec.version!r} has code_digest {spec.code_digest[:12]}{remedy}"
        )
    for path, submitted_digest in scripts:  # A site may lack a script that its jobs never run.
        if path.is_file() and _hash_file(path).hex() != submitted_digest:
            raise InputError(
                f"the script {path} differs from that of pipeline version {spec.version!r}{remedy}"
            )
    return snapshot


def _omit_reader_files(files: Mapping[str, Path]) -> dict[str, Path]:
    """Readers of a SQLite database in WAL mode create an index and an empty log, which have no data."""
    return {
        name: path
        for name, path in files.items()
        if not (is_empty_log(str(path)) or (name.endswith(INDEX_SUFFIX) and is_companion_file(str(path))))
    }


def _find_earlier_files(spec: PipelineSpec, directory: Path | None) -> dict[str, Path]:
    """Return the files of a `code_digest` before version 5, whose spec lists what its code imports."""
    importlib.invalidate_caches()
    files = {f"import {name}": find_imported_file(name, directory) for name in spec.imported_modules}
    names = spec.list_files()
    for key, stage in spec.stages.items():
        if not stage.command:
            files |= _find_package_files(key, stage.module_name, directory)
        elif directory:
            names += list_command_names(spec, key, directory)
    declared_files = _find_declared_files(names, directory)
    return (
        files | declared_files | (find_database_logs(declared_files) if spec.code_digest_version == 4 else {})
    )


def is_same_pipeline(
    spec: PipelineSpec, directory: Path, stored: PipelineSpec, record_key: bytes = b""
) -> bool:
    """Whether `stored` is the unpinned `spec` with its files. New files in `directory` do not count."""
    if _encode_settings(spec, stored) != _encode_settings(stored, stored):
        return False
    try:
        verify_code(stored, directory, record_key)
    except InputError:
        return False
    if not stored.has_records:
        # An earlier release added the files that it had inferred to `files`.
        return set(spec.list_files()) <= set(stored.list_files())
    pinned = pin_pipeline(spec, directory, record_key)
    stored_files, files = (
        {
            name: conceal_digest(digest, record_key)
            for name, digest in decode_submission(item).list_files().items()
        }
        for item in (stored, pinned)
    )
    has_same_files = all(files.get(name) == digest for name, digest in stored_files.items())
    return has_same_files and pinned.list_files() == stored.list_files()


def _encode_settings(spec: PipelineSpec, stored: PipelineSpec) -> bytes:
    """Omit the files and what pinning adds. Equality would ignore a table's order, and take 1.0 for 1."""
    stages = {
        key: replace(
            stage,
            files=(),
            code_digest="",
            files_digest="",
            reachable_scripts={},
            # Earlier releases stored the synthetic pipeline without it.
            in_worker=stage.in_worker and stored.has_records,
        )
        for key, stage in spec.stages.items()
    }
    digests = {"code_digest": "", "code_digest_version": 0, "imported_modules": (), "submitted_files": b""}
    return msgspec.msgpack.encode(replace(spec.replace_stages(stages), **digests, files=()))


def find_code_files(spec: PipelineSpec, directory: Path | None) -> dict[str, Path]:
    """Return the files that `code_digest` covers, by names that are the same on every machine."""
    importlib.invalidate_caches()
    files = _find_declared_files(spec.list_files(), directory)
    for key, stage in spec.stages.items():
        if stage.command or stage.is_gathering:
            files |= _find_entry_files(key, stage, directory)
        else:
            files |= _find_package_files(key, stage.module_name, directory)
        lock_file = stage.environment
        if lock_file and not (lock_file.startswith("/") or CONTAINER_DIGEST.fullmatch(lock_file)):
            files |= _find_declared_files([lock_file], directory)  # Workers need the operator's copy.
    return files


def _find_entry_files(key: str, stage: StageSpec, directory: Path | None) -> dict[str, Path]:
    """Return the function's module, or the files that the command's arguments name literally."""
    if stage.is_gathering:
        return {}
    if stage.command is None:
        files = _find_package_files(key, stage.module_name, directory)
        stem = stage.module_name.replace(".", "/")
        module_files = {name: files[name] for name in (f"{stem}.py", f"{stem}/__init__.py") if name in files}
        return files if stage.is_synthetic or not module_files else module_files
    files = {}
    for argument in qualify_program(stage.command):
        name = argument.partition(PIPELINE_PREFIX)[2].lstrip("/")
        if name and not list_placeholders(name):
            path = _locate_file(name, directory)
            if path.is_file():
                files[str(Path(name))] = path
            elif _PLAIN_PATH.fullmatch(name) and not path.is_dir():
                raise InputError(f"pipeline.{key}: the argument {argument!r} names no file in {directory}")
    return files


def _find_declared_files(names: Iterable[str], directory: Path | None) -> dict[str, Path]:
    paths = (path for name in names for path in list_visible_files(_locate_file(name, directory)))
    return {str(path.relative_to(directory or "")): path for path in paths}


def _locate_file(name: str, directory: Path | None) -> Path:
    if directory is None:
        raise InputError(f"the pipeline's file {name!r} requires the worker option --pipeline-path")
    return directory / name


def _find_package_files(key: str, module_name: str, directory: Path | None) -> dict[str, Path]:
    """`directory` is last in a worker's `sys.path`, so that its files cannot shadow a library."""
    top_name = module_name.partition(".")[0]
    installed = _list_sources(importlib.util.find_spec(top_name), module_name)
    local_spec = PathFinder.find_spec(top_name, [str(directory)]) if directory else None
    local = _list_sources(local_spec, module_name)
    subject = f"pipeline.{key}: module {module_name!r}"
    if not installed and not local:
        location = directory or "--pipeline-path"
        raise InputError(f"{subject} is neither installed nor in {location}")
    if installed and local and installed != local and _hash_files(installed) != _hash_files(local):
        raise InputError(
            f"{subject} in {directory} differs from the installed one at "
            f"{min(installed.values())}, which would be imported instead; update, rename or remove one"
        )
    return installed or local


def _list_sources(top_module: ModuleSpec | None, module_name: str) -> dict[str, Path]:
    """Return the sources of the innermost package that is or contains the module, or else its one file."""
    if top_module is None:
        return {}
    top_name, *child_names = module_name.split(".")
    if top_module.origin and not top_module.submodule_search_locations:
        return {top_name: Path(top_module.origin)}
    for root in map(Path, top_module.submodule_search_locations or ()):
        path = root.joinpath(*child_names)
        if path.is_dir() or any(path.parent.glob(f"{path.name}.*")):
            files = list_visible_files(path if path.is_dir() else path.parent)
            return {f"{top_name}/{file.relative_to(root)}": file for file in files if file.suffix == ".py"}
    return {}


def _pin_files(files: Mapping[str, Path], record_key: bytes) -> str:
    """skyledger's own code is public, wherever it is installed."""
    digest = _hash_files(files)
    paths = (path for name, path in files.items() if not name.startswith("skyledger/"))
    is_private = record_key and any(is_private_file(path.stat(), str(path)) for path in paths)
    return conceal_digest(digest, record_key) if is_private else digest


def _hash_files(files: Mapping[str, Path]) -> str:
    digest = hashlib.sha256()
    for name, path in sorted(files.items()):
        digest.update(name.encode() + b"\0" + _hash_file(path))
    return digest.hexdigest()


def _hash_file(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").digest()
    except OSError as error:
        raise InputError(f"cannot read the pipeline's file {path}: {error.strerror}") from error
