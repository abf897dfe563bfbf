"""Workers whose results wait take no more jobs, and their finished jobs never run again (R15)."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.limiter import MAX_ADMITTED_BYTES, Limiter
from skyledger.net.rpc import ErrorCode, TrafficClass
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.store import PUT_PIECES
from skyledger.raft.group import RaftGroup
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA

WORKER_COUNT = 3
SETTINGS = {"worker_count": 0, "shares": ONLY_LYRA, "policy": Policy(), "pipeline": {"job_seconds": 3}}


async def start_jobs(cluster: SimulatedCluster) -> None:
    for _ in range(WORKER_COUNT):
        cluster.add_worker(LYRA, 1)
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: len(cluster.pipeline.start_counts) == WORKER_COUNT, "all slots are busy")


async def list_overload_causes(cluster: SimulatedCluster) -> list[str]:
    status = await cluster.operators[LYRA].get_status()
    assert not status.sites[LYRA].refused_workers
    return [problem.cause for problem in status.problem_details if problem.kind == ProblemKind.OVERLOAD]


async def check_recovery(cluster: SimulatedCluster) -> None:
    assert len(cluster.pipeline.start_counts) == 2 * WORKER_COUNT
    cluster.pipeline.job_seconds = 0.1
    await cluster.wait_for_acceptance()
    assert set(cluster.pipeline.start_counts.values()) == {1}
    assert await list_overload_causes(cluster) == []


@pytest.mark.slow
@pytest.mark.parametrize(
    ("has_store_queue", "expected_cause"),
    [
        (True, "the stores lyra-store-0, lyra-store-1, lyra-store-2 are overloaded"),
        (False, "uploads at lyra are slow, although no store has a queue"),
    ],
    ids=["stores", "workers"],
)
def test_slow_uploads_withhold_leases(monkeypatch, has_store_queue, expected_cause) -> None:
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_jobs(cluster)
        cluster.fabric.refusals.append((lambda event: event.method is PUT_PIECES, ErrorCode.OVERLOADED))
        await asyncio.sleep(40)
        assert await list_overload_causes(cluster) == [
            f"{expected_cause}: 100% of the slots wait for uploads"
        ]
        cluster.fabric.refusals.clear()
        await check_recovery(cluster)

    monkeypatch.setattr(Limiter, "is_overloaded", has_store_queue)
    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("max_logged_row_bytes", [0, 1 << 20], ids=["spooled", "logged"])
def test_a_slow_leader_withholds_leases(monkeypatch, max_logged_row_bytes) -> None:
    @simulate_cluster(max_logged_row_bytes=max_logged_row_bytes, **SETTINGS)
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_jobs(cluster)
        may_commit = asyncio.Event()
        monkeypatch.setattr(RaftGroup, "wait_for_short_backlog", lambda _: may_commit.wait())
        await asyncio.sleep(40)
        (cause,) = await list_overload_causes(cluster)
        assert cause.startswith(f"the registry leader {cluster.find_leader(LYRA).name} is overloaded")
        may_commit.set()
        await check_recovery(cluster)

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("max_logged_row_bytes", [0, 1 << 20], ids=["spooled", "logged"])
def test_full_queues_of_the_registry_withhold_leases(max_logged_row_bytes) -> None:
    @simulate_cluster(max_logged_row_bytes=max_logged_row_bytes, **SETTINGS)
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_jobs(cluster)
        leader = cluster.find_leader(LYRA)
        term = leader.node.registry_group.term
        queues = [
            cluster.fabric.endpoints[host.name].limiter.get_queue(TrafficClass.REPORT)
            for host in cluster.list_hosts(LYRA, Role.REGISTRY)
        ]
        permits = [queue.reserve_permits(MAX_ADMITTED_BYTES, 1) for queue in queues]
        await asyncio.sleep(60)
        assert any(queue.has_refused_callers for queue in queues)
        assert (await cluster.operators[LYRA].get_status()).done_job_count == 0
        for queue, item in zip(queues, permits, strict=True):
            queue.release_permits(item)
        await check_recovery(cluster)
        assert leader.node.registry_group.term == term

    run_script()


@pytest.mark.slow
@simulate_cluster(**SETTINGS)
async def test_full_stores_repeat_no_finished_job(cluster: SimulatedCluster) -> None:
    await start_jobs(cluster)
    for host in cluster.list_hosts(LYRA, Role.STORE):
        host.disk.set_full()
    await asyncio.sleep(60)
    assert await list_overload_causes(cluster) == []
    for host in cluster.list_hosts(LYRA, Role.STORE):
        host.disk.set_full(False)
    await check_recovery(cluster)
