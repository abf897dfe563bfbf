"""A run in which another campaign precedes the scenario's, and is cancelled while faults are in effect."""

import asyncio
import contextlib
import random
from pathlib import Path

from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.config.scenario import Action
from skyledger.store.cleanup import SWEEP_INTERVAL_S
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.runner import ScenarioRun
from tests.history.command import CommandRunner
from tests.history.inventory import count_block_files, record_inventory
from tests.history.workload import SUPERSEDE_AFTER_S, SUPERSEDED_CAMPAIGN, write_campaign

CANCELLED_CAMPAIGN = "cancelled"
DELETION_TIMEOUT_S = 30.0
DELETION_POLL_INTERVAL_S = 0.5


class SuccessionRun(ScenarioRun):
    """Both campaigns have the same blocks, epochs and jobs, so only the name separates their results."""

    def __init__(self, testbed: Testbed, history_directory: Path, cancel_after_s: float) -> None:
        super().__init__(testbed)
        self._history_directory = history_directory
        self._cancel_after_s = cancel_after_s
        campaign, directory = testbed.scenario.campaign, testbed.scenario.directory
        self._first_path = write_campaign(replace(campaign, name=CANCELLED_CAMPAIGN), directory)
        self._second_path = write_campaign(campaign, directory)

    async def _submit_campaign(self) -> None:
        await self._submit_file(self._first_path)

    async def _publish_release(self) -> None:
        await asyncio.gather(
            self._draw_runner().run_action("cancel"),  # It must be refused.
            asyncio.sleep(self._cancel_after_s),
        )
        while await self._draw_runner().run_action("cancel", f"--campaign={CANCELLED_CAMPAIGN}"):
            pass
        await self._submit_file(self._second_path)
        await super()._publish_release()

    async def _wait_for_final_counters(self) -> None:
        """Also record the stores' files. Faults still end on schedule here, except a site's destruction."""
        await super()._wait_for_final_counters()
        destroyed = {fault.site for fault in self._scenario.faults if fault.action == Action.DESTROY_SITE}
        directories = [
            self._testbed.paths.data / node.name
            for node in self._testbed.nodes
            if node.role == Role.STORE and node.site not in destroyed
        ]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(DELETION_TIMEOUT_S):
                while any(count_block_files(directory)[CANCELLED_CAMPAIGN] for directory in directories):
                    await asyncio.sleep(DELETION_POLL_INTERVAL_S)
        for directory in directories:
            record_inventory(self._history_directory, directory)

    async def _submit_file(self, path: Path) -> None:
        """The run's timeout bounds the retries."""
        while await self._draw_runner().run_command("submit", path):
            pass

    def _draw_runner(self) -> CommandRunner:
        site = random.choice(self.monitor.list_live_sites() or self._scenario.sites)
        return CommandRunner(self._history_directory, self._testbed.paths.cluster_file, site)


class ReuseRun(SuccessionRun):
    """The cancelled campaign supersedes a third, which both reuse. It is pruned before the export."""

    async def _submit_campaign(self) -> None:
        campaign = self._scenario.campaign
        policy = replace(campaign.policy, keep_intermediates=True)
        source = replace(campaign, name=SUPERSEDED_CAMPAIGN, reuse_from=None, rerun=(), policy=policy)
        await self._submit_file(write_campaign(source, self._scenario.directory))

    async def _publish_release(self) -> None:
        await asyncio.sleep(SUPERSEDE_AFTER_S)
        options = ("--supersede", f"--discard-done={2**40}")
        while await self._draw_runner().run_command("submit", self._first_path, *options):
            pass
        await self._draw_runner().run_action("campaign", "prune", SUPERSEDED_CAMPAIGN)  # It must be refused.
        await self._draw_runner().run_command("submit", self._second_path)  # So must a second descendant.
        await super()._publish_release()
        await self._record_source_blocks()
        while await self._draw_runner().run_action("campaign", "prune", SUPERSEDED_CAMPAIGN):
            pass
        await asyncio.sleep(2 * SWEEP_INTERVAL_S)

    async def _record_source_blocks(self) -> None:
        """`audit` reads the ledger's records, which are final at a site that has the release."""
        while True:
            runner = self._draw_runner()
            is_final = self.monitor.statuses[runner.site].release is not None
            if not await runner.run_command("audit", f"--campaign={SUPERSEDED_CAMPAIGN}") and is_final:
                return
