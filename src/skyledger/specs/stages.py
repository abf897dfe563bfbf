"""The table of stages: the shape of a pipeline's graph, without its code or settings."""

import enum
from collections.abc import Sequence

from skyledger.specs.stored import StoredMap


class Dimension(enum.StrEnum):
    """What one job of a stage covers. It decides the job's key, and how its blocks divide the sky."""

    DETECTOR = "detector"
    PATCH = "patch"

    @property
    def key_columns(self) -> tuple[str, ...]:
        """The manifest columns that identify a job within its stage."""
        return _KEY_COLUMNS[self]


_KEY_COLUMNS = {Dimension.DETECTOR: ("exposure_id", "detector"), Dimension.PATCH: ("patch",)}


class Stage(StoredMap, frozen=True):
    index: int  # In its table, where every stage follows its sources.
    name: str
    dimension: Dimension
    sources: tuple[str, ...] = ()  # The stages whose outputs its jobs read.

    @property
    def has_catalog(self) -> bool:
        """Whether its rows have the catalog's columns, even if the stage has no such output."""
        return self.dimension is Dimension.PATCH


# `[pipeline.image]` and `[pipeline.patch]`.
SHORTHAND_STAGES = (Stage(0, "image", Dimension.DETECTOR), Stage(1, "patch", Dimension.PATCH, ("image",)))


def check_stage_table(stages: Sequence[Stage]) -> None:
    """Raise `ValueError` unless this build can plan and run `stages`."""
    shape = [(stage.index, stage.dimension, stage.sources) for stage in stages]
    first_names = tuple(stage.name for stage in stages[:1])
    is_supported = shape == [(0, Dimension.DETECTOR, ()), (1, Dimension.PATCH, first_names)]
    if not is_supported or len({stage.name for stage in stages}) != len(stages):
        raise ValueError("stages must be a detector stage, and a patch stage of another name that reads it")
