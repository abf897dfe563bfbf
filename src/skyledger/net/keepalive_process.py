"""Repeats a registry node's keepalives from a child process while no thread of the node can run (R15).

A garbage collection, or one call that decodes, sorts or frees a large value, holds the interpreter lock for
longer than an election timeout. A node that is suspended or blocked uses no CPU time, and gets no keepalives.
"""

import asyncio
import contextlib
import os
import socket
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from skyledger.config.cluster import ClusterConfig
from skyledger.net.busy import MAX_BUSY_S, ThreadSample, sample_thread
from skyledger.net.keepalive import Keepalives, KeepaliveSender
from skyledger.net.rpc import Identity, Method
from skyledger.net.tls import Credentials
from skyledger.net.transport import TlsNetwork
from skyledger.net.validation import Hello, PeerValidator
from skyledger.system.forking import fork_child
from skyledger.system.procfs import list_threads

MAX_UPDATE_BYTES = 128 << 10


class _Update(msgspec.Struct, array_like=True):
    hello: Hello
    method_name: str
    messages: dict[str, bytes]  # Encoded, by target.
    due_at: float
    interval_s: float


class KeepaliveProcess:
    def __init__(self, run_child: Callable[[socket.socket], None]) -> None:
        self._channel = fork_child("the keepalive process", run_child)

    def update_keepalives(self, keepalives: Keepalives, hello: Hello) -> None:
        """If the channel is full, the next tick's update replaces this one."""
        encode = msgspec.msgpack.encode
        messages = {target: encode(message) for target, message in keepalives.messages.items()}
        update = _Update(hello, keepalives.method.name, messages, keepalives.due_at, keepalives.interval_s)
        with contextlib.suppress(OSError):
            self._channel.send(encode(update))


class ProcessProbe:
    """Observes every thread, because any of them may hold the interpreter lock."""

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._samples: dict[int, ThreadSample] = {}
        self._progress_count = 0
        self._busy_until = 0.0

    def record_update(self) -> None:
        self._busy_until = time.monotonic() + MAX_BUSY_S

    def take_sample(self) -> int:
        """Two samples differ if a thread has computed in between."""
        previous = self._samples
        self._samples = {thread: sample_thread(self._pid, thread) for thread in list_threads(self._pid)}
        self._progress_count += time.monotonic() < self._busy_until and any(
            self._samples[thread].has_computed_since(previous[thread])
            for thread in previous.keys() & self._samples.keys()
        )
        return self._progress_count


async def repeat_parent_keepalives(
    name: str, cluster: ClusterConfig, directory: Path, channel: socket.socket
) -> None:
    """Run in the child of the node `name`, until that node closes `channel`."""
    identity = Identity(cluster.nodes[name].site, cluster.nodes[name].role)
    validator = PeerValidator(identity.site, identity.role)
    create_network = partial(TlsNetwork, cluster, Credentials(cluster, directory, identity), validator, name)
    probe = ProcessProbe(os.getppid())
    table: dict[str, Keepalives] = {}
    channel.setblocking(False)
    sender = KeepaliveSender(create_network, probe, table)
    try:
        while data := await asyncio.get_running_loop().sock_recv(channel, MAX_UPDATE_BYTES):
            update = msgspec.msgpack.decode(data, type=_Update)
            validator.hello = update.hello
            method = Method(update.method_name, msgspec.Raw, type(None))
            messages = {target: msgspec.Raw(message) for target, message in update.messages.items()}
            if method.name not in table or messages.keys() - table[method.name].messages.keys():
                sender.open_connections()  # A new leader is busy at once, and a dial takes three round trips.
            table[method.name] = Keepalives(update.due_at, method, messages, update.interval_s)
            probe.record_update()
    finally:
        await sender.close()
