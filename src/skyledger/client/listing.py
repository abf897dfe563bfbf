"""Lists jobs by the survey's own names. `--dry-run --json` prints the result unchanged."""

from collections import defaultdict
from collections.abc import Mapping

import msgspec
import numpy as np
from pyroaring import BitMap

from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_keys import JobKeys, concatenate_keys
from skyledger.plan.plan import Plan

# Each listed block must be expanded, which takes tens of milliseconds in a year's plan.
_MAX_LISTED_BLOCKS = 500
_MAX_LISTED_JOBS = 100_000


class ListedExposure(msgspec.Struct):
    exposure_id: int | str
    detectors: list[int | str]


class ListedStage(msgspec.Struct):
    name: str
    job_count: int = 0
    exposures: list[ListedExposure] = []
    patches: list[int] = []
    bands: list[str] = []  # Parallel to `patches`, in a patch-band stage.


class JobListing(msgspec.Struct):
    exposures: list[ListedExposure]  # `exposures` and `patches` concatenate those of `stages`.
    patches: list[int]
    unlisted_job_count: int
    stages: list[ListedStage]


def list_jobs(plan: Plan, jobs: Mapping[int, BitMap]) -> JobListing:
    expander, graph = PlanExpander(plan), plan.graph
    parts: defaultdict[str, list[JobKeys]] = defaultdict(list)
    listed_count = 0
    for block in sorted(jobs, key=graph.get_shards)[:_MAX_LISTED_BLOCKS]:
        if numbers := list(jobs[block][: _MAX_LISTED_JOBS - listed_count]):
            listed_count += len(numbers)
            parts[graph.get_stage_name(block)].append(
                expander.expand_jobs(block).select_rows(np.array(numbers))
            )
    stages = [
        _list_stage(plan, name, concatenate_keys(parts[name])) for name in graph.stage_blocks if name in parts
    ]
    return JobListing(
        [item for stage in stages for item in stage.exposures],
        [patch for stage in stages for patch in stage.patches],
        sum(map(len, jobs.values())) - listed_count,
        stages,
    )


def _list_stage(plan: Plan, name: str, keys: JobKeys) -> ListedStage:
    keys = keys.select_rows(keys.encode_keys().argsort())
    stage, columns = ListedStage(name, len(keys)), keys.describe_keys(plan)
    if keys.patch is not None:
        stage.patches = keys.patch.tolist()
        stage.bands = columns["band"].tolist() if "band" in columns else []
    elif keys.exposure_index is not None:
        ids = columns["exposure_id"].tolist()
        codes: dict[int | str, list[int]] = {exposure_id: [] for exposure_id in ids}
        if keys.detector is not None:
            job_codes = plan.exposures.get_detector_codes(keys.exposure_index, keys.detector)
            for exposure_id, code in zip(ids, job_codes.tolist(), strict=True):
                codes[exposure_id].append(code)
        labels = plan.camera.detector_labels
        stage.exposures = [
            ListedExposure(key, [labels[code] for code in sorted(codes[key])]) for key in codes
        ]
    return stage
