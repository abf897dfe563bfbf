"""Applies a stage's `unchecked_inputs` to paths."""

import os
from collections.abc import Callable
from pathlib import Path

from skyledger.specs.pipeline import StageSpec


def build_unchecked_filter(stage: StageSpec, directory: Path | None) -> Callable[[Path], bool]:
    """Return a predicate for the paths under `unchecked_inputs`, in which `{pipeline}` is `directory`."""
    roots = {str(directory), os.path.realpath(directory)} if directory else {"{pipeline}"}
    prefixes = {item.replace("{pipeline}", root, 1) for item in stage.unchecked_inputs for root in roots}
    return lambda path: any(map(path.is_relative_to, prefixes))
