"""Builds a campaign's plan."""

import math
from collections import Counter
from dataclasses import replace

import numpy as np

from skyledger.config.campaign import CampaignConfig, SkyConfig
from skyledger.config.command import list_placeholders
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.schema import convert_section
from skyledger.plan import limits
from skyledger.plan.arrays import FloatArray, IntArray, sort_unique
from skyledger.plan.camera import Camera
from skyledger.plan.candidates import compute_cell_vectors
from skyledger.plan.cones import list_cone_patches, select_cone_images
from skyledger.plan.exposure_blocks import ExposureBlocks, divide_exposures
from skyledger.plan.exposures import Exposures
from skyledger.plan.footprints import list_extent_cells
from skyledger.plan.graph import BlockGraph
from skyledger.plan.output_paths import check_output_names
from skyledger.plan.plan import Cone, Plan
from skyledger.plan.scan import ScanResult, estimate_patches_per_image, scan_bands, scan_images
from skyledger.plan.shards import Shards, choose_max_shard_order, choose_shards
from skyledger.plan.splitting import split_large_blocks
from skyledger.plan.survey import load_campaign_survey
from skyledger.plan.tables.exposure_table import Survey
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError


def build_plan(config: CampaignConfig, base: Shards | None = None) -> Plan:
    """A successor keeps the shards `base` of its source, so that their blocks and packs correspond."""
    return plan_survey(load_campaign_survey(config), config, base)


def plan_survey(survey: Survey, config: CampaignConfig, base: Shards | None = None) -> Plan:
    _check_external_columns(resolve_pipeline(config.pipeline), survey.rows.names)
    exposures, rows = survey.exposures, survey.rows
    if cone := _convert_cone(config.sky):
        camera, order = _add_margin(survey.camera, config.sky), config.sky.patch_order
        patches_per_image = estimate_patches_per_image(camera, order)
        limits.EXPOSURE_OVERLAPS.check_count(patches_per_image * camera.detector_count)
        indexes, exposures = select_cone_images(exposures, camera, cone, order, patches_per_image)
        rows = rows.keep_exposures(indexes)
    plan = assemble_plan(exposures, survey.camera, config.sky, resolve_pipeline(config.pipeline), base)
    check_output_names(plan.pipeline, exposures, plan.graph)
    return replace(
        plan,
        rows=rows,
        key_columns=dict(survey.key_columns),
        catalog_margin_arcsec=config.sky.catalog_margin_arcsec,
        catalog_partition_mib=config.sky.catalog_partition_mib,
    )


def assemble_plan(
    exposures: Exposures, camera: Camera, sky: SkyConfig, pipeline: PipelineSpec, base: Shards | None = None
) -> Plan:
    """With `sky.cone`, `exposures` must come from `select_cone_images`."""
    camera, cone = _add_margin(camera, sky), _convert_cone(sky)
    patches_per_image = estimate_patches_per_image(camera, sky.patch_order)
    limits.IMAGE_JOBS.check_count(len(exposures) * camera.detector_count)
    limits.EXPOSURE_OVERLAPS.check_count(patches_per_image * camera.detector_count)
    extent_order = choose_max_shard_order(sky, camera)
    dimensions = {stage.dimension for stage in pipeline.stage_table}
    no_values = np.empty(0, np.int64)
    if Dimension.PATCH_BAND in dimensions:
        scan, patch_bands = scan_bands(exposures, camera, sky.patch_order, extent_order)
    else:
        scan, patch_bands = scan_images(exposures, camera, sky.patch_order, extent_order), no_values
    if cone:
        is_planned = np.isin(scan.patches, list_cone_patches(cone, sky.patch_order), assume_unique=True)
        scan = scan._replace(patches=scan.patches[is_planned])
        patch_bands = patch_bands[is_planned] if len(patch_bands) else patch_bands
    cells = sort_unique(scan.patches >> (2 * (sky.patch_order - extent_order)))
    job_counts = _estimate_job_counts(scan, cells, extent_order)
    shards = choose_shards(sky, camera, cells, job_counts, base)
    limits.SHARDS.check_count(len(shards))
    first_cells = np.searchsorted(cells, shards.compute_cell_ranges(extent_order)[0])
    limits.SHARD_INPUTS.check_count(np.add.reduceat(job_counts, first_cells).max() * patches_per_image)
    exposure_blocks = ExposureBlocks(no_values, [], [], [])
    if Dimension.EXPOSURE in dimensions:
        exposure_blocks = divide_exposures(exposures, camera, shards)
    image_counts = _count_block_images(scan, shards, extent_order)
    starts, stops = np.searchsorted(scan.patches, shards.compute_cell_ranges(sky.patch_order))
    block_job_counts = {
        Dimension.DETECTOR: list(image_counts.values()),
        Dimension.EXPOSURE: exposure_blocks.job_counts,
        Dimension.SURVEY: [1],
        Dimension.PATCH: (stops - starts).tolist(),
    }
    if len(patch_bands):
        band_counts = np.bitwise_count(patch_bands)
        block_job_counts[Dimension.PATCH_BAND] = np.add.reduceat(band_counts, starts, dtype=np.int64).tolist()
    stages = sorted(pipeline.stage_table, key=lambda stage: not stage.has_catalog)
    no_shards: list[tuple[int, ...]] = [()] * len(shards)
    graph = BlockGraph(
        shard_centers=_compute_shard_centers(shards),
        job_counts=[count for stage in stages for count in block_job_counts[stage.dimension]],
        image_shards=no_shards + [block_shards for block_shards, _ in image_counts],
        site_sets=list(exposures.site_sets),
        site_set_indexes=[site_code for _, site_code in image_counts] if exposures.site_sets else [],
        stages=pipeline.stage_table,
        exposure_shards=exposure_blocks.shards,
        exposure_overlaps=exposure_blocks.overlaps,
        has_two_separate_stages=[stage.phase for stage in pipeline.stage_table] == [0, 1],
    )
    limits.BLOCK_JOBS.check_count(max(graph.job_counts))
    _check_input_counts(
        graph, camera.detector_count * int(np.bincount(exposure_blocks.row_blocks).max(initial=0))
    )
    plan = Plan(
        graph,
        pipeline,
        sky.patch_order,
        camera,
        exposures,
        shards,
        scan.patches,
        patch_bands=patch_bands,
        exposure_blocks=exposure_blocks.row_blocks,
        cone=cone,
    )
    return split_large_blocks(plan)


def _add_margin(camera: Camera, sky: SkyConfig) -> Camera:
    return replace(camera, margin=max(camera.margin, math.radians(sky.input_margin_arcsec / 3600)))


def _convert_cone(sky: SkyConfig) -> Cone | None:
    return convert_section(sky.cone, Cone) if sky.cone else None


def _check_input_counts(graph: BlockGraph, max_exposure_block_images: int) -> None:
    for stage in graph.stages:
        for source in stage.sources:
            if stage.dimension is Dimension.SURVEY:
                limits.BLOCK_INPUTS.check_count(graph.stage_job_counts[source])
            elif stage.dimension is Dimension.EXPOSURE:
                limits.BLOCK_INPUTS.check_count(max_exposure_block_images)


def _check_external_columns(pipeline: PipelineSpec, columns: tuple[str, ...]) -> None:
    for stage_name, stage in pipeline.stages.items():
        for name, spec in stage.external_inputs.items():
            placeholders = [item for path in spec.list_paths() for item in list_placeholders(path)]
            used = [item.removeprefix("row.") for item in placeholders if item.startswith("row.")]
            for column in filter(None, [*used, spec.sha256_column]):
                if column not in columns:
                    raise InputError(
                        f"{pipeline.format_stage_key(stage_name)}.external_inputs.{name}: "
                        f"job.row has no column {column!r}; it has {list(columns)}"
                    )


def _estimate_job_counts(scan: ScanResult, cells: IntArray, extent_order: int) -> FloatArray:
    """Divide each image equally between the observed `cells` of its extent."""
    extent_index, extent_cells = list_extent_cells(scan.list_extents(), extent_order)
    cell_index = np.minimum(np.searchsorted(cells, extent_cells), len(cells) - 1)
    is_observed = cells[cell_index] == extent_cells
    weights = np.fromiter(scan.image_counts.values(), np.float64) / np.bincount(extent_index, is_observed)
    return np.asarray(np.bincount(cell_index, weights[extent_index] * is_observed), np.float64)


def _count_block_images(
    scan: ScanResult, shards: Shards, extent_order: int
) -> dict[tuple[tuple[int, ...], int], int]:
    """Return the job count of each image block in order, by its shards and site code."""
    image_counts: Counter[tuple[tuple[int, ...], int]] = Counter()
    extent_readers = shards.find_readers(scan.list_extents(), extent_order)
    for readers, ((_, site_code), image_count) in zip(extent_readers, scan.image_counts.items(), strict=True):
        image_counts[readers, site_code] += image_count
    return dict(sorted(image_counts.items()))


def _compute_shard_centers(shards: Shards) -> list[tuple[float, float, float]]:
    first_cells, _ = shards.compute_cell_ranges(shards.max_order)
    half_sides = (1 << (shards.max_order - shards.orders)) / 2
    vectors = compute_cell_vectors(first_cells, shards.max_order, half_sides, half_sides)
    return [(x, y, z) for x, y, z in vectors.T.tolist()]
