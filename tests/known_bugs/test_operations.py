"""Open bugs of operators' queries."""

import asyncio

import pytest
from pyroaring import BitMap
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.registry.failure_queries import list_failure_reports
from skyledger.registry.failures import MAX_REPORTS_PER_CAUSE
from tests.ledger.fixtures import I1, NORTHMOOR, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="5.17: a store's restart resets its link counters")
@simulate_cluster(policy=Policy())
async def test_transfer_totals_survive_restarts_of_stores(cluster):
    async def count_manifest_bytes():
        await asyncio.sleep(5)
        status = await cluster.operators[LYRA].get_status()
        return sum(counters["manifest_bytes"] for counters in status.sites[LYRA].inbound_links.values())

    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    byte_count = await count_manifest_bytes()
    for host in cluster.list_hosts(LYRA, Role.STORE):
        host.kill()
        host.start()
    assert await count_manifest_bytes() >= byte_count


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5.17: `jobs logs` gets another job's report")
def test_each_exhausted_job_has_its_own_report():
    graph = build_strip_graph(2)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph, max_attempts=1))
    messages = [f"OSError: cannot read /raw/{job}.fits" for job in range(MAX_REPORTS_PER_CAUSE + 1)]
    for job, message in enumerate(messages):
        site.fail_jobs(I1, [job], 1, message)
    for job, message in enumerate(messages):
        (report,) = list_failure_reports(site.campaign, {I1: BitMap([job])})
        assert report.failure.message == message
