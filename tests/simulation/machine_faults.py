"""Faults of workers' machines that make good jobs fail, and the operator whom R20 may then need."""

import asyncio
import contextlib
import errno
import logging
import os
from collections.abc import Callable, Iterator
from random import Random

from skyledger.client.jobs import JobsClient, merge_job_sets
from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.protocol.operator import Status
from skyledger.protocol.problems import ProblemKind
from skyledger.registry.failures import ExhaustedState
from skyledger.registry.scheduling.machines import ABSENCE_TIMEOUT_S
from skyledger.system.clock import get_time
from skyledger.system.errors import InfrastructureError, SkyledgerError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.hosts import Host
from tests.simulation.links import get_virtual_time
from tests.simulation.loop import get_current_process
from tests.simulation.pipeline import PERMANENT_FAILURE, JobKey, sum_key_numbers

logger = logging.getLogger(__name__)

OPERATOR_INTERVAL_S = 10.0
PARTIAL_FAULT_SCALE = 5  # Such a fault must outlast a job's attempts and confirmations.
PREEMPTION_GRACE_S = 0.2
TRACKING_INTERVAL_S = 0.25
MAX_REPORT_DELAY_S = 3.0
MACHINE_PROBLEM_KINDS = (ProblemKind.FAILED_JOBS, ProblemKind.UNRUNNABLE_JOBS)
MISSING_FILE_ERROR = OSError(errno.ENOENT, os.strerror(errno.ENOENT), "/raw/image.fits")


@contextlib.contextmanager
def fail_jobs(
    cluster: SimulatedCluster, is_affected: Callable[[str, JobKey], bool], error: Exception | None = None
) -> Iterator[None]:
    """Fail each attempt for whose worker name and job `is_affected` holds."""

    def check_machine(key: JobKey) -> None:
        if is_affected(get_current_process().name, key):
            raise (error or RuntimeError("no such mount")).with_traceback(None)

    cluster.pipeline.machine_checks.append(check_machine)
    try:
        yield
    finally:
        cluster.pipeline.machine_checks.remove(check_machine)


class MachineFaults:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = Random(f"machine-faults-{cluster.settings.seed}")
        self._start_times: dict[tuple[str, str], float] = {}  # Of the latest job, by campaign and worker.
        self._recovery_deadline = 0.0  # Retry delays double, so recovery takes at most as long as a fault.
        self._started_stages: set[tuple[str, str]] = set()  # Each is a site and a stage's name.
        self._no_success_times: dict[str, float] = {}  # By site: when it last lacked a success of a stage.
        cluster.pipeline.crash_hooks.append(self._record_start)

    def draw_faults(self) -> list[Callable]:
        faults = (self.remove_mount, self.remove_partial_mount, self.remove_site_mount, self.fill_tmpdir)
        return self._random.choices(
            (*faults, self.preempt_workers), (3, 2, 2, 2, 1), k=self._random.randint(0, 5)
        )

    def may_be_blocked(self, status: Status) -> bool:
        """R20 allows that only during a fault of machines, or while a site has no success of a stage."""
        problems = [problem for problem in status.problem_details if problem.is_blocking]
        if get_time() < self._recovery_deadline:
            return all(problem.kind in MACHINE_PROBLEM_KINDS for problem in problems)
        lacks_success = any(map(self._lacks_success, self._no_success_times))
        return lacks_success and all(ExhaustedState.NO_SUCCESS in problem.cause for problem in problems)

    async def remove_mount(self, host: Host, duration_s: float) -> None:
        errors = MISSING_FILE_ERROR, RuntimeError("no such mount")
        await self._fail_all_jobs(host, duration_s, self._random.choice(errors))

    async def remove_site_mount(self, host: Host, duration_s: float) -> None:
        """Every machine of the site lacks a third of the raw files."""
        end_time = get_time() + 2 * PARTIAL_FAULT_SCALE * duration_s  # The delay between retries doubles.
        self._cluster.blocked_until = max(self._cluster.blocked_until, end_time)
        await self._fail_jobs(
            lambda worker, key: worker.startswith(host.site) and sum_key_numbers(key) % 3 == 1,
            PARTIAL_FAULT_SCALE * duration_s,
            MISSING_FILE_ERROR,
        )

    async def fill_tmpdir(self, host: Host, duration_s: float) -> None:
        errors = InfrastructureError("TMPDIR is full"), OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        await self._fail_all_jobs(host, duration_s, self._random.choice(errors))

    async def remove_partial_mount(self, host: Host, duration_s: float) -> None:
        """A site's only machine cannot tell this from bad jobs, so it applies only beside a second one."""
        cluster = self._cluster

        def is_affected(worker: str, key: JobKey) -> bool:
            if worker != f"{host.site}-worker-0" or sum_key_numbers(key) % 3:
                return False
            started_at = self._start_times.get((cluster.campaign.spec.name, f"{host.site}-worker-1"))
            is_recent = started_at is not None and get_time() - started_at < ABSENCE_TIMEOUT_S / 2
            return is_recent and cluster.monitor.registry.count_done_jobs(cluster.campaign, host.site) > 0

        await self._fail_jobs(is_affected, PARTIAL_FAULT_SCALE * duration_s)

    async def preempt_workers(self, host: Host, duration_s: float) -> None:
        deadline = get_time() + duration_s
        while get_time() < deadline:
            worker = self._random.choice(self._cluster.list_hosts(host.site, Role.WORKER))
            if worker.process:
                worker.drain.set()
                await asyncio.sleep(PREEMPTION_GRACE_S)
                worker.kill()
                worker.start()
            await asyncio.sleep(self._random.uniform(0.2, 2))

    async def track_missing_successes(self) -> None:
        while True:
            await asyncio.sleep(TRACKING_INTERVAL_S)
            if self._cluster.monitor.ledger.facts:
                self._no_success_times |= dict.fromkeys(self._find_sites_without_success(), get_time())

    async def run_operator(self) -> None:
        """Resolve only the jobs for which no evidence can exist, and only after they have waited."""
        previous: set[tuple[str, str]] = set()
        while True:
            await asyncio.sleep(OPERATOR_INTERVAL_S)
            with contextlib.suppress(RpcError, SkyledgerError):
                previous = await self._resolve_jobs(previous)

    async def _resolve_jobs(self, previous: set[tuple[str, str]]) -> set[tuple[str, str]]:
        cluster, waiting = self._cluster, set()
        operator = cluster.operators[self._random.choice(cluster.surviving_sites)]
        client = await JobsClient.connect(operator, None)
        for site, group in await client.list_failures():
            if ExhaustedState.NO_SUCCESS not in group.wait_reasons or not self._lacks_success(site):
                continue
            waiting.add((site, group.cause))
            if (site, group.cause) in previous:
                logger.info("the operator resolves %s at %s", group.cause, site)
                cluster.monitor.event_counts["operator for NO_SUCCESS"] += 1
                if PERMANENT_FAILURE in group.cause:
                    await client.exclude_jobs(merge_job_sets(group.exhausted), "unusable")
                else:
                    await client.retry_jobs(merge_job_sets(group.exhausted))
        return waiting

    async def _fail_all_jobs(self, host: Host, duration_s: float, error: Exception) -> None:
        prefix = self._random.choice((host.site, host.site, f"{host.site}-worker-0", f"{host.site}-worker-1"))
        await self._fail_jobs(lambda worker, _: worker.startswith(prefix), duration_s, error)

    async def _fail_jobs(
        self, is_affected: Callable[[str, JobKey], bool], duration_s: float, error: Exception | None = None
    ) -> None:
        self._recovery_deadline = (
            max(self._recovery_deadline, get_time() + MAX_REPORT_DELAY_S) + 2 * duration_s
        )
        with fail_jobs(self._cluster, is_affected, error):
            await asyncio.sleep(duration_s)

    def _lacks_success(self, site: str) -> bool:
        return (
            site in self._no_success_times and get_time() - self._no_success_times[site] < MAX_REPORT_DELAY_S
        )

    def _find_sites_without_success(self) -> list[str]:
        """Return the sites that have started jobs of a stage, and no successful one that they can rerun."""
        cluster, campaign = self._cluster, self._cluster.campaign
        graph, unfinished, succeeded = campaign.spec.graph, set(), set()
        for block, record in campaign.records.items():
            outcomes = cluster.monitor.registry.outcomes[campaign.spec.name, block, record.epoch]
            success_count, stage = sum(map(any, outcomes.values())), graph.get_stage_name(block)
            if len(outcomes) < graph.job_counts[block]:
                unfinished.add((record.owner, stage))
            has_inputs = not graph.inputs[block] or campaign.spec.policy.keep_intermediates
            if (has_inputs and 2 * success_count >= len(outcomes)) if record.seal else success_count:
                succeeded.add((record.owner, stage))
        return sorted(site for site, _ in (unfinished & self._started_stages) - succeeded)

    def _record_start(self, key: JobKey) -> None:
        stage = key[0] if isinstance(key[0], str) else self._cluster.plan.graph.stages[len(key) == 1].name
        self._started_stages.add((get_current_process().name.partition("-")[0], stage))
        self._start_times[self._cluster.campaign.spec.name, get_current_process().name] = get_virtual_time()
