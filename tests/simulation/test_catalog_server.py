"""The catalog server resolves releases through the ledger, and reads them with a site down."""

import asyncio
import hashlib

import pytest

from skyledger.client.operator import OperatorClient
from skyledger.formats.manifest import Manifest
from skyledger.release.serve.catalog import load_catalog
from skyledger.release.serve.stored import ReleaseWatcher
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, WESTHAVEN
from tests.simulation.test_operations import drain_site


async def check_leaves(cluster: SimulatedCluster, client: OperatorClient, watcher: ReleaseWatcher) -> None:
    assert list(watcher.releases) == ["dr1", "dr2"]
    for name, release in watcher.releases.items():
        catalog = await load_catalog(release)
        for shard in range(cluster.plan.graph.shard_count):
            file = cluster.monitor.ledger.facts[name].get_manifest(shard)
            manifest = Manifest(await client.stores.read_file(file, list(cluster.config.sites)))
            for row in manifest.read_columns(["patch", "catalog_sha256"]).to_pylist():
                leaf = await release.open_leaf(catalog.collection, row["patch"])
                assert hashlib.sha256(await leaf.read_contents()).digest() == row["catalog_sha256"]


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_two_releases_are_served_without_the_own_site(cluster: SimulatedCluster) -> None:
    client = cluster.operators[LYRA]
    async with asyncio.TaskGroup() as tasks:
        watcher = ReleaseWatcher(client, tasks)
        for name in ("dr1", "dr2"):
            await cluster.submit_campaign(name)
            await cluster.wait_for_acceptance()
            await watcher.update_releases()
            assert name not in watcher.releases
            await cluster.publish_release()
        cluster.destroy_site(LYRA)
        restarted_watcher = ReleaseWatcher(client, tasks)
        for each_watcher in (watcher, restarted_watcher):
            await each_watcher.update_releases()
            await check_leaves(cluster, client, each_watcher)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_release_is_read_from_holders_that_were_added_after_an_outage(
    cluster: SimulatedCluster,
) -> None:
    async with asyncio.TaskGroup() as tasks:
        watcher = ReleaseWatcher(cluster.operators[LYRA], tasks)
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        await watcher.update_releases()
        watcher._follower.report_outage()
        await watcher.update_releases()
        await drain_site(cluster, WESTHAVEN)
        await watcher.update_releases()
        holders = {block: record.holders for block, record in watcher.releases["dr1"]._records.items()}
        assert holders == {
            each.block: each.holders for each in (await cluster.operators[LYRA].get_records()).blocks
        }
