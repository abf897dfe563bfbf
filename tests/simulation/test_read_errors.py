"""R22 in whole clusters: read errors on registry nodes cost time, and no done job."""

import asyncio
import contextlib
from unittest import mock

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.protocol.problems import ProblemKind
from skyledger.system.clock import get_time
from tests.simulation.cluster import run_cluster
from tests.simulation.disk import ReadFault
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, Settings
from tests.simulation.test_spool import (
    OPTIONS,
    finish_without_loss,
    list_followers,
    list_spool,
    spool_without_sealing,
)

NO_FENCE = Policy(fence_after_s=3600.0)


@contextlib.contextmanager
def fail_site_reads(cluster, fault):
    with contextlib.ExitStack() as faults:
        for host in (hosts := cluster.list_hosts(LYRA, Role.REGISTRY)):
            faults.enter_context(host.disk.fail_reads(fault))
        yield hosts


async def list_disk_problems(cluster):
    problems = (await cluster.operators[LYRA].get_status()).problem_details
    return [problem.cause for problem in problems if problem.kind == ProblemKind.DISK]


@pytest.mark.slow
@pytest.mark.parametrize("duration_s", [12, 45])
def test_site_resumes_after_read_errors_on_all_its_registry_nodes(duration_s):
    async def run_script(cluster):
        await start_campaign(cluster)
        with fail_site_reads(cluster, ReadFault()) as hosts:
            await asyncio.sleep(duration_s)
            with pytest.raises(RpcError) as raised:
                async with (operator := cluster.operators[LYRA]).explain_outage():
                    await operator.get_status(timeout_s=0.5)
            assert all(f"at {host.name}, the disk fails" in str(raised.value) for host in hosts)
        await cluster.finish_campaign()
        assert set(list_move_reasons(cluster)) <= {"rebalance"}

    run_cluster(run_script, Settings(liveness_timeout_s=30.0, policy=NO_FENCE))


@pytest.mark.slow
@pytest.mark.parametrize(
    "fault",
    [ReadFault(), ReadFault(code=None), ReadFault("list_directory", prefix="ledger")],
    ids=["stamp", "short stamp", "blank flag"],
)
def test_node_that_starts_during_errors_waits(fault):
    async def run_script(cluster):
        await cluster.wait_for_repairs()
        host = list_followers(cluster)[0]
        nonce = host.node.ledger_group.nonce
        with host.disk.fail_reads(fault):
            host.kill()
            host.start()
            await asyncio.sleep(3)
            assert not host.is_voter
        await cluster.wait_for_repairs()
        assert host.node.ledger_group.nonce == nonce

    run_cluster(run_script, Settings(liveness_timeout_s=5.0))


@pytest.mark.slow
@pytest.mark.parametrize("group", ["registry", "ledger"])
def test_status_names_a_log_with_an_unreadable_sector_until_it_is_repaired(group):
    async def run_script(cluster):
        await spool_without_sealing(cluster)
        host, other = list_followers(cluster)
        path = next(path for path in host.disk.list_files() if path.startswith(f"{group}/0"))
        with host.disk.fail_sector(path, 0):
            await asyncio.sleep(9)
            (problem,) = await list_disk_problems(cluster)
            assert host.name in problem
            assert f"Input/output error: '{path}'" in problem
            await cluster.wait_until(
                lambda: host.is_voter and f"{group}.unreadable.0" in host.disk.list_directory(""),
                "the log is repaired",
            )
            await asyncio.sleep(3)
            assert await list_disk_problems(cluster) == []
            other.destroy()
            await finish_without_loss(cluster)

    run_cluster(run_script, Settings(liveness_timeout_s=30.0, **OPTIONS))


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_spool_files_that_no_holder_can_read_are_never_lost(cluster):
    await spool_without_sealing(cluster)
    fast_clock = mock.patch("skyledger.registry.spool.get_time", lambda: 3600 * get_time())
    with fail_site_reads(cluster, ReadFault(prefix="spool/")), fast_clock:
        cluster.fabric.refusals.clear()
        await asyncio.sleep(20)
        assert any("cannot read spool/" in problem for problem in await list_disk_problems(cluster))
    await finish_without_loss(cluster)


@pytest.mark.slow
@pytest.mark.parametrize(
    "fault",
    [
        ReadFault(prefix="spool"),
        ReadFault(code=None, prefix="spool"),
        ReadFault("list_directory", prefix="spool"),
    ],
    ids=["read", "short read", "listing"],
)
def test_holders_that_restart_during_errors_keep_their_nonces_and_files(fault):
    async def run_script(cluster):
        await spool_without_sealing(cluster)
        with fail_site_reads(cluster, fault) as hosts:
            nonces, paths = [host.node.registry_group.nonce for host in hosts], list(map(list_spool, hosts))
            for host in hosts:
                host.kill()
                host.start()
            await asyncio.sleep(8)
            assert all(list_spool(host) >= each for host, each in zip(hosts, paths, strict=True))
        await finish_without_loss(cluster)
        assert [host.node.registry_group.nonce for host in hosts] == nonces

    run_cluster(run_script, Settings(liveness_timeout_s=30.0, **OPTIONS))
