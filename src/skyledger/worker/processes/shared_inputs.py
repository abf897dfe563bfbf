"""Notices that a job can have used another job's external input, which its own provenance omits (R18).

The tracer sees which files a process reads, but not which of its jobs uses their contents.
"""

import contextlib
from typing import Any

from skyledger.pipeline.external import MissingValueError
from skyledger.pipeline.jobs import JobBatch
from skyledger.software.context import Context
from skyledger.software.observations import Observation
from skyledger.software.records import OTHER_INPUTS_NAME

_CAUSE = "jobs that share a batch or module state can use each other's external inputs"
_OPAQUE = Observation({("opaque", OTHER_INPUTS_NAME): _CAUSE})
_UNCHECKED = Observation({("unchecked", OTHER_INPUTS_NAME): ""})


class SharedInputMonitor:
    """For the jobs that share one state of the pipeline's modules."""

    def __init__(self, context: Context) -> None:
        self.observations: tuple[Observation, ...] = ()  # Not empty once two jobs have different inputs.
        self._context = context
        self._first_paths: set[str] | None = None

    def add_batch(self, batch: JobBatch[Any]) -> None:
        for index in range(len(batch)):
            if self.observations:
                return
            with contextlib.suppress(MissingValueError):  # `CheckedCall` has failed that job.
                paths = set(batch[index].external_inputs.values())
                if self._first_paths is None:
                    self._first_paths = paths
                elif paths != self._first_paths:
                    is_unchecked = self._context.find_unchecked_pattern(OTHER_INPUTS_NAME)
                    self.observations = (_UNCHECKED if is_unchecked else _OPAQUE,)
