"""A leader's work ends with its term."""

import asyncio
import contextlib
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.registry.leader.publishing import Publisher
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA


async def depose_leader(cluster):
    """The operator can still reach the deposed leader."""
    leader = cluster.find_leader(LYRA)
    followers = [host.name for host in cluster.list_hosts(LYRA, Role.REGISTRY) if host is not leader]
    for follower in followers:
        cluster.fabric.cut_node_link(leader.name, follower)
    await cluster.wait_until(lambda: not leader.node.registry_group.is_leader, "the leader steps down")
    for follower in followers:
        cluster.fabric.heal_node_link(leader.name, follower)


@simulate_cluster(worker_count=0)
async def test_term_ends_although_a_step_discards_its_cancellation(cluster):
    async def discard_cancellation():
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.sleep(1000)

    await cluster.submit_campaign()
    server = cluster.find_leader(LYRA).node._registry_server
    services = server._services
    services.context.run_on_events(discard_cancellation)
    await depose_leader(cluster)
    await asyncio.sleep(1)
    assert server._services is not services


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_publication_moves_to_the_next_leader_while_files_are_reread(cluster):
    async def confirm_slowly(*_):
        is_confirming.set()
        await asyncio.sleep(500)

    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    is_confirming = asyncio.Event()
    with mock.patch.object(Publisher, "_confirm_at_site", confirm_slowly):
        publication = asyncio.create_task(cluster.publish_release())
        await is_confirming.wait()
        await asyncio.sleep(1)
    await depose_leader(cluster)
    done, _ = await asyncio.wait([publication], timeout=30)
    assert done and cluster.campaign.release == publication.result()
