"""Operators' actions at random times, racing with the faults and with each other."""

import asyncio
import contextlib
import logging
from random import Random

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.net.rpc import RpcError
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import control
from skyledger.system.errors import InputError
from tests.simulation.cluster import POLL_INTERVAL_S, SimulatedCluster
from tests.simulation.faults import DURATIONS_S
from tests.simulation.graphs import SURVEY
from tests.simulation.settings import FIRST_CONCURRENT_SEED

logger = logging.getLogger(__name__)

CANCELLED_CAMPAIGN = "dr0"


def list_excludable_blocks(graph: BlockGraph) -> list[int]:
    stages = map(graph.get_stage, range(graph.block_count))
    return [block for block, stage in enumerate(stages) if stage.dimension != SURVEY and not stage.gathers]


class RandomOperator:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = Random(f"operator-{cluster.settings.seed}")

    async def submit_and_cancel(self, window_s: float) -> None:
        cluster = self._cluster
        await cluster.submit_campaign(CANCELLED_CAMPAIGN)
        await asyncio.sleep(self._random.uniform(0, window_s))
        while not cluster.campaign.is_cancelled:
            await self._attempt_action(control.Cancel(), campaign=CANCELLED_CAMPAIGN)

    async def run_operations(self, window_s: float) -> None:
        """Return once the campaign is complete. At most one site stays out of service until then."""
        operations = (
            self._pause_campaign,
            self._pause_site,
            self._drain_site,
            self._fence_site,
            self._exclude_jobs,
            self._update_pipeline,
        )
        weights = (2, 1, 4, 2, 1, 1)
        if self._cluster.settings.seed >= FIRST_CONCURRENT_SEED:
            operations, weights = (*operations, self._set_readable, self._prioritize_shards), (*weights, 4, 2)
        async with asyncio.TaskGroup() as tasks:
            for operation in self._random.choices(operations, weights, k=self._random.randint(1, 5)):
                await asyncio.sleep(self._random.uniform(0, window_s / 4))
                tasks.create_task(
                    operation(
                        self._random.choice(self._cluster.settings.sites), self._random.choice(DURATIONS_S)
                    )
                )
        disabled_site = (
            None if self._cluster.settings.site_sets else self._random.choice(self._cluster.settings.sites)
        )
        restoration = asyncio.create_task(self._restore_service(disabled_site))
        try:
            await self._cluster.wait_for_acceptance()
            await self._cluster.wait_for_concurrent_campaigns()
        finally:
            restoration.cancel()

    async def approve_stages(self) -> None:
        """Approve each accepted stage that needs it, after a random delay."""
        while True:
            await asyncio.sleep(self._random.uniform(0.2, 3))
            for name, campaign in self._cluster.monitor.ledger.facts.items():
                for stage, blocks in campaign.spec.graph.stage_blocks.items():
                    if campaign.awaits_approval(blocks[0]) and campaign.is_stage_accepted(stage):
                        with contextlib.suppress(InputError):  # The campaign may be closed.
                            await self._attempt_action(control.ApproveStage(stage), campaign=name)

    async def _restore_service(self, disabled_site: str | None) -> None:
        """Undo what the ledger shows, since an action that timed out may take effect at any time."""
        while True:
            await asyncio.sleep(4 * POLL_INTERVAL_S)
            if self._cluster.campaign.is_paused:
                await self._attempt_action(control.Resume())
            await self._restore_readability()
            for site in list(self._cluster.surviving_sites):
                modes = self._cluster.monitor.control.modes
                # R6: after the loss of a site, acceptance may need the fenced one's receipts.
                is_needed = site in modes.fenced and len(self._cluster.surviving_sites) < 3
                if (site != disabled_site or is_needed) and modes.is_disabled(site):
                    await self._attempt_action(control.ResumeSite(site), site)
                if (leader := self._cluster.find_leader(site)) and leader.node.registry.is_paused:
                    await self._attempt_site_pause(site, is_paused=False)

    async def _restore_readability(self) -> None:
        all_sites, actions = self._cluster.settings.sites, self._cluster.campaign.actions
        changes = (record.action for record in actions if isinstance(record.action, control.SetReadable))
        for planned_sites, sites in {item.planned_sites: item.sites for item in changes}.items():
            if sites != all_sites:
                await self._attempt_action(control.SetReadable(planned_sites, all_sites))

    async def _set_readable(self, site: str, duration_s: float) -> None:
        """The images stay readable in fact, so every started block finishes where it is."""
        planned_sites = self._random.choice(self._cluster.plan.graph.site_sets or [()])
        sites = self._random.sample(self._cluster.settings.sites, self._random.choice((1, 2)))
        await self._attempt_action(control.SetReadable(planned_sites, tuple(sorted(sites))), site)
        await asyncio.sleep(duration_s)

    async def _prioritize_shards(self, site: str, _duration_s: float) -> None:
        shards = BitMap(self._random.choices(range(self._cluster.plan.graph.shard_count), k=2))
        await self._attempt_action(control.Prioritize((0.0, 0.0, 1.0), shards.serialize()), site)

    async def _pause_campaign(self, site: str, duration_s: float) -> None:
        await self._attempt_action(control.Pause(), site)
        await asyncio.sleep(duration_s)
        await self._attempt_action(control.Resume())

    async def _pause_site(self, site: str, duration_s: float) -> None:
        await self._attempt_site_pause(site, is_paused=True)
        await asyncio.sleep(duration_s)
        await self._attempt_site_pause(site, is_paused=False)

    async def _drain_site(self, site: str, duration_s: float) -> None:
        await self._attempt_action(control.DrainSite(site), site)
        await self._resume_site_randomly(site, duration_s)

    async def _fence_site(self, site: str, duration_s: float) -> None:
        await self._attempt_action(control.FenceSite(site))
        await self._resume_site_randomly(site, duration_s)

    async def _resume_site_randomly(self, site: str, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        if self._random.random() < 0.4:
            await self._attempt_action(control.ResumeSite(site), site)

    async def _exclude_jobs(self, site: str, _duration_s: float) -> None:
        blocks = self._random.sample(list_excludable_blocks(self._cluster.plan.graph), 3)
        job_sets = [control.JobSet(block, BitMap([0]).serialize()) for block in blocks]
        await self._attempt_action(control.ExcludeJobs(job_sets[:2]), site)
        await self._attempt_action(control.RetryJobs(job_sets[1:]))

    async def _update_pipeline(self, site: str, _duration_s: float) -> None:
        pipeline = replace(self._cluster.plan.pipeline, version=f"fixed at {site}")
        await self._attempt_action(control.UpdatePipeline(pipeline), site)

    async def _attempt_action(
        self, action: control.Action, site: str | None = None, campaign: str | None = None
    ) -> None:
        site = site or self._random.choice(self._cluster.surviving_sites)
        if self._cluster.concurrent_settings and not isinstance(action, control.SiteAction):
            campaign = campaign or self._cluster.campaign.spec.name
        logger.info("the operator of %s commits %s for %s", site, action, campaign)
        try:
            await self._cluster.operators[site].commit_action(campaign, action, "random")
        except RpcError as error:
            logger.info("%s has an unknown result: %s", action, error)

    async def _attempt_site_pause(self, site: str, *, is_paused: bool) -> None:
        with contextlib.suppress(RpcError):
            await self._cluster.operators[site].set_site_pause(is_paused=is_paused)
