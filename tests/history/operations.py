"""One site's operator, whose random commands race with the faults and with the other sites' operators."""

import asyncio
import contextlib
import itertools
import tempfile
from random import Random

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import CampaignConfig
from skyledger.plan.plan import Plan
from skyledger.protocol import control
from skyledger.protocol.jobs import LIST_FAILURES
from skyledger.protocol.operator import CampaignQuery
from skyledger.system.errors import SkyledgerError
from tests.history.checker.actions import REASON_PREFIX
from tests.history.command import CommandRunner, create_reason
from tests.history.pipeline import PERMANENT_CAUSE
from tests.history.workload import set_parameters, write_campaign

STEP_DELAYS_S = (0.0, 0.3, 1.0, 2.0, 4.0, 8.0)
STEPS_PER_OUTAGE = 4  # Outages become rarer, so that the campaign completes.
COMMAND_LINE_RATE = 0.5  # Library calls need no new process, so they follow each other more closely.
EXCLUSION_RATE = 0.7  # Otherwise a job that always fails is retried, and is exhausted again.
DRAIN_TIMEOUT_S = 20.0
DRAIN_POLL_INTERVAL_S = 0.5
SELECTED_BLOCK_COUNT = 8
SELECTED_JOBS_PER_BLOCK = 4
DETECTOR_COUNT = 189


class RacingOperator:
    def __init__(
        self, client: OperatorClient, runner: CommandRunner, campaign: CampaignConfig, plan: Plan, seed: int
    ) -> None:
        self._client = client
        self._runner = runner
        self._campaign = campaign
        self._plan = plan
        self._random = Random(f"{seed}-{client.site}")
        self._step_count = 0
        self._uses_command_line = False

    async def run_step(self) -> None:
        """End the outages that the status shows, issue one command and wait for a random delay."""
        self._uses_command_line = self._random.random() < COMMAND_LINE_RATE
        await self._restore_service()
        await asyncio.sleep(self._random.choice(STEP_DELAYS_S))
        commands = [self._exclude_jobs, self._exclude_jobs, self._retry_jobs, self._update_pipeline]
        if self._random.random() < STEPS_PER_OUTAGE / (2 * STEPS_PER_OUTAGE + self._step_count):
            commands = [self._pause_campaign, self._set_site_pause, self._drain_site, self._fence_site]
        self._step_count += 1
        with contextlib.suppress(SkyledgerError):  # The checker judges the recorded failure.
            await self._random.choice(commands)()
        await asyncio.sleep(self._random.choice(STEP_DELAYS_S))

    async def resolve_failures(self) -> None:
        """If this site has exhausted jobs, retry or exclude those of all sites."""
        groups = await self._client.call_leader(LIST_FAILURES, CampaignQuery(self._campaign.name))
        causes = [group.cause for group in groups if group.exhausted]
        if any(PERMANENT_CAUSE in cause for cause in causes) and self._random.random() < EXCLUSION_RATE:
            await self._runner.run_action("jobs", "exclude", f"--cause={PERMANENT_CAUSE}")
        if causes:
            await self._runner.run_action("jobs", "retry", "--all-failed")

    async def _restore_service(self) -> None:
        """A command that timed out may take effect later, and its operator's site may be destroyed."""
        status, name = await self._client.get_status(), self._client.site
        site = status.sites[name]
        if site.paused:
            await self._set_site_pause(is_paused=False)
        if status.state == "paused" and not await self._has_manual_pause():
            await self._commit_action(control.Resume(), "resume")
        if site.drain or site.fenced:
            await self._commit_action(control.ResumeSite(name), "site", "resume", name)

    async def _has_manual_pause(self) -> bool:
        """A pause that no racing operator issued lasts until its own operator ends it."""
        actions = reversed((await self._client.get_records()).actions)
        return any(
            isinstance(record.action, control.Pause) and not record.reason.startswith(REASON_PREFIX)
            for record in itertools.takewhile(lambda record: record.action != control.Resume(), actions)
        )

    async def _pause_campaign(self) -> None:
        await self._commit_action(control.Pause(), "pause")

    async def _set_site_pause(self, *, is_paused: bool = True) -> None:
        if self._uses_command_line:
            await self._runner.run_action("pause" if is_paused else "resume", "--local")
        else:
            await self._client.set_site_pause(is_paused=is_paused, reason=create_reason())

    async def _drain_site(self) -> None:
        site = self._client.site
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DRAIN_TIMEOUT_S):
                await self._commit_action(control.DrainSite(site), "site", "drain", site)
                while (await self._client.get_status()).sites[site].drain == "draining":
                    await asyncio.sleep(DRAIN_POLL_INTERVAL_S)

    async def _fence_site(self) -> None:
        site = self._random.choice(list(self._client.cluster.sites))
        await self._commit_action(control.FenceSite(site), "site", "fence", site, "--yes")

    async def _exclude_jobs(self) -> None:
        exposures = self._random.choices(self._plan.exposures.ids, k=SELECTED_BLOCK_COUNT)
        detectors = self._random.sample(range(DETECTOR_COUNT), SELECTED_JOBS_PER_BLOCK)
        options = [f"--exposure={item}" for item in exposures] + [f"--detector={item}" for item in detectors]
        await self._commit_action(control.ExcludeJobs(self._draw_jobs()), "jobs", "exclude", *options)

    async def _retry_jobs(self) -> None:
        """Only the library sends a retry of jobs that are not exhausted."""
        await self._client.commit_action(None, control.RetryJobs(self._draw_jobs()), create_reason())

    async def _update_pipeline(self) -> None:
        size = self._random.randint(17, 24)
        config = replace(
            set_parameters(self._campaign, sources_bytes=size).pipeline, version=f"sources-{size}"
        )
        pipeline = replace(self._plan.pipeline, version=config.version, parameters=config.parameters)
        with tempfile.TemporaryDirectory(prefix="skyledger-update-") as directory:
            path = write_campaign(replace(self._campaign, pipeline=config), directory)
            await self._commit_action(control.UpdatePipeline(pipeline), "pipeline", "update", path)

    def _draw_jobs(self) -> list[control.JobSet]:
        job_counts, random = self._plan.graph.job_counts, self._random
        blocks = set(random.choices(range(len(job_counts)), job_counts, k=SELECTED_BLOCK_COUNT))
        return [
            control.JobSet(
                block, BitMap(random.choices(range(job_counts[block]), k=SELECTED_JOBS_PER_BLOCK)).serialize()
            )
            for block in sorted(blocks)
        ]

    async def _commit_action(self, action: control.Action, *arguments: object) -> None:
        """Either send `action` or run the command line `arguments`."""
        if self._uses_command_line:
            await self._runner.run_action(*arguments)
        else:
            await self._client.commit_action(None, action, create_reason())
