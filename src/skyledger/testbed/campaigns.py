"""Submits and publishes one of a scenario's `[[campaigns]]`, beside its own campaign."""

import asyncio
import logging
from dataclasses import replace

from skyledger.config.scenario import FurtherCampaign
from skyledger.net.rpc import RpcError
from skyledger.pipeline.versions import pin_pipeline
from skyledger.plan.builder import build_plan
from skyledger.release.waiting import RetryPolicy
from skyledger.system.clock import get_time
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.monitor import StatusMonitor
from skyledger.testbed.publication import Publisher
from skyledger.testbed.report import CampaignReport

logger = logging.getLogger(__name__)


class CampaignRun:
    def __init__(self, testbed: Testbed, monitor: StatusMonitor, campaign: FurtherCampaign) -> None:
        self.name = campaign.config.name
        self.report = CampaignReport(submitted_at_s=campaign.at_s)
        self.publisher = Publisher(testbed, monitor, self.name)
        self._testbed = testbed
        self._monitor = monitor
        self._campaign = campaign

    async def run(self, run_started_at: float) -> None:
        await asyncio.sleep(run_started_at + self._campaign.at_s - get_time())
        started_at = get_time()
        self.report.submitted_at_s = started_at - run_started_at
        await self._submit_campaign()
        release = await self.publisher.publish_campaign()
        self.report.published, self.report.release = True, release.root_digest.hex()
        self.report.makespan_s = get_time() - started_at
        logger.info("published campaign %s after %.1f s", self.name, self.report.makespan_s)

    async def _submit_campaign(self) -> None:
        config, retries = self._campaign.config, RetryPolicy(logger.info)
        plan = await asyncio.to_thread(build_plan, config)
        plan = replace(plan, pipeline=pin_pipeline(plan.pipeline, self._campaign.directory))
        self.report.job_counts = plan.graph.stage_job_counts
        while True:
            site, *_ = await self._monitor.wait_until(self._monitor.list_live_sites)
            try:
                await self._testbed.operators[site].submit_campaign(config, plan)
            except RpcError as error:
                await retries.handle_failure(f"submission of {self.name}", error)
            else:
                logger.info("submitted campaign %s with %d jobs", self.name, sum(plan.graph.job_counts))
                return
