"""Runs a synthetic scenario with its intermediates kept, then three successors, and checks what each ran.

python -m benchmarks.successors scenarios/flood-tenth.toml --output output/successors
"""

import asyncio
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from skyledger.cli.common import run_coroutine
from skyledger.client.ancestors import read_ancestry
from skyledger.client.operator import OperatorClient
from skyledger.client.reuse_estimate import estimate_reuse
from skyledger.config.campaign import CampaignConfig
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.scenario import Scenario, load_scenario
from skyledger.formats.columns import get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.pipeline.versions import pin_pipeline
from skyledger.plan.builder import assemble_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.matching import select_exposure_jobs
from skyledger.plan.plan import Plan
from skyledger.plan.survey import load_survey
from skyledger.protocol.records import BlockRecord
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.release.waiting import publish_when_complete
from skyledger.system.concurrency import process_items
from skyledger.testbed.cluster import open_testbed

POLL_INTERVAL_S = 0.2
MAX_CONCURRENT_READS = 32
START_TIMEOUT_S = 180.0


@dataclass
class CampaignResult:
    plan: Plan
    run_image_count: int = 0
    run_patches: set[int] = field(default_factory=set)
    leaf_digests: dict[int, bytes] = field(default_factory=dict)  # By patch.
    image_pack_bytes: int = 0
    written_image_pack_bytes: int = 0


async def run_campaign(client: OperatorClient, config: CampaignConfig, omitted: list[int]) -> CampaignResult:
    """Run `config` without the exposures at the indexes `omitted`, and supersede the previous campaign."""
    started_at = time.monotonic()
    survey = load_survey(config.exposures, config.camera, config.shares)
    exposures = survey.exposures.select_rows(np.delete(np.arange(len(survey.exposures)), omitted))
    ancestry = await read_ancestry(client, config, supersedes=True)
    pipeline = pin_pipeline(resolve_pipeline(config.pipeline), ".")
    plan = await asyncio.to_thread(
        assemble_plan, exposures, survey.camera, config.sky, pipeline, ancestry.base_shards
    )
    await client.submit_campaign(config, plan, ancestry)
    while (status := await client.get_status(config.name)).state == "running":
        await asyncio.sleep(POLL_INTERVAL_S)
    accepted_at = time.monotonic()
    request, _ = await client.build_submission(config, plan, ancestry)
    estimate = await estimate_reuse(client, ancestry, plan, request)
    estimate_s = time.monotonic() - accepted_at
    result = await read_result(client, config.name, plan)
    print(
        f"{config.name}: accepted_s={accepted_at - started_at:.1f} jobs={status.total_job_count} "
        f"reused={status.reused_job_count} estimated={estimate.reused_job_count} estimate_s={estimate_s:.1f} "
        f"run_images={result.run_image_count} run_patches={len(result.run_patches)} "
        f"written_image_bytes={result.written_image_pack_bytes / result.image_pack_bytes:.2%}",
        flush=True,
    )
    return result


async def read_result(client: OperatorClient, name: str, plan: Plan) -> CampaignResult:
    result = CampaignResult(plan)

    async def read_block(record: BlockRecord) -> None:
        assert record.seal is not None
        manifest = Manifest(await client.stores.read_file(record.seal.manifest, record.holders))
        has_run = get_null_mask(manifest.read_columns(["reused_from"])[0])
        if plan.graph.is_shard(record.block):
            patches, digests = manifest.read_columns(["patch", "catalog_sha256"]).to_pydict().values()
            result.leaf_digests.update(zip(patches, digests, strict=True))
            result.run_patches.update(np.array(patches)[has_run].tolist())
        else:
            packs = manifest.header.list_packs()
            result.run_image_count += int(has_run.sum())
            result.image_pack_bytes += sum(pack.size for pack in packs)
            result.written_image_pack_bytes += sum(pack.size for pack in packs if pack.campaign == name)

    await process_items(read_block, (await client.get_records(name)).blocks, MAX_CONCURRENT_READS)
    return result


def find_exposure_patches(plan: Plan, exposure_index: int) -> set[int]:
    expander, exposure_ids = PlanExpander(plan), [str(plan.exposures.ids[exposure_index])]
    return {
        patch
        for shard in range(plan.graph.shard_count)
        for patch in expander.list_patches(shard)[
            select_exposure_jobs(expander, shard, exposure_ids)
        ].tolist()
    }


async def run_successors(scenario: Scenario, output_directory: Path) -> None:
    config = scenario.campaign
    assert config.pipeline.synthetic is not None, "the scenario must have [pipeline.synthetic]"
    synthetic = replace(config.pipeline.synthetic, deterministic=True)
    first = replace(
        config,
        name="first",
        policy=replace(config.policy, keep_intermediates=True),
        pipeline=replace(config.pipeline, synthetic=synthetic),
    )
    synthetic = replace(synthetic, rows_per_patch=synthetic.rows_per_patch + 1)
    changed = replace(first, pipeline=replace(config.pipeline, synthetic=synthetic))
    async with open_testbed(scenario, output_directory) as testbed:
        client = testbed.operators[scenario.sites[0]]
        async with asyncio.timeout(START_TIMEOUT_S):
            while await count_slots(client) < scenario.slot_count:
                await asyncio.sleep(POLL_INTERVAL_S)
        await run_campaign(client, first, [-1])
        patch = await run_campaign(client, replace(changed, name="patch", reuse_from="first"), [-1])
        assert patch.run_image_count == patch.written_image_pack_bytes == 0
        assert patch.run_patches == patch.leaf_digests.keys()
        veto = await run_campaign(client, replace(changed, name="veto", reuse_from="patch"), [0, -1])
        assert veto.run_image_count == 0
        assert veto.run_patches == find_exposure_patches(patch.plan, 0) & veto.leaf_digests.keys()
        late = await run_campaign(client, replace(changed, name="late", reuse_from="veto"), [0])
        assert late.run_image_count == late.plan.camera.detector_count
        assert late.run_patches == find_exposure_patches(late.plan, -1)
        await publish_when_complete(client, "late", print, None)
        assert (await verify_stored_release(client, campaign="late"))[0].problems == []
        scratch = await run_campaign(client, replace(changed, name="scratch"), [0])
        assert late.leaf_digests == scratch.leaf_digests
        print("late verifies, and each of its leaves equals that of the run from scratch")


async def count_slots(client: OperatorClient) -> int:
    status = await client.get_status(timeout_s=START_TIMEOUT_S)
    return 0 if status.stale else sum(site.slot_count for site in status.sites.values())


def main(scenario_path: Path, output_directory: Annotated[Path, typer.Option("--output")]) -> None:
    run_coroutine(run_successors(load_scenario(scenario_path), output_directory))


if __name__ == "__main__":
    typer.run(main)
