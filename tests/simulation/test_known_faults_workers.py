"""Workers that are slow, restart, or all finish at once. See journal/known-faults.md."""

import asyncio

import pytest

from skyledger.net.rpc import ErrorCode
from skyledger.protocol.files import FileKind
from skyledger.protocol.frontend import RELAY_POLLS
from skyledger.protocol.resources import Resources
from skyledger.protocol.store import PUT_PIECES, READ_LOCATIONS
from skyledger.protocol.work import MIN_WORKER_TIMEOUT_S, POLL_WORK, REPORT_WORK
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import count_done_jobs, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, ONLY_LYRA


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 3 * MIN_WORKER_TIMEOUT_S})
async def test_a_long_job_keeps_its_lease_across_a_failover(cluster: SimulatedCluster) -> None:
    cluster.monitor.allowed_moves = set()
    cluster.add_worker(LYRA, 4)
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: len(cluster.pipeline.start_counts) == 4, "every slot is busy")
    cluster.find_leader(LYRA).kill()
    cluster.add_worker(LYRA, 100)
    await cluster.wait_until(lambda: count_done_jobs(cluster) >= 4, "four jobs are done")
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_a_result_that_arrives_after_its_replacement_is_discarded(cluster: SimulatedCluster) -> None:
    late_worker = cluster.add_worker(LYRA, 2)
    await cluster.submit_campaign()
    upload = await cluster.wait_for_event(
        lambda event: event.method is PUT_PIECES and event.source == late_worker.name
    )
    late_worker.process.pause()
    cluster.add_worker(LYRA, 2)
    # The upload also has the software record, which the replacement shares.
    packs = [piece.file for piece in upload.request if piece.file.kind != FileKind.DOCUMENT]
    await cluster.wait_for_event(
        lambda event: (
            event.method is REPORT_WORK
            and event.reply
            and len(cluster.monitor.registry.outcomes[packs[0].campaign, packs[0].block, 1])
            == cluster.plan.graph.job_counts[packs[0].block]
        )
    )
    late_worker.process.resume()
    report = await cluster.wait_for_event(
        lambda event: (
            event.method is REPORT_WORK
            and event.reply
            and any(packs[0] in completion.packs for completion in event.request.completions)
        )
    )
    assert report.reply.verdicts[0].duplicate_jobs == report.request.completions[0].jobs
    await cluster.finish_campaign()
    assert not any(map(cluster.monitor.files.list_intact_stores, packs))
    assert (await cluster.operators[LYRA].get_status()).catalog_row_count == len(cluster.plan.patches)


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_a_worker_that_restarts_under_its_name_strands_no_job(cluster: SimulatedCluster) -> None:
    worker = cluster.add_worker(LYRA, 4)
    await cluster.submit_campaign()
    worker_ids = set()
    for _ in range(3):
        poll = await cluster.wait_for_event(
            lambda event: (
                event.method is POLL_WORK and event.request.leases and event.request.worker not in worker_ids
            )
        )
        worker_ids.add(poll.request.worker)
        worker.kill()
        worker.start()
    await cluster.wait_for_acceptance()
    site = (await cluster.operators[LYRA].get_status()).sites[LYRA]
    assert (site.worker_count, site.slot_count) == (1, 4)


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA)
async def test_simultaneous_reports_of_every_worker_need_no_retry(cluster: SimulatedCluster) -> None:
    image_count = sum(cluster.plan.graph.job_counts) - len(cluster.plan.patches)
    workers = [cluster.add_worker(LYRA, 1) for _ in range(image_count)]
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: len(cluster.pipeline.start_counts) == image_count, "every slot is busy")
    for worker in workers:
        worker.process.pause()
    await asyncio.sleep(1)
    assert count_done_jobs(cluster) == 0
    events = []
    cluster.fabric.observers.append(events.append)
    cluster.pipeline.job_seconds = 100
    for worker in workers:
        worker.process.resume()
    await asyncio.sleep(0.25)
    assert count_done_jobs(cluster) == image_count
    assert sum(event.method is REPORT_WORK and event.kind == "request" for event in events) == image_count


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_no_leader_reuses_a_lease_id_that_a_cancellation_could_name(cluster: SimulatedCluster) -> None:
    events = []
    cluster.fabric.observers.append(events.append)
    cluster.add_worker(LYRA, 1)
    await start_campaign(cluster)
    cluster.find_leader(LYRA).kill()
    await cluster.wait_for_acceptance()
    grants = [
        (event.target, lease.lease_id)
        for event in events
        if event.method is RELAY_POLLS and event.reply
        for relayed in event.reply.replies
        for lease in getattr(relayed.reply, "leases", ())
    ]
    leaders, lease_ids = zip(*grants, strict=True)
    assert len(set(leaders)) == 2
    assert len(set(lease_ids)) == len(lease_ids)


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 100})
async def test_a_worker_exits_at_its_time_limit_and_frees_its_jobs(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    pilot = cluster.add_worker(LYRA, 1)
    pilot.resources = Resources(time_limit_s=10)
    await asyncio.sleep(9)
    assert pilot.process and cluster.pipeline.running_job_count == 1
    await asyncio.sleep(1.5)
    assert pilot.process is None
    cluster.add_worker(LYRA, 1)
    await asyncio.sleep(2)
    assert list(cluster.pipeline.start_counts.values()) == [2]


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_a_worker_that_cannot_read_inputs_does_not_take_every_retry(cluster: SimulatedCluster) -> None:
    cluster.add_worker(LYRA, 20)
    await asyncio.sleep(3)
    youngest_worker = cluster.add_worker(LYRA, 200)
    cluster.fabric.refusals.append(
        (
            lambda event: event.method is READ_LOCATIONS and event.source == youngest_worker.name,
            ErrorCode.UNREACHABLE,
        )
    )
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
