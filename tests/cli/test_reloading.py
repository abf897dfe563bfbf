"""Running processes follow the cluster file, or name the reason why they cannot."""

import asyncio

import pytest

from skyledger.cli.common import open_operator
from skyledger.config.cluster import load_cluster
from skyledger.node import reloading
from skyledger.node.setup import initialize_cluster
from tests.net.harness import wait_until


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr(reloading, "RELOAD_INTERVAL_S", 0.01)


def test_long_running_command_applies_a_replaced_address(cluster_path):
    async def run():
        async with open_operator(cluster_path, "lyra") as client:
            text = cluster_path.read_text().replace("[sites.lyra]", '[sites.lyra]\nallowed_pipelines = ["a"]')
            cluster_path.write_text(text.replace(":7000", ":7999"))
            await wait_until(lambda: client.cluster.nodes["lyra-registry-0"].port == 7999)
            assert client.cluster.sites["lyra"].allowed_pipelines == ("a",)

    initialize_cluster(cluster_path)
    asyncio.run(run())


@pytest.mark.parametrize("is_deleted", [False, True])
def test_unusable_file_is_a_problem_until_it_is_corrected(cluster_path, is_deleted):
    async def run():
        task = asyncio.create_task(watcher.run())
        await asyncio.sleep(0.05)
        if is_deleted:
            cluster_path.unlink()
        else:
            cluster_path.write_text(text.replace("[sites.lyra]", "[sites.lyra]\nlink_mbits_s = 1"))
        await wait_until(lambda: watcher.problem)
        assert is_deleted or "link_mbits_s" in watcher.problem
        cluster_path.write_text(text)
        await wait_until(lambda: watcher.problem is None)
        task.cancel()

    text, watcher = (
        cluster_path.read_text(),
        reloading.ClusterFileWatcher(load_cluster(cluster_path), cluster_path),
    )
    asyncio.run(run())
