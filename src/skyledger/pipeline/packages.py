"""Locates the modules and packages of a pipeline's functions, without importing them."""

import importlib.util
from importlib.machinery import ModuleSpec
from pathlib import Path

from skyledger.specs.pipeline import PipelineSpec


def find_installed_packages(spec: PipelineSpec, directory: Path | None) -> list[Path]:
    """Return the directory, or the one file, of each function's top-level package outside `directory`."""
    names = {stage.module_name for stage in spec.stages.values() if not (stage.command or stage.is_synthetic)}
    paths = (_get_location(importlib.util.find_spec(name.partition(".")[0])) for name in names)
    return sorted(
        {path for path in paths if path and path.parent.resolve() != (directory and directory.resolve())}
    )


def _get_location(module: ModuleSpec | None) -> Path | None:
    location = module and next(iter(module.submodule_search_locations or ()), module.origin)
    return Path(location) if location else None
