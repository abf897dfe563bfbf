"""Finds the files of the pipeline's directory that a command's arguments can name (R18.4)."""

import fnmatch
import glob
import re
from collections.abc import Iterator, Mapping
from pathlib import Path, PurePosixPath
from typing import Any

from skyledger.config.command import PIPELINE_PREFIX, expand_placeholders, list_placeholders, qualify_program
from skyledger.specs.pipeline import StageSpec
from skyledger.system.errors import InputError

# A worker checks each covered file after every attempt.
MAX_MATCHED_FILES = 10_000
# A path may be part of a longer argument, such as a list or a shell command. Braces enclose no delimiter.
_DELIMITER = re.compile(r"""\{[^{}]*\}|([\s,:;|&<>()\[\]'"]|$)""")
_WHOLE_DIRECTORY = re.compile(r"""\{pipeline\}(?:(?!/)|[/.]+(?=[\s,:;|&<>()'"]|$))""")
_NAME, _PATH = "\0", "\1"  # Stand for a job's value. Only a row's value may contain "/".


def list_files(path: Path, follow_links: bool = True, ancestors: tuple[Path, ...] = ()) -> Iterator[Path]:
    """Yield `path`, or a directory's files except hidden ones and bytecode, which vary by machine."""
    if not path.is_dir():
        yield path
    elif (resolved := path.resolve()) not in ancestors:  # A cycle of links repeats files that are listed.
        for child in path.glob("[!.]*"):
            if child.is_file():
                yield child
            elif child.is_dir() and child.name != "__pycache__" and (follow_links or not child.is_symlink()):
                yield from list_files(child, follow_links, (*ancestors, resolved))


def list_literal_paths(stage: StageSpec) -> list[str]:
    """Return what code digest versions 1 and 2 cover: the paths that end an argument without placeholders."""
    names = [argument.partition(PIPELINE_PREFIX)[2] for argument in qualify_program(stage.command or ())]
    return [name.lstrip("/") for name in names if name and not list_placeholders(name)]


def find_command_paths(stage: StageSpec, parameters: Mapping[str, Any], directory: Path) -> Iterator[str]:
    """Yield each file and directory that the command can name for some job, relative to `directory`."""
    for argument in qualify_program(stage.command or ()):
        for templates in _list_path_templates(argument):
            paths = {path for item in templates for path in _match_template(item, parameters, directory)}
            if not paths or len(paths) > MAX_MATCHED_FILES:
                problem = f"over {MAX_MATCHED_FILES:,} files" if paths else "no file"
                raise InputError(
                    f"the command's argument {argument!r} names {problem} in {directory}; "
                    "{pipeline} is for code and settings, and external_inputs for data"
                )
            yield from sorted(str(path.relative_to(directory)) for path in paths)


def names_whole_directory(stage: StageSpec) -> bool:
    """Whether the command gets the pipeline's directory itself, so that it may read any file there."""
    return any(map(_WHOLE_DIRECTORY.search, stage.command or ()))


def find_uncovered_placeholder(argument: str, values: Mapping[str, object]) -> str | None:
    """Return a placeholder whose value would make `argument` name a file that the digest does not cover."""
    for templates in _list_path_templates(argument):
        for name in list_placeholders(templates[0]):
            parts = str(values[name]).split("/")
            if not name.startswith("parameters.") and (
                any(part.startswith(".") and part != "." for part in parts)
                or (len(parts) > 1 and not name.startswith("row."))
            ):
                return name
    return None


def _list_path_templates(argument: str) -> Iterator[list[str]]:
    """For each `{pipeline}/` in `argument`, yield the texts that may be its path, shortest first."""
    for text in _WHOLE_DIRECTORY.sub(" ", argument).split(PIPELINE_PREFIX)[1:]:
        yield [text[: match.start()] for match in _DELIMITER.finditer(text) if match[1] is not None]


def _match_template(template: str, parameters: Mapping[str, Any], directory: Path) -> list[Path]:
    def get_value(placeholder: str) -> object:
        kind, _, key = placeholder.partition(".")
        return parameters[key] if kind == "parameters" else _PATH if kind == "row" else _NAME

    name = str(PurePosixPath(expand_placeholders(template, get_value).lstrip("/")))
    name = name.replace("*", _NAME)  # A shell may expand it.
    if not name.strip(f"./{_NAME}{_PATH}"):
        raise InputError(
            f"the command's path {PIPELINE_PREFIX}{template} can name any file in {directory}; move the "
            f"files that jobs read to a subdirectory, as in {PIPELINE_PREFIX}config/{template}"
        )
    head, has_path, _ = name.partition(_PATH)
    roots = [directory / root for root in glob.glob(_build_pattern(head + has_path), root_dir=directory)]
    if not has_path:
        return [root for root in roots if "__pycache__" not in root.parts]
    # Unlike in a glob, "*" matches "/" here.
    pattern = _build_pattern(f"{directory / name}/{_PATH}")
    return [path for root in roots for path in list_files(root) if fnmatch.fnmatchcase(f"{path}/", pattern)]


def _build_pattern(name: str) -> str:
    return re.sub(f"[{_NAME}{_PATH}]+", "*", glob.escape(name))
