"""Builds the batches of a block's jobs from the plan alone."""

from typing import Any

import numpy as np

from skyledger.pipeline.inputs import NO_INPUTS
from skyledger.pipeline.jobs import Batch, ExposureBatch, ImageBatch, PatchBatch, SurveyBatch
from skyledger.pipeline.rows import RowColumn
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.overlaps import list_overlapped_patches
from skyledger.plan.sphere import convert_to_degrees
from skyledger.specs.pipeline import PipelineSpec


def build_planned_batch(
    expander: PlanExpander, block: int, jobs: IntArray, pipeline: PipelineSpec, *, site: str, attempt: int
) -> Batch:
    """Blocks. Return a batch without inputs."""
    plan, stage_name = expander.plan, expander.plan.graph.get_stage_name(block)
    keys = expander.expand_jobs(block).select_rows(jobs)
    fields: dict[str, Any] = {
        "site": site,
        "attempt": attempt,
        "parameters": pipeline.get_parameters(stage_name),
        "inputs": NO_INPUTS,
        "external_input_specs": pipeline.stages[stage_name].external_inputs,
        "stage_name": stage_name,
    }
    if keys.patch is not None:
        fields |= keys.describe_keys(plan)
        fields["ra"], fields["dec"] = compute_centers(keys.patch, plan.patch_order)
        readers = (name for name, spec in pipeline.stages.items() if not spec.is_gathering)
        fields["read_outputs"] = frozenset(
            item.output for reader in readers for item in pipeline.list_inputs(reader)
        )
        radius_deg = plan.camera.detector_diameter_deg + compute_cell_radius_deg(plan.patch_order)
        return PatchBatch(order=plan.patch_order, input_radius_deg=radius_deg, **fields)
    if (rows := keys.exposure_index) is None:
        return SurveyBatch(**fields)
    if keys.detector is not None:
        fields |= vars(expander.describe_images(rows, keys.detector))
        row = RowColumn(plan.rows, rows, keys.detector.astype(np.int16, copy=False))
        if pipeline.stages[stage_name].tables:
            patches = list_overlapped_patches(plan, rows, keys.detector, ignores_cone=True)
            fields |= {"reading_patches": np.fromiter(patches, object), "patch_order": plan.patch_order}
        return ImageBatch(row=row, detector_names=plan.camera.names_by_number, **fields)
    fields |= keys.describe_keys(plan)
    fields["ra"], fields["dec"] = convert_to_ra_dec(plan.exposures.compute_axes(rows)[2])
    return ExposureBatch(
        rotation=convert_to_degrees(plan.exposures.rotation[rows].astype(np.uint32)),
        mjd=plan.exposures.mjd[rows],
        row=RowColumn(plan.rows, rows, np.zeros(len(rows), np.int16)),
        **fields,
    )
