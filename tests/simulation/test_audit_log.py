"""Every site and the release have one audit log."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.ledger.audit_log import build_audit_log
from skyledger.release.operations import build_operations
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=3600))
async def test_local_pause_of_a_cut_off_site_reaches_the_ledger_once(cluster):
    async def list_pauses(site):
        entries = build_audit_log(await cluster.operators[site].get_records(), site)
        return [(each.site, each.action, each.details) for each in entries if "local" in each.action]

    await cluster.submit_campaign()
    await asyncio.sleep(2)
    cluster.isolate_site(NORTHMOOR)
    for is_paused in (True, False):
        await cluster.operators[NORTHMOOR].set_site_pause(is_paused=is_paused)
    actions = ["pause_local", "resume_local"]
    assert await list_pauses(NORTHMOOR) == [(NORTHMOOR, action, {"is_pending": True}) for action in actions]
    cluster.find_leader(NORTHMOOR).lose_power()
    cluster.heal_site(NORTHMOOR)
    await cluster.wait_for_acceptance()
    await cluster.publish_release()
    for site in (LYRA, NORTHMOOR):
        assert await list_pauses(site) == [(NORTHMOOR, action, {}) for action in actions]
    audit_log = build_operations(await cluster.operators[LYRA].get_records()).audit_log
    assert [entry.action for entry in audit_log if "local" in entry.action] == actions


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_local_pause_before_the_first_campaign_is_in_its_audit_log(cluster):
    await asyncio.sleep(3)
    await cluster.operators[NORTHMOOR].set_site_pause(is_paused=True)
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    entries = build_audit_log(await cluster.operators[LYRA].get_records(), LYRA)
    assert [(each.site, each.action) for each in entries[1:]] == [(NORTHMOOR, "pause_local")]
