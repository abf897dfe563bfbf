"""Campaigns that are open beside a seed's main one, and are paused, cancelled, published or pruned (R26)."""

import asyncio
import contextlib
import enum
import logging
from collections.abc import Callable
from dataclasses import replace
from random import Random

import msgspec

from skyledger.net.rpc import RpcError
from skyledger.protocol import control
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results
from tests.simulation.cluster import CAMPAIGN, POLL_INTERVAL_S, SimulatedCluster
from tests.simulation.graphs import GRAPHS, draw_graph
from tests.simulation.invariants.ledger import CampaignFacts
from tests.simulation.invariants.violations import check_rule
from tests.simulation.settings import SITES, Settings

logger = logging.getLogger(__name__)

EXPOSURE_COUNTS = (4, 8)
SAME_PLAN_RATE = 0.25  # The blocks and jobs of two campaigns then differ only in the campaign's name.
SHARES = (0.1, 1.0, 1.0, 10.0)


class Outcome(enum.Enum):
    PUBLISHED = enum.auto()
    PRUNED = enum.auto()  # After its publication.
    CANCELLED = enum.auto()
    PAUSED = enum.auto()  # Until the main campaign is accepted, and then published.


class RandomConcurrency:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = Random(f"concurrent-campaigns-{cluster.settings.seed}")
        cluster.has_one_plan = False
        for index in range(self._random.choice((1, 1, 2))):
            cluster.concurrent_settings[f"concurrent{index}"] = self._draw_settings(f"concurrent{index}")

    async def run_campaigns(self, window_s: float) -> None:
        await gather_results(self._run_campaign(name, window_s) for name in self._cluster.concurrent_settings)

    async def check_releases(self) -> None:
        cluster = self._cluster
        for name in cluster.concurrent_settings:
            if cluster.get_campaign(name).release:
                cluster.check_results(name)
                await cluster.verify_release(name=name)

    def _draw_settings(self, name: str) -> Settings:
        """Only the first three sites have shares, since a further one may be retired at any time."""
        random, settings = self._random, self._cluster.settings
        if random.random() >= SAME_PLAN_RATE:
            settings = replace(
                settings,
                stage_graph=random.choice((random.choice(list(GRAPHS.values())), draw_graph(random))),
                plan_seed=settings.plan_seed + 1,
                exposure_count=random.choice(EXPOSURE_COUNTS),
            )
        shares = list(settings.shares[: len(SITES)])
        return replace(
            settings,
            stage_graph=replace(settings.stage_graph, label=name),
            shares=tuple(random.sample(shares, len(shares))),
            share=random.choice(SHARES),
            policy=msgspec.structs.replace(
                settings.policy,
                reassign=random.choice(("all", "on_demand")),
                keep_intermediates=random.random() < 0.5,
            ),
        )

    async def _run_campaign(self, name: str, window_s: float) -> None:
        cluster, random = self._cluster, self._random
        outcome = random.choice(list(Outcome))
        await asyncio.sleep(random.choice((0, window_s)) * random.random())
        await cluster.submit_campaign(name, random.choice(cluster.surviving_sites))
        cluster.monitor.event_counts[f"{outcome.name.lower()} concurrent campaign"] += 1
        await asyncio.sleep(random.uniform(0, window_s))
        await self._attempt_action(name, control.SetShare(random.choice(SHARES)))
        if outcome is Outcome.CANCELLED:
            await self._commit_action(name, control.Cancel(), lambda campaign: campaign.is_cancelled)
            return
        if outcome is Outcome.PAUSED:
            await self._attempt_action(name, control.Pause())
            await self._wait_for_main_campaign()
        await self._wait_for_acceptance(name)
        await cluster.publish_release(random.choice(cluster.surviving_sites), name)
        if outcome is Outcome.PRUNED:
            await self._commit_action(name, control.Prune(), lambda campaign: campaign.is_pruned)

    async def _wait_for_main_campaign(self) -> None:
        """The main script has the timeouts."""
        facts = self._cluster.monitor.ledger
        while not (CAMPAIGN in facts.facts and facts.facts[CAMPAIGN].is_complete):
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _wait_for_acceptance(self, name: str) -> None:
        """A pause that timed out may take effect at any time. The main script has the timeouts."""
        while not (campaign := self._cluster.get_campaign(name)).is_complete:
            if campaign.is_paused:
                await self._attempt_action(name, control.Resume())
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _commit_action(
        self, name: str, action: control.Action, is_committed: Callable[[CampaignFacts], bool]
    ) -> None:
        deadline = get_time() + self._cluster.settings.liveness_timeout_s
        while not is_committed(self._cluster.get_campaign(name)):
            check_rule("liveness", get_time() < deadline, "%s of %s still fails", action, name)
            await self._attempt_action(name, action)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _attempt_action(self, name: str, action: control.Action) -> None:
        site = self._random.choice(self._cluster.surviving_sites)
        logger.info("the operator of %s commits %s for %s", site, action, name)
        with contextlib.suppress(RpcError):
            await self._cluster.operators[site].commit_action(name, action, "random")
