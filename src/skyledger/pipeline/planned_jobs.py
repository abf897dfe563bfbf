"""Builds the batches of a block's jobs from the plan alone."""

from skyledger.pipeline.inputs import NO_INPUTS
from skyledger.pipeline.jobs import Batch, ImageBatch, PatchBatch
from skyledger.pipeline.rows import RowColumn
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension


def build_planned_batch(
    expander: PlanExpander, block: int, jobs: IntArray, pipeline: PipelineSpec, *, site: str, attempt: int
) -> Batch:
    """Blocks. Return a batch without inputs."""
    plan, stage = expander.plan, expander.plan.graph.get_stage(block)
    if stage.dimension is Dimension.DETECTOR:
        return build_image_batch(expander, block, jobs, pipeline, site=site, attempt=attempt)
    patches, order = expander.list_patches(block)[jobs], plan.patch_order
    settings = pipeline.get_parameters(stage.name), pipeline.stages[stage.name].external_inputs
    return PatchBatch(
        patches,
        *compute_centers(patches, order),
        NO_INPUTS,
        order,
        site,
        attempt,
        *settings,
        input_radius_deg=plan.camera.detector_diameter_deg + compute_cell_radius_deg(order),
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
