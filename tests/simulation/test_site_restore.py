"""The restore of one site, and the blank nodes that resemble it."""

import asyncio
import errno
from unittest import mock

import pytest
from pyroaring import BitMap

from skyledger.client.lookup import find_image_jobs
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.deploy.backup.restoration import mark_as_restored
from skyledger.net.rpc import RpcError
from skyledger.protocol.control import ExcludeJobs
from skyledger.protocol.jobs import encode_job_sets
from skyledger.protocol.ledger import Rejoin
from skyledger.raft.nonces import get_incarnation
from skyledger.registry.entries import PlanHeld
from skyledger.registry.spool import RowSpool
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.invariants.violations import check_rule
from tests.simulation.scripting import count_done_jobs, simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA, WESTHAVEN, build_shared_expander

pytestmark = pytest.mark.slow


def restart_as_restored(hosts, *, reboot=True):
    for host in hosts:
        host.kill(reboot=reboot)
    for host in hosts:
        host.disk.remove_file("ledger/initialized")
        host.disk.sync_directory("ledger")
        host.start()


async def submit_and_isolate(cluster):
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    cluster.isolate_site(LYRA)
    return cluster.list_hosts(LYRA, Role.REGISTRY)


async def elect_leader(cluster, host):
    while (leader := cluster.find_leader(LYRA)) is not host:
        leader.kill()
        await asyncio.sleep(3)
        leader.start()
        await asyncio.sleep(3)


async def get_refusal(propose):
    try:
        await propose()
    except RpcError as error:
        return str(error)
    return ""


async def reboot_hosts(hosts):
    for host in hosts:
        host.lose_power()
        host.start()
    await asyncio.sleep(5)


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_restored_site_starts_no_job_until_it_has_rejoined_the_ledger(cluster):
    hosts = await submit_and_isolate(cluster)
    restart_as_restored(hosts)
    cluster.add_worker(LYRA, 2)
    await asyncio.sleep(15)
    assert cluster.find_leader(LYRA) and not cluster.pipeline.start_counts
    cluster.heal_site(LYRA)
    await cluster.finish_campaign()


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_rejoining_site_refuses_the_result_of_an_excluded_job(cluster):
    """Lyra misses the exclusion, as if the restore had removed it. Its worker survives the restore."""
    exposure_id = int(cluster.plan.exposures.ids[0])
    (job,) = find_image_jobs(build_shared_expander(cluster.plan), exposure_id, 0)
    cluster.pipeline.first_start_delays_s[exposure_id, 0] = 10
    cluster.add_worker(LYRA, 2)
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: cluster.pipeline.start_counts[exposure_id, 0], "the job runs")
    cluster.isolate_site(LYRA)
    restart_as_restored(cluster.list_hosts(LYRA, Role.REGISTRY))
    job_sets = encode_job_sets({job.block: BitMap([job.job])})
    await asyncio.sleep(5)
    await cluster.operators[WESTHAVEN].commit_action(CAMPAIGN, ExcludeJobs(job_sets), "satellite trail")
    done_job_count = count_done_jobs(cluster)
    await asyncio.sleep(20)
    check_rule("R12.10", count_done_jobs(cluster) == done_job_count, "a rejoining site committed a result")
    cluster.heal_site(LYRA)
    await cluster.finish_campaign()
    records = await cluster.operators[LYRA].get_records()
    assert sum(record.seal.excluded_job_count for record in records.blocks) == 1


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_rejoining_site_proposes_nothing_and_reports_the_cause(cluster):
    restart_as_restored(await submit_and_isolate(cluster))
    cluster.add_worker(LYRA, 2)
    await asyncio.sleep(40)
    services = cluster.find_leader(LYRA).node._registry_server._services
    for propose in (
        lambda: services.context.commit_entry(PlanHeld(CAMPAIGN)),
        lambda: services.controller._link.propose_command(Rejoin()),
    ):
        check_rule(
            "R12.10", "lyra was restored" in await get_refusal(propose), "the gate admitted a proposal"
        )
    status = await cluster.operators[LYRA].get_status()
    assert status.stale and ["lyra was restored" in problem for problem in status.problems] == [True]


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_rejoining_site_answers_no_query_that_it_cannot_mark_as_stale(cluster):
    """The audit log or the list of campaigns could lack a command that has succeeded at this site."""
    restart_as_restored(await submit_and_isolate(cluster))
    cluster.add_worker(LYRA, 2)
    await asyncio.sleep(5)
    operator = cluster.operators[LYRA]
    for query in (operator.get_records, operator.get_outline, operator.list_campaigns):
        assert "lyra was restored" in await get_refusal(query)


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_node_that_was_down_does_not_end_its_peers_rejoin(cluster):
    unmarked_host, *others = await submit_and_isolate(cluster)
    unmarked_host.kill(reboot=True)
    restart_as_restored(others)
    unmarked_host.start()
    await asyncio.sleep(5)
    await elect_leader(cluster, unmarked_host)
    cluster.add_worker(LYRA, 2)
    await asyncio.sleep(15)
    check_rule("R12.10", not cluster.pipeline.start_counts, "a rejoining site started a job")
    cluster.heal_site(LYRA)
    await cluster.finish_campaign()


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_cut_off_site_works_after_a_reboot_under_a_leader_with_a_blank_ledger(cluster):
    blank_host, *others = await submit_and_isolate(cluster)
    for host in others:
        host.kill(reboot=True)
        host.start()
    restart_as_restored([blank_host])
    await asyncio.sleep(5)
    await elect_leader(cluster, blank_host)
    cluster.add_worker(LYRA, 2)
    await cluster.wait_until(lambda: count_done_jobs(cluster, LYRA), "lyra has done a job")
    assert cluster.find_leader(LYRA) is blank_host and not blank_host.node.ledger_group.is_voter


@simulate_cluster(worker_count=0)
async def test_only_a_restored_directory_takes_its_incarnation_from_the_cluster_file(cluster):
    def list_incarnations():
        groups = [group for host in hosts for group in (host.node.registry_group, host.node.ledger_group)]
        return [get_incarnation(group.nonce) for group in groups]

    await asyncio.sleep(5)
    hosts = cluster.list_hosts(LYRA, Role.REGISTRY)
    for host in hosts:
        cluster.config.incarnations[host.name] = 1
        host.kill(reboot=True)
        host.start()
    await asyncio.sleep(5)
    assert list_incarnations() == [0] * 6
    restart_as_restored(hosts, reboot=False)
    await cluster.wait_until(lambda: all(host.is_voter for host in hosts), "lyra has rejoined")
    assert list_incarnations() == [1] * 6


@simulate_cluster(worker_count=0)
async def test_replacements_exclude_the_old_machines_even_if_the_ledger_rolls_back(cluster):
    await asyncio.sleep(5)
    hosts = cluster.list_hosts(LYRA, Role.REGISTRY)
    for host in hosts:
        cluster.config.incarnations[host.name] = 1
        host.kill(reboot=True)
        mark_as_restored(host.disk, 1, rolls_back_ledger=True)
        host.start()
    await asyncio.sleep(5)
    assert {get_incarnation(host.node.ledger_group.nonce) for host in hosts} == {1}


async def check_staged_restore(cluster, leader_index):
    """The first node's ledger replica catches up alone, and the node reboots before the site's election."""
    first_host, *others = hosts = await submit_and_isolate(cluster)
    restart_as_restored(hosts)
    for host in others:
        host.kill()
    cluster.heal_site(LYRA)
    await asyncio.sleep(15)
    assert first_host.node.ledger_group.is_voter
    cluster.isolate_site(LYRA)
    await reboot_hosts(hosts)
    await elect_leader(cluster, hosts[leader_index])
    cluster.add_worker(LYRA, 2)
    await asyncio.sleep(15)
    assert cluster.find_leader(LYRA) is hosts[leader_index] and not cluster.pipeline.start_counts
    cluster.heal_site(LYRA)
    await cluster.finish_campaign()


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_restored_site_starts_no_job_under_a_restarted_leader(cluster):
    await check_staged_restore(cluster, 0)


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_restored_site_starts_no_job_with_a_restarted_follower(cluster):
    await check_staged_restore(cluster, 1)


@simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(fence_after_s=600))
async def test_a_site_that_has_rejoined_works_after_a_reboot_while_cut_off(cluster):
    hosts = await submit_and_isolate(cluster)
    restart_as_restored(hosts)
    cluster.heal_site(LYRA)
    await asyncio.sleep(15)
    cluster.isolate_site(LYRA)
    await reboot_hosts(hosts)
    cluster.add_worker(LYRA, 2)
    await cluster.wait_until(lambda: count_done_jobs(cluster, LYRA), "lyra has done a job")


@simulate_cluster(worker_count=0)
async def test_a_node_that_is_killed_in_spool_recovery_takes_the_incarnation_of_its_restore(cluster):
    await asyncio.sleep(5)
    host = cluster.list_hosts(LYRA, Role.REGISTRY)[0]
    cluster.config.incarnations[host.name] = 1
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(RowSpool, "recover_files", lambda _: asyncio.Event().wait())
        restart_as_restored([host])
        await asyncio.sleep(15)
        assert host.node.ledger_group.is_voter
    await reboot_hosts([host])
    assert get_incarnation(host.node.ledger_group.nonce) == 1
    assert get_incarnation(host.node.registry_group.nonce) == 1


@simulate_cluster(worker_count=0)
async def test_a_rejoining_node_keeps_its_incarnation_if_it_gets_its_successors_cluster_file(cluster):
    await asyncio.sleep(5)
    first_host, *others = hosts = cluster.list_hosts(LYRA, Role.REGISTRY)
    restart_as_restored(hosts)
    for host in others:
        host.kill()
    await asyncio.sleep(15)
    cluster.config.incarnations[first_host.name] = 1
    await reboot_hosts([first_host])
    groups = (first_host.node.registry_group, first_host.node.ledger_group)
    assert [get_incarnation(group.nonce) for group in groups] == [0, 0]


@simulate_cluster(worker_count=0)
async def test_status_names_a_full_disk_that_refuses_the_marker(cluster):
    await cluster.submit_campaign()
    host = next(
        host for host in cluster.list_hosts(LYRA, Role.REGISTRY) if host is not cluster.find_leader(LYRA)
    )
    error = OSError(errno.ENOSPC, "No space left on device")
    with mock.patch("skyledger.node.rejoin.write_file", side_effect=error):
        restart_as_restored([host], reboot=False)
        await asyncio.sleep(15)
        assert "the disk is full" in str((await cluster.operators[LYRA].get_status()).problems)
    await asyncio.sleep(15)
    assert "the disk is full" not in str((await cluster.operators[LYRA].get_status()).problems)
