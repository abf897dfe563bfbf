"""Runs a scenario from an empty directory to an exported release and its report."""

import asyncio
import contextlib
import logging
import time
from collections.abc import AsyncIterator, Callable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from skyledger.config.cluster import Role
from skyledger.config.scenario import Scenario
from skyledger.dashboard.server import run_dashboard
from skyledger.pipeline.versions import pin_pipeline
from skyledger.plan.builder import build_plan
from skyledger.protocol.operator import Status
from skyledger.protocol.software import derive_record_key
from skyledger.release.verify import verify_release
from skyledger.system.clock import get_time
from skyledger.system.concurrency import TaskStarter, gather_results, open_background_tasks
from skyledger.system.errors import InputError, ReleaseRefusedError, SkyledgerError
from skyledger.testbed.campaigns import CampaignRun
from skyledger.testbed.cluster import DEFAULT_OPTIONS, Testbed, TestbedOptions, open_testbed
from skyledger.testbed.faults import FaultInjector
from skyledger.testbed.monitor import StatusMonitor
from skyledger.testbed.output import OutputPaths, lock_output_directory
from skyledger.testbed.ports import LOOPBACK_HOST
from skyledger.testbed.publication import Publisher
from skyledger.testbed.report import UTILIZATION_PHASES, CampaignReport, Report

logger = logging.getLogger(__name__)

START_TIMEOUT_S = 180.0
CATCH_UP_TIMEOUT_S = 5.0
PROGRESS_INTERVAL_S = 0.5

# Receives the latest status and the seconds since the makespan clock started.
ProgressCallback = Callable[[Status, float], None]


async def run_scenario(
    scenario: Scenario,
    output_directory: Path,
    options: TestbedOptions = DEFAULT_OPTIONS,
    show_progress: ProgressCallback | None = None,
) -> Report:
    """Publish and export a release, or raise `SkyledgerError`. report.json is written in both cases."""
    run = None
    try:
        async with open_testbed(scenario, output_directory, options) as testbed:
            run = ScenarioRun(testbed, show_progress, options.serve_dashboards)
            await run.execute_phases()
    except SkyledgerError as error:
        if run is None:
            report_failed_start(output_directory, error)
        raise
    finally:
        if run is not None:
            run.write_report()
    return run.report


def report_failed_start(output_directory: Path, error: SkyledgerError) -> None:
    """Replace only an earlier run's report. A directory that is foreign or in use stays unchanged."""
    with (
        contextlib.suppress(InputError),
        lock_output_directory(output_directory, removes_results=False) as paths,
    ):
        Report(campaign="", slot_count=0, error=str(error)).write_json(paths.report)


def verify_output(report: Report, output_directory: Path) -> None:
    """Verify the exported release, add the result to report.json, and raise `SkyledgerError` if it fails."""
    paths = OutputPaths(output_directory)
    lines = []
    with _time_phase(report, "verify_s"):
        for name, item in (report.campaigns or {report.campaign: CampaignReport()}).items():
            directory = paths.release if name == report.campaign else paths.other_releases / name
            if problems := verify_release(directory).problems:
                lines += [f"{directory} failed verification:", *problems]
            item.verified = not problems
    report.verified = not lines
    if lines:
        report.error = "\n  ".join(lines)
    report.write_json(paths.report)
    if lines:
        raise SkyledgerError(report.error)


class ScenarioRun:
    """Drives the campaigns on a started testbed."""

    def __init__(
        self, testbed: Testbed, show_progress: ProgressCallback | None = None, serve_dashboards: bool = False
    ) -> None:
        self._testbed = testbed
        self._scenario = testbed.scenario
        self._show_progress = show_progress
        self._serve_dashboards = serve_dashboards
        self.report = Report(campaign=self._scenario.campaign.name, slot_count=self._scenario.slot_count)
        self.monitor = StatusMonitor(testbed.operators, testbed.paths.status_log)
        self._injector = FaultInjector(testbed, self.monitor)
        self._publisher = Publisher(testbed, self.monitor)
        self._started_at = 0.0
        self.monitor.campaign = self.report.campaign
        self._runs = [CampaignRun(testbed, self.monitor, item) for item in self._scenario.campaigns]
        self._own_report = CampaignReport()
        self.report.campaigns = {self.report.campaign: self._own_report} | {
            run.name: run.report for run in self._runs
        }

    async def execute_phases(self) -> None:
        try:
            async with open_background_tasks() as start_task:
                start_task(self._testbed.supervise_processes(self._get_progress))
                start_task(self._testbed.track_disk_usage())
                start_task(self.monitor.run())
                await self._wait_until_ready()
                if self._serve_dashboards:
                    self._start_dashboards(start_task)
                await self._run_campaign(start_task)
        except SkyledgerError as error:
            self.report.error = str(error)
            if isinstance(error, ReleaseRefusedError):
                self.report.refusal_reasons = error.reasons
            raise
        except asyncio.CancelledError:
            self.report.error = "interrupted"
            raise
        finally:
            await asyncio.gather(
                *(link.read_byte_counts() for link in self._testbed.links), return_exceptions=True
            )

    def write_report(self) -> None:
        """Call this after the testbed has stopped."""
        if latest := self.monitor.get_latest_status():
            self.report.record_statuses(latest, self.monitor.statuses)
        self.report.peak_unaccepted_job_count = self.monitor.peak_unaccepted_job_count
        self.report.record_rates(self._scenario)
        self.report.record_resources(self._testbed)
        self.report.faults = self._injector.records
        self.report.write_json(self._testbed.paths.report)

    def _get_progress(self) -> float | None:
        return self.monitor.progress if self.report.submitted_at else None

    async def _wait_until_ready(self) -> None:
        logger.info("starting %d nodes at %s", len(self._testbed.nodes), ", ".join(self._scenario.sites))
        try:
            async with asyncio.timeout(START_TIMEOUT_S):
                await self.monitor.wait_until(
                    lambda: all(map(self._is_site_ready, self._scenario.initial_sites))
                )
        except TimeoutError:
            sites = ", ".join(site for site in self._scenario.initial_sites if not self._is_site_ready(site))
            raise SkyledgerError(
                f"{sites}: not ready after {START_TIMEOUT_S:g} s; see {self._testbed.paths.logs}"
            ) from None

    def _start_dashboards(self, start_task: TaskStarter) -> None:
        for site, client in self._testbed.operators.items():
            start_task(
                run_dashboard(client, LOOPBACK_HOST, 0, partial(logger.info, "dashboard of %s: %s", site))
            )

    def _is_site_ready(self, site: str) -> bool:
        if site not in self.monitor.list_live_sites():
            return False
        status, config = self.monitor.statuses[site].sites[site], self._scenario.testbed
        return status.store_count == config.store_nodes and status.worker_count >= config.count_nodes(
            site, Role.WORKER
        )

    async def _run_campaign(self, start_task: TaskStarter) -> None:
        async with self._enforce_timeout():
            self._started_at, self.report.submitted_at = get_time(), time.time()
            try:
                await self._submit_campaign()
                start_task(self._injector.run())
                progress_task = start_task(self._track_progress())
                runs = (run.run(self._started_at) for run in self._runs)
                await gather_results([self._publish_release(), *runs])
            finally:
                self.report.makespan_s = get_time() - self._started_at
            progress_task.cancel()
            self._injector.cancel_triggers()
            for stage, start in self.monitor.stage_starts.items():
                self.report.phases[f"{stage}_started_at_s"] = start.time - self._started_at
            logger.info("published release %s after %.1f s", self.report.release, self.report.makespan_s)
            with _time_phase(self.report, "export_s"):
                self.report.row_accounts = (await self._publisher.export_campaign()).row_accounts or {}
                if self._runs:
                    self._testbed.paths.create_releases_directory()
                for run in self._runs:
                    await run.publisher.export_campaign()
        await asyncio.gather(self._wait_for_final_counters(), self._testbed.sample_disk_usage())

    @contextlib.asynccontextmanager
    async def _enforce_timeout(self) -> AsyncIterator[None]:
        timeout_s = self._scenario.testbed.timeout_s
        try:
            async with asyncio.timeout(timeout_s):
                yield
        except TimeoutError:
            message = f"the run exceeded testbed.timeout_s = {timeout_s:g}"
            error = self._publisher.last_error
            if isinstance(error, ReleaseRefusedError) and not self.report.published:
                raise ReleaseRefusedError([*error.reasons, message], is_permanent=False) from None
            cause = (
                f"the last attempt failed: {error}"
                if error
                else f"{self.monitor.progress:.1%} of the jobs are done"
            )
            status = self.monitor.get_latest_status()
            lines = [
                f"{message}; {cause}; see {self._testbed.paths.logs}",
                *(status.problems if status else ()),
            ]
            raise SkyledgerError("\n  ".join(lines)) from None

    async def _submit_campaign(self) -> None:
        campaign = self._scenario.campaign
        with _time_phase(self.report, "plan_s"):
            plan = await asyncio.to_thread(build_plan, campaign)
            record_key = derive_record_key(self._testbed.cluster_id)
            plan = replace(plan, pipeline=pin_pipeline(plan.pipeline, self._scenario.directory, record_key))
        self.report.image_job_count = plan.graph.image_job_count
        self.report.patch_job_count = plan.graph.patch_job_count
        self.report.job_counts = self._own_report.job_counts = plan.graph.stage_job_counts
        with _time_phase(self.report, "submit_s"):
            await self._testbed.operators[self._scenario.voting_sites[0]].submit_campaign(campaign, plan)
        *counts, last_count = (f"{count} {stage} jobs" for stage, count in self.report.job_counts.items())
        logger.info("submitted %s and %s", ", ".join(counts), last_count)

    async def _publish_release(self) -> None:
        site = await self._publisher.wait_for_final_state()
        self._report_progress()
        if self.monitor.statuses[site].state != "blocked":
            self.report.phases["all_accepted_at_s"] = get_time() - self._started_at
            await self._injector.fire_publication_faults()
        with _time_phase(self.report, "publish_s"):
            release = await self._publisher.publish_campaign()
        self.report.published, self.report.release = True, release.root_digest.hex()
        self._own_report.published, self._own_report.release = True, self.report.release
        self._own_report.makespan_s = get_time() - self._started_at

    async def _track_progress(self) -> None:
        await self.monitor.wait_until(lambda: self.monitor.progress > 0)
        self.report.phases["first_job_done_at_s"] = get_time() - self._started_at
        while True:
            for key, progress in UTILIZATION_PHASES.items():
                if self.monitor.progress >= progress:
                    self.report.phases.setdefault(key, get_time() - self._started_at)
            self._report_progress()
            await asyncio.sleep(PROGRESS_INTERVAL_S)

    def _report_progress(self) -> None:
        if self._show_progress and (status := self.monitor.get_latest_status()):
            self._show_progress(status, get_time() - self._started_at)

    async def _wait_for_final_counters(self) -> None:
        """Let each connected site read the whole ledger: only then has it counted its refused results."""
        disconnected_sites, statuses = self._injector.list_disconnected_sites(), self.monitor.statuses
        sites = [site for site in self._scenario.sites if site not in disconnected_sites]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CATCH_UP_TIMEOUT_S):
                await self.monitor.wait_until(
                    lambda: all(site in statuses and statuses[site].release for site in sites)
                )


@contextlib.contextmanager
def _time_phase(report: Report, key: str) -> Iterator[None]:
    started_at = time.monotonic()
    yield
    report.phases[key] = time.monotonic() - started_at
