"""Sealing replaces the small packs of one-slot workers, and deletes them only after the acceptance (R8)."""

import asyncio

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.files import FileKind
from skyledger.protocol.store import PACK_KINDS, PUT_PIECES, SEAL_BLOCK
from skyledger.store.cleanup import SWEEP_INTERVAL_S
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA, Settings
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_store_space import IMAGE_BYTES, LimitedDisks

pytestmark = pytest.mark.slow


def run_with_one_slot_workers(script, **options):
    """Each job outlasts `FLUSH_DELAY_S`, and so has its own packs. Only Lyra works, so no block moves."""

    async def run_script(cluster):
        for _ in range(12):
            cluster.add_worker(LYRA, 1)
        await script(cluster)

    options = {"worker_count": 0, "min_small_pack_count": 2, "pipeline": {"job_seconds": 2.0}} | options
    run_cluster(run_script, Settings(shares=ONLY_LYRA, **options))


def list_resident_packs(cluster):
    disks = (disk for name, disk in cluster.monitor.files.disks.items() if name.startswith(LYRA))
    return {file for disk in disks for file in disk.list_intact_files() if file.kind in PACK_KINDS}


def count_kinds_of_blocks(packs):
    return len({(pack.block, pack.kind) for pack in packs})


@pytest.mark.parametrize(
    "options", [{}, {"storage_sites": (LYRA,), "max_joined_bytes": 1 << 16}], ids=["disks", "site storage"]
)
def test_accepted_block_has_one_pack_of_each_kind_whose_jobs_are_reusable(options):
    async def run_script(cluster):
        await submit_plan(cluster, "first", build_variant_plan(cluster))
        await cluster.finish_campaign()
        await asyncio.sleep(3 * SWEEP_INTERVAL_S)
        packs = list_resident_packs(cluster)
        assert len(packs) == count_kinds_of_blocks(packs) > 0
        await submit_plan(cluster, "second", build_variant_plan(cluster, [0]), reuse_from="first")
        await cluster.finish_campaign()
        assert (await cluster.operators[LYRA].get_status()).reused_job_count

    run_with_one_slot_workers(run_script, **options)


@pytest.mark.parametrize(("kind", "event_kind"), [(FileKind.INPUT, "request"), (FileKind.MANIFEST, "reply")])
def test_power_loss_during_a_merge_repeats_no_job(kind, event_kind):
    def is_write_of_sealer(event):
        is_put = event.method is PUT_PIECES and event.kind == event_kind and "store" in event.source
        return is_put and event.request[0].file.kind == kind and event.request[0].file.block in merged_blocks

    def record_seal(event):
        if event.method is SEAL_BLOCK and len(event.request.log_indexes) > 1:
            merged_blocks.add(event.request.block)

    async def run_script(cluster):
        cluster.fabric.observers.append(record_seal)
        await cluster.submit_campaign()
        await cluster.wait_for_event(is_write_of_sealer)
        for host in cluster.list_hosts(LYRA, Role.STORE):
            host.lose_power()
            host.start()
        await cluster.finish_campaign()
        assert {record.epoch for record in cluster.campaign.records.values()} == {1}

    merged_blocks = set()
    run_with_one_slot_workers(run_script)


def test_block_is_sealed_with_its_original_packs_if_the_merged_one_cannot_be_stored():
    def is_merged_pack(event):
        is_put = event.method is PUT_PIECES and "store" in event.source and event.source.startswith(LYRA)
        return is_put and event.request[0].file.kind in PACK_KINDS

    async def run_script(cluster):
        cluster.fabric.refusals.append((is_merged_pack, ErrorCode.UNAVAILABLE))
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        await asyncio.sleep(3 * SWEEP_INTERVAL_S)
        packs = list_resident_packs(cluster)
        assert len(packs) > count_kinds_of_blocks(packs)

    run_with_one_slot_workers(run_script)


def test_merging_takes_little_of_the_space_of_stores_that_the_results_nearly_fill():
    def record_merged_packs(event):
        if event.method is PUT_PIECES and "store" in event.source and event.source.startswith(LYRA):
            merged_packs.update(piece.file for piece in event.request if piece.file.kind in PACK_KINDS)

    async def run_script(cluster):
        LimitedDisks(cluster, LYRA, capacity_bytes)
        await asyncio.sleep(2)  # The stores report their free space.
        cluster.fabric.observers.append(record_merged_packs)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()

    capacity_bytes, merged_packs = 1_500_000, set()  # Each store receives about 1.3 MB.
    run_with_one_slot_workers(run_script, pipeline={"job_seconds": 2.0, "image_bytes": IMAGE_BYTES})
    assert sum(pack.size for pack in merged_packs) < capacity_bytes / 5
