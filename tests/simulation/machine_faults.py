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
from skyledger.registry.failures import ExhaustedState
from skyledger.registry.scheduling.machines import ABSENCE_TIMEOUT_S
from skyledger.system.clock import get_time
from skyledger.system.errors import InfrastructureError, SkyledgerError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.hosts import Host
from tests.simulation.loop import get_current_process
from tests.simulation.pipeline import PERMANENT_FAILURE, JobKey

logger = logging.getLogger(__name__)

OPERATOR_INTERVAL_S = 10.0
PARTIAL_FAULT_SCALE = 5  # Such a fault must outlast a job's attempts and confirmations.
PREEMPTION_GRACE_S = 0.2


@contextlib.contextmanager
def fail_jobs(
    cluster: SimulatedCluster, is_affected: Callable[[str, JobKey], bool], error: Exception | None = None
) -> Iterator[None]:
    """Fail each attempt for whose worker name and job `is_affected` holds."""

    def check_machine(key: JobKey) -> None:
        if is_affected(get_current_process().name, key):
            raise (error or FileNotFoundError("no such mount")).with_traceback(None)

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
        cluster.pipeline.crash_hooks.append(self._record_start)

    def draw_faults(self) -> list[Callable]:
        faults = (self.remove_mount, self.remove_partial_mount, self.fill_tmpdir, self.preempt_workers)
        return self._random.choices(faults, (3, 2, 2, 1), k=self._random.randint(0, 5))

    async def remove_mount(self, host: Host, duration_s: float) -> None:
        await self._fail_all_jobs(host, duration_s, FileNotFoundError("no such mount"))

    async def fill_tmpdir(self, host: Host, duration_s: float) -> None:
        errors = InfrastructureError("TMPDIR is full"), OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        await self._fail_all_jobs(host, duration_s, self._random.choice(errors))

    async def remove_partial_mount(self, host: Host, duration_s: float) -> None:
        """A site's only machine cannot tell this from bad jobs, so it applies only beside a second one."""
        cluster = self._cluster

        def is_affected(worker: str, key: JobKey) -> bool:
            if worker != f"{host.site}-worker-0" or sum(key) % 3:
                return False
            started_at = self._start_times.get((cluster.campaign.spec.name, f"{host.site}-worker-1"))
            is_recent = started_at is not None and get_time() - started_at < ABSENCE_TIMEOUT_S / 2
            return is_recent and cluster.monitor.registry.count_done_jobs(cluster.campaign, host.site) > 0

        with fail_jobs(cluster, is_affected):
            await asyncio.sleep(PARTIAL_FAULT_SCALE * duration_s)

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
            reasons = {ExhaustedState.NO_SUCCESS, ExhaustedState.INFRASTRUCTURE} & set(group.wait_reasons)
            if reasons:
                waiting.add((site, group.cause))
            if reasons and (site, group.cause) in previous:
                logger.info("the operator resolves %s at %s: %s", group.cause, site, group.wait_reasons)
                cluster.monitor.event_counts[f"operator for {ExhaustedState(min(reasons)).name}"] += 1
                if PERMANENT_FAILURE in group.cause:
                    await client.exclude_jobs(merge_job_sets(group.exhausted), "unusable")
                else:
                    await client.retry_jobs(merge_job_sets(group.exhausted))
        return waiting

    async def _fail_all_jobs(self, host: Host, duration_s: float, error: Exception) -> None:
        prefix = self._random.choice((host.site, host.site, f"{host.site}-worker-0", f"{host.site}-worker-1"))
        with fail_jobs(self._cluster, lambda worker, _: worker.startswith(prefix), error):
            await asyncio.sleep(duration_s)

    def _record_start(self, _key: JobKey) -> None:
        self._start_times[self._cluster.campaign.spec.name, get_current_process().name] = get_time()
