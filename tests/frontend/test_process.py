"""A store's front end is a child process that shares the store's port (R15)."""

import asyncio
import contextlib
import subprocess

import psutil
import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig, write_cluster
from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.net.certificates import create_certificates
from skyledger.net.rpc import FRONT_END_LANE, ErrorCode, Identity, RpcError
from skyledger.net.transport import open_network
from skyledger.node.stamp import build_stamp, write_stamp
from skyledger.protocol.work import POLL_WORK, PollRequest
from skyledger.system.disk import LocalDisk
from skyledger.testbed.ports import reserve_address
from tests.net.harness import TIMEOUT_S, wait_until

STORE = "a-store-0"


async def wait_for_front_end(network, expected_code):
    """No registry runs, so a working front end answers NOT_LEADER."""
    request = PollRequest("worker", 1, 1, None, [], [], [], hold_s=0.0)
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with pytest.raises(RpcError) as raised:
                await network.call(STORE, POLL_WORK, request, timeout_s=TIMEOUT_S, lane=FRONT_END_LANE)
            if raised.value.code == expected_code:
                return
            await asyncio.sleep(0.05)


@contextlib.asynccontextmanager
async def start_store(directory):
    async with contextlib.AsyncExitStack() as stack:

        def reserve_addresses(count):
            return tuple(stack.enter_context(reserve_address()) for _ in range(count))

        cluster = ClusterConfig(
            {site: SiteConfig(reserve_addresses(3), reserve_addresses(2)) for site in "abc"}
        )
        write_cluster(cluster, directory / "cluster.toml")
        create_certificates(cluster, directory)
        write_stamp(LocalDisk(directory / "data" / STORE), build_stamp(cluster, STORE, "cluster"))
        command = [*SKYLEDGER_COMMAND, "node", "store", "--name", STORE]
        store = stack.enter_context(psutil.Popen(command, cwd=directory, stderr=subprocess.PIPE, text=True))
        stack.callback(lambda: store.poll() is None and store.kill())
        network = await stack.enter_async_context(
            open_network(cluster, directory, Identity("a", Role.WORKER), "worker")
        )
        await wait_for_front_end(network, ErrorCode.NOT_LEADER)
        yield store, network


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@pytest.mark.slow
def test_the_front_end_answers_while_its_store_is_stopped_and_exits_with_it(tmp_path):
    async def run_test():
        async with start_store(tmp_path) as (store, network):
            (front_end,) = store.children()
            store.suspend()
            await wait_for_front_end(network, ErrorCode.NOT_LEADER)
            front_end.suspend()
            store.kill()
            await wait_until(lambda: has_exited(front_end))

    asyncio.run(run_test())


@pytest.mark.slow
def test_a_store_exits_with_an_error_when_its_front_end_dies(tmp_path):
    async def run_test():
        async with start_store(tmp_path) as (store, _):
            store.children()[0].kill()
            assert "front end process has exited" in store.communicate(timeout=TIMEOUT_S)[1]
            assert store.returncode == 1

    asyncio.run(run_test())
