"""A stage with `repeats` adopts what its site has, and runs the rest again."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.protocol.control import UpdatePipeline
from skyledger.protocol.files import FileKind
from skyledger.protocol.ledger import DropRepeatedPacks
from skyledger.protocol.records import MoveReason
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.graphs import DETECTOR, PATCH, REPEATS, Graph, GraphStage
from tests.simulation.scripting import list_move_reasons, run_graph, wait_for_stage_start
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, Settings
from tests.simulation.test_store_space import IMAGE_BYTES, LimitedDisks, submit_small_shards

pytestmark = pytest.mark.slow

SLOW_FIT = {"job_seconds": 0.1, "stage_seconds": {"fit": 3.0}}
NO_INTERMEDIATES = Policy(keep_intermediates=False)
APPROVED_FIT = REPEATS.replace_stage("fit", needs_approval=True)
ONLY_PIXELS = Graph(
    (
        GraphStage("calibrate", DETECTOR, (), ("image",)),
        GraphStage("pixels", repeats="calibrate"),
        GraphStage("measure", PATCH, ("pixels.image",), publish=("catalog",)),
    )
)


def count_first_jobs(cluster: SimulatedCluster) -> int:
    return cluster.plan.graph.stage_job_counts["calibrate"]


def test_packs_are_copied_only_after_the_barrier_and_in_bounded_batches(monkeypatch) -> None:
    async def check_progress(cluster: SimulatedCluster) -> None:
        await cluster.wait_for_stage("fit")  # It now waits for its approval.
        await asyncio.sleep(2)
        assert (await cluster.operators[LYRA].get_status()).stages["pixels"].done_job_count == 0

    monkeypatch.setattr("skyledger.reuse.values.MAX_BATCH_JOBS", 2)
    monkeypatch.setattr("skyledger.reuse.values.MAX_REPLY_BATCHES", 1)
    cluster = run_graph(
        REPEATS.replace_stage("fit", needs_approval=True), 3, check_progress, policy=NO_INTERMEDIATES
    )
    assert cluster.pipeline.count_starts("pixels") == 0


def test_site_whose_workers_leave_at_the_barrier_keeps_its_blocks() -> None:
    async def stop_workers(cluster: SimulatedCluster) -> None:
        await cluster.wait_for_stage("fit")
        workers = cluster.list_hosts(NORTHMOOR, Role.WORKER)
        for worker in workers:
            worker.lose_power()
        await asyncio.sleep(60)
        for worker in workers:
            worker.start()
        await asyncio.sleep(5)

    graph = REPEATS.replace_stage("fit", needs_approval=True)
    cluster = run_graph(graph, 3, stop_workers, policy=Policy(fence_after_s=3.0))
    assert cluster.pipeline.count_starts("pixels") == 0


def test_results_of_an_earlier_pipeline_version_run_again() -> None:
    async def update_pipeline(cluster: SimulatedCluster) -> None:
        await wait_for_stage_start(cluster, "fit")
        action = UpdatePipeline(replace(cluster.plan.pipeline, version="2"))
        await cluster.operators[LYRA].commit_action(None, action)

    cluster = run_graph(REPEATS, 3, update_pipeline, pipeline=SLOW_FIT)
    assert cluster.pipeline.count_starts("pixels") >= count_first_jobs(cluster)


def test_site_that_lost_its_packs_runs_only_their_jobs_again() -> None:
    async def wipe_stores(cluster: SimulatedCluster) -> None:
        await wait_for_stage_start(cluster, "fit")
        cluster.wipe_stores(NORTHMOOR)

    cluster = run_graph(REPEATS, 3, wipe_stores, pipeline=SLOW_FIT, policy=NO_INTERMEDIATES)
    assert 0 < cluster.pipeline.count_starts("pixels") < count_first_jobs(cluster) / 2


def test_rebalancing_the_first_phase_moves_the_second_instance_and_its_readers() -> None:
    pipeline = {"job_seconds": 0.01, "stage_seconds": {"calibrate": 1.0}}
    cluster = run_graph(REPEATS, shares=(8, 1, 1), exposure_count=96, pipeline=pipeline)
    graph, records = cluster.plan.graph, cluster.campaign.records
    assert MoveReason.REBALANCE in list_move_reasons(cluster)
    assert cluster.pipeline.count_starts("pixels") == 0
    for block in graph.stage_blocks["pixels"]:
        assert len(graph.readers[block]) > 1 or records[graph.readers[block][0]].owner == records[block].owner


def count_drops(cluster: SimulatedCluster) -> int:
    return sum(isinstance(item.command, DropRepeatedPacks) for item, _ in cluster.monitor.ledger.decisions)


def test_kept_packs_survive_the_replacement_of_each_disk_in_turn() -> None:
    async def replace_disks(cluster: SimulatedCluster) -> None:
        await cluster.wait_for_stage("fit")
        stores, files = cluster.list_hosts(LYRA, Role.STORE), cluster.monitor.files
        blocks = cluster.plan.graph.stage_blocks["calibrate"]
        manifests = (cluster.campaign.records[block].seal.manifest for block in blocks)
        packs = [
            pack for item in manifests for pack in files.list_packs(item) if pack.kind != FileKind.DOCUMENT
        ]
        for store in stores:
            store.wipe_disk()
            store.start()
            await asyncio.sleep(8)
            assert {files.count_intact_copies(pack)[LYRA] for pack in packs} <= {2, 3}
        second_blocks = cluster.plan.graph.stage_blocks["pixels"]
        assert {cluster.campaign.records[block].owner for block in second_blocks} == {LYRA}

    cluster = run_graph(APPROVED_FIT, 3, replace_disks, shares=ONLY_LYRA, policy=NO_INTERMEDIATES)
    # Rebalancing may give an idle site a shard, whose second instance then runs there.
    graph, records = cluster.plan.graph, cluster.campaign.records
    moved_blocks = [block for block in graph.stage_blocks["pixels"] if records[block].owner != LYRA]
    moved_job_count = sum(graph.job_counts[block] for block in moved_blocks)
    assert set(list_move_reasons(cluster)) <= {MoveReason.REBALANCE} and not count_drops(cluster)
    assert cluster.pipeline.count_starts("pixels") == moved_job_count < count_first_jobs(cluster) / 2


@pytest.mark.parametrize("seed", range(3))
def test_no_fault_drops_kept_packs_while_two_stores_have_space(seed: int) -> None:
    async def inject_faults(cluster: SimulatedCluster) -> None:
        random, stores = Random(seed), cluster.list_hosts(LYRA, Role.STORE)
        await cluster.wait_for_stage("calibrate")
        stores[2].disk.set_full(free_bytes=1000)
        targets = [*stores, *cluster.list_hosts(LYRA, Role.REGISTRY), *cluster.list_hosts(LYRA, Role.WORKER)]
        for host in [stores[seed % 2], *random.sample(targets, 4)]:
            host.lose_power()
            await asyncio.sleep(random.uniform(5, 25))
            host.start()
            await asyncio.sleep(random.uniform(0, 4))
        stores[2].disk.set_full(False)

    options = {"pipeline": {"job_seconds": 0.1, "image_bytes": IMAGE_BYTES}, "seed": seed}
    policy = Policy(keep_intermediates=False, fence_after_s=3600.0)
    assert not count_drops(
        run_graph(APPROVED_FIT, 3, inject_faults, shares=ONLY_LYRA, policy=policy, **options)
    )


def test_new_leader_drops_kept_packs_once_writes_fail() -> None:
    async def fill_stores(cluster: SimulatedCluster) -> None:
        await cluster.wait_for_stage("fit")
        (leader := cluster.find_leader(LYRA)).kill()
        await asyncio.sleep(5)
        leader.start()
        for store in (stores := cluster.list_hosts(LYRA, Role.STORE)):
            store.disk.set_full()
        await asyncio.sleep(10)
        assert not count_drops(cluster)  # Nothing has to be written yet.
        await cluster.approve_stage("fit")
        await cluster.wait_until(lambda: count_drops(cluster), "packs are dropped")
        for store in stores:
            store.disk.set_full(False)

    policy = Policy(keep_intermediates=False, fence_after_s=3600.0)
    run_graph(APPROVED_FIT, 3, fill_stores, shares=ONLY_LYRA, policy=policy)


def test_kept_packs_are_dropped_before_the_stores_fill() -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        disks = LimitedDisks(cluster, LYRA, 800_000)
        await submit_small_shards(cluster)
        await cluster.wait_for_acceptance()
        assert disks.min_free_bytes > 0
        assert 0 < cluster.pipeline.count_starts("pixels") < count_first_jobs(cluster)

    settings = Settings(
        stage_graph=ONLY_PIXELS,
        exposure_count=960,
        shares=ONLY_LYRA,
        liveness_timeout_s=300.0,
        policy=Policy(keep_intermediates=False, fence_after_s=3600.0),
        pipeline={"job_seconds": 0.1, "image_bytes": IMAGE_BYTES, "stage_seconds": {"calibrate": 0.3}},
    )
    run_cluster(run_script, settings)
