"""States that must end, or show their cause, without an operator. See journal/known-faults.md."""

import asyncio
import errno

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, Method
from skyledger.protocol.store import PUT_PIECES, READ_LOCATIONS, READ_RANGES
from skyledger.protocol.work import POLL_WORK, REPORT_WORK
from skyledger.system.clock import get_time
from skyledger.worker.preparation import LeasePreparer
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.links import schedule_callback
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import count_done_jobs, simulate_cluster, wait_until_blocked
from tests.simulation.settings import LYRA, ONLY_LYRA

FAULTY_WORKER = "lyra-worker-0"


def refuse_calls(cluster: SimulatedCluster, method: Method, code: ErrorCode = ErrorCode.UNREACHABLE) -> None:
    cluster.fabric.refusals.append(
        (lambda event: event.method is method and event.source == FAULTY_WORKER, code)
    )


async def wait_for_worker_problem(cluster: SimulatedCluster, expected: str) -> None:
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while not (refused := (await cluster.operators[LYRA].get_status()).sites[LYRA].refused_workers):
            await asyncio.sleep(0.5)
    assert expected in refused[0].problem and refused[0].workers[0].startswith(FAULTY_WORKER)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("method", "code"),
    [
        (PUT_PIECES, ErrorCode.UNREACHABLE),
        (REPORT_WORK, ErrorCode.UNREACHABLE),
        (REPORT_WORK, ErrorCode.INVALID),
        (READ_LOCATIONS, ErrorCode.UNREACHABLE),
    ],
    ids=lambda value: value.name,
)
def test_a_worker_whose_calls_always_fail_strands_no_job(method: Method, code: ErrorCode) -> None:
    @simulate_cluster(pipeline={"job_seconds": 0.1})
    async def run_script(cluster: SimulatedCluster) -> None:
        refuse_calls(cluster, method, code)
        refusal = cluster.wait_for_event(
            lambda event: event.method is method and event.error and event.source == FAULTY_WORKER
        )
        await asyncio.gather(refusal, cluster.submit_campaign())  # The refusal may precede the reply.
        await cluster.wait_for_acceptance()

    run_script()


@pytest.mark.slow
def test_a_worker_with_a_full_temporary_directory_strands_no_job(monkeypatch: pytest.MonkeyPatch) -> None:
    async def prepare_or_fail(preparer, lease):
        if get_current_process().name == FAULTY_WORKER:
            raise OSError(errno.ENOSPC, "No space left on device")
        return await prepare_batch(preparer, lease)

    # Jobs are long enough that the faulty worker's leases get no speculative copy.
    @simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 6})
    async def run_script(cluster: SimulatedCluster) -> None:
        cluster.add_worker(LYRA, 2)
        await cluster.submit_campaign()
        await asyncio.sleep(2)
        cluster.add_worker(LYRA, 100)
        await asyncio.gather(cluster.wait_for_acceptance(), wait_for_worker_problem(cluster, "No space left"))

    prepare_batch = LeasePreparer.prepare_batch
    monkeypatch.setattr(LeasePreparer, "prepare_batch", prepare_or_fail)
    run_script()


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_a_stalled_worker_keeps_its_results_and_recovers(cluster: SimulatedCluster) -> None:
    refuse_calls(cluster, PUT_PIECES)
    cluster.add_worker(LYRA, 4)
    await cluster.submit_campaign()
    await wait_for_worker_problem(cluster, "storing packs")
    cluster.fabric.refusals.clear()
    await cluster.wait_for_acceptance()
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
@simulate_cluster(worker_count=1, pipeline={"job_seconds": 0.1})
async def test_a_site_whose_workers_cannot_read_the_plan_says_so(cluster: SimulatedCluster) -> None:
    refuse_calls(cluster, READ_RANGES)
    await cluster.submit_campaign()
    await asyncio.gather(
        cluster.wait_for_acceptance(), wait_for_worker_problem(cluster, "cannot read the plan")
    )


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_the_last_job_is_copied_if_it_hangs_across_a_failover(cluster: SimulatedCluster) -> None:
    cluster.add_worker(LYRA, 1)
    await cluster.submit_campaign()
    job_count = sum(cluster.plan.graph.job_counts)
    while len(cluster.pipeline.start_counts) < job_count - 1:
        await asyncio.sleep(0.01)
    (key,) = {(patch,) for patch in cluster.plan.patches.tolist()} - cluster.pipeline.start_counts.keys()
    cluster.pipeline.first_start_delays_s[key] = 1e6
    await cluster.wait_until(lambda: count_done_jobs(cluster) == job_count - 1, "one job remains")
    cluster.find_leader(LYRA).kill()
    cluster.add_worker(LYRA, 1)
    await cluster.wait_for_acceptance()


@pytest.mark.slow
@simulate_cluster(policy=Policy(), shares=ONLY_LYRA)
async def test_a_long_registry_outage_is_not_a_fault_of_its_workers(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: cluster.pipeline.start_counts, "a job is running")
    refuse_calls(cluster, REPORT_WORK)  # Its poll must arrive before its report.
    hosts = cluster.list_hosts(role=Role.REGISTRY)
    for host in hosts:
        host.kill()
    await asyncio.sleep(30)
    for host in hosts:
        host.start()
    poll = await cluster.wait_for_event(
        lambda event: event.method is POLL_WORK and event.source == FAULTY_WORKER
    )
    assert poll.request.problem is None and poll.request.leases


@pytest.mark.slow
@simulate_cluster(
    policy=Policy(max_attempts=1), worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1}
)
async def test_a_job_that_crashes_its_worker_runs_out_of_attempts(cluster: SimulatedCluster) -> None:
    def restart_worker() -> None:
        worker.kill()
        worker.start()

    worker = cluster.add_worker(LYRA, 2)
    cluster.pipeline.on_start = lambda key: key == (1, 0) and schedule_callback(get_time(), restart_worker)
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    assert cluster.pipeline.start_counts[1, 0] == 4  # The fourth loss is the first to use an attempt.
    (problem,) = (await cluster.operators[LYRA].get_status()).problems
    assert "workers were repeatedly lost" in problem
