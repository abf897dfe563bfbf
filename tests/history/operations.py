"""One site's operator, whose random commands race with the faults and with the other sites' operators."""

import asyncio
import contextlib
import secrets
from random import Random

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.operator import OperatorClient
from skyledger.plan.plan import Plan
from skyledger.protocol import control
from skyledger.protocol.jobs import PAUSE_SITE, SitePause
from skyledger.system.errors import SkyledgerError
from tests.history.checker.actions import REASON_PREFIX

STEP_DELAYS_S = (0.0, 0.3, 1.0, 2.0, 4.0, 8.0)
STEPS_PER_OUTAGE = 4  # Outages become rarer, so that the campaign completes.
DRAIN_TIMEOUT_S = 20.0
DRAIN_POLL_INTERVAL_S = 0.5
SELECTED_BLOCK_COUNT = 8
SELECTED_JOBS_PER_BLOCK = 4


class RacingOperator:
    def __init__(self, client: OperatorClient, plan: Plan, seed: int) -> None:
        self._client = client
        self._plan = plan
        self._random = Random(f"{seed}-{client.site}")
        self._step_count = 0

    async def run_step(self) -> None:
        """End the outages that the status shows, issue one command and wait for a random delay."""
        await self._restore_service()
        await asyncio.sleep(self._random.choice(STEP_DELAYS_S))
        commands = [self._exclude_jobs, self._exclude_jobs, self._retry_jobs, self._update_pipeline]
        if self._random.random() < STEPS_PER_OUTAGE / (2 * STEPS_PER_OUTAGE + self._step_count):
            commands = [self._pause_campaign, self._pause_site, self._drain_site, self._fence_site]
        self._step_count += 1
        with contextlib.suppress(SkyledgerError):  # The checker judges the recorded failure.
            await self._random.choice(commands)()
        await asyncio.sleep(self._random.choice(STEP_DELAYS_S))

    async def _restore_service(self) -> None:
        """A command that timed out may take effect later, and its operator's site may be destroyed."""
        status = await self._client.get_status()
        site = status.sites[self._client.site]
        if site.paused:
            await self._client.call_leader(PAUSE_SITE, SitePause(is_paused=False))
        if status.state == "paused":
            await self._commit_action(control.Resume())
        if site.drain or site.fenced:
            await self._commit_action(control.ResumeSite(self._client.site))

    async def _pause_campaign(self) -> None:
        await self._commit_action(control.Pause())

    async def _pause_site(self) -> None:
        await self._client.call_leader(PAUSE_SITE, SitePause(is_paused=True))

    async def _drain_site(self) -> None:
        site = self._client.site
        await self._commit_action(control.DrainSite(site))
        for _ in range(round(DRAIN_TIMEOUT_S / DRAIN_POLL_INTERVAL_S)):
            if (await self._client.get_status()).sites[site].drain != "draining":
                return
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    async def _fence_site(self) -> None:
        await self._commit_action(control.FenceSite(self._random.choice(list(self._client.cluster.sites))))

    async def _exclude_jobs(self) -> None:
        await self._commit_action(control.ExcludeJobs(self._draw_jobs()))

    async def _retry_jobs(self) -> None:
        await self._commit_action(control.RetryJobs(self._draw_jobs()))

    async def _update_pipeline(self) -> None:
        size, pipeline = self._random.randint(17, 24), self._plan.pipeline
        parameters = pipeline.parameters | {"sources_bytes": size}
        await self._commit_action(
            control.UpdatePipeline(replace(pipeline, version=f"sources-{size}", parameters=parameters))
        )

    def _draw_jobs(self) -> list[control.JobSet]:
        job_counts, random = self._plan.graph.job_counts, self._random
        blocks = set(random.choices(range(len(job_counts)), job_counts, k=SELECTED_BLOCK_COUNT))
        return [
            control.JobSet(
                block, BitMap(random.choices(range(job_counts[block]), k=SELECTED_JOBS_PER_BLOCK)).serialize()
            )
            for block in sorted(blocks)
        ]

    async def _commit_action(self, action: control.Action) -> None:
        """The unique reason identifies the command in the history, the audit log and the manifests."""
        await self._client.commit_action(None, action, f"{REASON_PREFIX}{secrets.token_hex(6)}")
