"""Tells whether a command gets the pipeline's directory."""

import re

from skyledger.specs.pipeline import StageSpec

_WHOLE_DIRECTORY = re.compile(r"""\{pipeline\}(?:(?!/)|[/.]+(?=[\s,:;|&<>()'"]|$))""")


def names_whole_directory(stage: StageSpec) -> bool:
    """Whether the command gets the pipeline's directory itself, so that it may read any file there."""
    return any(map(_WHOLE_DIRECTORY.search, stage.command or ()))
