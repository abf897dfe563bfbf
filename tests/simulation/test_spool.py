"""Rows that workers write to the registry nodes' spools survive what rows in the log survive (P1)."""

import asyncio
import errno
from contextlib import nullcontext
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.records import MoveReason
from skyledger.protocol.spool import SPOOL_ROWS
from skyledger.protocol.store import SEAL_BLOCK
from skyledger.protocol.work import REPORT_WORK
from skyledger.registry.spool import RowSpool
from skyledger.system.clock import get_time
from tests.simulation.cluster import run_cluster
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.mutations import apply_mutations
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, ONLY_LYRA, Settings

OPTIONS = {"max_logged_row_bytes": 0, "shares": ONLY_LYRA}


def list_spool(host):
    return {path for path in host.disk.list_files() if path.startswith("spool/")}


def list_followers(cluster):
    return [host for host in cluster.list_hosts(LYRA, Role.REGISTRY) if host is not cluster.find_leader(LYRA)]


def refuse_method(cluster, method):
    cluster.fabric.refusals.append((lambda event: event.method is method, ErrorCode.OVERLOADED))


async def spool_without_sealing(cluster):
    refuse_method(cluster, SEAL_BLOCK)
    await start_campaign(cluster, 30)


async def wipe_until_voter(cluster, host):
    host.wipe_disk()
    host.start()
    await cluster.wait_until(lambda: host.is_voter, f"{host.name} votes")


async def finish_without_loss(cluster):
    cluster.fabric.refusals.clear()
    await cluster.finish_campaign()
    assert MoveReason.LOSS not in list_move_reasons(cluster)


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_followers_hold_the_rows_until_their_block_is_accepted(cluster):
    await spool_without_sealing(cluster)
    leader_file_count = len(list_spool(cluster.find_leader(LYRA)))  # Workers' first reports may go there.
    assert all(len(list_spool(host)) > leader_file_count for host in list_followers(cluster))
    await finish_without_loss(cluster)
    hosts = cluster.list_hosts(LYRA, Role.REGISTRY)
    await cluster.wait_until(lambda: not any(map(list_spool, hosts)), "the spools are empty")


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_status_names_a_registry_node_until_it_has_restored_its_spool(cluster):
    async def list_repairs():
        await asyncio.sleep(6)
        problems = (await cluster.operators[LYRA].get_status()).problem_details
        return [problem.cause for problem in problems if problem.kind == ProblemKind.REPAIR]

    async def read_slowly(*_):
        await is_released.wait()
        return await read_any_copy(*_)

    await spool_without_sealing(cluster)
    host, is_released, read_any_copy = list_followers(cluster)[0], asyncio.Event(), RowSpool._read_any_copy
    host.wipe_disk()
    assert host.name in "".join(await list_repairs())
    with mock.patch.object(RowSpool, "_read_any_copy", read_slowly):
        host.start()
        assert host.name in "".join(await list_repairs())
        is_released.set()
    assert await list_repairs() == []


async def wipe_each_node_in_turn(cluster):
    await spool_without_sealing(cluster)
    for host in cluster.list_hosts(LYRA, Role.REGISTRY):
        await wipe_until_voter(cluster, host)
    await finish_without_loss(cluster)


async def wipe_a_holder_before_the_report(cluster):
    refuse_method(cluster, REPORT_WORK)
    await cluster.submit_campaign()
    event = await cluster.wait_for_event(lambda event: event.method is SPOOL_ROWS and event.reply)
    await asyncio.sleep(0.5)  # The receipt reaches its worker.
    await wipe_until_voter(cluster, cluster.hosts[event.target])
    await finish_without_loss(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("is_mutated", [False, True])
@pytest.mark.parametrize(
    ("script", "mutation"),
    [(wipe_each_node_in_turn, "no_spool_restore"), (wipe_a_holder_before_the_report, "stale_spool_receipts")],
)
def test_wiped_holder_loses_no_done_job(script, mutation, is_mutated):
    with (
        apply_mutations(*[mutation] * is_mutated),
        pytest.raises(ViolationError, match=r"R12\.8") if is_mutated else nullcontext(),
    ):
        run_cluster(script, Settings(liveness_timeout_s=30.0, **OPTIONS))


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_running_node_repairs_corrupt_and_deleted_files(cluster):
    await spool_without_sealing(cluster)
    host, other = list_followers(cluster)
    await asyncio.sleep(1)
    contents = {path: host.disk.read_file(path) for path in sorted(list_spool(host))}
    deleted_path, *corrupt_paths = contents
    host.disk.remove_file(deleted_path)
    for path in corrupt_paths:
        host.disk.flip_bytes(path, 10)
    await cluster.wait_until(
        lambda: all(host.disk.read_file(path) == rows for path, rows in contents.items()), "files are intact"
    )
    other.destroy()
    await finish_without_loss(cluster)


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_leader_stands_in_for_a_follower_with_a_hung_disk(cluster):
    await start_campaign(cluster, 2)
    with list_followers(cluster)[0].hang_disk():
        await cluster.wait_for_acceptance()
    await finish_without_loss(cluster)


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_block_is_redone_if_every_copy_of_its_rows_is_corrupt(cluster):
    await spool_without_sealing(cluster)
    cluster.monitor.allowed_moves.add(MoveReason.LOSS)
    for host in cluster.list_hosts(LYRA, Role.REGISTRY):
        for path in list_spool(host):
            host.disk.flip_bytes(path, 10)
    cluster.fabric.refusals.clear()
    await cluster.finish_campaign()
    assert MoveReason.LOSS in list_move_reasons(cluster)


def delete_spool(host):
    host.disk.remove_directory("spool")


def corrupt_spool(host):
    for path in list_spool(host):
        host.disk.flip_bytes(path, 10)


def fail_spool_calls(patch, host, error_number):
    def open_unless_spooled(path, **options):
        if path.startswith("spool/"):
            raise OSError(error_number, errno.errorcode[error_number])
        return open_file(path, **options)

    open_file = host.disk.open_file
    patch.setattr(host.disk, "open_file", open_unless_spooled)


@pytest.mark.parametrize(
    ("damage_spool", "loses_runtime_directory"),
    [
        (delete_spool, False),
        pytest.param(corrupt_spool, False, marks=pytest.mark.slow),
        pytest.param(delete_spool, True, marks=pytest.mark.slow),
    ],
)
def test_holder_that_restarts_without_its_files_restores_them_before_it_votes(
    damage_spool, loses_runtime_directory
):
    async def run_script(cluster):
        await spool_without_sealing(cluster)
        host, other = list_followers(cluster)
        if loses_runtime_directory:
            host.runtime_disk.wipe()
            await asyncio.sleep(8)  # The node recreates it.
        host.kill()
        damage_spool(host)
        host.start()
        await cluster.wait_until(lambda: host.is_voter, f"{host.name} votes")
        await wipe_until_voter(cluster, other)
        await finish_without_loss(cluster)

    run_cluster(run_script, Settings(liveness_timeout_s=30.0, **OPTIONS))


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_holder_with_intact_files_keeps_its_nonce(cluster):
    await start_campaign(cluster)
    host = list_followers(cluster)[0]
    nonce = host.node.registry_group.nonce
    while not cluster.campaign.is_complete or list_spool(host):
        host.kill()
        host.start()
        await asyncio.sleep(2.3)  # Includes a sweep.
        assert host.node.registry_group.nonce == nonce


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_rows_get_another_copy_while_a_holder_is_down(cluster):
    await spool_without_sealing(cluster)
    host, other = list_followers(cluster)
    host.destroy()
    await asyncio.sleep(20)
    corrupt_spool(other)
    await finish_without_loss(cluster)


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_copies_of_a_down_holders_files_do_not_fill_a_disk(cluster):
    await spool_without_sealing(cluster)
    await asyncio.sleep(10)  # All runnable jobs finish.
    leader, (holder, _) = cluster.find_leader(LYRA), list_followers(cluster)
    paths = list_spool(leader)
    leader.disk.set_full(free_bytes=1 << 20)
    holder.destroy()
    await asyncio.sleep(25)
    assert list_spool(leader) == paths
    problems = (await cluster.operators[LYRA].get_status()).problems
    assert any(f"{leader.name} cannot restore" in problem and "free bytes" in problem for problem in problems)
    leader.disk.set_full(False)
    await cluster.wait_until(lambda: list_spool(leader) > paths, "the leader copies the files")
    await asyncio.sleep(1)
    leader.disk.set_full(free_bytes=1 << 20)
    await asyncio.sleep(10)
    assert list_spool(leader) == paths
    leader.disk.set_full(False)
    await finish_without_loss(cluster)


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_extra_copy_is_kept_once_a_worker_has_a_receipt_for_it(cluster):
    events = []
    cluster.fabric.observers.append(events.append)
    await spool_without_sealing(cluster)
    await asyncio.sleep(10)
    leader = cluster.find_leader(LYRA)
    list_followers(cluster)[0].destroy()
    await asyncio.sleep(25)
    for event in [event for event in events if event.method is SPOOL_ROWS and event.reply]:
        await leader.process.create_task(leader.node._spool._spool_rows(None, event.request))
    paths = list_spool(leader)
    leader.disk.set_full(free_bytes=1 << 20)
    await asyncio.sleep(10)
    assert list_spool(leader) == paths


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_transient_read_errors_lose_no_file(cluster):
    await spool_without_sealing(cluster)
    with pytest.MonkeyPatch.context() as patch:
        for host in cluster.list_hosts(LYRA, Role.REGISTRY):
            fail_spool_calls(patch, host, errno.EIO)
        cluster.fabric.refusals.clear()
        await asyncio.sleep(10)
    await finish_without_loss(cluster)


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_status_names_a_node_that_cannot_restore_its_spool(cluster):
    async def count_problems():
        await asyncio.sleep(6)
        problems = (await cluster.operators[LYRA].get_status()).problems
        return sum(f"{host.name} cannot restore" in problem and "ENOSPC" in problem for problem in problems)

    await spool_without_sealing(cluster)
    host = list_followers(cluster)[0]
    host.wipe_disk()
    with pytest.MonkeyPatch.context() as patch:
        fail_spool_calls(patch, host, errno.ENOSPC)
        host.start()
        assert await count_problems() == 1
    assert await count_problems() == 0


@pytest.mark.slow
@simulate_cluster(**OPTIONS)
async def test_reads_wait_for_a_silent_holder_only_once(cluster):
    async def load_all_rows():
        for completion in completions:
            await leader.node._spool.load_rows(completion)

    await spool_without_sealing(cluster)
    leader, followers = cluster.find_leader(LYRA), {host.name for host in list_followers(cluster)}
    completions = [
        each for each in cluster.monitor.spool.needed_completions if each.spooled.holders.keys() == followers
    ]
    cluster.fabric.isolate_node(next(iter(completions[-1].spooled.holders)))
    started_at = get_time()
    await leader.process.create_task(load_all_rows())
    assert get_time() - started_at < 3
