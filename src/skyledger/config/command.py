"""The syntax of a stage's `command`: a list of arguments with `{placeholders}`."""

import re
from collections.abc import Callable, Collection, Mapping, Sequence

from skyledger.specs.stages import Dimension

PIPELINE_PREFIX = "{pipeline}/"
# The worker's own installation decides these, so they alone may be part of the program's name.
SITE_PLACEHOLDERS = ("pipeline", "python")
COMMAND_PLACEHOLDERS = (*SITE_PLACEHOLDERS, "scratch", "job_file")  # The others are values of the job.
_COMMON_PLACEHOLDERS = ("site", "attempt", "stage", "ra", "dec")
IMAGE_PLACEHOLDERS = (
    *_COMMON_PLACEHOLDERS,
    "exposure_id",
    "detector",
    "detector_name",
    "band",
    "rotation",
    "mjd",
    "row.COLUMN",
)
PATCH_PLACEHOLDERS = (*_COMMON_PLACEHOLDERS, "patch", "order", "corners")
JOB_PLACEHOLDERS = {
    Dimension.DETECTOR: IMAGE_PLACEHOLDERS,
    Dimension.EXPOSURE: (*_COMMON_PLACEHOLDERS, "exposure_id", "band", "rotation", "mjd", "row.COLUMN"),
    Dimension.SURVEY: ("site", "attempt", "stage"),
    Dimension.PATCH_BAND: (*PATCH_PLACEHOLDERS, "band"),
    Dimension.PATCH: PATCH_PLACEHOLDERS,
}

_TOKEN = re.compile(r"\{\{|\}\}|\{([^{}]*)\}")


def list_placeholders(argument: str) -> list[str]:
    return [match[1] for match in _TOKEN.finditer(argument) if match[1] is not None]


def expand_placeholders(argument: str, get_value: Callable[[str], object]) -> str:
    """Substitute in one pass, so that braces in a value stay text. A doubled brace is a literal one."""
    return _TOKEN.sub(lambda match: match[0][0] if match[1] is None else str(get_value(match[1])), argument)


def qualify_program(command: Sequence[str]) -> list[str]:
    """Return `command` with a relative program path, such as "./stack.sh", in the pipeline's directory."""
    program, *arguments = command
    is_relative = "/" in program and not program.startswith(("/", "{"))
    return [PIPELINE_PREFIX + program if is_relative else program, *arguments]


def list_input_files(inputs: Sequence[str], file_names: Mapping[str, str]) -> dict[str, tuple[str, str]]:
    """Return the directory and the file name of each of a command's `inputs`. Raises `ValueError`."""
    files: dict[tuple[str, str], str] = {}
    for name in inputs:
        source, _, output = name.rpartition(".")  # The shorthand names no source.
        file_name = file_names.get(name, output)
        if (other := files.setdefault((source, file_name), name)) != name:
            raise ValueError(
                f"file_names gives the inputs {other!r} and {name!r} the same file name {file_name!r}; "
                "the default is the name of the output"
            )
    return {name: file for file, name in files.items()}


def validate_command(key: str, command: Sequence[str], placeholders: Collection[str]) -> None:
    if not command[0] or not set(list_placeholders(command[0])) <= set(SITE_PLACEHOLDERS):
        raise ValueError(
            f"{key}[0] = {command[0]!r} must name a program, "
            f"with no placeholder but {{pipeline}} or {{python}}"
        )
    for index, argument in enumerate(command):
        for name in list_placeholders(argument):
            if ("row.COLUMN" if name.startswith("row.") else name) not in placeholders:
                raise ValueError(
                    f"{key}[{index}]: unknown placeholder {{{name}}}; expected one of "
                    f"{', '.join(placeholders)}, or a doubled brace for a literal one"
                )
            if name.startswith("inputs.") and argument != f"{{{name}}}":
                raise ValueError(f"{key}[{index}]: {{{name}}} must be a whole argument")
