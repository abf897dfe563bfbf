"""Builds the answer of `jobs why` from one query about whole blocks. `--json` prints it unchanged."""

import dataclasses
from collections import defaultdict
from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client import lookup
from skyledger.client.jobs import JobsClient
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.ranks import find_job_numbers
from skyledger.protocol.jobs import DONE_STATES, JobGroup, JobState
from skyledger.specs.stages import Dimension

MAX_BARRIER_BLOCKS = 16  # A survey job may wait for thousands.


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
    stage: str = ""
    band: str | None = None  # Of a patch-band job.
    omitted_block_count: int = 0  # The missing input blocks that `waits_for` does not describe.


async def explain_named_jobs(
    client: JobsClient, expander: PlanExpander, name: lookup.JobName
) -> list[Explanation]:
    """Explain the jobs that have all the keys of `name`, in its stage or else in every stage."""
    graph, explanations = expander.plan.graph, []
    stages = [
        stage
        for stage in (graph.stages if name.stage is None else [lookup.find_stage(graph, name.stage)])
        if name.key_columns <= set(columns := stage.dimension.key_columns)
        and name.key_columns >= set(columns[:1])
    ]
    for stage in stages or lookup.list_named_stages(graph, name):
        if stage.dimension is Dimension.DETECTOR and name.exposure_id is not None:
            explanations += await explain_exposure(
                client, expander, name.exposure_id, name.detector, stage.name
            )
        elif stage.dimension is Dimension.PATCH_BAND and name.patch is not None and name.band is None:
            for block, job in lookup.find_patch_jobs(expander, stage, name.patch, ()):
                band = expander.expand_jobs(block).describe_keys(expander.plan)["band"].item(job)
                explanations += [
                    replace(item, band=band) for item in await explain_job(client, graph, block, job)
                ]
        else:
            job_ref = lookup.find_job(expander, dataclasses.replace(name, stage=stage.name))
            explanations += [
                replace(item, band=name.band) for item in await explain_job(client, graph, *job_ref)
            ]
    return explanations


async def explain_job(client: JobsClient, graph: BlockGraph, block: int, job: int) -> list[Explanation]:
    """The same query covers the local input blocks, which saves a round trip if the job waits for them."""
    groups = await _query_groups(
        client, {block: BitMap([job])} | _select_all_jobs(graph, graph.inputs[block])
    )
    return [await _explain_group(client, graph, group, groups) for group in groups[block]]


async def _explain_group(
    client: JobsClient, graph: BlockGraph, group: JobGroup, groups: dict[int, list[JobGroup]]
) -> Explanation:
    """Add the missing inputs of `group` to `groups`, unless they are there."""
    explanation = _convert_group(graph, group)
    unknown = [item.block for item in group.missing_inputs if item.block not in groups]
    groups |= await _query_groups(client, _select_all_jobs(graph, unknown[:MAX_BARRIER_BLOCKS]))
    explanation.omitted_block_count = len(unknown[MAX_BARRIER_BLOCKS:])
    for missing in group.missing_inputs:
        # A block's done jobs are listed only if it has no others to wait for.
        sources = groups.get(missing.block, [])
        for source in [source for source in sources if source.state not in DONE_STATES] or sources:
            explanation.waits_for.append(
                replace(_convert_group(graph, source), detail=missing.transfer or source.detail)
            )
    return explanation


async def explain_exposure(
    client: JobsClient,
    expander: PlanExpander,
    exposure_id: int | str,
    detector: int | str | None = None,
    stage: str | None = None,
) -> list[Explanation]:
    """Finding job numbers scans all nearby exposures, so it is done only where the answer depends on it.

    `stage` is a detector stage, by default the first.
    """
    plan, graph = expander.plan, expander.plan.graph
    indexes, detectors = lookup.find_images(plan, exposure_id, detector)
    labels = np.array(lookup.get_detector_labels(plan, indexes, detectors), object)
    image_blocks = expander.find_image_blocks(indexes, detectors)
    blocks = image_blocks + (graph.stage_blocks[stage].start - graph.shard_count if stage else 0)
    groups = await _query_groups(client, _select_all_jobs(plan.graph, BitMap(blocks.tolist())))
    ambiguous = [block for block in groups if len(groups[block]) > 1 or groups[block][0].quotes_failure]
    rows = np.flatnonzero(np.isin(blocks, ambiguous))
    job_numbers = find_job_numbers(expander, image_blocks[rows], indexes[rows], detectors[rows])
    job_rows: defaultdict[int, dict[int, int]] = defaultdict(dict)
    for row, job in zip(rows, job_numbers.tolist(), strict=True):
        job_rows[blocks.item(row)][job] = int(row)
    inputs: dict[int, list[JobGroup]] = {}
    explanations = [
        await _summarize_group(client, graph, groups[block][0], labels[blocks == block].tolist(), inputs)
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
                    await _summarize_group(
                        client, graph, group, labels[sorted(by_job[job] for job in jobs)].tolist(), inputs
                    )
                )
    for group in await client.explain_jobs(failed_jobs):
        jobs = BitMap.deserialize(group.jobs)
        explanations.append(
            _convert_group(graph, group, labels[sorted(job_rows[group.block][job] for job in jobs)].tolist())
        )
    return sorted(explanations, key=lambda explanation: plan.camera.find_detector(explanation.detectors[0]))


def _select_all_jobs(graph: BlockGraph, blocks: Iterable[int]) -> dict[int, BitMap]:
    return {block: BitMap(range(graph.job_counts[block])) for block in blocks}


async def _query_groups(client: JobsClient, jobs: dict[int, BitMap]) -> dict[int, list[JobGroup]]:
    groups: dict[int, list[JobGroup]] = {block: [] for block in jobs}
    for group in await client.explain_jobs(jobs) if jobs else ():
        groups[group.block].append(group)
    return groups


async def _summarize_group(
    client: JobsClient,
    graph: BlockGraph,
    group: JobGroup,
    detectors: list[int | str],
    inputs: dict[int, list[JobGroup]],
) -> Explanation:
    """Explain the jobs of `detectors`, which are among those of `group`."""
    explanation = await _explain_group(client, graph, group, inputs)
    explanation.detectors, explanation.job_count = detectors, len(detectors)
    if explanation.state == "queued":
        # The queue position in `detail` is that of the group's first job.
        explanation.detail = f"at least {explanation.detail}"
    return explanation


def _convert_group(graph: BlockGraph, group: JobGroup, detectors: Sequence[int | str] = ()) -> Explanation:
    return Explanation(
        block=group.block,
        job_count=len(detectors or BitMap.deserialize(group.jobs)),
        owner=group.owner,
        epoch=group.epoch,
        state=group.state,
        detail=group.detail,
        exclusion_reason=group.exclusion_reason,
        detectors=list(detectors),
        stage=graph.get_stage_name(group.block),
    )
