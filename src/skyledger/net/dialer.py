"""Opens authenticated connections, directly or through a relay at another site."""

import asyncio
import random
from collections import defaultdict

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.net.liveness import WORKER_DIAL_TICKS, PathHealth
from skyledger.net.outbound import OutboundConnection
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.net.sockets import Connector, DialError
from skyledger.net.tls import Credentials
from skyledger.net.validation import PeerValidator

CONNECT_TIMEOUT_S = 10.0
RELAY_CONNECT_TIMEOUT_S = 1.5
MAX_RELAY_ATTEMPTS = 5  # For one dial. The next dial continues with the remaining relays.


class Dialer:
    def __init__(
        self, cluster: ClusterConfig, credentials: Credentials, validator: PeerValidator, connector: Connector
    ) -> None:
        self._validator = validator
        self._cluster = cluster
        self._credentials = credentials
        self._connector = connector
        dial_ticks = WORKER_DIAL_TICKS if credentials.identity.role == Role.WORKER else 0
        self._health: defaultdict[tuple[str, str | None], PathHealth] = defaultdict(
            lambda: PathHealth(dial_ticks)
        )
        self._relays: dict[tuple[str, Role], list[str]] = {}

    def get_health(self, target: Node, via_site: str | None = None) -> PathHealth:
        return self._health[target.name, via_site]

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
                return await connection.request_tunnel(target.name)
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
