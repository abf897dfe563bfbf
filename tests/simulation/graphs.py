"""Graphs of stages: the named ones, random ones, and their phases as R23 defines them."""

from dataclasses import dataclass, replace
from functools import cached_property
from random import Random
from typing import Any

import msgspec

from skyledger.config.pipeline import PipelineConfig, resolve_pipeline
from skyledger.specs.pipeline import PipelineSpec

DETECTOR, EXPOSURE, SURVEY, PATCH_BAND, PATCH = "detector", "exposure", "survey", "patch_band", "patch"
KEY_FIELDS = {
    DETECTOR: ("exposure_id", "detector"),
    EXPOSURE: ("exposure_id",),
    SURVEY: (),
    PATCH_BAND: ("patch", "band"),
    PATCH: ("patch",),
}
SHARD_DIMENSIONS = (PATCH_BAND, PATCH)
CATALOG = "catalog"
FUNCTION = "tests.simulation.pipeline:run_stage"
MAX_RANDOM_STAGE_COUNT = 6
TABLE_RATE, APPROVAL_RATE, REPEAT_RATE = 0.15, 0.07, 0.7


@dataclass(frozen=True)
class GraphStage:
    """One `[pipeline.stages.NAME]`. A stage that `repeats` another has no other key."""

    name: str
    dimension: str = DETECTOR
    inputs: tuple[str, ...] = ()  # Each is "STAGE.OUTPUT".
    unpublished: tuple[str, ...] = ()
    publish: tuple[str, ...] = ()
    tables: tuple[str, ...] = ()
    needs_approval: bool = False
    repeats: str | None = None

    @property
    def sources(self) -> list[str]:
        return list(dict.fromkeys(name.partition(".")[0] for name in self.inputs))

    def build_table(self, dimensions: dict[str, str], label: str) -> dict[str, Any]:
        if self.repeats:
            return {"repeats": self.repeats}
        outputs = [*self.unpublished, *self.publish, *self.tables]
        return {
            "dimension": self.dimension,
            "function": FUNCTION,
            "inputs": self.inputs,
            "outputs": outputs,
            "publish": self.publish,
            "tables": self.tables,
            "needs_approval": self.needs_approval,
            "parameters": {
                "dimension": self.dimension,
                "input_dimensions": {name: dimensions[name.partition(".")[0]] for name in self.inputs},
                "outputs": outputs,
                **({"label": label} if label else {}),
                "tables": [name for name in outputs if name in (CATALOG, *self.tables)],
            },
        }


@dataclass(frozen=True)
class Graph:
    stages: tuple[GraphStage, ...]  # Each follows its sources.
    label: str = ""  # A parameter that tells the attempts of concurrent campaigns apart.

    def get_stage(self, name: str) -> GraphStage:
        return next(stage for stage in self.stages if stage.name == name)

    def get_original(self, name: str) -> GraphStage:
        """Return the stage whose function and inputs the stage `name` has."""
        return self.get_stage(self.get_stage(name).repeats or name)

    def replace_stage(self, name: str, **changes: Any) -> "Graph":
        return Graph(tuple(replace(each, **changes) if each.name == name else each for each in self.stages))

    def build_config(self) -> PipelineConfig:
        dimensions = {stage.name: stage.dimension for stage in self.stages}
        tables = {stage.name: stage.build_table(dimensions, self.label) for stage in self.stages}
        return msgspec.convert({"stages": tables}, PipelineConfig)

    def build_pipeline(self) -> PipelineSpec:
        return resolve_pipeline(self.build_config())

    @cached_property
    def phases(self) -> dict[str, int]:
        """R23, from 0. A stage that `repeats` another is in the phase of its readers."""
        phases: dict[str, int] = {}
        for stage in self.stages:
            if stage.repeats:
                phases[stage.name] = phases[stage.repeats] + 1
                continue
            phase = max(
                (phases[name] + (not self._can_share_phase(name, stage)) for name in stage.sources), default=0
            )
            while stage.dimension == DETECTOR and phase in self.list_detector_phases(phases):
                phase += 1
            phases[stage.name] = phase
            phases |= {name: phase for name in stage.sources if self.get_stage(name).repeats}
        return phases

    def is_barrier_edge(self, source: str, reader: str) -> bool:
        return self.phases[source] != self.phases[reader]

    def _can_share_phase(self, source: str, reader: GraphStage) -> bool:
        is_local_source = self.get_stage(source).dimension in (DETECTOR, *SHARD_DIMENSIONS)
        return (
            is_local_source
            and reader.dimension in SHARD_DIMENSIONS
            and not self.get_stage(source).needs_approval
        )

    def list_detector_phases(self, phases: dict[str, int]) -> list[int]:
        return [phase for name, phase in phases.items() if self.get_stage(name).dimension == DETECTOR]


_CALIBRATE = GraphStage("calibrate", DETECTOR, (), ("image",), ("summary",))
_SUMMARIZE = GraphStage("summarize", EXPOSURE, ("calibrate.summary",), publish=("visit",))
_FIT = GraphStage("fit", SURVEY, ("summarize.visit",), publish=("zero_points",))
_MEASURE = GraphStage("measure", PATCH, ("coadd.image",), publish=(CATALOG,))

# One phase.
CHAIN = Graph(
    (
        GraphStage("calibrate", DETECTOR, (), ("image", "mask")),
        GraphStage("coadd", PATCH_BAND, ("calibrate.image",), ("image",)),
        _MEASURE,
        GraphStage("force", PATCH, ("calibrate.image", "measure.catalog"), publish=("fluxes",)),
    )
)
# The fewest stages with a survey job. Both edges to `measure` are barrier edges.
BARRIER = Graph(
    (
        _CALIBRATE,
        GraphStage("fit", SURVEY, ("calibrate.summary",), publish=("zero_points",)),
        GraphStage("measure", PATCH, ("calibrate.summary", "fit.zero_points"), publish=(CATALOG,)),
    )
)
RELEASE = Graph(
    (
        _CALIBRATE,
        _SUMMARIZE,
        _FIT,
        GraphStage("reprocess", DETECTOR, ("fit.zero_points",), ("image", "mask")),
        GraphStage("coadd", PATCH_BAND, ("reprocess.image",), ("image",)),
        _MEASURE,
        GraphStage("force", PATCH, ("reprocess.image", "measure.catalog"), tables=("forced_source",)),
    )
)
# Detector jobs read patches, and no survey job joins all of a phase.
TEMPLATES = Graph(
    (
        GraphStage("calibrate", DETECTOR, (), ("image",)),
        GraphStage("coadd", PATCH_BAND, ("calibrate.image",), publish=("template",)),
        GraphStage("subtract", DETECTOR, ("coadd.template",), ("difference",)),
        GraphStage("measure", PATCH, ("subtract.difference", "coadd.template"), publish=(CATALOG,)),
    )
)
REPEATS = Graph(
    (
        _CALIBRATE,
        _SUMMARIZE,
        _FIT,
        GraphStage("pixels", repeats="calibrate"),
        GraphStage("coadd", PATCH_BAND, ("pixels.image", "fit.zero_points"), ("image",)),
        _MEASURE,
    )
)
APPROVAL = RELEASE.replace_stage("fit", needs_approval=True)
TABLES = RELEASE.replace_stage("calibrate", tables=("sources",)).replace_stage(
    "summarize", tables=("visits",)
)
GRAPHS = {
    "chain": CHAIN,
    "barrier": BARRIER,
    "release": RELEASE,
    "templates": TEMPLATES,
    "repeats": REPEATS,
    "approval": APPROVAL,
    "tables": TABLES,
}


def draw_graph(random: Random) -> Graph:
    """Return a valid graph, in which any dimension may read any other."""
    stage_count = random.randint(3, MAX_RANDOM_STAGE_COUNT)
    catalog_index = random.choice((stage_count - 1, random.randrange(1, stage_count)))
    graph = Graph(())
    for index in range(stage_count):
        has_catalog, names = index == catalog_index, [each.name for each in graph.stages if not each.repeats]
        dimension = PATCH if has_catalog else random.choice(list(KEY_FIELDS)) if index else DETECTOR
        sources = [random.choice(names[-2:])] if names else []
        sources += random.choices(names, k=random.choice((0, 0, 1, 2)) if names else 0)
        if dimension == DETECTOR:  # R23 does not say whether it or a second instance gets a contested phase.
            sources += [each.name for each in graph.stages if not set(each.sources) <= set(names)]
        stage = GraphStage(
            f"stage{index}",
            dimension,
            inputs=tuple(f"{source}.shared" for source in dict.fromkeys(sources)),
            unpublished=("local",),
            publish=("shared", CATALOG) if has_catalog else ("shared",),
            tables=(f"table{index}",) if random.random() < TABLE_RATE else (),
            needs_approval=index < stage_count - 1 and random.random() < APPROVAL_RATE,
        )
        graph = _draw_inputs(random, Graph((*graph.stages, stage)))
    return graph


def _draw_inputs(random: Random, graph: Graph) -> Graph:
    """Choose the outputs that the last stage reads. It may read one source through a second instance."""
    *stages, reader = graph.stages
    inputs, can_repeat = [], reader.dimension in SHARD_DIMENSIONS
    can_repeat &= graph.phases[reader.name] not in graph.list_detector_phases(graph.phases)
    for source in map(graph.get_stage, reader.sources):
        outputs = (
            *source.publish,
            *(() if graph.is_barrier_edge(source.name, reader.name) else ("local",) * 2),
        )
        is_repeated = any(stage.repeats == source.name for stage in stages)
        if can_repeat and source.dimension == DETECTOR and not is_repeated and random.random() < REPEAT_RATE:
            stages.append(GraphStage(f"{source.name}_again", repeats=source.name))
            inputs.append(f"{source.name}_again.local")
            can_repeat = False
        else:
            inputs += [
                f"{source.name}.{name}" for name in random.choices(outputs, k=random.choice((1, 1, 2)))
            ]
    return Graph((*stages, replace(reader, inputs=tuple(dict.fromkeys(inputs)))))


def redraw_read_outputs(random: Random, graph: Graph) -> Graph:
    """Replace each unpublished input by any output of its stage that is no table. No phase changes."""

    def draw_input(name: str) -> str:
        source_name, _, output = name.partition(".")
        source = graph.get_original(source_name)
        outputs = source.unpublished + (source.publish if source.name == source_name else ())
        is_drawn = output in source.unpublished
        return (
            f"{source_name}.{random.choice([each for each in outputs if each != CATALOG])}"
            if is_drawn
            else name
        )

    stages = (
        replace(each, inputs=tuple(dict.fromkeys(map(draw_input, each.inputs)))) for each in graph.stages
    )
    return Graph(tuple(stages))
