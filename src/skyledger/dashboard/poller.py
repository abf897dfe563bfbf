"""Polls the site's own registry. Requests read only the result, so browsers add no load to the leader."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from functools import partial

from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.client.polling import LEADER_TIMEOUT_S, LedgerFollower
from skyledger.client.quorums import find_quorum_problems
from skyledger.dashboard import view
from skyledger.dashboard.checklist import build_checklist
from skyledger.dashboard.links import LinkHistory
from skyledger.dashboard.rates import RateHistory
from skyledger.dashboard.shards import classify_shards
from skyledger.dashboard.skymap import SkyMap, build_sky_map
from skyledger.dashboard.view import View
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.next_steps import describe_next_step
from skyledger.net.rpc import RpcError
from skyledger.protocol.jobs import LIST_FAILURES
from skyledger.protocol.monitoring import GET_SITE_REPORTS
from skyledger.protocol.operator import CampaignQuery
from skyledger.protocol.sites import select_reports
from skyledger.system.clock import get_time
from skyledger.system.errors import unwrap_exception_groups

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 1.0
PLAN_RETRY_INTERVAL_S = 10.0
FAILURE_POLL_INTERVAL_S = 5.0


class Poller:
    """Follows the latest campaign, and runs a poller with a `parent` for each other open one."""

    def __init__(self, client: OperatorClient, parent: "Poller | None" = None, name: str = "") -> None:
        self._parent = parent
        self._name = name
        self._children: dict[str, tuple[Poller, asyncio.Task[None]]] = {}
        self.view = View(client.site)
        self.sky_map: SkyMap | None = None
        self._client = client
        self._follower: LedgerFollower = parent._follower if parent else LedgerFollower(client)
        self._campaign: Campaign | None = None  # That of `view`.
        self._history = RateHistory()
        self._links = LinkHistory()

    def select_poller(self, campaign: str) -> "Poller":
        """A campaign that is not open has none, so its page shows the latest."""
        child, _ = self._children.get(campaign, (self, None))
        return child

    async def run(self) -> None:
        """The steps repeat independently, so that a silent node or a slow read delays no other step."""

        async def repeat_step(step: Callable[[], Awaitable[None]]) -> None:
            while True:
                await step()
                await asyncio.sleep(POLL_INTERVAL_S)

        steps = self._update_view, self._update_nodes, self._update_sky_map, self._update_failures
        with unwrap_exception_groups():
            async with asyncio.TaskGroup() as tasks:
                for step in steps if self._parent else (*steps, partial(self._update_children, tasks)):
                    tasks.create_task(repeat_step(step))

    async def _update_children(self, tasks: asyncio.TaskGroup) -> None:
        names = [campaign.name for campaign in self._follower.ledger.list_open_campaigns()[:-1]]
        for name in self._children.keys() - names:
            self._children.pop(name)[1].cancel()
        for name in names:
            if name not in self._children:
                child = Poller(self._client, self, name)
                self._children[name] = child, tasks.create_task(child.run())

    def _get_campaign(self) -> Campaign | None:
        ledger = self._follower.ledger
        return ledger.campaigns.get(self._name) if self._parent else ledger.latest_campaign

    async def _update_nodes(self) -> None:
        if self._parent:
            self.view.registry_nodes = self._parent.view.registry_nodes
        else:
            self.view.registry_nodes = await self._client.poll_registry_nodes(self._client.site)

    async def _update_failures(self) -> None:
        """Tracebacks are too large for the sites' reports, so each site with exhausted jobs is asked."""
        if (status := self.view.status) is None:
            return
        query, failures = CampaignQuery(status.campaign), []
        for name, site in status.sites.items():
            if site.failed_job_count and not site.stale:
                with contextlib.suppress(RpcError):
                    groups = await self._client.call_leader(
                        LIST_FAILURES, query, site=name, timeout_s=LEADER_TIMEOUT_S
                    )
                    failures += [
                        view.FailedJobs(name, group.message, group.examples, group.traceback)
                        for group in groups
                        if group.exhausted
                    ]
        self.view.failures = failures
        if failures:
            await asyncio.sleep(FAILURE_POLL_INTERVAL_S)

    async def _update_sky_map(self) -> None:
        campaign = self._get_campaign()
        if campaign is None:
            return
        name, digest = campaign.name, campaign.spec.plan.digest.hex()
        if self.sky_map and (self.sky_map.campaign, self.sky_map.plan_digest) == (name, digest):
            return
        try:
            plan = await read_plan(self._client, campaign.spec)
        except RpcError as error:
            logger.warning(
                "cannot read the plan for the sky map: %s", error, extra={"campaign": campaign.name}
            )
            await asyncio.sleep(PLAN_RETRY_INTERVAL_S)
        else:
            self.sky_map = await asyncio.to_thread(build_sky_map, name, plan, digest)

    async def _update_view(self) -> None:
        try:
            self.view = await self._poll_leader()
        except RpcError as error:
            if self.view.error is None:
                logger.warning("the registry leader does not answer: %s", error, extra={"code": error.code})
            self.view.error = str(error)
            self.view.problems = list(find_quorum_problems(self.view.site, self.view.registry_nodes))

    async def _poll_leader(self) -> View:
        client, previous_campaign = self._client, self._campaign
        if self._parent is None:
            await self._follower.update_ledger(client.site)
        campaign = self._campaign = self._get_campaign()
        if campaign is not previous_campaign:
            self._history = RateHistory()
            if previous_campaign and (campaign is None or campaign.spec != previous_campaign.spec):
                self.sky_map = None  # After a restore, the same name may have another plan.
        reports = await client.call_leader(GET_SITE_REPORTS, None, timeout_s=LEADER_TIMEOUT_S)
        status = await client.get_status(campaign.name if campaign else None, timeout_s=LEADER_TIMEOUT_S)

        if status.stale:
            status.add_problems(find_quorum_problems(client.site, self.view.registry_nodes))

        now = get_time()
        result = View(client.site, self.view.registry_nodes, status.problem_details, status=status)
        result.next_step = describe_next_step(status)
        result.links = self._links.update_links(status, now)
        if campaign:
            reports = select_reports(reports, campaign.name)
            self._history.record_counts(now, view.get_current_done_counts(status))
            result.throughput = view.describe_throughput(status, self._history, now)
            result.plan_digest = campaign.spec.plan.digest.hex()
            result.shards = classify_shards(campaign, reports)
            result.moves = view.list_moves(campaign)
            result.checklist = build_checklist(status, campaign, reports)
            result.exclusions = view.count_exclusions(campaign)
            result.failures = self.view.failures if campaign is previous_campaign else []
            campaigns = self._follower.ledger.campaigns.values()
            result.superseded_campaign = next(
                (each.name for each in campaigns if each.superseded_by == campaign.name), None
            )
        return result
