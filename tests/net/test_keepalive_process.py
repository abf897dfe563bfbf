"""A child process repeats keepalives while its parent computes with the interpreter lock held (R15)."""

import asyncio
import contextlib
import subprocess
import sys

import psutil
import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig, write_cluster
from skyledger.net.certificates import create_certificates
from skyledger.net.rpc import Identity, Method
from skyledger.net.transport import open_network
from skyledger.testbed.ports import reserve_address
from tests.frontend.test_process import has_exited
from tests.net.harness import TIMEOUT_S, wait_until
from tests.testbed.process_table import requires_proc

pytestmark = [pytest.mark.slow, requires_proc]

IDENTITY = Identity("a", Role.REGISTRY)
BEAT = Method("beat", str, type(None), (Role.REGISTRY,))
SILENCE_S = 1.0
PARENT_SCRIPT = """
import asyncio, ctypes, itertools, pathlib, sys
from skyledger.config.cluster import Role, load_cluster
from skyledger.net import keepalive_process
from skyledger.net.rpc import Identity, Method
from skyledger.net.transport import open_network

directory, name = pathlib.Path(), "a-registry-0"
cluster = load_cluster(directory / "cluster.toml")
keepalive_process.MAX_BUSY_S = float(sys.argv[2])
child = keepalive_process.KeepaliveProcess(
    lambda channel: asyncio.run(keepalive_process.repeat_parent_keepalives(name, cluster, directory, channel))
)

async def main():
    identity, copy = Identity("a", Role.REGISTRY), child.update_keepalives
    async with open_network(cluster, directory, identity, name, copy_keepalives=copy) as network:
        network.set_keepalives(Method("beat", str, type(None)), {"a-registry-1": "alive"}, 0.0)
        print(flush=True)
        eval(sys.argv[1])

asyncio.run(main())
"""
# Neither releases the interpreter lock.
COMPUTE, BLOCK = "sum(itertools.repeat(0))", "ctypes.PyDLL(None).pause()"


@contextlib.asynccontextmanager
async def start_parent(directory, statement, max_busy_s=3600):
    """Yield the process, and the list of its keepalives that have arrived."""
    async with contextlib.AsyncExitStack() as stack:

        def reserve_addresses(count):
            return tuple(stack.enter_context(reserve_address()) for _ in range(count))

        cluster = ClusterConfig({"a": SiteConfig(reserve_addresses(3), reserve_addresses(2))})
        write_cluster(cluster, directory / "cluster.toml")
        create_certificates(cluster, directory)
        network = await stack.enter_async_context(open_network(cluster, directory, IDENTITY, "a-registry-1"))
        messages = []
        network.register_receiver(BEAT, lambda _caller, message: messages.append(message))
        command = [sys.executable, "-c", PARENT_SCRIPT, statement, str(max_busy_s)]
        parent = stack.enter_context(psutil.Popen(command, cwd=directory, stdout=subprocess.PIPE))
        stack.callback(lambda: parent.poll() is None and parent.kill())
        assert await asyncio.to_thread(parent.stdout.readline)
        yield parent, messages


async def wait_for_silence(messages):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            message_count = len(messages)
            await asyncio.sleep(SILENCE_S)
            if len(messages) == message_count:
                return


def test_keepalives_continue_during_a_computation_until_its_process_is_suspended(tmp_path):
    async def run_test():
        async with start_parent(tmp_path, COMPUTE) as (parent, messages):
            await wait_until(lambda: len(messages) >= 10)
            assert set(messages) == {"alive"}
            (child,) = parent.children()
            parent.suspend()
            await wait_for_silence(messages)
            parent.kill()
            await wait_until(lambda: has_exited(child))

    asyncio.run(run_test())


@pytest.mark.parametrize(
    ("statement", "max_busy_s"), [(BLOCK, 3600), (COMPUTE, 0.3)], ids=["blocked", "endless"]
)
def test_a_hung_process_gets_no_keepalives(tmp_path, statement, max_busy_s):
    async def run_test():
        async with start_parent(tmp_path, statement, max_busy_s) as (_, messages):
            await wait_for_silence(messages)

    asyncio.run(run_test())
