"""Sites whose registries run while their stores hang, stop or lose files."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.store import ENSURE_REPLICAS, SEAL_BLOCK
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.scripting import simulate_cluster, start_submission
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, WESTHAVEN


async def wait_for_problems(cluster, *expected):
    """Wait until each site shows a problem with each `expected` text, or else until it shows none."""
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        for site in cluster.surviving_sites:
            while True:
                text = "\n".join((await cluster.operators[site].get_status()).problems)
                if all(item in text for item in expected) if expected else not text:
                    break
                await asyncio.sleep(0.1)


async def publish_campaigns(cluster, *names):
    for name in names:
        await cluster.submit_campaign(name)
        await cluster.finish_campaign()


def destroy_stores(cluster, site, store_count=3):
    for host in cluster.list_hosts(site, Role.STORE)[:store_count]:
        host.destroy()
    cluster.lost_sites.append(site)


def assert_two_sites_hold_every_file(cluster):
    for campaign in cluster.monitor.ledger.facts.values():
        for file in cluster.monitor.ledger.list_release_files(campaign):
            assert sum(count >= 2 for count in cluster.monitor.files.count_intact_copies(file).values()) >= 2


@pytest.mark.slow
@pytest.mark.parametrize("method", [ENSURE_REPLICAS, SEAL_BLOCK], ids=lambda method: method.name)
def test_store_whose_disk_hangs_during_a_call_is_bypassed_named_and_readmitted(method):
    @simulate_cluster()
    async def run_test(cluster):
        await start_submission(cluster)
        host = cluster.hosts[(await cluster.wait_for_event(lambda event: event.method is method)).target]
        with host.hang_disk():
            await cluster.wait_for_acceptance()
            await cluster.publish_release()
            await wait_for_problems(cluster, f"{host.name}: out of service because the disk hangs")
        await cluster.finish_campaign()
        await wait_for_problems(cluster)
        assert (await cluster.operators[host.site].get_status()).sites[host.site].store_count == 3

    run_test()


@pytest.mark.slow
@pytest.mark.parametrize(("store_count", "campaigns"), [(3, ["dr1", "dr2"]), (2, ["dr1"])])
def test_other_sites_restore_every_release_of_a_site_without_stores(store_count, campaigns):
    @simulate_cluster()
    async def run_test(cluster):
        await publish_campaigns(cluster, *campaigns)
        destroy_stores(cluster, NORTHMOOR, store_count)
        cause = f"because northmoor has {3 - store_count} writable store(s)"
        await wait_for_problems(cluster, "release dr1 is short of copies", cause)
        async with asyncio.timeout(30):
            while "short of copies" in str((await cluster.operators[LYRA].get_status()).problems):
                await asyncio.sleep(0.1)
        assert_two_sites_hold_every_file(cluster)

    run_test()


async def stop_stores_of_two_sites(cluster):
    await publish_campaigns(cluster, "dr1")
    hosts = cluster.list_hosts(NORTHMOOR, Role.STORE) + cluster.list_hosts(WESTHAVEN, Role.STORE)
    for host in hosts:
        host.kill()
    await asyncio.sleep(18)
    return hosts


@pytest.mark.slow
@simulate_cluster()
async def test_shortage_is_reported_across_a_failover_until_the_stores_return(cluster):
    hosts = await stop_stores_of_two_sites(cluster)
    leaders = [cluster.find_leader(site) for site in SITES]
    for leader in leaders:
        leader.kill()
    await asyncio.sleep(5)
    await wait_for_problems(cluster, "release dr1 is short of copies", "the stores of westhaven")
    for host in hosts:
        host.start()
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        for operator in cluster.operators.values():  # Only the stopped registry nodes may remain problems.
            while not all(
                any(leader.name in problem for leader in leaders)
                for problem in (await operator.get_status()).problems
            ):
                await asyncio.sleep(0.1)
    for leader in leaders:
        leader.start()
    await wait_for_problems(cluster)


@pytest.mark.slow
def test_invariant_detects_an_unreported_shortage():
    with (
        mock.patch("skyledger.ledger.replicas.describe_shortage", return_value=[]),
        pytest.raises(ViolationError, match="shows no shortage"),
        mock.patch("skyledger.registry.leader.auditing.Auditor._describe_pending_audit", return_value=[]),
    ):
        simulate_cluster()(stop_stores_of_two_sites)()
