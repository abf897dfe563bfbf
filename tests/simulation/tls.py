"""Replaces `net.tls.Credentials`: the handshake has TLS 1.3's flights and CPU time, and no cryptography."""

import copy
import ssl
from collections import Counter
from dataclasses import dataclass

from skyledger.config.cluster import Role
from skyledger.net.expiry import Expiry, ExpiryTracker
from skyledger.net.listener import FRONT_END_PROTOCOL, WORKER_PROTOCOL
from skyledger.net.rpc import Identity
from tests.simulation.capacity import HANDSHAKE_S, consume_cpu_time
from tests.simulation.loop import START_TIMESTAMP

FLIGHT_BYTES = 512
EXPIRY = Expiry("a simulated certificate", 2 * START_TIMESTAMP)


@dataclass(frozen=True, slots=True)
class NamedIdentity(Identity):
    name: str  # The process, which a real certificate does not name.


class SimulatedSession:
    def __init__(self, flight: bytes, incoming: ssl.MemoryBIO, outgoing: ssl.MemoryBIO, is_server: bool):
        self.peer: NamedIdentity | None = None
        self.is_server = is_server
        self.write = outgoing.write
        self._flight = flight
        self._incoming = incoming
        if not is_server:
            self.write(flight)

    def do_handshake(self) -> None:
        if self.peer is None:
            # A relay forwards the CANCEL frame of a tunnel request that it has just answered.
            if b"\0" in (flight := self.read(FLIGHT_BYTES)):
                raise ssl.SSLError("received a frame instead of a handshake")
            site, role, name, *_ = flight.decode().split()
            self.peer = NamedIdentity(site, Role(role), name)
            consume_cpu_time(HANDSHAKE_S)
            self.write(self._flight)
        if self.is_server:
            self.read(FLIGHT_BYTES)

    def read(self, size: int) -> bytes:
        if not self._incoming.pending:
            raise ssl.SSLWantReadError
        return self._incoming.read(size)


class SimulatedContext:
    def __init__(self, identity: NamedIdentity, protocol: str, handshake_counts: Counter[str]) -> None:
        protocol = protocol if identity.role == Role.WORKER else ""
        self._flight = f"{identity.site} {identity.role} {identity.name} {protocol}".ljust(FLIGHT_BYTES)
        self._name = identity.name
        self._handshake_counts = handshake_counts

    def wrap_bio(self, incoming, outgoing, server_side=False, server_hostname=None) -> SimulatedSession:
        self._handshake_counts[self._name] += server_side
        return SimulatedSession(self._flight.encode(), incoming, outgoing, server_side)


class SimulatedCredentials:
    def __init__(self, identity: NamedIdentity, handshake_counts: Counter[str]) -> None:
        self.identity = Identity(identity.site, identity.role)
        self.expiry_tracker = ExpiryTracker(identity.name)
        self.client_context = SimulatedContext(identity, WORKER_PROTOCOL, handshake_counts)
        self.server_context = self.client_context
        self.for_front_ends = copy.copy(self)
        self.for_front_ends.client_context = SimulatedContext(identity, FRONT_END_PROTOCOL, handshake_counts)

    def identify_peer(self, session: SimulatedSession) -> tuple[Identity, Expiry]:
        return session.peer, EXPIRY
