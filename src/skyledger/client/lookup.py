"""Finds the jobs of one exposure or patch, in time that depends on the local depth and not on the survey."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import Plan
from skyledger.plan.ranks import find_job_numbers
from skyledger.specs.stages import Dimension, Stage
from skyledger.system.errors import InputError

_OPTIONS = {"exposure_id": "--exposure", "detector": "--detector", "patch": "--patch", "band": "--band"}


@dataclass(frozen=True)
class JobName:
    """One job as an operator names it. `stage` is needed only if several stages have such a key."""

    stage: str | None = None
    exposure_id: int | str | None = None
    detector: int | str | None = None
    patch: int | None = None
    band: str | None = None

    @property
    def key_columns(self) -> set[str]:
        return {name for name in _OPTIONS if getattr(self, name) is not None}


JobKey = JobName | int | tuple[int | str, int | str]  # Or a patch, or an exposure id and a detector.


class JobRef(NamedTuple):
    block: int
    job: int


def get_job_name(key: JobKey) -> JobName:
    if isinstance(key, JobName):
        return key
    return JobName(patch=key) if isinstance(key, int) else JobName(None, *key)


def find_stage(graph: BlockGraph, name: str) -> Stage:
    if name not in graph.stages_by_name:
        raise InputError(f"stage {name!r} is not in the plan, whose stages are {list(graph.stages_by_name)}")
    return graph.stages_by_name[name]


def describe_key_options(dimension: Dimension) -> str:
    return " and ".join(map(_OPTIONS.__getitem__, dimension.key_columns)) or "no further option"


def list_named_stages(graph: BlockGraph, name: JobName) -> list[Stage]:
    """Return the stages that `name` may mean, of which there is at least one. Raises `InputError`."""
    candidates = graph.stages if name.stage is None else [find_stage(graph, name.stage)]
    if stages := [stage for stage in candidates if set(stage.dimension.key_columns) == name.key_columns]:
        return stages
    usages = (f"a job of {stage.name} takes {describe_key_options(stage.dimension)}" for stage in candidates)
    raise InputError(f"the options name no job: {'; '.join(usages)}")


def find_job(expander: PlanExpander, key: JobKey) -> JobRef:
    """Raises `InputError` unless `key` names exactly one job."""
    plan, graph, name = expander.plan, expander.plan.graph, get_job_name(key)
    stage, *others = stages = list_named_stages(graph, name)
    if others:
        raise InputError(f"pass --stage, since {' and '.join(item.name for item in stages)} have such a job")
    if name.patch is not None:
        jobs = find_patch_jobs(expander, stage, name.patch, [] if name.band is None else [name.band])
        if not jobs:
            raise InputError(f"patch {name.patch} has no image of band {name.band!r}")
        return jobs[0]
    if name.exposure_id is None:
        return JobRef(graph.stage_blocks[stage.name].start, 0)
    if name.detector is None:
        return find_exposure_job(expander, stage, find_exposure(plan, name.exposure_id).start)
    ((block, job),) = find_image_jobs(expander, name.exposure_id, name.detector)
    return JobRef(graph.get_parallel_block(block, stage.name), job)


def find_exposure_job(expander: PlanExpander, stage: Stage, exposure_index: int) -> JobRef:
    """`exposure_index` is the exposure's first row in the plan."""
    block = expander.plan.graph.stage_blocks[stage.name][expander.plan.exposure_blocks[exposure_index]]
    return JobRef(block, int(np.argmax(expander.expand_jobs(block).exposure_index == exposure_index)))


def find_patch_jobs(expander: PlanExpander, stage: Stage, patch: int, bands: Sequence[str]) -> list[JobRef]:
    """Return the jobs of `patch` in a patch stage, or those of `bands`, or all, in a patch-band stage."""
    shard, job = find_patch_job(expander, patch)
    block = expander.plan.graph.stage_blocks[stage.name][shard]
    if stage.dimension is Dimension.PATCH:
        return [JobRef(block, job)]
    keys = expander.expand_jobs(block)
    is_match = (keys.patch == patch) & match_bands(expander.plan, bands)[keys.band_code]
    return [JobRef(block, job) for job in np.flatnonzero(is_match).tolist()]


def match_bands(plan: Plan, bands: Sequence[str]) -> BoolArray:
    """Return whether each band code is among `bands`. All are if that is empty."""
    names = plan.exposures.band_names
    for band in bands:
        if band not in names:
            raise InputError(f"band {band!r} is not in the plan, whose bands are {list(names)}")
    return np.array([name in bands or not bands for name in names])


def find_patch_job(expander: PlanExpander, patch: int) -> JobRef:
    """Return the job in the stage with the catalog. Raises `InputError` unless the plan has `patch`."""
    plan = expander.plan
    if not is_patch(plan, patch):
        cause = "no image overlaps it" + ", or it lies outside sky.cone" * bool(plan.cone)
        raise InputError(f"patch {patch} (order {plan.patch_order}) is not in the plan: {cause}")
    return locate_patches(plan, [patch])[0]


def is_patch(plan: Plan, patch: int) -> bool:
    index = int(np.searchsorted(plan.patches, patch)) if 0 <= patch <= int(plan.patches[-1]) else 0
    return int(plan.patches[index]) == patch


def locate_patches(plan: Plan, patches: list[int]) -> list[JobRef]:
    """Return the job of each of `patches`, which must be in the plan."""
    starts, _ = plan.shards.compute_cell_ranges(plan.patch_order)
    cells = np.array(patches, np.int64)
    shards = np.searchsorted(starts, cells, side="right") - 1
    jobs = np.searchsorted(plan.patches, cells) - np.searchsorted(plan.patches, starts[shards])
    return list(map(JobRef, shards.tolist(), jobs.tolist()))


def find_image_jobs(
    expander: PlanExpander, exposure_id: int | str, detector: int | str | None = None
) -> list[JobRef]:
    """Return the job of `detector`, or of each detector in ascending order. Raises `InputError`."""
    indexes, detectors = find_images(expander.plan, exposure_id, detector)
    blocks = expander.find_image_blocks(indexes, detectors)
    return list(map(JobRef, blocks.tolist(), find_job_numbers(expander, blocks, indexes, detectors).tolist()))


def find_images(plan: Plan, exposure_id: int | str, detector: int | str | None) -> tuple[IntArray, IntArray]:
    """Convert the survey's names to exposure and detector indexes. None selects every detector."""
    rows, detector_count = find_exposure(plan, exposure_id), plan.camera.detector_count
    positions, detectors = plan.exposures.list_images(np.arange(rows.start, rows.stop), detector_count)
    indexes = rows.start + positions
    if detector is None:
        return indexes, detectors
    is_match = plan.exposures.get_detector_codes(indexes, detectors) == find_detector(plan, detector)
    if not is_match.any():
        raise InputError(
            f"detector {detector} of exposure {exposure_id} is not in the plan{_describe_cone(plan)}"
        )
    return indexes[is_match], detectors[is_match]


def find_exposure(plan: Plan, exposure_id: int | str) -> slice:
    """Return its rows of `plan.exposures`, or raise `InputError`. An integer id may be given as text."""
    ids, text = plan.exposures.ids, str(exposure_id)
    has_integer_ids = ids.dtype.kind == "i"
    if not has_integer_ids or re.fullmatch(r"-?[0-9]{1,19}", text):
        key = int(text) if has_integer_ids else text
        index = int(np.searchsorted(ids, key))
        if ids[index : index + 1].tolist() == [key]:
            return slice(index, int(np.searchsorted(ids, key, side="right")))
    raise InputError(
        f"exposure {text!r} is not in the plan, whose ids range from {ids[0]} to {ids[-1]}"
        + _describe_cone(plan)
    )


def _describe_cone(plan: Plan) -> str:
    return "; it may lie outside sky.cone" if plan.cone else ""


def find_detector(plan: Plan, detector: int | str) -> int:
    """Return its index in the camera's names, or raise `InputError`."""
    try:
        return plan.camera.find_detector(detector)
    except ValueError as error:
        raise InputError(f"detector {detector} {error}") from None


def get_detector_labels(plan: Plan, exposure_index: IntArray, detector: IntArray) -> list[int | str]:
    """Return the name by which commands take and show each image's detector."""
    codes = plan.exposures.get_detector_codes(exposure_index, detector)
    return [plan.camera.detector_labels[code] for code in codes.tolist()]
