"""The table of stages, as the pipeline, the block graph and the ledger see it."""

from random import Random

import pytest
from msgspec.structs import replace

from skyledger.formats.rows_header import get_output_kinds
from skyledger.protocol import control
from skyledger.protocol.files import FileKind
from skyledger.release.layout import format_manifest_path
from skyledger.specs.reuse import Origin, ReuseSpec
from tests.ledger.fixtures import GRAPH, PIPELINE, LedgerHarness
from tests.simulation.graphs import DETECTOR, PATCH, Graph, GraphStage, draw_graph
from tests.simulation.scripting import run_graph
from tests.simulation.settings import StageGraph, build_small_plan
from tests.stages import IMAGE_STAGE, PATCH_STAGE

RENAMED_GRAPH = StageGraph(("calibrate", "measure"), inputs=("mask",), publish=("catalog",))


def test_each_block_belongs_to_one_stage():
    assert list(map(GRAPH.get_stage, range(GRAPH.block_count))) == [PATCH_STAGE] * 2 + [IMAGE_STAGE] * 3
    assert list(GRAPH.stage_job_counts.items()) == [("image", 220), ("patch", 8)]


def test_plan_has_the_stages_of_its_pipeline():
    plan = build_small_plan(0, stage_graph=RENAMED_GRAPH)
    assert plan.graph.stage_job_counts == {"calibrate": 48, "measure": len(plan.patches)}
    calibrate, measure = plan.graph.stages
    assert get_output_kinds(plan.pipeline, calibrate) == {
        "image": FileKind.INTERMEDIATE,
        "mask": FileKind.INPUT,
    }
    assert get_output_kinds(plan.pipeline, measure)["catalog"] == FileKind.PUBLISHED
    assert format_manifest_path(1, measure) == "provenance/measure/block-0000001.parquet"
    assert format_manifest_path(1, PATCH_STAGE) == "provenance/patches/block-0000001.parquet"


def build_two_stages(needs_approval):
    first = GraphStage("calibrate", DETECTOR, publish=("stars",), needs_approval=needs_approval)
    return Graph((first, GraphStage("measure", PATCH, ("calibrate.stars",), publish=("catalog",))))


@pytest.mark.parametrize(
    "stage_graph",
    [RENAMED_GRAPH, *map(build_two_stages, (False, True)), *(draw_graph(Random(seed)) for seed in range(5))],
)
def test_each_edge_is_local_or_crosses_a_barrier(stage_graph):
    graph = build_small_plan(0, stage_graph=stage_graph).graph
    for block in range(graph.block_count):
        stage = graph.get_stage(block)
        names = filter(None, (*stage.sources, stage.repeats))
        sources = sorted({source for name in names for source in graph.list_source_blocks(block, name)})
        assert graph.all_inputs[block] == sources
        assert graph.inputs[block] == [source for source in sources if graph.get_phase(source) == stage.phase]
        assert list(graph.readers[block]) == [
            item for item, inputs in enumerate(graph.inputs) if block in inputs
        ]


def test_earlier_graph_of_two_phases_keeps_its_edges():
    graph = replace(
        build_small_plan(0, stage_graph=build_two_stages(True)).graph, has_two_separate_stages=False
    )
    assert graph.all_inputs[0] == sorted(2 * graph.shard_images[0])


@pytest.mark.slow
def test_two_stages_with_an_approval_publish():
    assert run_graph(build_two_stages(True)).campaign.release


@pytest.mark.parametrize(
    "stages",
    [
        (),
        (IMAGE_STAGE,),
        (PATCH_STAGE, IMAGE_STAGE),
        (IMAGE_STAGE, replace(PATCH_STAGE, sources=())),
        (IMAGE_STAGE, replace(PATCH_STAGE, name="image")),
    ],
)
def test_unsupported_table_is_refused(stages):
    with pytest.raises(ValueError, match="stages must be"):
        replace(GRAPH, stages=stages)
    with pytest.raises(ValueError, match="stages must be"):
        replace(PIPELINE, stage_table=stages)


def test_pipeline_with_other_stages_is_no_update_and_no_source():
    renamed = replace(PIPELINE, version="2", stage_table=RENAMED_GRAPH.build_pipeline().stage_table)
    assert "the plan fixes the stages" in LedgerHarness().commit_action(control.UpdatePipeline(renamed))
    origin = Origin("dr0", PIPELINE)
    assert ReuseSpec((), (origin,)).list_differences(renamed, origin, "measure") == ["stages"]
