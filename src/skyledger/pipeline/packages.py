"""Locates the modules and packages of a pipeline's functions, without importing them."""

import importlib.util
from pathlib import Path

from skyledger.specs.pipeline import PipelineSpec


def find_installed_packages(spec: PipelineSpec, directory: Path | None) -> list[Path]:
    """Return the directory, or the one file, of each function's top-level package outside `directory`."""
    names = {stage.module_name for stage in spec.stages.values() if not (stage.command or stage.is_builtin)}
    paths = (_locate_package(name.partition(".")[0]) for name in names)
    return sorted(
        {path for path in paths if path and path.parent.resolve() != (directory and directory.resolve())}
    )


def _locate_package(name: str) -> Path | None:
    try:
        module = importlib.util.find_spec(name)
    except ValueError:  # A module that a program has built itself has no file.
        return None
    location = module and next(iter(module.submodule_search_locations or ()), module.origin)
    return Path(location) if location else None
