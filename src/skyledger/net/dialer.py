"""Opens authenticated connections, directly or through a relay at another site."""

import asyncio
import contextlib
import random
from functools import partial

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.net.liveness import BUSY, PROBE, PROBE_TIMEOUT_S, PathHealth
from skyledger.net.outbound import OutboundConnection
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.net.sockets import Connector, DialError
from skyledger.net.tasks import TaskSet
from skyledger.net.tls import Credentials
from skyledger.net.validation import PeerValidator
from skyledger.system.clock import get_time

CONNECT_TIMEOUT_S = 10.0
RELAY_CONNECT_TIMEOUT_S = 1.5
MAX_RELAY_ATTEMPTS = 5  # For one dial. The next dial continues with the remaining relays.


class Dialer:
    def __init__(
        self,
        cluster: ClusterConfig,
        credentials: Credentials,
        validator: PeerValidator,
        connector: Connector,
        tasks: TaskSet,
        protocol: str = "",
    ) -> None:
        """`protocol` makes the target's listener pass probes to the process that has the connections."""
        self._probe_request = PROBE + protocol.encode()
        self._tasks = tasks
        self._validator = validator
        self._cluster = cluster
        self._credentials = credentials
        self._connector = connector
        self._health: dict[tuple[str, str | None], PathHealth] = {}
        self._relays: dict[tuple[str, Role], list[str]] = {}

    def get_health(self, target: Node, via_site: str | None = None) -> PathHealth:
        if (key := (target.name, via_site)) not in self._health:
            self._health[key] = PathHealth() if via_site else PathHealth(partial(self._start_probe, target))
        return self._health[key]

    def _start_probe(self, target: Node) -> None:
        async def probe_target() -> None:
            with contextlib.suppress(DialError, TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT_S):
                    if await self._connector.exchange_bytes(target, self._probe_request) == BUSY:
                        health.busy_at = get_time()
            health.is_probing = False

        if not (health := self.get_health(target)).is_probing:
            health.is_probing = True
            self._tasks.start_task(probe_target())

    def find_relay_site(self, target: Node) -> str | None:
        endpoints = (self._credentials.identity.site, target.site)
        if endpoints[0] == endpoints[1]:
            return None
        return next((site for site in self._cluster.sites if site not in endpoints), None)

    async def dial_target(self, target: Node, via_site: str | None) -> OutboundConnection:
        """Return a connection to `target`, or raise `DialError`."""
        if via_site is None:
            transport = await self._connector.open_transport(target, CONNECT_TIMEOUT_S)
        else:
            transport = await self._open_tunnel(target, via_site)
        return await self._start_session(transport, target, via_site)

    async def _start_session(
        self, transport: asyncio.Transport, target: Node, via_site: str | None
    ) -> OutboundConnection:
        connection = OutboundConnection(
            self._credentials, self._validator, target, self.get_health(target, via_site)
        )
        await connection.perform_handshake(transport)
        return connection

    async def _open_tunnel(self, target: Node, via_site: str) -> asyncio.Transport:
        relays, failures = self._get_relays(via_site, target.role), []
        for name in relays[:MAX_RELAY_ATTEMPTS]:
            relay = self._cluster.nodes[name]
            try:
                transport = await self._connector.open_transport(relay, RELAY_CONNECT_TIMEOUT_S)
                connection = await self._start_session(transport, relay, None)
                return await connection.request_tunnel(target.name, CONNECT_TIMEOUT_S)
            except (DialError, RpcError) as error:
                failures.append(f"relay {name}: {error}")
                if isinstance(error, RpcError) and error.code == ErrorCode.UNAVAILABLE:
                    raise DialError(failures[-1], is_refusal=True) from error
            relays.remove(name)
            relays.append(name)
        raise DialError("; ".join(failures))

    def _get_relays(self, site: str, role: Role) -> list[str]:
        """Return the shared preference order. It starts shuffled, so that clients spread over the relays."""
        if (site, role) not in self._relays:
            names = self._cluster.list_nodes(site, role)
            self._relays[site, role] = random.sample(names, len(names))
        return self._relays[site, role]
