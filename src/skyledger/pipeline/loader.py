"""Imports a pipeline's functions, if the site allows their modules."""

import enum
import importlib
import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from skyledger.config.pipeline import StageConfig
from skyledger.system.errors import InputError

SYNTHETIC_MODULE = "skyledger.pipeline.synthetic"


class CallStyle(enum.Enum):
    SYNC = enum.auto()
    ASYNC = enum.auto()
    ASYNC_GENERATOR = enum.auto()


@dataclass(frozen=True, slots=True)
class Stage:
    function: Callable[[Any], Any]
    is_batch: bool
    style: CallStyle
    outputs: tuple[str, ...]


def load_stage(name: str, config: StageConfig, allowed_modules: Sequence[str]) -> Stage:
    """Import the function of `[pipeline.NAME]`. An allowed package includes its submodules."""
    is_batch = config.batch_function is not None
    reference = config.batch_function or config.function or ""
    setting = f"pipeline.{name}.{'batch_function' if is_batch else 'function'} = {reference!r}"
    module_name, _, function_name = reference.partition(":")
    if module_name != SYNTHETIC_MODULE and not any(
        f"{module_name}.".startswith(f"{allowed}.") for allowed in allowed_modules
    ):
        raise InputError(
            f"{setting}: module {module_name!r} is not in this site's "
            f"allowed_pipelines = {list(allowed_modules)}"
        )
    try:
        module = importlib.import_module(module_name)
    except (Exception, SystemExit) as error:
        raise InputError(f"{setting}: the import failed with {type(error).__name__}: {error}") from error
    function = getattr(module, function_name, None)
    if not callable(function):
        raise InputError(f"{setting}: module {module_name!r} has no function {function_name!r}")
    style = _detect_style(function)
    if inspect.isgeneratorfunction(function) or (style is CallStyle.ASYNC_GENERATOR and not is_batch):
        raise InputError(f"{setting}: only an `async def` batch_function may be a generator")
    return Stage(function, is_batch, style, config.outputs)


def _detect_style(function: Callable[..., Any]) -> CallStyle:
    if inspect.isasyncgenfunction(function):
        return CallStyle.ASYNC_GENERATOR
    return CallStyle.ASYNC if inspect.iscoroutinefunction(function) else CallStyle.SYNC
