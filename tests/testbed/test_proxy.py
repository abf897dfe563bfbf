import asyncio
import socket

import pytest
import uvloop

from skyledger.testbed.emulator.messages import LinkSpec
from skyledger.testbed.emulator.proxy import DialerConnection, LinkProxy
from skyledger.testbed.ports import LOOPBACK_HOST


@pytest.mark.parametrize("iteration_count", range(10))
def test_dialer_that_disconnects_during_the_handshake_leaves_no_tunnel(iteration_count: int) -> None:
    async def run_test() -> None:
        local_socket, remote_socket = socket.socketpair()
        with socket.create_server((LOOPBACK_HOST, 0)) as listener, remote_socket:
            address = f"{LOOPBACK_HOST}:{listener.getsockname()[1]}"
            proxy = LinkProxy(LinkSpec(("lyra", "northmoor"), 0, {address: ("lyra", "lyra-store-0")}, 0, 100))
            transport, dialer = await asyncio.get_running_loop().create_unix_connection(
                lambda: DialerConnection(proxy), sock=local_socket
            )
            dialer.data_received(f"CONNECT {address} HTTP/1.1\r\nFrom: northmoor-store-0\r\n\r\n".encode())
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            transport.abort()
            await asyncio.sleep(0.02)
            proxy.reset_connections()
            await asyncio.sleep(0.02)
            assert not proxy.connections

    uvloop.run(run_test())
