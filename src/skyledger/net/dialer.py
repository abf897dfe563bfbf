"""Opens authenticated connections, directly or through a relay at another site."""

import asyncio
import contextlib
import itertools
import random
from collections import defaultdict
from collections.abc import Callable, Iterator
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
        get_timeout_factor: Callable[[Node], float],
        protocol: str = "",
    ) -> None:
        """`protocol` makes the target's listener pass probes to the process that has the connections."""
        self._probe_request = PROBE + protocol.encode()
        self._tasks = tasks
        self._get_timeout_factor = get_timeout_factor
        self._validator = validator
        self._cluster = cluster
        self._credentials = credentials
        self._connector = connector
        self._health: dict[tuple[str, bool], PathHealth] = {}
        self._relays: dict[tuple[str, Role], list[str]] = {}  # By the target's site and role.

    def get_health(self, target: Node, *, is_relayed: bool = False) -> PathHealth:
        if (key := (target.name, is_relayed)) not in self._health:
            callbacks = partial(self._start_probe, target), partial(self._get_timeout_factor, target)
            self._health[key] = PathHealth() if is_relayed else PathHealth(*callbacks)
        return self._health[key]

    def _start_probe(self, target: Node) -> None:
        async def probe_target() -> None:
            with contextlib.suppress(DialError, TimeoutError):
                async with asyncio.timeout(PROBE_TIMEOUT_S * health.get_timeout_factor()):
                    if await self._connector.exchange_bytes(target, self._probe_request) == BUSY:
                        health.busy_at = get_time()
                        health.set_saturation(target.role is Role.STORE)
            health.is_probing = False

        if not (health := self.get_health(target)).is_probing:
            health.is_probing = True
            self._tasks.start_task(probe_target())

    def has_relay(self, target: Node) -> bool:
        sites = self._cluster.all_sites if target.role == Role.REGISTRY else self._cluster.sites
        return target.site != self._credentials.identity.site and len(sites) > 2

    async def dial_target(self, target: Node, *, is_relayed: bool) -> OutboundConnection:
        """Return a connection to `target`, or raise `DialError`."""
        if is_relayed:
            transport = await self._open_tunnel(target)
        else:
            transport = await self._connector.open_transport(target, CONNECT_TIMEOUT_S)
        return await self._start_session(transport, target, is_relayed=is_relayed)

    async def _start_session(
        self, transport: asyncio.Transport, target: Node, *, is_relayed: bool
    ) -> OutboundConnection:
        connection = OutboundConnection(
            self._credentials, self._validator, target, self.get_health(target, is_relayed=is_relayed)
        )
        await connection.perform_handshake(transport)
        return connection

    async def _open_tunnel(self, target: Node) -> asyncio.Transport:
        relays, failures = self._get_relays(target.site, target.role), []
        for name in relays[:MAX_RELAY_ATTEMPTS]:
            relay = self._cluster.nodes[name]
            try:
                transport = await self._connector.open_transport(relay, RELAY_CONNECT_TIMEOUT_S)
                connection = await self._start_session(transport, relay, is_relayed=False)
                return await connection.request_tunnel(target.name, CONNECT_TIMEOUT_S)
            except (DialError, RpcError) as error:
                failures.append(f"relay {name}: {error}")
                if isinstance(error, RpcError) and error.code == ErrorCode.UNAVAILABLE:
                    raise DialError(failures[-1], is_refusal=True) from error
            relays.remove(name)
            relays.append(name)
        raise DialError("; ".join(failures))

    def _get_relays(self, site: str, role: Role) -> list[str]:
        """Return the shared preference order for targets at `site`.

        It starts shuffled, so that clients spread over the relays, and alternates between the third sites.
        """
        if (site, role) not in self._relays:
            endpoints, cluster = (self._credentials.identity.site, site), self._cluster
            nodes = [
                node for node in cluster.nodes.values() if node.role == role and node.site not in endpoints
            ]
            counters: defaultdict[str, Iterator[int]] = defaultdict(itertools.count)
            ordered = sorted(random.sample(nodes, len(nodes)), key=lambda node: next(counters[node.site]))
            self._relays[site, role] = [node.name for node in ordered]
        return self._relays[site, role]
