"""Random rebuilds, additions and retirements of sites, which race with a seed's other faults (R25)."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from random import Random

from skyledger.client.sites import SiteChanger
from skyledger.protocol.control import FenceSite
from skyledger.system.clock import get_time
from skyledger.system.errors import SkyledgerError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.site_changes import set_incarnation, start_incarnation, wait_until_in_service

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 1.0
ADDITION_RATE, SECOND_LOSS_RATE = 0.4, 0.5


class RandomLifeCycle:
    def __init__(self, cluster: SimulatedCluster) -> None:
        self._cluster = cluster
        self._random = Random(f"life-cycle-{cluster.settings.seed}")
        self._absent_site: str | None = None
        self._has_rebuilt = False

    def withhold_site(self) -> None:
        """Call before the first submission. In some seeds, the last site is added during the campaign."""
        cluster, site = self._cluster, self._cluster.settings.sites[-1]
        if site not in cluster.config.voting_sites and self._random.random() < ADDITION_RATE:
            cluster.destroy_site(site)
            set_incarnation(cluster.config, site, 1)
            self._absent_site = site

    async def add_site(self, window_s: float) -> None:
        if site := self._absent_site:
            await asyncio.sleep(self._random.uniform(0, window_s))
            await self._change_site(site, SiteChanger.add_site)
            self._start_site(site)

    async def replace_site(self, window_s: float) -> None:
        """Destroy a site, and later rebuild or retire it."""
        cluster, site = self._cluster, self._random.choice(self._cluster.surviving_sites)
        await asyncio.sleep(self._random.uniform(0, window_s))
        logger.info("destroying %s", site)
        cluster.destroy_site(site)
        await asyncio.sleep(self._random.uniform(0, window_s))
        if site not in cluster.config.voting_sites and self._random.random() < 0.5:
            await self._change_site(site, SiteChanger.retire_site)
        else:
            await self._change_site(site, SiteChanger.rebuild_site)
            self._start_site(site)
            self._has_rebuilt = True

    async def destroy_second_site(self) -> None:
        """Once a rebuilt site is in service and the copies are restored, another site may be lost."""
        cluster = self._cluster
        if self._has_rebuilt and self._random.random() < SECOND_LOSS_RATE:
            for site in cluster.surviving_sites:
                await wait_until_in_service(cluster, site)
            await cluster.finish_campaign()
            cluster.monitor.event_counts["second lost site"] += 1
            cluster.destroy_site(self._random.choice(cluster.surviving_sites))

    def _start_site(self, site: str) -> None:
        cluster = self._cluster
        for host in cluster.list_hosts(site):  # Another fault may have written to a disk since.
            host.wipe_disk()
        start_incarnation(cluster, site, cluster.monitor.control.modes.get_record(site).incarnation)

    async def _change_site(self, site: str, change: Callable[[SiteChanger], Awaitable[object]]) -> None:
        """Repeat the command, and fence `site` if the refusal asks for that."""
        cluster = self._cluster
        deadline = get_time() + cluster.settings.liveness_timeout_s
        while True:
            client = cluster.operators[self._random.choice(cluster.surviving_sites)]
            try:
                await change(SiteChanger(client, site))
                logger.info("%s of %s succeeded", change.__name__, site)
                cluster.monitor.event_counts[change.__name__] += 1
                return
            except SkyledgerError as error:
                logger.info("%s of %s failed: %s", change.__name__, site, error)
                if get_time() > deadline:
                    raise ViolationError("liveness", f"{change.__name__} still fails: {error}") from error
                if "site fence" in str(error):
                    with contextlib.suppress(SkyledgerError):
                        await client.commit_action(None, FenceSite(site))
            await asyncio.sleep(RETRY_INTERVAL_S)
