"""Tests the route between two nodes. Each dials the other, because a firewall may block one direction."""

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.leadership import PING_REGISTRY, PROBE_ROUTE

PING_TIMEOUT_S = 3.0
PROBE_TIMEOUT_S = 5.0


def register_probe_handler(cluster: ClusterConfig, network: Network) -> None:
    async def ping_caller(caller: Identity, node: str) -> bool | None:
        """An error is not passed on, because the caller would record it as this node's outage."""
        if node not in cluster.list_nodes(caller.site, Role.REGISTRY):
            raise RpcError(ErrorCode.INVALID, f"{node!r} is not a registry node of site {caller.site}")
        try:
            await network.call(node, PING_REGISTRY, None, timeout_s=PING_TIMEOUT_S)
        except RpcError as error:
            return _classify_error(error)
        return True

    network.register_handler(PROBE_ROUTE, ping_caller)


async def probe_route(network: Network, node: str, target: str) -> bool | None:
    """Return whether `node`, which runs this, and `target` reach each other. None means unknown (R15)."""
    try:
        return await network.call(target, PROBE_ROUTE, node, timeout_s=PROBE_TIMEOUT_S)
    except RpcError as error:
        return _classify_error(error)


def _classify_error(error: RpcError) -> bool | None:
    return False if error.code is ErrorCode.UNREACHABLE else None
