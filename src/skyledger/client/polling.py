"""The calls that the dashboard and the catalog server repeat every second."""

import asyncio

from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import Role
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import RpcError
from skyledger.protocol.monitoring import GET_LEDGER_DELTA
from skyledger.protocol.operator import NodeStatus

LEADER_TIMEOUT_S = 2.0
TRANSFER_TIMEOUT_S = 120.0  # The first delta has every record, and may cross a slow link.


async def update_ledger(ledger: Ledger, client: OperatorClient, site: str) -> None:
    """Apply the changes that `site` has and `ledger` lacks. A site that is behind changes nothing."""
    delta = await client.call_leader(
        GET_LEDGER_DELTA,
        ledger.sequence,
        site=site,
        timeout_s=LEADER_TIMEOUT_S,
        call_timeout_s=TRANSFER_TIMEOUT_S,
    )
    if ledger.can_apply(delta):
        ledger.apply_delta(delta)


async def poll_registry_nodes(client: OperatorClient, site: str) -> dict[str, NodeStatus | None]:
    """Return the status of each registry node of `site`, or None for one that does not answer."""

    async def poll_node(node: str) -> NodeStatus | None:
        try:
            return await client.get_node_status(node)
        except RpcError:
            return None

    nodes = client.cluster.list_nodes(site, Role.REGISTRY)
    return dict(zip(nodes, await asyncio.gather(*map(poll_node, nodes)), strict=True))
