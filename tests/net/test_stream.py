import ssl
from functools import partialmethod

from tests.net.harness import run_on_loop

MAX_BUFFER_BYTES = 100 << 10  # With 2,000 workers on two lanes each, that is 400 MB.


@run_on_loop
async def test_server_keeps_small_tls_buffers_for_a_worker(harness, monkeypatch):
    """A `MemoryBIO` never shrinks, so its peak is what each idle connection retains."""

    def record_sizes(session, *arguments, method):
        if not session.server_side:
            return method(session, *arguments)
        incoming_sizes.append(connection._incoming.pending)
        result = method(session, *arguments)
        outgoing_sizes.append(connection._outgoing.pending)
        return result

    incoming_sizes, outgoing_sizes = [], []
    client, server = await harness.start_processes("a-worker", "a-store-0")
    await client.check_echo("a-store-0")
    [connection] = server.network._server.connections
    for name in ("read", "write"):
        spy = partialmethod(record_sizes, method=getattr(ssl.SSLObject, name))
        monkeypatch.setattr(ssl.SSLObject, name, spy)
    await client.check_echo("a-store-0", bytes(4 << 20))
    assert max(incoming_sizes) + max(outgoing_sizes) < MAX_BUFFER_BYTES
