"""Reprocess a sky survey across three computing centers into one verifiable catalog.

The names exported here are the API for writing a pipeline. They are imported on first use, because they
need numpy and pyarrow and most skyledger processes do not.
"""

import importlib
from typing import TYPE_CHECKING

if TYPE_CHECKING:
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

__all__ = [
    "BatchResult",
    "ExcludeJob",
    "ExposureBatch",
    "ExposureJob",
    "ImageBatch",
    "ImageJob",
    "InputBatch",
    "JobInput",
    "PatchBandJob",
    "PatchBatch",
    "PatchInput",
    "PatchJob",
    "SurveyBatch",
    "SurveyJob",
]


def __getattr__(name: str) -> object:
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(importlib.import_module("skyledger.pipeline"), name)
