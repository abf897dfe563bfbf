"""Compares the jobs and inputs of every pair of dimensions with their definition."""

import itertools

import numpy as np
import pytest

from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_inputs import compute_exposure_inputs
from skyledger.specs.stages import Dimension
from tests.plan.stage_plans import SMALL_SURVEY, build_stage_plan, parse_campaign

FULL_CAMERA_SURVEY = """
exposures.synthetic = { count = 7, seed = 2, ra = [355, 5], dec = [-45, -38] }
sky = { patch_order = 6, shard_order = 5 }
"""


def format_stage(name, dimension, inputs=(), output="value"):
    sizes = "" if output == "catalog" else f"output_bytes.{output} = 8"
    return f"""
        [pipeline.synthetic.stages.{name}]
        dimension = "{dimension}"
        inputs = {list(inputs)}
        publish = ["{output}"]
        {sizes}
    """


ALL_PAIRS = "".join(
    [
        format_stage("raw", "detector"),
        *(format_stage(f"first_{item}", item, ["raw.value"]) for item in Dimension),
        *(format_stage(item, item, [f"first_{other}.value" for other in Dimension]) for item in Dimension),
        format_stage("measure", "patch", ["patch.value"], "catalog"),
    ]
)


def list_keys(plan, keys):
    columns = {name: values.tolist() for name, values in keys.describe_keys(plan).items()}
    if keys.detector is not None:
        columns["row"] = keys.exposure_index.tolist()
    return [{name: values[index] for name, values in columns.items()} for index in range(len(keys))]


def list_overlaps(expander):
    """Returns the exposure id, detector, band and patch of each input of a two-stage plan."""
    plan, overlaps = expander.plan, []
    for shard in range(plan.graph.shard_count):
        inputs = expander.expand_shard(shard)
        images = expander.describe_images(
            inputs.exposure_index[inputs.images], inputs.detector[inputs.images]
        )
        patches = np.repeat(inputs.patches, np.diff(inputs.offsets))
        columns = (images.exposure_id, images.detector, images.band, patches)
        for values in zip(*(column.tolist() for column in columns), strict=True):
            overlaps.append(dict(zip(("exposure_id", "detector", "band", "patch"), values, strict=True)))
    return overlaps


def select_key(row, dimension):
    return tuple(row[name] for name in dimension.key_columns)


def check_all_edges(plan, two_stage_plan):
    graph, expander = plan.graph, PlanExpander(plan)
    overlaps = list_overlaps(PlanExpander(two_stage_plan))
    assert graph.is_consistent()
    block_keys = [
        [select_key(row, graph.get_dimension(block)) for row in list_keys(plan, expander.expand_jobs(block))]
        for block in range(graph.block_count)
    ]
    assert list(map(len, block_keys)) == graph.job_counts
    for stage in graph.stages:
        blocks = graph.stage_blocks[stage.name]
        keys = sorted(key for block in blocks for key in block_keys[block])
        assert keys == sorted({select_key(row, stage.dimension) for row in overlaps})
        for source in map(graph.stages_by_name.get, stage.sources):
            # Two jobs are linked if one overlap of an image and a patch belongs to both.
            expected = {
                (select_key(row, stage.dimension), select_key(row, source.dimension)) for row in overlaps
            }
            edges = []
            for block in blocks:
                inputs = expander.expand_inputs(block, source.name)
                source_keys = [select_key(row, source.dimension) for row in list_keys(plan, inputs.keys)]
                assert source_keys == [
                    block_keys[b][j] for b, j in zip(inputs.block, inputs.job, strict=True)
                ]
                assert (np.diff(inputs.keys.encode_keys()) > 0).all()
                assert set(inputs.rows.tolist()) == set(range(len(source_keys)))
                declared = graph.inputs if source.phase == stage.phase else graph.barrier_inputs
                assert set(inputs.block.tolist()) <= set(declared[block]) & set(
                    graph.stage_blocks[source.name]
                )
                for job, key in enumerate(block_keys[block]):
                    assert (np.diff(inputs.get_rows(job)) > 0).all()
                    edges += [(key, source_keys[row]) for row in inputs.get_rows(job)]
            assert sorted(edges) == sorted(expected), (stage.name, source.name)


@pytest.mark.parametrize("survey", [SMALL_SURVEY, FULL_CAMERA_SURVEY], ids=["one-detector", "lsstcam"])
def test_every_pair_of_dimensions_has_its_inputs(survey):
    check_all_edges(build_stage_plan(ALL_PAIRS, survey), build_stage_plan("[pipeline.synthetic]", survey))


def test_rows_of_single_images_form_one_exposure_job(tmp_path):
    path = tmp_path / "images.csv"
    path.write_text(
        "expnum,ccdnum,ra,dec,band\n"
        + "".join(
            f"{expnum},{ccdnum},{10 + expnum / 9},{20 + 0.3 * ccdnum},{'gr'[expnum % 2]}\n"
            for expnum, ccdnum in itertools.product(range(5), range(1, 7))
        )
    )
    survey = f"""
        exposures = {{ path = "{path}", columns.rotation = "" }}
        camera.detector_size_deg = [0.2, 0.2]
        sky = {{ patch_order = 8, shard_order = 7 }}
    """
    plan = build_plan(parse_campaign(ALL_PAIRS, survey))
    assert (plan.graph.stage_job_counts["raw"], plan.graph.stage_job_counts["exposure"]) == (30, 5)
    check_all_edges(plan, build_plan(parse_campaign("[pipeline.synthetic]", survey)))


def test_first_blocks_are_those_of_the_two_stage_plan():
    graph, two_stages = build_stage_plan().graph, build_stage_plan("[pipeline.synthetic]").graph
    assert graph.image_shards == two_stages.readers
    assert graph.job_counts[: two_stages.block_count] == two_stages.job_counts


def test_edges_are_local_only_inside_a_phase():
    graph = build_stage_plan().graph
    assert [stage.phase for stage in graph.stages] == [0, 1, 2, 3, 3, 3, 3]
    (fit,) = graph.stage_blocks["fit"]
    assert graph.barrier_inputs[fit] == list(graph.stage_blocks["summarize"])
    assert graph.barrier_readers[fit] == list(graph.stage_blocks["reprocess"])
    for block in range(graph.block_count):
        assert all(graph.get_phase(item) == graph.get_phase(block) for item in graph.inputs[block])
        assert all(graph.get_phase(item) < graph.get_phase(block) for item in graph.barrier_inputs[block])
        assert all(block in graph.readers[item] for item in graph.inputs[block])
        assert graph.all_inputs[block] == sorted(graph.inputs[block] + graph.barrier_inputs[block])


@pytest.mark.parametrize("survey", [SMALL_SURVEY, FULL_CAMERA_SURVEY], ids=["small", "full_camera"])
def test_exposure_blocks_have_the_same_inputs_together_as_alone(survey):
    plan = build_stage_plan(survey=survey)
    blocks, expander = plan.graph.stage_blocks["summarize"][1:], PlanExpander(plan)
    assert len(blocks) > 1
    for block, actual in zip(blocks, compute_exposure_inputs(expander, blocks, "calibrate"), strict=True):
        expected = expander.expand_inputs(block, "calibrate")
        for name in ("block", "job", "offsets", "rows"):
            assert np.array_equal(getattr(actual, name), getattr(expected, name))
