"""Repair and publication after the loss of one of four sites."""

import asyncio
from collections import Counter

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.storage import Purpose
from skyledger.protocol.store import ENSURE_BLOCK_REPLICAS
from skyledger.release.waiting import publish_when_complete
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, WESTHAVEN

FOUR_SITES = {"shares": (1, 1, 1, 1), "store_count": 2, "worker_count": 1, "pipeline": {"job_seconds": 0.01}}

pytestmark = pytest.mark.slow


async def destroy_site_after_acceptance(cluster):
    """Return the blocks that are left at one site."""
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(6)
    cluster.destroy_site(WESTHAVEN)
    records = cluster.campaign.records
    return [block for block, record in records.items() if len(set(record.holders) - {WESTHAVEN}) == 1]


@simulate_cluster(**FOUR_SITES)
async def test_publication_copies_each_block_to_the_site_that_repair_chooses(cluster):
    blocks, targets = (
        await destroy_site_after_acceptance(cluster),
        {Purpose.REPAIR: set(), Purpose.CHECKPOINT: set()},
    )
    holders = {block: cluster.campaign.records[block].holders for block in blocks}

    def observe_event(event):
        if event.kind == "request" and event.method is ENSURE_BLOCK_REPLICAS:
            site = cluster.hosts[event.target].site
            for files in event.request:
                if site not in holders.get(files.manifest.block, [site]):
                    targets[files.options.purpose].add((files.manifest.block, site))

    cluster.fabric.observers.append(observe_event)
    await asyncio.sleep(2)
    await cluster.publish_release()
    await cluster.wait_for_repairs()
    assert len(targets[Purpose.CHECKPOINT]) > 3
    assert Counter(block for block, _ in set.union(*targets.values())) == Counter(blocks)
    assert len({site for _, site in targets[Purpose.CHECKPOINT]}) == 3


@pytest.mark.parametrize("store_count", [2, 3])
def test_concurrent_repairs_are_proportional_to_the_stores(monkeypatch, store_count):
    @simulate_cluster(**FOUR_SITES | {"store_count": store_count})
    async def run_test(cluster):
        await destroy_site_after_acceptance(cluster)
        running_counts, peak_counts = Counter(), Counter()

        def observe_event(event):
            if event.method is ENSURE_BLOCK_REPLICAS:
                site, manifest = cluster.hosts[event.target].site, event.request[0].manifest
                if site not in holders[manifest.block]:
                    running_counts[site] += 1 if event.kind == "request" else -1
                    peak_counts[site] = max(peak_counts[site], running_counts[site])

        holders = {block: record.holders for block, record in cluster.campaign.records.items()}
        cluster.fabric.observers.append(observe_event)
        await cluster.wait_for_repairs()
        assert max(peak_counts.values()) == store_count

    monkeypatch.setattr("skyledger.registry.leader.receiving.REPAIRS_PER_STORE", 1)
    run_test()


def test_concurrent_checks_are_proportional_to_the_stores(monkeypatch):
    @simulate_cluster(store_count=4, worker_count=1, pipeline={"job_seconds": 0.01})
    async def run_test(cluster):
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        await asyncio.sleep(6)
        running_counts = [0]

        def observe_event(event):
            if event.method is ENSURE_BLOCK_REPLICAS and cluster.hosts[event.target].site == LYRA:
                running_counts.append(running_counts[-1] + (1 if event.kind == "request" else -1))

        cluster.fabric.observers.append(observe_event)
        cluster.list_hosts(LYRA, Role.STORE)[0].destroy()
        await asyncio.sleep(15)
        assert max(running_counts) == 3

    monkeypatch.setattr("skyledger.registry.leader.auditing.AUDIT_CONCURRENCY", 1)
    monkeypatch.setattr("skyledger.registry.leader.auditing.STORES_PER_GROUP", 2)
    run_test()


@simulate_cluster(pipeline={"job_seconds": 3.0})
async def test_waiting_publication_reports_what_it_waits_for(cluster):
    await cluster.submit_campaign()
    messages = []
    await publish_when_complete(cluster.operators[LYRA], None, messages.append)
    assert messages[0].startswith("waiting for the jobs of the running campaign: ")
    assert f"of {sum(cluster.plan.graph.job_counts)} are accepted" in messages[0]
