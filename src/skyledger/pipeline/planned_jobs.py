"""Builds the batches of a block's jobs from the plan alone."""

from typing import cast

from skyledger.pipeline.inputs import PatchInputs
from skyledger.pipeline.jobs import ImageBatch, PatchBatch
from skyledger.pipeline.rows import RowColumn
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_centers
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension


def build_planned_batch(
    expander: PlanExpander, block: int, jobs: IntArray, pipeline: PipelineSpec, *, site: str, attempt: int
) -> ImageBatch | PatchBatch:
    """Blocks. Return a batch without patch inputs, which suffices for the paths of external inputs."""
    stage = expander.plan.graph.get_stage(block)
    if stage.dimension is Dimension.DETECTOR:
        return build_image_batch(expander, block, jobs, pipeline, site=site, attempt=attempt)
    patches, order = expander.expand_shard(block).patches[jobs], expander.plan.patch_order
    no_inputs = cast(list[PatchInputs], [None] * len(jobs))
    settings = pipeline.get_parameters(stage.name), pipeline.stages[stage.name].external_inputs
    return PatchBatch(
        patches,
        *compute_centers(patches, order),
        no_inputs,
        order,
        site,
        attempt,
        *settings,
        stage_name=stage.name,
    )


def build_image_batch(
    expander: PlanExpander, block: int, jobs: IntArray, pipeline: PipelineSpec, *, site: str, attempt: int
) -> ImageBatch:
    images, stage_name = expander.expand_image_block(block), expander.plan.graph.get_stage_name(block)
    exposure_index, detector = images.exposure_index[jobs], images.detector[jobs]
    return ImageBatch(
        **vars(expander.describe_images(exposure_index, detector)),
        site=site,
        attempt=attempt,
        parameters=pipeline.get_parameters(stage_name),
        row=RowColumn(expander.plan.rows, exposure_index, detector),
        detector_names=expander.plan.camera.names_by_number,
        external_input_specs=pipeline.stages[stage_name].external_inputs,
        stage_name=stage_name,
    )
