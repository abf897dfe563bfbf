"""A successor under faults and limits."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.protocol.control import Resume
from skyledger.protocol.files import FileKind
from skyledger.registry.checkpoints import CheckpointPlanner
from skyledger.worker.fetching import ColumnFetcher, UnreadableInputError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_successors import (
    FAST,
    list_patch_inputs,
    run_campaign,
    set_site_pauses,
    start_first_campaign,
)


@pytest.mark.slow
@pytest.mark.parametrize("keeps_intermediates", [False, True])
def test_absent_unread_outputs_do_not_block_readers_while_a_store_is_down(
    monkeypatch: pytest.MonkeyPatch, keeps_intermediates: bool
) -> None:
    read_requests, failed_blocks = ColumnFetcher._read_metered, set()

    async def fail_first_read(fetcher: ColumnFetcher, requests: list) -> list:
        files = {request.file for request in requests}
        rows = zip(fetcher.blocks.tolist(), fetcher.locations.pack_index.tolist(), strict=True)
        if blocks := {block for block, index in rows if fetcher.packs[index] in files} - failed_blocks:
            failed_blocks.update(blocks)
            raise UnreadableInputError(min(blocks), "the connection was reset")
        return await read_requests(fetcher, requests)

    @simulate_cluster(**FAST | {"store_count": 3})
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_first_campaign(cluster)
        for host in (hosts := cluster.list_hosts(LYRA, Role.STORE)):
            for file in host.disk.list_intact_files():
                if file.kind == FileKind.INTERMEDIATE:
                    host.disk.lose_file(file)
        hosts[0].destroy()
        for host in hosts[1:]:
            host.kill()
            host.start()
        monkeypatch.setattr(ColumnFetcher, "_read_metered", fail_first_read)
        plan = build_variant_plan(cluster, patch_code="b")
        policy = replace(cluster.settings.policy, keep_intermediates=keeps_intermediates)
        if keeps_intermediates:  # The jobs whose outputs are lost run again, which a dry run cannot know.
            await submit_plan(cluster, "b", plan, reuse_from="a", policy=policy)
            await cluster.wait_for_acceptance()
            await cluster.operators[LYRA].confirm_ledger()  # Its copy may lack the last checkpoint.
            assert (await cluster.operators[LYRA].get_status("b")).accepted_job_count == sum(
                plan.graph.job_counts
            )
        else:
            jobs = await run_campaign(cluster, "b", plan, reuse_from="a", policy=policy)
            assert jobs == list_patch_inputs(plan).keys()

    run_script()
    assert failed_blocks


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_reused_images_stay_at_their_site_above_max_unaccepted_jobs(cluster: SimulatedCluster) -> None:
    def count_input_copies() -> int:
        files = cluster.monitor.files
        return sum(
            len(files.list_intact_stores(file)) for file in files.containers if file.kind == FileKind.INPUT
        )

    await start_first_campaign(cluster)
    await asyncio.sleep(3)
    copy_count = count_input_copies()
    cluster.pipeline.job_seconds = 20.0
    policy = replace(cluster.settings.policy, max_unaccepted_jobs=1)
    await submit_plan(
        cluster, "b", build_variant_plan(cluster, patch_code="b"), reuse_from="a", policy=policy
    )
    await asyncio.sleep(6)
    assert cluster.pipeline.running_job_count
    assert count_input_copies() == copy_count


@pytest.mark.slow
@simulate_cluster(**FAST | {"slot_count": 1, "shares": (1, 0, 0), "pipeline": {"job_seconds": 0.2}})
async def test_jobs_that_are_not_reused_stop_at_max_unaccepted_jobs(cluster: SimulatedCluster) -> None:
    plan = build_variant_plan(cluster)
    policy = replace(cluster.settings.policy, max_unaccepted_jobs=1)
    await set_site_pauses(cluster, is_paused=True)
    await submit_plan(cluster, "a", plan)
    await submit_plan(cluster, "b", plan, reuse_from="a", policy=policy)
    with mock.patch.object(CheckpointPlanner, "select_checkpoint", return_value=[]):
        await cluster.operators[LYRA].set_site_pause(is_paused=False)  # Each site has a limit of its own.
        await asyncio.sleep(10)
        assert 0 < len(cluster.pipeline.start_counts) < plan.graph.image_job_count / 2
    await cluster.operators[LYRA].commit_action("b", Resume())  # A ledger change wakes the checkpointer.
    cluster.pipeline.job_seconds = 0.02
    await cluster.wait_for_acceptance()
