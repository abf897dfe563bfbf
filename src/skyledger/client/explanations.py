"""Builds the answer of `jobs why` from one query about whole blocks. `--json` prints it unchanged."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from pyroaring import BitMap

from skyledger.client import lookup
from skyledger.client.jobs import JobsClient
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.ranks import find_job_numbers
from skyledger.protocol.jobs import DONE_STATES, JobGroup, JobState


class Explanation(msgspec.Struct):
    block: int
    job_count: int
    owner: str
    epoch: int
    state: JobState
    detail: str
    exclusion_reason: str | None
    detectors: list[int | str] = []
    waits_for: list["Explanation"] = []  # Jobs of input blocks.


async def explain_patch_job(client: JobsClient, graph: BlockGraph, block: int, job: int) -> list[Explanation]:
    """The same query covers the input blocks, which saves a round trip if the job waits for them."""
    groups = await _query_groups(
        client, {block: BitMap([job])} | _select_all_jobs(graph, graph.inputs[block])
    )
    explanations = []
    for group in groups[block]:
        explanation = _convert_group(group)
        for missing in group.missing_inputs:
            # A block's done jobs are listed only if it has no others to wait for.
            unfinished = [source for source in groups[missing.block] if source.state not in DONE_STATES]
            for source in map(_convert_group, unfinished or groups[missing.block]):
                source.detail = missing.transfer or source.detail
                explanation.waits_for.append(source)
        explanations.append(explanation)
    return explanations


async def explain_exposure(
    client: JobsClient, expander: PlanExpander, exposure_id: int | str, detector: int | str | None = None
) -> list[Explanation]:
    """Finding job numbers scans all nearby exposures, so it is done only where the answer depends on it."""
    plan = expander.plan
    indexes, detectors = lookup.find_images(plan, exposure_id, detector)
    labels = np.array(lookup.get_detector_labels(plan, indexes, detectors), object)
    blocks = expander.find_image_blocks(indexes, detectors)
    groups = await _query_groups(client, _select_all_jobs(plan.graph, BitMap(blocks.tolist())))
    ambiguous = [block for block in groups if len(groups[block]) > 1 or groups[block][0].quotes_failure]
    rows = np.flatnonzero(np.isin(blocks, ambiguous))
    job_numbers = find_job_numbers(expander, blocks[rows], indexes[rows], detectors[rows])
    job_rows: defaultdict[int, dict[int, int]] = defaultdict(dict)
    for row, job in zip(rows, job_numbers.tolist(), strict=True):
        job_rows[blocks.item(row)][job] = int(row)
    explanations = [
        _summarize_group(groups[block][0], labels[blocks == block].tolist())
        for block in groups
        if block not in job_rows
    ]
    failed_jobs: defaultdict[int, BitMap] = defaultdict(BitMap)
    for block, by_job in job_rows.items():
        for group in groups[block]:
            jobs = BitMap.deserialize(group.jobs) & BitMap(by_job)
            if jobs and group.quotes_failure:
                failed_jobs[block] |= jobs
            elif jobs:
                explanations.append(
                    _summarize_group(group, labels[sorted(by_job[job] for job in jobs)].tolist())
                )
    for group in await client.explain_jobs(failed_jobs):
        jobs = BitMap.deserialize(group.jobs)
        explanations.append(
            _convert_group(group, labels[sorted(job_rows[group.block][job] for job in jobs)].tolist())
        )
    return sorted(explanations, key=lambda explanation: plan.camera.find_detector(explanation.detectors[0]))


def _select_all_jobs(graph: BlockGraph, blocks: Iterable[int]) -> dict[int, BitMap]:
    return {block: BitMap(range(graph.job_counts[block])) for block in blocks}


async def _query_groups(client: JobsClient, jobs: dict[int, BitMap]) -> dict[int, list[JobGroup]]:
    groups: dict[int, list[JobGroup]] = {block: [] for block in jobs}
    for group in await client.explain_jobs(jobs):
        groups[group.block].append(group)
    return groups


def _summarize_group(group: JobGroup, detectors: list[int | str]) -> Explanation:
    """Explain the jobs of `detectors`, which are among those of `group`."""
    explanation = _convert_group(group, detectors)
    if explanation.state == "queued":
        # The queue position in `detail` is that of the group's first job.
        explanation.detail = f"at least {explanation.detail}"
    return explanation


def _convert_group(group: JobGroup, detectors: Sequence[int | str] = ()) -> Explanation:
    return Explanation(
        block=group.block,
        job_count=len(detectors or BitMap.deserialize(group.jobs)),
        owner=group.owner,
        epoch=group.epoch,
        state=group.state,
        detail=group.detail,
        exclusion_reason=group.exclusion_reason,
        detectors=list(detectors),
    )
