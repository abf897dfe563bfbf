"""Lists the further files that code digest versions 1 to 4 cover, for campaigns that span an upgrade."""

import fnmatch
import glob
import importlib.util
import re
from collections.abc import Iterator, Mapping
from pathlib import Path, PurePosixPath
from typing import Any

from skyledger.config.command import PIPELINE_PREFIX, expand_placeholders, list_placeholders, qualify_program
from skyledger.pipeline.submission import list_visible_files
from skyledger.software.databases import LOG_SUFFIX, is_companion_file
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.errors import InputError

# A path may be part of a longer argument, such as a list or a shell command. Braces enclose no delimiter.
_DELIMITER = re.compile(r"""\{[^{}]*\}|([\s,:;|&<>()\[\]'"]|$)""")
_WHOLE_DIRECTORY = re.compile(r"""\{pipeline\}(?:(?!/)|[/.]+(?=[\s,:;|&<>()'"]|$))""")
_NAME, _PATH = "\0", "\1"  # Stand for a job's value. Only a row's value may contain "/".


def find_imported_file(module_name: str, directory: Path | None) -> Path:
    """An installed copy precedes the one in `directory`. Raises `InputError`."""
    spec = importlib.util.find_spec(module_name.partition(".")[0])
    locations = spec and (spec.submodule_search_locations or [str(spec.origin)] * spec.has_location)
    for root in [*(Path(item).parent for item in locations or ()), *filter(None, [directory])]:
        stem = root.joinpath(*module_name.split("."))
        for path in (stem / "__init__.py", stem.with_name(f"{stem.name}.py")):
            if path.is_file():
                return path
    raise InputError(f"pipeline: imported module {module_name!r} is neither installed nor in {directory}")


def find_database_logs(files: Mapping[str, Path]) -> dict[str, Path]:
    """Return the log of each SQLite database in `files`. Digest version 4 covers it without its directory."""
    logs = {name + LOG_SUFFIX: Path(f"{path.resolve()}{LOG_SUFFIX}") for name, path in files.items()}
    return {name: path for name, path in logs.items() if path.is_file() and is_companion_file(str(path))}


def list_command_names(spec: PipelineSpec, key: str, directory: Path) -> Iterator[str]:
    """Yield each file and directory that the stage's arguments can name, relative to `directory`."""
    for argument in qualify_program(spec.stages[key].command or ()):
        if spec.code_digest_version < 3:
            if (name := argument.partition(PIPELINE_PREFIX)[2]) and not list_placeholders(name):
                yield name.lstrip("/")
            continue
        for text in _WHOLE_DIRECTORY.sub(" ", argument).split(PIPELINE_PREFIX)[1:]:
            for match in (match for match in _DELIMITER.finditer(text) if match[1] is not None):
                paths = _match_template(text[: match.start()], spec.get_parameters(key), directory)
                yield from (str(path.relative_to(directory)) for path in paths)


def _match_template(template: str, parameters: Mapping[str, Any], directory: Path) -> list[Path]:
    def get_value(placeholder: str) -> object:
        kind, _, key = placeholder.partition(".")
        return parameters[key] if kind == "parameters" else _PATH if kind == "row" else _NAME

    name = str(PurePosixPath(expand_placeholders(template, get_value).lstrip("/"))).replace("*", _NAME)
    head, has_path, _ = name.partition(_PATH)
    roots = [directory / root for root in glob.glob(_build_pattern(head + has_path), root_dir=directory)]
    if not has_path:
        return [root for root in roots if "__pycache__" not in root.parts]
    pattern = _build_pattern(f"{directory / name}/{_PATH}")  # Unlike in a glob, "*" matches "/" here.
    paths = (path for root in roots for path in list_visible_files(root))
    return [path for path in paths if fnmatch.fnmatchcase(f"{path}/", pattern)]


def _build_pattern(name: str) -> str:
    return re.sub(f"[{_NAME}{_PATH}]+", "*", glob.escape(name))
