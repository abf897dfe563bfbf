"""Fetches files from other sites onto this store's disk, each at most once at a time."""

import asyncio
from collections.abc import Mapping
from dataclasses import dataclass, field
from functools import partial

from skyledger.config.cluster import ClusterConfig
from skyledger.handoff.link import InboundLink
from skyledger.handoff.queue import Download
from skyledger.net.caps import Direction, create_budgets
from skyledger.net.rpc import Network
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import FetchOptions, Purpose
from skyledger.protocol.store import FileState
from skyledger.store.concurrency import start_call
from skyledger.store.inventory import Inventory
from skyledger.store.placement import Placement
from skyledger.store.receiver import FileReceiver

EAGER_CONNECTION_COUNT = 3  # For each other site.


@dataclass(slots=True)
class _Transfer:
    result: asyncio.Future[bool]
    sources: Mapping[str, list[str]]
    priorities: dict[Purpose, float] = field(default_factory=dict)
    attempt: tuple[InboundLink, Download] | None = None


class Fetcher:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        cluster: ClusterConfig,
        network: Network,
        inventory: Inventory,
        receiver: FileReceiver,
    ) -> None:
        self._tasks = tasks
        self._cluster = cluster
        self._inventory = inventory
        self._receiver = receiver
        self._transfers: dict[FileRef, _Transfer] = {}
        sites = [site for site in cluster.sites if site != network.identity.site]
        budgets = create_budgets(network, cluster, Direction.RECEIVE)
        self.links = {
            site: InboundLink(
                tasks,
                network,
                receiver,
                budgets[site],
                next((other for other in sites if other != site), None),
            )
            for site in sites
        }

    def start_links(self, name: str) -> None:
        home = Placement(self._cluster, self._cluster.nodes[name].site).get_home(name)
        for site, link in self.links.items():
            self._tasks.create_task(link.run())
            ranking = Placement(self._cluster, site).rank_stores(home)
            link.open_connections(ranking[:EAGER_CONNECTION_COUNT])

    async def fetch_file(
        self, file: FileRef, options: FetchOptions, sources: Mapping[str, list[str]]
    ) -> bool:
        """Try the stores in `sources`, site by site. Return whether this store now holds `file`."""
        while True:
            transfer = self._transfers.get(file)
            if transfer is None:
                result = start_call(self._tasks, partial(self._run_transfer, file))
                transfer = self._transfers[file] = _Transfer(result, sources)
            previous = transfer.priorities.get(options.purpose)
            if previous is None or options.priority > previous:
                transfer.priorities[options.purpose] = options.priority
                if transfer.attempt:
                    link, download = transfer.attempt
                    link.update_priorities(download)
            is_held = await asyncio.shield(transfer.result)
            if is_held or transfer.sources == sources:
                return is_held

    async def _run_transfer(self, file: FileRef) -> bool:
        transfer = self._transfers[file]
        try:
            with self._inventory.track_copies([file]):
                for site in sorted(transfer.sources, key=lambda site: self.links[site].is_down):
                    missing_chunks = await self._receiver.find_missing_chunks(file)
                    if transfer.sources[site] and self._inventory.get_state(file) == FileState.IN_FLIGHT:
                        download = Download(
                            file, list(transfer.sources[site]), transfer.priorities, missing_chunks
                        )
                        transfer.attempt = self.links[site], download
                        if await self.links[site].fetch_file(download):
                            return True
        finally:
            del self._transfers[file]
        return self._inventory.get_state(file) == FileState.HELD

    def cancel_refused(self) -> None:
        for file, transfer in self._transfers.items():
            if transfer.attempt and self._inventory.retention.is_refused(file):
                link, download = transfer.attempt
                link.finish_download(download, is_held=False)
