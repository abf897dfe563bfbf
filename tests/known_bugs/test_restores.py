"""Open bugs of restores from a backup."""

import asyncio

import pytest
from skyledger.protocol.storage import Retention
from skyledger.protocol.store import PACK_KINDS
from tests.formats.builders import BLOCK, EPOCH, complete_jobs
from tests.raft.test_divergence import restore_site_beside_lagging_site
from tests.store.harness import simulate_test, start_cluster

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=AssertionError, reason="an unmarked restore looks like a reboot of the site")
def test_site_that_is_restored_without_the_runbook_elects_no_leader_with_a_lagging_site():
    cluster, _ = restore_site_beside_lagging_site(is_marked=False)
    assert not any(node.core.leader for node in cluster.nodes)


@pytest.mark.xfail(raises=AssertionError, reason="a store deletes for 20 s after a leader's last reply")
@simulate_test
async def test_store_without_a_leader_sweeps_no_pack_that_arrived_after_its_last_heartbeat():
    cluster = await start_cluster(sites=["lyra"])
    registry = cluster.registries["lyra"]
    registry.admission_s = 20
    undone_seal = await cluster.seal_completions([complete_jobs(range(5))], 5)
    await cluster.apply_retention(
        "lyra", Retention("dr1", BLOCK, EPOCH, [(undone_seal.manifest, PACK_KINDS)], False)
    )
    registry.is_silent = True
    _, packs = complete_jobs(range(5), "second attempt")
    await cluster.connect_client().put_files(packs)
    await asyncio.sleep(30)
    assert all(len(cluster.list_holders(file)) == 2 for file, _ in packs)
