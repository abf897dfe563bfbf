"""Polls the site's own registry. Requests read only the result, so browsers add no load to the leader."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable

from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.client.polling import LEADER_TIMEOUT_S, update_ledger
from skyledger.dashboard import view
from skyledger.dashboard.rates import RateHistory
from skyledger.dashboard.shards import classify_shards
from skyledger.dashboard.skymap import SkyMap, build_sky_map
from skyledger.dashboard.view import View
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import RpcError
from skyledger.protocol.monitoring import GET_SITE_REPORTS
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
PLAN_RETRY_INTERVAL_S = 10.0


class Poller:
    def __init__(self, client: OperatorClient) -> None:
        self.view = View(client.site)
        self.sky_map: SkyMap | None = None
        self._client = client
        self._ledger = Ledger()
        self._history = RateHistory()
        self._polled_at = -math.inf

    async def run(self) -> None:
        """The steps repeat independently, so that a silent node or a slow read delays no other step."""

        async def repeat_step(step: Callable[[], Awaitable[None]]) -> None:
            while True:
                await step()
                await asyncio.sleep(POLL_INTERVAL_S)

        await gather_results(map(repeat_step, (self._update_view, self._update_nodes, self._update_sky_map)))

    async def _update_nodes(self) -> None:
        self.view.registry_nodes = await self._client.poll_registry_nodes(self._client.site)

    async def _update_sky_map(self) -> None:
        campaign = self._ledger.latest_campaign
        if campaign is None or (self.sky_map and self.sky_map.campaign == campaign.name):
            return
        try:
            plan = await read_plan(self._client, campaign.spec)
        except RpcError as error:
            logger.warning(
                "cannot read the plan for the sky map: %s", error, extra={"campaign": campaign.name}
            )
            await asyncio.sleep(PLAN_RETRY_INTERVAL_S)
        else:
            self.sky_map = await asyncio.to_thread(build_sky_map, campaign.name, plan)

    async def _update_view(self) -> None:
        try:
            self.view = await self._poll_leader()
        except RpcError as error:
            if self.view.error is None:
                logger.warning("the registry leader does not answer: %s", error, extra={"code": error.code})
            self.view.error = str(error)

    async def _poll_leader(self) -> View:
        client, previous_campaign = self._client, self._ledger.latest_campaign
        await update_ledger(self._ledger, client, client.site)
        if (campaign := self._ledger.latest_campaign) is not previous_campaign:
            self._history = RateHistory()
        reports = await client.call_leader(GET_SITE_REPORTS, None, timeout_s=LEADER_TIMEOUT_S)
        status = await client.get_status(campaign.name if campaign else None, timeout_s=LEADER_TIMEOUT_S)

        now = get_time()
        result = View(client.site, self.view.registry_nodes, status=status)
        result.links = view.describe_links(status, self.view, now - self._polled_at)
        self._polled_at = now
        if campaign:
            self._history.record_counts(now, view.get_current_done_counts(status))
            result.throughput = view.describe_throughput(status, self._history, now)
            result.shards = classify_shards(campaign, reports)
            result.moves = view.list_moves(campaign)
            result.checklist = view.build_checklist(status)
        return result
