"""Polls the site's own registry. Requests read only the result, so browsers add no load to the leader."""

import asyncio
import logging
import math

from skyledger.client.mirror import LEADER_TIMEOUT_S, update_ledger
from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import Role
from skyledger.dashboard import view
from skyledger.dashboard.rates import RateHistory
from skyledger.dashboard.shards import classify_shards
from skyledger.dashboard.skymap import SkyMap, build_sky_map
from skyledger.dashboard.view import View
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import RpcError
from skyledger.protocol.monitoring import GET_SITE_REPORTS
from skyledger.protocol.operator import NodeStatus
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0


class Poller:
    def __init__(self, client: OperatorClient) -> None:
        self.view = View(client.site)
        self.sky_map: SkyMap | None = None
        self._client = client
        self._ledger = Ledger()
        self._history = RateHistory()
        self._polled_at = -math.inf

    async def run(self) -> None:
        while True:
            await self.update_view()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def update_view(self) -> None:
        nodes = self._client.cluster.list_nodes(self._client.site, Role.REGISTRY)
        statuses = await asyncio.gather(*map(self._poll_node, nodes))
        try:
            self.view = await self._poll_leader()
        except RpcError as error:
            if self.view.error is None:
                logger.warning("the registry leader does not answer: %s", error, extra={"code": error.code})
            self.view.error = str(error)
        self.view.registry_nodes = dict(zip(nodes, statuses, strict=True))

    async def _poll_node(self, node: str) -> NodeStatus | None:
        try:
            return await self._client.get_node_status(node, timeout_s=POLL_INTERVAL_S)
        except RpcError:
            return None

    async def _poll_leader(self) -> View:
        client = self._client
        await update_ledger(self._ledger, client, client.site)
        campaign = self._ledger.latest_campaign
        if campaign and (self.sky_map is None or self.sky_map.campaign != campaign.name):
            self.sky_map = await asyncio.to_thread(build_sky_map, campaign.name, campaign.graph)
            self._history = RateHistory()
        reports = await client.call_leader(GET_SITE_REPORTS, None, timeout_s=LEADER_TIMEOUT_S)
        status = await client.get_status(campaign.name if campaign else None, timeout_s=LEADER_TIMEOUT_S)

        now = get_time()
        result = View(client.site, status=status)
        result.links = view.describe_links(status, self.view, now - self._polled_at)
        self._polled_at = now
        if campaign:
            self._history.record_counts(now, view.get_current_done_counts(status))
            result.throughput = view.describe_throughput(status, self._history, now)
            result.shards = classify_shards(campaign, reports)
            result.moves = view.list_moves(campaign)
            result.checklist = view.build_checklist(status)
        return result
