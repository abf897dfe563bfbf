"""Plans a campaign file, and submits it or estimates its reuse."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import replace
from pathlib import Path
from typing import Any

from skyledger.api.results import SubmittedCampaign
from skyledger.client.ancestors import find_open_relative, read_ancestry
from skyledger.client.changes import list_changed_sections
from skyledger.client.operator import OperatorClient
from skyledger.client.reuse_estimate import ReuseEstimate, estimate_reuse
from skyledger.client.reuse_review import find_reuse_warnings
from skyledger.client.software_review import describe_unobserved_stages
from skyledger.client.succession import Ancestry, list_known_pipelines
from skyledger.client.supersession import commit_submission
from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.net.rpc import RpcError
from skyledger.pipeline.versions import adopt_digest_forms, is_same_pipeline, pin_pipeline
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import Plan
from skyledger.protocol.operator import CLOSED_STATES, SubmitRequest
from skyledger.release.source_software import add_source_software
from skyledger.system.errors import InputError


class Submission:
    """Reads and checks the file at once, so that a mistake in it needs no cluster."""

    def __init__(self, campaign_path: Path, report_message: Callable[[str], None]) -> None:
        self._path = campaign_path
        self._report_message = report_message
        self._config = load_campaign(campaign_path)
        self._pipeline = resolve_pipeline(self._config.pipeline)
        for warning in describe_unobserved_stages(pin_pipeline(self._pipeline, campaign_path.parent)):
            report_message(f"warning: {warning}")

    async def estimate_reuse(self, client: OperatorClient, *, supersedes: bool | str) -> ReuseEstimate:
        await client.confirm_ledger()
        supersedes = supersedes or await find_open_relative(client, self._config) or False
        ancestry, plan, request, _ = await self._prepare_request(
            client, supersedes=supersedes, is_dry_run=True
        )
        return await estimate_reuse(client, ancestry, plan, request)

    async def submit_plan(
        self,
        client: OperatorClient,
        *,
        supersedes: bool | str,
        max_discarded_job_count: int | None,
        run_commit: Callable[[Coroutine[Any, Any, int]], Awaitable[int]],
    ) -> SubmittedCampaign:
        """`run_commit` awaits the step that pauses the open campaign, and resumes it if cancelled."""
        name = self._config.name
        await client.confirm_ledger()
        for campaign in await client.list_campaigns():
            if campaign.name == name:
                if campaign.state in ("cancelled", "superseded"):  # The ledger would refuse after the pause.
                    raise InputError(f"name: campaign {name!r} is {campaign.state}; use another name")
                await self._check_same_campaign(client)
                return SubmittedCampaign(name, campaign.total_job_count, 0)
        _, plan, request, contents = await self._prepare_request(
            client, supersedes=supersedes, is_dry_run=False
        )
        await client.upload_plan(request.spec.plan, contents)
        discarded_job_count = await run_commit(
            commit_submission(client, request, max_discarded_job_count, self._report_message)
        )
        await self._compare_fence_timeouts(client)
        return SubmittedCampaign(name, sum(plan.graph.job_counts), discarded_job_count)

    async def _prepare_request(
        self, client: OperatorClient, *, supersedes: bool | str, is_dry_run: bool
    ) -> tuple[Ancestry, Plan, SubmitRequest, bytes]:
        config = self._config
        pipeline = await asyncio.to_thread(
            pin_pipeline, self._pipeline, self._path.parent, client.get_record_key()
        )
        ancestry = await read_ancestry(client, config, supersedes=supersedes)
        earlier_pipelines = list_known_pipelines(*(source.records for source in ancestry.sources))
        pipeline = adopt_digest_forms(pipeline, earlier_pipelines, client.get_record_key())
        plan = replace(await asyncio.to_thread(build_plan, config, ancestry.base_shards), pipeline=pipeline)
        ancestry = await add_source_software(client, ancestry, pipeline, is_dry_run=is_dry_run)
        request, contents = await client.build_submission(config, plan, ancestry)
        if reuse := request.spec.reuse:
            for warning in dict.fromkeys(find_reuse_warnings(ancestry, reuse, pipeline)):
                self._report_message(f"warning: {warning}")
        return ancestry, plan, request, contents

    async def _compare_fence_timeouts(self, client: OperatorClient) -> None:
        """The campaign exists by now, so a failure must not fail the command."""
        with contextlib.suppress(RpcError):
            listings = [item for item in await client.list_campaigns() if item.state not in CLOSED_STATES]
            if len({item.fence_after_s for item in listings}) > 1:
                largest = max(listings, key=lambda item: item.total_job_count)
                self._report_message(
                    "warning: the open campaigns differ in policy.fence_after_s; all use that of the "
                    f"largest, {largest.name}, which is {largest.fence_after_s:g}"
                )

    async def _check_same_campaign(self, client: OperatorClient) -> None:
        """The ledger compares plans by digest, which differs if an earlier release planned the same file."""
        config, campaign_path = self._config, self._path
        sections = await list_changed_sections(client, config)
        outline = await client.get_outline(config.name)
        submitted = outline.pipelines[0]
        if not is_same_pipeline(self._pipeline, campaign_path.parent, submitted, client.get_record_key()):
            sections.append("pipeline")
        if sections:
            raise InputError(
                f"name: {config.name!r} exists with another plan or policy: {campaign_path} differs from "
                f"campaign {config.name} in [{'], ['.join(sections)}], which cannot change; use another name"
            )
        if outline.pipeline.version != submitted.version:
            self._report_message(
                f"warning: campaign {config.name} was already submitted, and keeps its updated pipeline "
                f"version {outline.pipeline.version}; `skyledger pipeline update` changes that"
            )
