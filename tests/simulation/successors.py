"""Submits successors of a simulated campaign, by script or at random."""

import asyncio
import contextlib
import dataclasses
import logging
from collections.abc import Collection
from random import Random
from typing import Any

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.ancestors import read_ancestry
from skyledger.client.reuse_estimate import ReuseEstimate, estimate_reuse
from skyledger.net.rpc import RpcError
from skyledger.plan.builder import assemble_plan
from skyledger.plan.plan import Plan
from skyledger.protocol import control
from skyledger.release.source_software import add_source_software
from skyledger.system.errors import InputError
from tests.simulation.cluster import CAMPAIGN, POLL_INTERVAL_S, SimulatedCluster
from tests.simulation.graphs import Graph, redraw_read_outputs
from tests.simulation.settings import FIRST_CONCURRENT_SEED, LYRA, SKY, build_small_plan

logger = logging.getLogger(__name__)


def build_variant_plan(
    cluster: SimulatedCluster,
    omitted: Collection[int] = (),
    image_code: str = "a",
    patch_code: str = "a",
    graph: Graph | None = None,
) -> Plan:
    """Return the plan without the exposures at the indexes `omitted`, and with these stage digests.

    `image_code` is the first stage's. `patch_code` is that of one later stage, which the seed selects.
    """
    base = build_small_plan(cluster.settings.plan_seed, stage_graph=graph or cluster.settings.stage_graph)
    first, *others = (stage.name for stage in base.graph.stages if not stage.repeats)
    codes = {first: image_code, others[cluster.settings.seed // 32 % len(others)]: patch_code}
    pipeline = base.pipeline.replace_stages(
        {
            stage.name: replace(
                base.pipeline.stages[stage.name], code_digest=codes.get(stage.repeats or stage.name, "a")
            )
            for stage in base.graph.stages
        }
    )
    exposures = base.exposures.select_rows(np.delete(np.arange(base.exposure_count), list(omitted)))
    return assemble_plan(exposures, base.camera, SKY, pipeline, base.shards)


async def submit_plan(
    cluster: SimulatedCluster,
    name: str,
    plan: Plan,
    site: str = LYRA,
    *,
    asks_workers: bool = True,
    supersedes: bool | str = True,
    **keys: Any,
) -> ReuseEstimate:
    """Supersede the main campaign, if it is open. `keys` are those of the campaign file."""
    client, config = cluster.operators[site], replace(cluster.settings.build_campaign_config(name), **keys)
    if cluster.concurrent_settings:
        names = (name for name, item in cluster.monitor.ledger.facts.items() if not item.is_closed)
        supersedes = next((name for name in names if name not in cluster.concurrent_settings), False)
    ancestry = await read_ancestry(client, config, supersedes=supersedes)
    request, _ = await client.build_submission(config, plan, ancestry)
    cluster.has_one_plan = False
    await client.submit_campaign(config, plan, ancestry)
    cluster.plan = plan
    if asks_workers:
        ancestry = await add_source_software(client, ancestry, plan.pipeline, is_dry_run=True)
    return await estimate_reuse(client, ancestry, plan, request)


class RandomSuccession:
    """A chain of campaigns, each superseded, cancelled or published at a random time."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = Random(f"succession-{cluster.settings.seed}")
        # Otherwise the plans are as an earlier build submitted them.
        self._has_records = cluster.settings.seed >= FIRST_CONCURRENT_SEED and self._random.random() < 0.8

    async def submit_chain(self, window_s: float) -> None:
        """Return once the last campaign, which is `CAMPAIGN`, is submitted."""
        cluster, random = self._cluster, self._random
        for generation in range(random.randint(1, 3)):
            await self._submit_successor(f"ancestor{generation}", keeps_intermediates=random.random() < 0.9)
            job_count = random.choice((0.1, 0.4, 0.7, 1.0)) * sum(cluster.plan.graph.job_counts)
            blocks = random.sample(range(cluster.plan.graph.block_count), 2)
            job_sets = [control.JobSet(block, BitMap([0]).serialize()) for block in blocks]
            await asyncio.sleep(random.uniform(0, window_s / 4))
            await self._attempt_action(cluster.campaign.spec.name, control.ExcludeJobs(job_sets))
            await cluster.wait_until(
                lambda count=job_count: cluster.campaign.count_accepted_jobs() >= count, "jobs are accepted"
            )
            if (draw := random.random()) < 0.2 and generation:
                await self._attempt_action(cluster.campaign.spec.name, control.Cancel())
            elif draw < 0.7 and cluster.campaign.is_complete:
                await cluster.publish_release()
            await self.prune_campaigns(0.15, 0.0)
        await self._submit_successor(CAMPAIGN, keeps_intermediates=cluster.settings.policy.keep_intermediates)

    async def prune_campaigns(self, probability: float, window_s: float) -> None:
        cluster = self._cluster
        names = [name for name in cluster.monitor.ledger.facts if name not in cluster.concurrent_settings]
        for name in self._random.sample(names, len(names)):
            if self._random.random() < probability:
                await asyncio.sleep(self._random.uniform(0, window_s))
                await self._attempt_action(name, control.Prune())

    async def _submit_successor(self, name: str, *, keeps_intermediates: bool) -> None:
        cluster, random = self._cluster, self._random
        omitted = random.sample(range(24), random.choice((0, 1, 1, 6)))
        if len(omitted) > 1:  # Whole shards then disappear, which renumbers the blocks.
            omitted = build_small_plan(cluster.settings.plan_seed).exposures.ra.argsort()[: len(omitted)]
        codes = random.choice("aaaaaaab"), random.choice("aaab")
        plan = build_variant_plan(cluster, omitted, *codes, self._draw_graph(name))
        if self._has_records:
            plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, code_digest_version=5))
        policy = replace(cluster.settings.policy, keep_intermediates=keeps_intermediates)
        options: dict[str, Any] = {"asks_workers": False, "policy": policy}
        while name not in (facts := cluster.monitor.ledger.facts):
            sources = [
                other
                for other in facts
                if facts[other].can_be_source and other not in cluster.concurrent_settings
            ]
            reuse_from = random.choice([*sources[-1:] * 4, *sources] or [None])
            try:
                site = random.choice(cluster.surviving_sites)
                await submit_plan(cluster, name, plan, site, reuse_from=reuse_from, **options)
            except (RpcError, InputError) as error:  # The site's copy of the ledger may be outdated.
                logger.info("submitting %s failed: %s", name, error)
                if str(error).startswith("keep_exclusions"):  # No exposure is renumbered.
                    options["keep_exclusions"] = "unchanged"
                await asyncio.sleep(POLL_INTERVAL_S)
        cluster.plan = plan

    def _draw_graph(self, name: str) -> Graph | None:
        """An ancestor may read other outputs, so that its successor has to repack what it reuses."""
        if not self._has_records or name == CAMPAIGN or self._random.random() < 0.3:
            return None
        return redraw_read_outputs(self._random, self._cluster.settings.stage_graph)

    async def _attempt_action(self, campaign: str, action: control.Action) -> None:
        site = self._random.choice(self._cluster.surviving_sites)
        logger.info("the operator of %s commits %s for %s", site, action, campaign)
        with contextlib.suppress(RpcError, InputError):
            await self._cluster.operators[site].commit_action(campaign, action, "random")
