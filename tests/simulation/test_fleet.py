"""Workers behind front ends: heartbeats, silence, and the failure of a front end (R15)."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.campaign import Policy
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.frontend import RELAY_POLLS, RELAY_REPORTS
from skyledger.protocol.work import MIN_WORKER_TIMEOUT_S, POLL_WORK, REPORT_WORK, ReportRequest
from skyledger.worker.polling import MIN_POLL_INTERVAL_S, Poller
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.hosts import Host
from tests.simulation.scripting import count_done_jobs, simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA

LONG_JOBS = {"worker_count": 0, "shares": ONLY_LYRA, "policy": Policy(), "pipeline": {"job_seconds": 600}}


async def start_long_job(cluster: SimulatedCluster) -> tuple[Host, Host]:
    """Return the job's worker and front end. Another worker has idle slots, and would take the job."""
    worker = cluster.add_worker(LYRA, 1)
    await cluster.submit_campaign()
    poll = await cluster.wait_for_event(lambda event: event.method is POLL_WORK and event.request.leases)
    cluster.add_worker(LYRA, 100)
    await asyncio.sleep(3)
    return worker, cluster.hosts[poll.target]


def count_starts_of_first_job(cluster: SimulatedCluster) -> int:
    return next(iter(cluster.pipeline.start_counts.values()))


async def count_workers(cluster: SimulatedCluster) -> int:
    return (await cluster.operators[LYRA].get_status()).sites[LYRA].worker_count


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_a_long_job_survives_a_60_s_cut_with_a_failover_in_it(cluster: SimulatedCluster) -> None:
    worker, _ = await start_long_job(cluster)
    cluster.fabric.isolate_node(worker.name)
    await asyncio.sleep(20)
    cluster.find_leader(LYRA).kill()
    await asyncio.sleep(40)
    assert await count_workers(cluster) == 1
    cluster.fabric.heal_node(worker.name)
    await asyncio.sleep(MIN_WORKER_TIMEOUT_S)
    assert await count_workers(cluster) == 2
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_the_job_of_a_killed_worker_gets_no_grace_period(cluster: SimulatedCluster) -> None:
    worker, _ = await start_long_job(cluster)
    worker.kill()
    await asyncio.sleep(MIN_WORKER_TIMEOUT_S + 1)
    assert count_starts_of_first_job(cluster) == 2


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_a_job_survives_the_loss_of_its_front_end_and_the_leader(cluster: SimulatedCluster) -> None:
    _, front_end = await start_long_job(cluster)
    cluster.fabric.isolate_node(front_end.name)
    cluster.find_leader(LYRA).kill()
    await asyncio.sleep(3 * MIN_WORKER_TIMEOUT_S)
    assert await count_workers(cluster) == 2
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_heartbeats_do_not_reach_the_leader(cluster: SimulatedCluster) -> None:
    await start_long_job(cluster)
    events = []
    cluster.fabric.observers.append(events.append)
    await asyncio.sleep(5)
    assert any(event.method is POLL_WORK for event in events)
    assert not any(event.request.polls for event in events if event.method is RELAY_POLLS)


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(), pipeline={"job_seconds": 0.2})
async def test_workers_leave_a_front_end_that_cannot_reach_the_leader(cluster: SimulatedCluster) -> None:
    cluster.add_worker(LYRA, 4)
    await cluster.submit_campaign()
    front_end = (await cluster.wait_for_event(lambda event: event.method is RELAY_REPORTS)).source

    def is_relayed(event) -> bool:
        return event.source == front_end and event.method in (RELAY_POLLS, RELAY_REPORTS)

    cluster.fabric.refusals.append((is_relayed, ErrorCode.UNREACHABLE))
    assert count_done_jobs(cluster) < 8
    await cluster.wait_for_acceptance()


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_an_idle_worker_stays_known_after_a_failed_report(cluster: SimulatedCluster) -> None:
    with mock.patch("skyledger.worker.service.Poller", wraps=Poller) as create_poller:
        cluster.add_worker(LYRA, 4)
        await asyncio.sleep(3)
    front_end = create_poller.call_args.args[0]
    cluster.fabric.refusals.append((lambda event: event.method is REPORT_WORK, ErrorCode.UNREACHABLE))
    with pytest.raises(RpcError):  # A report of a cancelled lease's slot time changes no poll.
        await front_end.call_once(REPORT_WORK, ReportRequest([], [], 1.0), timeout_s=1)
    await asyncio.sleep(MIN_WORKER_TIMEOUT_S + 2)
    assert await count_workers(cluster) == 1


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 5})
async def test_only_the_worker_repeats_a_report_whose_result_is_unknown(cluster: SimulatedCluster) -> None:
    cluster.add_worker(LYRA, 1)
    await cluster.submit_campaign()
    relayed = await cluster.wait_for_event(lambda event: event.method is RELAY_REPORTS)
    cluster.hosts[relayed.target].kill()
    response = await cluster.wait_for_event(
        lambda event: event.method is REPORT_WORK and event.kind == "reply"
    )
    assert response.error.code is ErrorCode.UNAVAILABLE
    await cluster.wait_until(lambda: count_done_jobs(cluster), "the job is done")
    assert count_starts_of_first_job(cluster) == 1


@pytest.mark.slow
@mock.patch("skyledger.frontend.workers.HEARTBEATS_PER_S", 0.05)  # As in a large fleet, `hold_s` is 20 s.
@simulate_cluster(**LONG_JOBS)
async def test_a_new_leader_learns_of_a_lease_that_no_poll_lists_yet(cluster: SimulatedCluster) -> None:
    cluster.add_worker(LYRA, 1)
    await cluster.submit_campaign()
    await cluster.wait_for_event(lambda event: event.method is POLL_WORK and event.request.campaign)
    await cluster.wait_until(lambda: cluster.pipeline.start_counts, "the job is running")
    cluster.find_leader(LYRA).kill()
    with mock.patch("skyledger.worker.service.uniform", return_value=0.0):
        cluster.add_worker(LYRA, 100)
        await asyncio.sleep(30)
    assert len(cluster.pipeline.start_counts) > 1
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_status_answers_within_a_second_while_the_leader_is_silent(cluster: SimulatedCluster) -> None:
    await start_long_job(cluster)
    await count_workers(cluster)
    cluster.fabric.isolate_node(cluster.find_leader(LYRA).name)
    async with asyncio.timeout(1):
        await count_workers(cluster)


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS)
async def test_status_names_a_silent_front_end_until_it_returns(cluster: SimulatedCluster) -> None:
    async def list_problems() -> list[str]:
        return [item for item in (await cluster.operators[LYRA].get_status()).problems if "front end" in item]

    _, store = await start_long_job(cluster)
    cluster.fabric.refusals.append(
        (lambda event: event.source == store.name and event.method is RELAY_POLLS, ErrorCode.UNREACHABLE)
    )
    await asyncio.sleep(20)
    (problem,) = await list_problems()
    assert f"{store.name}: the store responds" in problem
    cluster.fabric.refusals.clear()
    await asyncio.sleep(4)
    assert not await list_problems()


@pytest.mark.slow
@simulate_cluster(**LONG_JOBS | {"pipeline": {"job_seconds": 20}})
async def test_the_job_of_a_worker_that_is_killed_without_an_open_poll_gets_no_grace_period(cluster) -> None:
    def is_lease(event):
        reply = event.method is POLL_WORK and event.reply and event.reply.reply
        return reply and reply.leases

    delays_s = iter([600])  # Only the first job is long, so its grace period grows with its age.
    cluster.pipeline.first_start_delays_s = mock.Mock(pop=lambda *_: next(delays_s, 0))
    worker = cluster.add_worker(LYRA, 2)
    await cluster.submit_campaign()
    await asyncio.sleep(90)
    await cluster.wait_for_event(is_lease)
    await asyncio.sleep(MIN_POLL_INTERVAL_S / 2)
    worker.kill()
    cluster.add_worker(LYRA, 1)
    await asyncio.sleep(MIN_WORKER_TIMEOUT_S + 2)
    assert await count_workers(cluster) == 1
    assert len(cluster.find_leader(LYRA).node._registry_server._services.dispatcher.workers.workers) == 1
