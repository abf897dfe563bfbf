"""Tests the route between two nodes. Each dials the other, because a firewall may block one direction."""

import asyncio
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import CONTROL_LANE, SINGLE_USE_LANE, ErrorCode, Identity, Network, RpcError
from skyledger.protocol.leadership import (
    PING_PADDED,
    PING_REGISTRY,
    PING_STORE,
    PROBE_CONNECTION,
    PROBE_ROUTE,
    PROBE_STORES,
    ConnectionProbe,
    StoreProbe,
)
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_pair, gather_results

PING_TIMEOUT_S = 3.0
PROBE_TIMEOUT_S = 5.0
LOOP_SAMPLE_INTERVAL_S = 0.05
PADDING = bytes(10_000)  # Exceeds a jumbo frame.
PADDED_PING_TIMEOUT_S = 4.0
# With two handshakes, PROBE_CONNECTION takes three times as long as PROBE_ROUTE. Its failure is a fault if
# that took at most the first of these, and is skipped above the second. The gap keeps jitter from electing.
CONCLUSIVE_PROBE_S, INCONCLUSIVE_PROBE_S = 0.8, 1.5


class ProbeResult(NamedTuple):
    is_reachable: bool | None
    duration_s: float  # Two round trips.

    @property
    def is_prompt(self) -> bool:
        return bool(self.is_reachable) and self.duration_s <= INCONCLUSIVE_PROBE_S


def register_probe_handler(cluster: ClusterConfig, network: Network) -> None:
    def check_node(caller: Identity, node: str) -> None:
        if node not in cluster.list_nodes(caller.site, caller.role):
            raise RpcError(ErrorCode.INVALID, f"{node!r} is not a {caller.role} node of site {caller.site}")

    async def connect_to_caller(caller: Identity, probe: ConnectionProbe) -> bool | None:
        check_node(caller, probe.source)
        try:
            await network.call(
                probe.source, PING_PADDED, PADDING, timeout_s=PADDED_PING_TIMEOUT_S, lane=SINGLE_USE_LANE
            )
        except RpcError as error:
            return _classify_connection_error(error)
        return True

    async def ping_caller(caller: Identity, node: str) -> bool | None:
        """An error is not passed on, because the caller would record it as this node's outage."""
        check_node(caller, node)
        method = PING_STORE if caller.role is Role.STORE else PING_REGISTRY
        try:
            await network.call(node, method, None, timeout_s=PING_TIMEOUT_S)
        except RpcError as error:
            return _classify_error(error)
        return True

    async def answer_ping(_caller: Identity, _request: None) -> None:
        pass

    async def probe_stores(_caller: Identity, probe: StoreProbe) -> bool | None:
        """One route suffices, so a healthy site opens one connection."""
        probe_target = partial(
            _probe_direct_route if probe.needs_direct_route else probe_route, network, probe.source
        )
        results = [await probe_target(target) for target in probe.targets[:1]]
        if not any(results):
            results += await gather_results(map(probe_target, probe.targets[1:]))
        if probe.needs_direct_route:
            return any(results) or (False if False in results else None)
        return any(results) or (None if None in results else False)

    network.register_handler(PROBE_ROUTE, ping_caller)
    network.register_handler(PROBE_CONNECTION, connect_to_caller)
    if network.identity.role is Role.STORE:
        network.register_handler(PING_STORE, answer_ping)
        network.register_handler(PROBE_STORES, probe_stores)


async def measure_routes(
    network: Network, node: str, targets: Sequence[str]
) -> tuple[dict[str, ProbeResult], float]:
    """Return the results by target, and the total delay of `node`'s event loop during the probes."""
    results: dict[str, ProbeResult] = {}

    async def record_probe(target: str) -> None:
        started_at = get_time()
        results[target] = ProbeResult(await probe_route(network, node, target), get_time() - started_at)

    async def measure_loop_delay() -> float:
        expected_time = get_time()
        while len(results) < len(targets):
            expected_time += LOOP_SAMPLE_INTERVAL_S
            await asyncio.sleep(LOOP_SAMPLE_INTERVAL_S)
        return max(0.0, get_time() - expected_time)

    loop_delay_s, _ = await gather_pair(measure_loop_delay(), gather_results(map(record_probe, targets)))
    return {target: results[target] for target in targets}, loop_delay_s


async def probe_route(network: Network, node: str, target: str) -> bool | None:
    """Return whether `node`, which runs this, and `target` reach each other. None means unknown (R15)."""
    try:
        return await network.call(target, PROBE_ROUTE, node, timeout_s=PROBE_TIMEOUT_S)
    except RpcError as error:
        return _classify_error(error)


async def _probe_direct_route(network: Network, node: str, target: str) -> bool | None:
    """Return whether `node` reaches `target` without a relay, or None if it does not reach it."""
    is_reachable = await probe_route(network, node, target)
    return not network.is_rerouted(target, CONTROL_LANE) if is_reachable else None


async def probe_connection(network: Network, node: str, target: str) -> bool | None:
    """Return whether `node` and `target` can each open a connection to the other, and send it large segments.

    `probe_route` misses a full connection table and an MTU black hole, because it reuses a connection.
    """
    try:
        request = ConnectionProbe(node, PADDING)
        return await network.call(
            target, PROBE_CONNECTION, request, timeout_s=PROBE_TIMEOUT_S, lane=SINGLE_USE_LANE
        )
    except RpcError as error:
        return _classify_connection_error(error)


def _classify_connection_error(error: RpcError) -> bool | None:
    """A stalled connection gives EXPIRED, because the target's other connections still answer."""
    return False if error.code in (ErrorCode.UNREACHABLE, ErrorCode.EXPIRED) else None


def _classify_error(error: RpcError) -> bool | None:
    return False if error.code is ErrorCode.UNREACHABLE else None
