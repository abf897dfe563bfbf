"""The emulator process. It exits when its parent closes the control socket."""

import asyncio
import socket
import sys

import msgspec
import uvloop

from skyledger.testbed.emulator.messages import Command, LinkSpec
from skyledger.testbed.emulator.proxy import DialerConnection, LinkProxy
from skyledger.testbed.ports import LOOPBACK_HOST

LISTEN_BACKLOG = 1024


async def serve_link() -> None:
    reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=sys.stdin.fileno()))
    spec = msgspec.json.decode(await reader.readline(), type=LinkSpec)
    proxy = LinkProxy(spec)
    server = await asyncio.get_running_loop().create_server(
        lambda: DialerConnection(proxy), LOOPBACK_HOST, spec.port, backlog=LISTEN_BACKLOG
    )
    while True:
        writer.write(msgspec.json.encode(proxy.get_byte_counts()) + b"\n")
        line = await reader.readline()
        if not line:
            break
        command = msgspec.json.decode(line, type=Command)
        if command.conditions is not None:
            proxy.set_conditions(command.conditions)
        if command.resets_connections:
            proxy.reset_connections()
    server.close()


if __name__ == "__main__":
    uvloop.run(serve_link())
