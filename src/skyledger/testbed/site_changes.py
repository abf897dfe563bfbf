"""Adds, rebuilds and retires a site of the testbed, as an operator would during other faults."""

import asyncio
import itertools
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from skyledger.client.operator import OperatorClient
from skyledger.client.sites import SiteChanger, SiteChangeResult, wait_until_drained
from skyledger.deploy.site_incarnation import write_site_incarnation
from skyledger.protocol.control import DrainSite, FenceSite
from skyledger.system.errors import SkyledgerError
from skyledger.testbed.cluster import Testbed

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 1.0
CONFIRM_TIMEOUT_S = 5.0


async def add_site(testbed: Testbed, site: str) -> None:
    await _repeat_until_done(testbed, site, lambda client: SiteChanger(client, site).add_site())


async def rebuild_site(testbed: Testbed, site: str) -> None:
    """Call while the site is down, with empty disks."""

    async def fence_and_rebuild(client: OperatorClient) -> SiteChangeResult:
        changer = SiteChanger(client, site)
        modes = await changer.read_modes()
        if site not in modes.all_fenced:
            await client.commit_action(None, FenceSite(site))
        return await changer.rebuild_site()

    incarnation = (await _repeat_until_done(testbed, site, fence_and_rebuild)).incarnation
    write_site_incarnation(testbed.paths.cluster_file, site, incarnation)
    testbed.cluster.sites[site] = replace(testbed.cluster.sites[site], incarnation=incarnation)
    if testbed.scenario.testbed.storage.get(site) == "shared":
        testbed.paths.get_shared_storage(site).mkdir(exist_ok=True)
    testbed.operators[site].network.validator.update_hello(cluster_id=None)  # It joins the new registry.


async def drain_site(testbed: Testbed, site: str) -> None:
    client = testbed.operators[site]
    while True:
        try:
            await client.commit_action(None, DrainSite(site))
            await wait_until_drained(client, logger.debug)
            return
        except SkyledgerError as error:
            logger.debug("repeating the drain of %s: %s", site, error)
            await asyncio.sleep(RETRY_DELAY_S)


async def retire_site(testbed: Testbed, site: str) -> None:
    """Call once the site is drained."""
    await _repeat_until_done(testbed, site, lambda client: SiteChanger(client, site).retire_site())
    # A release has the audit log of its publisher's copy of the ledger, which may lag. A site may be down.
    confirmations = (
        asyncio.wait_for(client.confirm_ledger(), CONFIRM_TIMEOUT_S)
        for name, client in testbed.operators.items()
        if name != site
    )
    await asyncio.gather(*confirmations, return_exceptions=True)


async def _repeat_until_done(
    testbed: Testbed, site: str, commit_change: Callable[[OperatorClient], Awaitable[SiteChangeResult]]
) -> SiteChangeResult:
    """Try the voting sites' operators in turn. The run's timeout bounds this."""
    clients = itertools.cycle(
        testbed.operators[each] for each in testbed.cluster.voting_sites if each != site
    )
    reported_error = None
    while True:
        try:
            return await commit_change(next(clients))
        except SkyledgerError as error:
            if str(error) != reported_error:
                logger.info("waiting to change %s: %s", site, reported_error := str(error))
            await asyncio.sleep(RETRY_DELAY_S)
