"""Publishes and exports through whichever site is live, as an operator would during faults."""

import asyncio
import logging
from functools import partial

from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.operator import FINAL_STATES, Status
from skyledger.protocol.records import Release
from skyledger.protocol.software import MIXTURE_REMEDY
from skyledger.release.export import export_release
from skyledger.release.layout import ReleaseSummary
from skyledger.release.publish import publish_release
from skyledger.release.waiting import RetryPolicy
from skyledger.system.errors import ReleaseRefusedError, SkyledgerError
from skyledger.testbed.cluster import Testbed, open_site_operator
from skyledger.testbed.monitor import StatusMonitor

logger = logging.getLogger(__name__)

_RUN_REMEDY = (
    "next step: if jobs write that file, list it in unchecked_inputs; otherwise repeat the run, and do not "
    "change the pipeline's software until it has ended"
)


class Publisher:
    """Retries without a limit of its own; the run's timeout bounds it."""

    def __init__(self, testbed: Testbed, monitor: StatusMonitor, campaign: str | None = None) -> None:
        """`campaign` defaults to the scenario's own, which `monitor` follows."""
        self._retries = RetryPolicy(logger.info)
        self._testbed = testbed
        self._monitor = monitor
        self._campaign = campaign or testbed.scenario.campaign.name
        self._is_main = self._campaign == testbed.scenario.campaign.name
        self._listing_sites: set[str] = set()  # They have listed the campaign as open.
        self._failure_counts = dict.fromkeys(testbed.scenario.sites, 0)

    @property
    def last_error(self) -> SkyledgerError | None:
        return self._retries.last_error

    async def publish_campaign(self) -> Release:
        """Return the committed release, or raise a permanent `ReleaseRefusedError`."""
        while True:
            site = await self.wait_for_final_state()
            try:
                return await self._publish_while_live(site)
            except (RpcError, ReleaseRefusedError) as error:
                await self._handle_failure("publication", site, error)

    async def export_campaign(self) -> ReleaseSummary:
        paths = self._testbed.paths
        while True:
            site = await self._monitor.wait_until(self._select_export_site)
            try:
                summary = await export_release(
                    self._testbed.operators[site],
                    paths.new_release if self._is_main else paths.other_releases / self._campaign,
                    self._campaign,
                    open_client=partial(
                        open_site_operator,
                        self._testbed.operators[site].cluster,
                        self._testbed.paths.cluster,
                        site,
                    ),
                )
                if self._is_main:
                    paths.install_new_release()
                return summary
            except RpcError as error:
                await self._handle_failure("export", site, error)

    async def wait_for_final_state(self) -> str:
        """Return a live site that reports that no more jobs will run."""
        return await self._monitor.wait_until(lambda: self._select_site(self._list_publication_sites()))

    def _list_publication_sites(self) -> list[str]:
        statuses = self._monitor.statuses
        return [site for site in self._monitor.list_live_sites() if self._is_final(statuses[site])]

    def _is_final(self, status: Status) -> bool:
        if self._is_main:
            return status.state in FINAL_STATES
        states = {item.name: item.state for item in status.open_campaigns}
        if self._campaign in states:
            self._listing_sites.add(status.observer)
        # An attempt whose reply was lost may have published it.
        return (
            states.get(self._campaign, "published") in FINAL_STATES and status.observer in self._listing_sites
        )

    def _select_export_site(self) -> str | None:
        statuses = self._monitor.statuses
        return self._select_site([site for site in self._monitor.list_live_sites() if statuses[site].release])

    def _select_site(self, sites: list[str]) -> str | None:
        return min(sites, key=self._failure_counts.__getitem__, default=None)

    async def _publish_while_live(self, site: str) -> Release:
        """Abandon the attempt, without waiting for its timeouts, once only other sites are live."""

        def is_superseded() -> bool:
            sites = self._list_publication_sites()
            return bool(sites) and site not in sites

        waivers = replace(self._testbed.waivers, allows_unobserved=True)  # All workers are on one machine.
        attempt = asyncio.create_task(
            publish_release(self._testbed.operators[site], self._campaign, waivers=waivers)
        )
        superseded = asyncio.create_task(self._monitor.wait_until(is_superseded))
        try:
            await asyncio.wait((attempt, superseded), return_when=asyncio.FIRST_COMPLETED)
            if attempt.done():
                return attempt.result()
            raise RpcError(ErrorCode.UNREACHABLE, f"{site} has no ledger quorum")
        finally:
            attempt.cancel()
            superseded.cancel()

    async def _handle_failure(self, operation: str, site: str, error: RpcError | ReleaseRefusedError) -> None:
        self._failure_counts[site] += 1
        if isinstance(error, ReleaseRefusedError):  # A run has no successor, and no option for a mixture.
            reasons = [_RUN_REMEDY if reason.endswith(MIXTURE_REMEDY) else reason for reason in error.reasons]
            error = ReleaseRefusedError(reasons, is_permanent=error.is_permanent)
        await self._retries.handle_failure(f"{operation}, which failed at {site}", error)
