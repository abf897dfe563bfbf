"""Lists and verifies the scripts that a stage may run although its code and settings do not name them.

`StageSpec.reachable_scripts` is not part of `code_digest`, so that a site may lack one or have others.
"""

import hashlib
import os
import re
from collections.abc import Collection, Iterator, Mapping
from pathlib import Path

from skyledger.config.command import expand_placeholders
from skyledger.pipeline import imports
from skyledger.pipeline.generated_scripts import is_shell_script, mask_generated_paths
from skyledger.pipeline.python_commands import list_commands, list_function_commands
from skyledger.pipeline.scripts import MAX_SCRIPT_BYTES, is_installation, is_pipeline_script, is_script
from skyledger.pipeline.shell_commands import EXECUTABLE, INTERPRETERS, READ_VALUE, find_languages
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.errors import InputError

MAX_SCANNED_ENTRY_COUNT = 200_000
MAX_REACHABLE_SCRIPT_COUNT = 1000
_TEST_NAME = re.compile(r"tests?|test_.*|conftest\.py")
_LANGUAGES = {".py": "python", ".pl": "perl", ".R": "R", ".jl": "julia", ".awk": "awk"}  # The rest is shell.


def find_read_languages(
    spec: PipelineSpec, key: str, paths: Collection[Path], function_modules: Collection[Path]
) -> set[str]:
    """Return the languages of the scripts that the stage's code and `paths` run by a name that they read."""
    values = {
        f"parameters.{name}": READ_VALUE if "*" in str(value) else "${0PARAMETER}"
        for name, value in spec.get_parameters(key).items()
    } | {"python": "python"}
    arguments = (
        expand_placeholders(argument, lambda name: values.get(name, "${0JOB}"))
        for argument in spec.stages[key].command or ()
    )
    texts = [" ".join("'{}'".format(argument.replace("'", '"')) for argument in arguments)]
    nodes = []
    for path in sorted(filter(is_script, set(paths).difference(function_modules))):
        source = imports.read_source(path, MAX_SCRIPT_BYTES)
        if imports.is_python_script(path):
            nodes += imports.parse_nodes(source)
        elif is_shell_script(path, text := source.decode(errors="replace")):
            texts.append(mask_generated_paths(text))
    modules = [path for path in sorted(function_modules) if path.suffix == ".py"]
    texts += list_function_commands(list(map(imports.read_source, modules)))
    return find_languages([*texts, *list_commands(nodes)], {path.name for path in paths})


def list_scripts(spec: PipelineSpec, key: str, directory: Path, languages: Collection[str]) -> Iterator[Path]:
    """Yield the scripts of `directory` in `languages`, except for tests and `unchecked_inputs`."""
    entry_count, visited = 0, set()
    for parent, directory_names, file_names in os.walk(directory, followlinks=True) if languages else ():
        if (entry_count := entry_count + len(directory_names + file_names)) > MAX_SCANNED_ENTRY_COUNT:
            raise InputError(describe_excess(key, f"{MAX_SCANNED_ENTRY_COUNT:,} files"))
        visited.add(os.path.realpath(parent))  # Links may form a cycle.
        paths = [
            path
            for path in map(Path(parent).joinpath, sorted(directory_names + file_names))
            if not (path.name.startswith(".") or _TEST_NAME.fullmatch(path.name))
            and not spec.stages[key].is_unchecked_script(str(path.relative_to(directory)))
        ]
        directory_names[:] = [
            path.name
            for path in paths
            if os.path.isdir(path) and os.path.realpath(path) not in visited and not is_installation(path)
        ]
        for path in paths:
            if os.access(path, os.R_OK) and is_pipeline_script(path, directory):
                is_executable = EXECUTABLE in languages and os.access(path, os.X_OK)
                if is_executable or _get_language(path) in languages:
                    yield path


def describe_excess(key: str, limit: str) -> str:
    return (
        f"pipeline.{key} runs a script whose name it reads from data, and its directory has over {limit}; "
        'list the subdirectories that it runs no script from in unchecked_inputs, as "{pipeline}/NAME"'
    )


def _get_language(path: Path) -> str | None:
    if path.suffix:
        return _LANGUAGES.get(path.suffix, "shell")
    words = re.split(r"[\s/]", imports.read_source(path, 256).decode(errors="replace").partition("\n")[0])
    return next((name for name, pattern in INTERPRETERS.items() if any(map(pattern.fullmatch, words))), None)


def hash_scripts(paths: Collection[Path], directory: Path) -> dict[str, str]:
    return {
        str(path.relative_to(directory)): hashlib.sha256(imports.read_source(path)).hexdigest()
        for path in sorted(paths)
    }


def verify_scripts(key: str, digests: Mapping[str, str], directory: Path) -> None:
    """Raise `InputError` if a script of `digests` is in `directory` with other contents."""
    paths = [directory / name for name in digests if os.path.isfile(directory / name)]
    for name, digest in hash_scripts(paths, directory).items():
        if digest != digests[name]:
            raise InputError(
                f"pipeline.{key} may run {directory / name} by a name from data, but it differs from the "
                "submitted script; install that, or submit a version with the new script, or with "
                f'"{{pipeline}}/{name}" in unchecked_inputs if the stage never runs it'
            )
