"""Calls that fail to read a disk whose bytes are intact. They use none of the fault budget (R22)."""

import asyncio
import contextlib
import errno
import logging
from random import Random

from skyledger.config.cluster import Role
from skyledger.system.clock import get_time
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import ReadFault
from tests.simulation.faults import FaultInjector
from tests.simulation.hosts import Host

logger = logging.getLogger(__name__)

# The method, and its error. Without one, the result is incomplete.
FAILURES = (
    ("read", errno.EIO),
    ("read", errno.EIO),
    ("read", errno.EIO),
    ("read", errno.ESTALE),
    ("read", None),
    ("get_size", errno.EIO),
    ("open_file", errno.EIO),
    ("list_directory", errno.EIO),
)
REGISTRY_PREFIXES = ("", "", "registry", "ledger", "spool")
PERSISTENT_DURATIONS_S = (12.0, 25.0, 40.0)  # A node restarts after 10 s, and becomes a learner after 20 s.


class ReadFaults:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = Random(f"read-faults-{cluster.settings.seed}")

    async def inject_faults(self, window_s: float) -> None:
        random, injector = self._random, FaultInjector(self._cluster, self._random)
        faults = (self.fail_node_reads, self.fail_site_reads, self.fail_sector)
        await asyncio.gather(
            *(
                injector.inject_fault(fault, window_s)
                for fault in random.choices(faults, k=random.choice((0, 0, 0, 1, 1, 2)))
            )
        )

    async def fail_node_reads(self, host: Host, duration_s: float) -> None:
        await self._fail_reads([host], duration_s)

    async def fail_site_reads(self, host: Host, duration_s: float) -> None:
        await self._fail_reads(self._cluster.list_hosts(host.site, host.role), duration_s)

    async def fail_sector(self, host: Host, _duration_s: float) -> None:
        """It lasts long enough for a repair. It must end, because other faults may prevent one."""
        paths = [path for path in host.disk.list_files() if host.disk.read_file(path)]
        if paths := [path for path in paths if "/" in path]:
            path = self._random.choice(paths)
            logger.info("a sector of %s fails on %s", path, host.name)
            with host.disk.fail_sector(path, self._random.randrange(len(host.disk.read_file(path)))):
                await self._wait_during_fault([host], max(PERSISTENT_DURATIONS_S))

    async def _fail_reads(self, hosts: list[Host], duration_s: float) -> None:
        random = self._random
        (method, code), probability = random.choice(FAILURES), random.choice((1.0, 1.0, 1.0, 0.1))
        prefix = random.choice(REGISTRY_PREFIXES) if hosts[0].role == Role.REGISTRY else ""
        fault = ReadFault(method, code, prefix, is_active=lambda: random.random() < probability)
        duration_s = random.choice((duration_s, random.choice(PERSISTENT_DURATIONS_S)))
        logger.info("%s with probability %g for %.2f s", fault, probability, duration_s)
        with contextlib.ExitStack() as faults:
            for host in hosts:
                faults.enter_context(host.disk.fail_reads(fault))
            await self._wait_during_fault(hosts, duration_s)

    async def _wait_during_fault(self, hosts: list[Host], duration_s: float) -> None:
        """A restart makes the node read all that it has cached."""
        self._cluster.blocked_until = max(self._cluster.blocked_until, get_time() + duration_s)
        for host in hosts if self._random.random() < 0.5 else ():
            if host.process:
                host.kill()
                host.start()
        await asyncio.sleep(duration_s)
