"""Files that nothing needs, and that no fact of the ledger deletes."""

import asyncio

import pytest
from skyledger.protocol.control import Cancel
from skyledger.protocol.store import PACK_KINDS
from tests.simulation.cluster import CAMPAIGN, run_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA, Settings
from tests.simulation.suspensions import Backup, suspend_stores

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

SETTINGS = Settings(shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
CLEANUP_TIMEOUT_S = 30


def list_stored_files(cluster):
    files = cluster.monitor.files
    return set(filter(files.list_intact_stores, files.containers))


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a record is a document, and none is deleted")
def test_cancelled_campaign_keeps_only_its_plan():
    async def run_script(cluster):
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        await cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel())
        await asyncio.sleep(CLEANUP_TIMEOUT_S)
        assert list_stored_files(cluster) == {cluster.campaign.spec.plan}

    run_cluster(run_script, SETTINGS)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the restored ledger has no fact about them")
def test_outputs_of_a_campaign_that_a_restore_undoes_are_deleted():
    async def run_script(cluster):
        await asyncio.sleep(6)
        backup = Backup(cluster)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        await suspend_stores(cluster, [store := cluster.hosts[f"{LYRA}-store-0"]])
        await backup.restore_cluster([store])
        store.process.resume()
        await asyncio.sleep(CLEANUP_TIMEOUT_S)
        assert not any(file.kind in PACK_KINDS for file in list_stored_files(cluster))

    run_cluster(run_script, SETTINGS)
