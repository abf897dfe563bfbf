"""R14: a rolling upgrade between this build and a simulated one that supports the next cluster version."""

import asyncio
import contextlib
import sys
from random import Random

import pytest

from skyledger.client.upgrade import commit_cluster_version
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import Identity, RpcError
from skyledger.protocol.control import FenceSite, ResumeSite
from skyledger.system.errors import NodeRefusedError, SkyledgerError, find_first_error
from skyledger.system.version import get_max_cluster_version
from tests.simulation.hosts import Host
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import FURTHER_SITES, LYRA, NORTHMOOR, SITES, WESTHAVEN
from tests.simulation.test_resizing import grow_registry

OLD_VERSION = get_max_cluster_version()
NEW_VERSION = OLD_VERSION + 1


class Builds:
    """Hosts run the old build until `install_build`. The script runs the new one."""

    def __init__(self):
        self.upgraded_hosts = set()
        self.exit_errors = {}

    def get_max_version(self):
        process = get_current_process()
        is_host = process is not None and process.name.count("-") == 2
        return OLD_VERSION if is_host and process.name not in self.upgraded_hosts else NEW_VERSION

    async def install_build(self, hosts):
        for host in hosts:
            host.kill()
            self.upgraded_hosts.add(host.name)
            host.start()
        await asyncio.sleep(3)

    def record_exit(self, host, process, task):
        if not process.is_killed:
            self.exit_errors[host.name] = find_first_error(task.exception())
            host.kill()


@contextlib.contextmanager
def install_old_builds():
    """On exit, no host may have exited unless the test has removed it from `exit_errors`."""
    builds, run_process = Builds(), Host._run_process

    async def run_process_of_build(host, network, random):
        network.validator.update_hello(max_cluster_version=builds.get_max_version())
        await run_process(host, network, random)

    with pytest.MonkeyPatch.context() as monkeypatch:
        for name, module in list(sys.modules.items()):
            if name.startswith("skyledger.") and hasattr(module, "get_max_cluster_version"):
                monkeypatch.setattr(module, "get_max_cluster_version", builds.get_max_version)
        monkeypatch.setattr(Host, "_run_process", run_process_of_build)
        monkeypatch.setattr(Host, "_report_exit", lambda *arguments: builds.record_exit(*arguments))
        yield builds
    assert builds.exit_errors == {}


async def upgrade_cluster(cluster):
    network = cluster.fabric.connect("lyra-upgrade", Identity(LYRA, Role.OPERATOR))
    return await commit_cluster_version(network, cluster.config)


def collect_versions(cluster, sites=SITES):
    nodes = [host.node for site in sites for host in cluster.list_hosts(site, Role.REGISTRY)]
    return {node and (node.ledger.cluster_version, node.registry.cluster_version) for node in nodes}


async def wait_for_new_version(cluster, sites=SITES):
    expected = {(NEW_VERSION, NEW_VERSION)}
    await cluster.wait_until(lambda: collect_versions(cluster, sites) == expected, "every log has switched")


async def move_ledger_leader(cluster, site):
    while True:
        for host in cluster.list_hosts(role=Role.REGISTRY):
            if host.node and host.node.ledger_group.is_leader:
                if host.site == site:
                    return
                host.kill()
                host.start()
        await asyncio.sleep(1)


async def check_hosts_refuse_to_run(cluster, builds, hosts):
    await cluster.wait_until(lambda: not any(host.process for host in hosts), "the old builds have exited")
    for host in hosts:
        error = builds.exit_errors.pop(host.name)
        assert isinstance(error, NodeRefusedError)
        assert f"version {NEW_VERSION}, but this build supports versions up to {OLD_VERSION}" in str(error)


@pytest.mark.slow
def test_version_is_committed_only_once_every_registry_node_supports_it():
    @simulate_cluster(policy=Policy(), pipeline={"job_seconds": 3.0})
    async def run_upgrade(cluster):
        await start_campaign(cluster, done_job_count=1)
        last_host = cluster.list_hosts(NORTHMOOR, Role.REGISTRY)[-1]
        for site in SITES:
            await builds.install_build([host for host in cluster.list_hosts(site) if host is not last_host])
        with pytest.raises(SkyledgerError, match=f": {last_host.name} supports versions up to {OLD_VERSION}"):
            await upgrade_cluster(cluster)
        last_host.kill()
        with pytest.raises(SkyledgerError, match=f": {last_host.name} does not answer"):
            await upgrade_cluster(cluster)
        await builds.install_build([last_host])
        assert collect_versions(cluster) == {(OLD_VERSION, OLD_VERSION)}

        assert [await upgrade_cluster(cluster) for _ in range(2)] == [NEW_VERSION] * 2
        assert not cluster.campaign.is_complete
        await wait_for_new_version(cluster)
        await cluster.finish_campaign()
        last_host.wipe_disk()  # It learns the version from snapshots.
        last_host.start()
        await wait_for_new_version(cluster)

    with install_old_builds() as builds:
        run_upgrade()


@pytest.mark.slow
def test_old_builds_of_a_fenced_site_refuse_to_run_until_they_are_replaced():
    @simulate_cluster(policy=Policy(), pipeline={"job_seconds": 0.5})
    async def run_upgrade(cluster):
        await start_campaign(cluster)
        await cluster.operators[LYRA].commit_action(None, FenceSite(NORTHMOOR))
        for site in (LYRA, WESTHAVEN):
            await builds.install_build(cluster.list_hosts(site))
        await move_ledger_leader(cluster, NORTHMOOR)
        assert await upgrade_cluster(cluster) == NEW_VERSION
        await wait_for_new_version(cluster, (LYRA, WESTHAVEN))

        for role in (Role.REGISTRY, Role.STORE, Role.WORKER):
            old_hosts = cluster.list_hosts(NORTHMOOR, role)
            await check_hosts_refuse_to_run(cluster, builds, old_hosts)
            for host in old_hosts:
                host.start()
            await check_hosts_refuse_to_run(cluster, builds, old_hosts)
            await builds.install_build(old_hosts)
        await cluster.operators[LYRA].commit_action(None, ResumeSite(NORTHMOOR))
        await wait_for_new_version(cluster)
        await cluster.finish_campaign()

        cluster.operators[LYRA]._network.validator.update_hello(max_cluster_version=OLD_VERSION)
        with pytest.raises(RpcError, match=f"the caller's build supports versions up to {OLD_VERSION}"):
            await cluster.operators[LYRA].get_status(timeout_s=1)

    with install_old_builds() as builds:
        run_upgrade()


@pytest.mark.slow
def test_version_is_committed_with_a_grown_registry_and_a_site_that_does_not_vote():
    @simulate_cluster(policy=Policy(), shares=(1, 1, 1, 1), pipeline={"job_seconds": 0.5})
    async def run_upgrade(cluster):
        await start_campaign(cluster)
        resizing = await grow_registry(cluster, LYRA, Random(0))
        last_hosts = [resizing.new_hosts[0], cluster.list_hosts(FURTHER_SITES[0], Role.REGISTRY)[0]]
        await builds.install_build([host for host in cluster.list_hosts() if host not in last_hosts])
        blockers = "; ".join(f"{host.name} supports versions up to {OLD_VERSION}" for host in last_hosts)
        with pytest.raises(SkyledgerError, match=f": {blockers}\\."):
            await upgrade_cluster(cluster)
        await builds.install_build(last_hosts)
        assert await upgrade_cluster(cluster) == NEW_VERSION
        hosts = cluster.list_hosts(role=Role.REGISTRY)
        await cluster.wait_until(
            lambda: all(host.node.registry.cluster_version == NEW_VERSION for host in hosts),
            "every registry has switched",
        )
        await cluster.finish_campaign()

    with install_old_builds() as builds:
        run_upgrade()
