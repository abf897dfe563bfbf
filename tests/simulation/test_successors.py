"""R17 on whole clusters: what a successor reuses, and what pruning deletes."""

import asyncio
import dataclasses
from collections.abc import Collection
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.ancestors import read_ancestry
from skyledger.config.cluster import Role
from skyledger.config.reuse import RerunConfig
from skyledger.plan.plan import Plan
from skyledger.protocol.control import Cancel, ExcludeJobs, JobSet, Prune, UpdatePipeline
from skyledger.protocol.files import FileKind
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.system.errors import InputError
from tests.simulation import pipeline
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.pipeline import PIPELINE, JobKey
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, build_shared_expander
from tests.simulation.successors import build_variant_plan, submit_plan

FAST = {"store_count": 2, "worker_count": 1, "slot_count": 16, "pipeline": {"job_seconds": 0.02}}
EXPOSURE = 5  # An index into the full exposure table.


async def run_campaign(cluster: SimulatedCluster, name: str, plan: Plan, **keys: object) -> set[JobKey]:
    """Return the jobs that were not reused, which must be those that `submit --dry-run` predicts."""
    cluster.pipeline.start_counts.clear()
    estimate = await submit_plan(cluster, name, plan, **keys)
    await cluster.wait_for_acceptance()
    rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
    jobs = {key for key, row in rows.items() if row["reused_from"] is None}
    assert jobs >= cluster.pipeline.start_counts.keys()
    assert estimate.reused_job_count == len(rows) - len(jobs)
    assert (await cluster.operators[LYRA].list_campaigns())[-1].reused_job_count == estimate.reused_job_count
    return jobs


def list_patch_inputs(plan: Plan) -> dict[JobKey, list[JobKey]]:
    patches = {}
    for inputs in map(build_shared_expander(plan).expand_shard, range(plan.graph.shard_count)):
        keys = list(
            zip(plan.exposures.ids[inputs.exposure_index].tolist(), inputs.detector.tolist(), strict=True)
        )
        for job, patch in enumerate(inputs.patches.tolist()):
            patches[patch,] = [
                keys[image] for image in inputs.images[inputs.offsets[job] : inputs.offsets[job + 1]]
            ]
    return patches


def add_readers(plan: Plan, images: set[JobKey]) -> set[JobKey]:
    return images | {
        patch for patch, inputs in list_patch_inputs(plan).items() if images.intersection(inputs)
    }


def list_exposure_images(plan: Plan) -> set[JobKey]:
    return {(plan.exposures.ids.item(EXPOSURE), detector) for detector in range(2)}


def describe_exclusion(plan: Plan, images: Collection[JobKey]) -> ExcludeJobs:
    job_sets = []
    for block in range(plan.graph.shard_count, plan.graph.block_count):
        jobs = build_shared_expander(plan).expand_image_block(block)
        keys = zip(plan.exposures.ids[jobs.exposure_index].tolist(), jobs.detector.tolist(), strict=True)
        if selected := BitMap([job for job, key in enumerate(keys) if key in images]):
            job_sets.append(JobSet(block, selected.serialize()))
    return ExcludeJobs(job_sets)


async def set_site_pauses(cluster: SimulatedCluster, *, is_paused: bool) -> None:
    await cluster.wait_for_repairs()
    await asyncio.sleep(1)
    for client in cluster.operators.values():
        await client.set_site_pause(is_paused=is_paused)


async def run_with_action(
    cluster: SimulatedCluster, name: str, plan: Plan, action: object, **keys: object
) -> dict:
    """Commit `action` before any job of the campaign starts, and return its accepted rows."""
    await set_site_pauses(cluster, is_paused=True)
    await submit_plan(cluster, name, plan, **keys)
    await cluster.operators[LYRA].commit_action(name, action, "clouds")
    await set_site_pauses(cluster, is_paused=False)
    await cluster.wait_for_acceptance()
    return read_accepted_rows(cluster.monitor.files, cluster.campaign)


async def start_first_campaign(cluster: SimulatedCluster) -> Plan:
    await cluster.wait_for_repairs()
    await asyncio.sleep(1)
    await run_campaign(cluster, "a", plan := build_variant_plan(cluster))
    return plan


async def check_release(cluster: SimulatedCluster, name: str) -> None:
    while (
        await cluster.operators[LYRA].get_status(name)
    ).release is None:  # Another site may have published.
        await asyncio.sleep(0.1)
    report, _ = await verify_stored_release(cluster.operators[LYRA], campaign=name)
    assert report.problems == []
    assert (
        report.summary.reused_job_count == (await cluster.operators[LYRA].get_status(name)).reused_job_count
    )


def list_stored_kinds(cluster: SimulatedCluster, campaign: str) -> set[FileKind]:
    files = cluster.monitor.files
    return {
        file.kind for file in files.containers if file.campaign == campaign and files.list_intact_stores(file)
    }


@pytest.mark.slow
@pytest.mark.parametrize("storage_sites", [(), SITES])
def test_veto_and_late_exposure_run_only_their_jobs_and_survive_pruning(
    storage_sites: tuple[str, ...],
) -> None:
    @simulate_cluster(**FAST, storage_sites=storage_sites)
    async def run_script(cluster: SimulatedCluster) -> None:
        client, plan = cluster.operators[LYRA], await start_first_campaign(cluster)
        affected_jobs, vetoed = (
            add_readers(plan, list_exposure_images(plan)),
            build_variant_plan(cluster, [EXPOSURE]),
        )
        assert (
            await run_campaign(cluster, "b", vetoed, reuse_from="a")
            == affected_jobs & list_patch_inputs(vetoed).keys()
        )
        with pytest.raises(InputError, match="is a source of 'b'"):
            await client.commit_action("a", Prune())
        await cluster.publish_release()
        await client.commit_action("a", Prune())
        await cluster.wait_for_repairs()
        assert FileKind.MANIFEST not in list_stored_kinds(cluster, "a")

        assert await run_campaign(cluster, "c", plan, reuse_from="b") == affected_jobs
        rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
        assert {row["reused_from"] for row in rows.values()} == {None, "a"}
        await cluster.publish_release()
        for name in "cb":
            await client.commit_action(name, Prune())
        await cluster.finish_campaign()
        assert list_stored_kinds(cluster, "a") == {FileKind.DOCUMENT, FileKind.PUBLISHED}
        for name in "bc":
            await check_release(cluster, name)

    run_script()


@pytest.mark.slow
@mock.patch("skyledger.registry.leader.reusing.MAX_MATCH_JOBS", 3)
@mock.patch("skyledger.reuse.packs.MAX_COMPLETION_JOBS", 2)
@simulate_cluster(**FAST)
async def test_reuse_versions_waives_code_once(cluster: SimulatedCluster) -> None:
    await start_first_campaign(cluster)
    plan = build_variant_plan(cluster, patch_code="b")
    waiver = replace(pipeline.PIPELINE, patch=replace(pipeline.PIPELINE.patch, reuse_versions=("1",)))
    assert await run_campaign(cluster, "b", plan, reuse_from="a", pipeline=waiver) == set()
    assert await run_campaign(cluster, "c", plan, reuse_from="b") == list_patch_inputs(plan).keys()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_rejected_result_does_not_return_through_an_unfinished_successor(
    cluster: SimulatedCluster,
) -> None:
    plan = await start_first_campaign(cluster)
    await set_site_pauses(cluster, is_paused=True)
    await submit_plan(
        cluster, "b", plan, reuse_from="a", rerun=RerunConfig(exposure=plan.exposures.ids.item(EXPOSURE))
    )
    jobs, _ = await asyncio.gather(
        run_campaign(cluster, "c", plan, reuse_from="b"), resume_sites_after_creation(cluster, "c")
    )
    assert jobs == add_readers(plan, list_exposure_images(plan))


async def resume_sites_after_creation(cluster: SimulatedCluster, name: str) -> None:
    await cluster.wait_until(lambda: cluster.campaign.spec.name == name, f"{name} is created")
    await set_site_pauses(cluster, is_paused=False)


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_pipeline_update_stops_the_reuse_of_the_replaced_code(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    update = UpdatePipeline(replace(build_variant_plan(cluster, patch_code="b").pipeline, version="2"))
    rows = await run_with_action(cluster, "b", plan, update, reuse_from="a")
    assert {key for key, row in rows.items() if not row["reused_from"]} == list_patch_inputs(plan).keys()


@pytest.mark.slow
def test_patch_with_equal_input_bytes_runs_if_their_keys_or_bands_differ(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def return_constant(*_arguments: object) -> bytes:
        return bytes(16)

    @simulate_cluster(**FAST)
    async def run_script(cluster: SimulatedCluster) -> None:
        plan = build_variant_plan(cluster)
        first, second, *_ = max(list_patch_inputs(plan).values(), key=len)
        await run_with_action(cluster, "a", plan, describe_exclusion(plan, [first]))
        bands = plan.exposures.band_codes.copy()
        bands[EXPOSURE] = (bands[EXPOSURE] + 1) % len(plan.exposures.band_names)
        plan = dataclasses.replace(plan, exposures=dataclasses.replace(plan.exposures, band_codes=bands))
        rows = await run_with_action(
            cluster, "b", plan, describe_exclusion(plan, [second]), reuse_from="a", keep_exclusions=False
        )
        expected = add_readers(plan, {first, second} | list_exposure_images(plan))
        assert {key for key, row in rows.items() if not row["reused_from"]} == expected
        await cluster.finish_campaign()

    monkeypatch.setattr(pipeline.PipelineBehavior, "run_attempt", return_constant)
    run_script()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_exclusions_carry_over_by_key_and_void_an_earlier_submission(cluster: SimulatedCluster) -> None:
    client, plan = cluster.operators[LYRA], await start_first_campaign(cluster)
    images, successor = list_exposure_images(plan), build_variant_plan(cluster, [0, 1, 2])
    config = replace(cluster.settings.build_campaign_config("b"), reuse_from="a")
    ancestry = await read_ancestry(client, config, supersedes=True)
    await client.commit_action("a", describe_exclusion(plan, images), "clouds")  # These jobs are accepted.
    with pytest.raises(InputError, match="exclusions of campaign 'a' changed"):
        await client.submit_campaign(config, successor, ancestry)
    await run_campaign(cluster, "b", successor, reuse_from="a")
    rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
    assert {key for key, row in rows.items() if row["exclusion_reason"] == "clouds"} == images


@pytest.mark.slow
@pytest.mark.parametrize("keep_exclusions", [None, False])
def test_exclusion_applies_to_a_row_that_was_dropped_and_restored(keep_exclusions) -> None:
    @simulate_cluster(**FAST)
    async def run_script(cluster):
        images = list_exposure_images(plan := await start_first_campaign(cluster))
        full_plan, reduced_plan = build_variant_plan(cluster), build_variant_plan(cluster, [EXPOSURE])
        await cluster.operators[LYRA].commit_action("a", describe_exclusion(plan, images), "clouds")
        await run_campaign(cluster, "b", reduced_plan, reuse_from="a", keep_exclusions=keep_exclusions)
        await run_campaign(cluster, "c", reduced_plan, reuse_from="b")
        for name, parent in ("dc", "ed"):
            await run_campaign(cluster, name, full_plan, reuse_from=parent)
            rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
            excluded_jobs = {key for key, row in rows.items() if row["exclusion_reason"] == "clouds"}
            assert excluded_jobs == (set() if keep_exclusions is False else images)

    run_script()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_successor_deletes_only_its_own_packs(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    await run_campaign(cluster, "cancelled", plan, reuse_from="a")
    await cluster.operators[LYRA].commit_action("cancelled", Cancel())
    policy = replace(cluster.settings.policy, keep_intermediates=False)
    await run_campaign(cluster, "dropping", plan, reuse_from="a", policy=policy)
    await cluster.finish_campaign()
    for name, cause in (("cancelled", "is cancelled"), ("dropping", "keep_intermediates = false")):
        with pytest.raises(InputError, match=cause):
            await submit_plan(cluster, "b", plan, reuse_from=name)
    assert await run_campaign(cluster, "b", plan, reuse_from="a") == set()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_successor_runs_what_a_destroyed_site_held(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    earlier_rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
    cluster.destroy_site(NORTHMOOR)
    await submit_plan(cluster, "b", plan, reuse_from="a")
    for host in cluster.list_hosts(LYRA, Role.STORE):  # A restart costs no reuse.
        host.kill()
        host.start()
    await cluster.finish_campaign()
    rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
    images = [key for key, row in rows.items() if "detector" in row and not row["reused_from"]]
    assert {earlier_rows[key]["site"] for key in images} == {NORTHMOOR}
    await check_release(cluster, "b")


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_dry_run_applies_a_rerun_rule_to_a_minority_of_a_block(cluster):
    await submit_plan(cluster, "a", build_variant_plan(cluster, [EXPOSURE]))
    await cluster.wait_for_acceptance()
    plan = build_variant_plan(cluster)  # Version 2 runs only the added exposure and its patches.
    plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, version="2"))
    waiver = replace(
        PIPELINE,
        image=replace(PIPELINE.image, reuse_versions=("1",)),
        patch=replace(PIPELINE.patch, reuse_versions=("1",)),
    )
    await submit_plan(cluster, "b", plan, reuse_from="a", pipeline=waiver)
    await cluster.wait_for_acceptance()
    await cluster.publish_release()
    estimate = await submit_plan(
        cluster, "c", plan, reuse_from="b", pipeline=waiver, rerun=RerunConfig(version="2")
    )
    await cluster.wait_for_acceptance()
    await cluster.publish_release()
    assert estimate.reused_job_count == (await cluster.operators[LYRA].get_status()).reused_job_count


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_locally_paused_site_gives_away_a_successors_blocks(cluster):
    plan = await start_first_campaign(cluster)
    await cluster.operators[NORTHMOOR].set_site_pause(is_paused=True, reason="cooling")
    await submit_plan(cluster, "b", plan, reuse_from="a")
    await cluster.wait_for_acceptance()
    assert (await cluster.operators[LYRA].get_status()).reused_job_count
