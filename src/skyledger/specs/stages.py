"""The table of stages: the shape of a pipeline's graph, without its code or settings."""

import enum
from collections.abc import Sequence

from skyledger.specs.stored import StoredMap

MAX_STAGES = 64


class Dimension(enum.StrEnum):
    """What one job of a stage covers. It decides the job's key, and how its blocks divide the sky."""

    DETECTOR = "detector"
    EXPOSURE = "exposure"
    SURVEY = "survey"
    PATCH_BAND = "patch_band"
    PATCH = "patch"

    @property
    def key_columns(self) -> tuple[str, ...]:
        """The manifest columns that identify a job within its stage."""
        return _KEY_COLUMNS[self]

    @property
    def has_patch(self) -> bool:
        """Whether a stage has one block for each shard."""
        return self is Dimension.PATCH or self is Dimension.PATCH_BAND

    def can_read_locally(self, source: "Dimension") -> bool:
        """R23: whether a stage can share a phase with a source of this dimension."""
        return self.has_patch and (source.has_patch or source is Dimension.DETECTOR)


_KEY_COLUMNS = {
    Dimension.DETECTOR: ("exposure_id", "detector"),
    Dimension.EXPOSURE: ("exposure_id",),
    Dimension.SURVEY: (),
    Dimension.PATCH_BAND: ("patch", "band"),
    Dimension.PATCH: ("patch",),
}


class Stage(StoredMap, frozen=True):
    index: int  # In its table, which is sorted by phase and where every stage follows its sources.
    name: str
    dimension: Dimension
    sources: tuple[str, ...] = ()  # The stages whose outputs its jobs read, in the order of its `inputs`.
    phase: int = 0  # An edge inside a phase is local, and every other is a barrier edge (R23).
    has_catalog: bool = False  # Its rows have the main catalog's columns, even without such an output.
    # The earlier detector stage of which this is a second instance. That is not one of `sources`.
    repeats: str = ""
    needs_approval: bool = False  # Its readers wait for an operator.
    gathers: str = ""  # R24: the stage whose tables this implicit stage partitions by position.


# `[pipeline.image]` and `[pipeline.patch]`.
SHORTHAND_STAGES = (
    Stage(0, "image", Dimension.DETECTOR),
    Stage(1, "patch", Dimension.PATCH, ("image",), has_catalog=True),
)


def compute_heights(stages: Sequence[Stage]) -> dict[str, int]:
    """Return the length of the longest chain of each stage's readers in its own phase."""
    heights: dict[str, int] = {}
    for stage in reversed(stages):
        readers = (item for item in stages if stage.name in item.sources and item.phase == stage.phase)
        heights[stage.name] = max((1 + heights[item.name] for item in readers), default=0)
    return heights


def check_stage_table(stages: Sequence[Stage]) -> None:
    """Raise `ValueError` unless `stages` obeys R23. `config.stage_graph` explains a user's mistakes."""
    earlier: dict[str, Stage] = {}
    for stage in stages:
        if not _is_valid_stage(stage, earlier):
            raise ValueError(f"stages must be a graph in phases, but {stage} does not fit the earlier stages")
        earlier[stage.name] = stage
    if [stage.dimension for stage in stages if stage.has_catalog] != [Dimension.PATCH]:
        raise ValueError("stages must be a graph in which exactly one patch stage has the catalog")


def _is_valid_stage(stage: Stage, earlier: dict[str, Stage]) -> bool:
    references = {*stage.sources, stage.repeats, stage.gathers} - {""}
    if stage.index != len(earlier) or stage.name in earlier or not references <= earlier.keys():
        return False
    same_phase = [item for item in earlier.values() if item.phase >= stage.phase]
    if stage.dimension is Dimension.DETECTOR:
        if any(item.dimension is Dimension.DETECTOR for item in same_phase):
            return False
    elif stage.repeats or not stage.sources:
        return False
    if stage.repeats and earlier[stage.repeats].dimension is not Dimension.DETECTOR:
        return False
    return all(
        item.phase == stage.phase
        and (item.name not in stage.sources or stage.dimension.can_read_locally(item.dimension))
        for item in same_phase
    )
