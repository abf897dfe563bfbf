"""Reprocess a sky survey across several computing centers into one verifiable catalog.

The names exported here are `Client` with its errors, and the API for writing a pipeline. They are imported on
first use, because they need numpy and pyarrow and most skyledger processes do not.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from skyledger.api.client import Client
    from skyledger.pipeline import (
        BatchResult,
        ExcludeJob,
        ExposureBatch,
        ExposureJob,
        ImageBatch,
        ImageJob,
        InputBatch,
        JobInput,
        PatchBandJob,
        PatchBatch,
        PatchInput,
        PatchJob,
        SurveyBatch,
        SurveyJob,
    )
    from skyledger.system.errors import InputError, ReleaseRefusedError, SkyledgerError

__all__ = [
    "BatchResult",
    "Client",
    "ExcludeJob",
    "ExposureBatch",
    "ExposureJob",
    "ImageBatch",
    "ImageJob",
    "InputBatch",
    "InputError",
    "JobInput",
    "PatchBandJob",
    "PatchBatch",
    "PatchInput",
    "PatchJob",
    "ReleaseRefusedError",
    "SkyledgerError",
    "SurveyBatch",
    "SurveyJob",
]


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    module = "api.client" if name == "Client" else "system.errors" if name.endswith("Error") else "pipeline"
    return getattr(importlib.import_module(f"skyledger.{module}"), name)
