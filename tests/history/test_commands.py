"""What an operator's commands show in the two cases in which a real cluster cannot publish."""

import asyncio
import contextlib
import json
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from skyledger.cli.common import run_coroutine
from skyledger.config.cluster import Role
from skyledger.config.scenario import load_scenario
from skyledger.net.rpc import RpcError
from skyledger.testbed import cluster
from skyledger.testbed.nodes import Effect
from tests.end_to_end.commands import (
    POLL_INTERVAL_S,
    run_command,
    runs_cluster,
    wait_for_nodes,
    wait_for_status,
    write_scenario,
)

pytestmark = runs_cluster

TIMEOUT_S = 300
SCENARIO = """
name = "commands"
exposures.synthetic = { count = 8, seed = 1, ra = [358, 2], dec = [-28, -24] }
sky = { patch_order = 7, shard_jobs = 300 }
shares = { lyra = 40, westhaven = 35, northmoor = 25 }
pipeline.synthetic = { image_seconds = 0.3 }
testbed = { slots_per_worker = 30, store_nodes = 2, round_trip_ms = 20 }
"""


@contextlib.asynccontextmanager
async def open_campaign(directory: Path) -> AsyncIterator[cluster.Testbed]:
    path = write_scenario(directory, SCENARIO)
    async with (
        cluster.open_testbed(load_scenario(path), directory / "output") as testbed,
        asyncio.timeout(TIMEOUT_S),
    ):
        await wait_for_nodes(testbed)
        await run_at_lyra(testbed, "submit", path)
        yield testbed


async def wait_for_listener(testbed: cluster.Testbed, node: str) -> None:
    while True:
        with contextlib.suppress(RpcError):
            await testbed.operators["lyra"].get_node_status(node)
            return
        await asyncio.sleep(POLL_INTERVAL_S)


async def run_at_lyra(testbed: cluster.Testbed, *arguments: str | Path, exit_code: int = 0) -> dict[str, Any]:
    arguments += ("--cluster", testbed.paths.cluster_file, "--site", "lyra", "--json")
    return json.loads((await asyncio.to_thread(run_command, *arguments, expected_exit_code=exit_code)).stdout)


@pytest.mark.slow
def test_published_file_deleted_from_every_site_refuses_the_release(tmp_path: Path) -> None:
    async def run_test() -> None:
        async with open_campaign(tmp_path) as testbed:
            await wait_for_status(testbed, "lyra", lambda status: status.state == "complete")
            records = await testbed.operators["lyra"].get_records()
            block = next(record.block for record in records.blocks if record.seal.published_bytes)
            for path in list(testbed.paths.data.glob(f"*/files/commands+{block}+*+published+*")):
                path.unlink()

            refusal = await run_at_lyra(testbed, "release", "publish", exit_code=3)
            assert any(f"block {block}," in reason for reason in refusal["reasons"]), refusal
            assert refusal["is_permanent"], refusal
            await run_at_lyra(testbed, "release", "export", "--output", tmp_path / "release", exit_code=1)
            assert not (tmp_path / "release").exists()
            for client in testbed.operators.values():
                assert (await client.get_status()).release is None

    run_coroutine(run_test())


@pytest.mark.slow
def test_reboot_with_a_minority_down_waits_for_the_missing_node(tmp_path: Path) -> None:
    async def run_test() -> None:
        async with open_campaign(tmp_path) as testbed:
            before = await wait_for_status(testbed, "lyra", lambda status: status.local_done_job_count)
            missing, rebooted, _ = testbed.list_nodes("lyra", Role.REGISTRY)
            for node in (missing, rebooted):
                node.add_effect(Effect.DOWN)
                await node.process.kill()
            rebooted.delete_runtime_directory()
            rebooted.remove_effect(Effect.DOWN)
            await wait_for_listener(testbed, rebooted.name)

            error = (await run_at_lyra(testbed, "status", exit_code=1))["error"]
            assert f"lyra's registry has no quorum and waits for {missing.name}" in error.split("; ")
            await wait_for_status(
                testbed, "westhaven", lambda status: not status.stale and status.sites["lyra"].stale
            )

            missing.remove_effect(Effect.DOWN)
            resumed = await wait_for_status(testbed, "lyra", lambda status: status.campaign)
            assert resumed.local_done_job_count >= before.local_done_job_count
            final = await wait_for_status(testbed, "lyra", lambda status: status.state == "complete")
            assert final.reassigned_job_count == 0
            assert (await run_at_lyra(testbed, "release", "publish"))["root_digest"]

    run_coroutine(run_test())
