"""Lists jobs by the survey's own names. `--dry-run --json` prints the result unchanged."""

from collections import defaultdict
from collections.abc import Mapping

import msgspec
from pyroaring import BitMap

from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension

# Each listed block must be expanded, which takes tens of milliseconds in a year's plan.
_MAX_LISTED_BLOCKS = 500
_MAX_LISTED_JOBS = 100_000


class ListedExposure(msgspec.Struct):
    exposure_id: int | str
    detectors: list[int | str]


class JobListing(msgspec.Struct):
    exposures: list[ListedExposure]
    patches: list[int]
    unlisted_job_count: int


def list_jobs(plan: Plan, jobs: Mapping[int, BitMap]) -> JobListing:
    expander = PlanExpander(plan)
    codes: defaultdict[int | str, list[int]] = defaultdict(list)
    patches: list[int] = []
    listed_count = 0
    for block in sorted(jobs, key=plan.graph.readers.__getitem__)[:_MAX_LISTED_BLOCKS]:
        if not (numbers := list(jobs[block][: _MAX_LISTED_JOBS - listed_count])):
            continue
        listed_count += len(numbers)
        if plan.graph.get_dimension(block) is Dimension.PATCH:
            patches += expander.list_patches(block)[numbers].tolist()
            continue
        images = expander.expand_image_block(block)
        indexes = images.exposure_index[numbers]
        block_codes = plan.exposures.get_detector_codes(indexes, images.detector[numbers])
        for exposure_id, code in zip(plan.exposures.ids[indexes].tolist(), block_codes.tolist(), strict=True):
            codes[exposure_id].append(code)
    labels = plan.camera.detector_labels
    exposures = [ListedExposure(key, [labels[code] for code in sorted(codes[key])]) for key in sorted(codes)]
    return JobListing(exposures, sorted(patches), sum(map(len, jobs.values())) - listed_count)
