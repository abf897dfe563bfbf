"""Finds the copies of files. Concurrent lookups share requests."""

import asyncio
from collections.abc import Sequence
from functools import partial
from itertools import compress

from skyledger.net.rpc import RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import CHECK_FILES, LOOK_UP_FILES, FileState
from skyledger.store.concurrency import Batcher
from skyledger.store.peers import StorePeers
from skyledger.store.search import SearchResult, search_site
from skyledger.system.concurrency import gather_results

MAX_LOSS_SEARCHES = 16  # Outlasts one failing fetch at each site.
IN_FLIGHT_DELAY_S = 0.5


class Locator:
    def __init__(self, tasks: asyncio.TaskGroup, peers: StorePeers) -> None:
        self._peers = peers
        self._placement = peers.placements[peers.site]
        self._checks: dict[str, Batcher[FileRef, bool]] = {
            store: Batcher(tasks, partial(self._check_store, store)) for store in self._placement.stores
        }
        self._searches: dict[tuple[str, str], Batcher[FileRef, SearchResult]] = {
            (site, method.name): Batcher(tasks, partial(search_site, peers, site, method=method))
            for site in peers.placements
            for method in (CHECK_FILES, LOOK_UP_FILES)
        }

    async def find_likely_holders(self, files: Sequence[FileRef], copy_count: int) -> list[list[str]]:
        """Ask each file's first `copy_count` local stores, and the next few if one of them lacks it."""
        site = self._peers.site
        count = 1 if self._peers.cluster.sites[site].storage else None  # All would give the same answer.
        candidates = [self._peers.list_likely_holders(file, site, count) for file in files]
        holders: list[list[str]] = [[] for _ in files]
        for selection in (slice(copy_count), slice(copy_count, None)):
            by_store: dict[str, list[int]] = {}
            for index, stores in enumerate(candidates):
                if len(holders[index]) < copy_count:
                    for store in stores[selection]:
                        by_store.setdefault(store, []).append(index)
            replies = await gather_results(
                self._checks[store].submit_items([files[index] for index in indexes])
                for store, indexes in by_store.items()
            )
            for (store, indexes), reply in zip(by_store.items(), replies, strict=True):
                for index in compress(indexes, reply):
                    holders[index].append(store)
        return [self._placement.drop_colocated(stores) for stores in holders]

    async def _check_store(self, store: str, files: list[FileRef]) -> list[bool]:
        if not self._peers.is_down(store):
            reply = await self._peers.call_store(store, CHECK_FILES, files)
            if not isinstance(reply, RpcError) and reply.is_admitted:
                return [state == FileState.HELD for state in reply.states]
        return [False] * len(files)

    async def search_sites(
        self, file: FileRef, sites: Sequence[str], method_name: str = CHECK_FILES.name
    ) -> dict[str, SearchResult]:
        results = await gather_results(
            self._searches[site, method_name].submit_items([file]) for site in sites
        )
        return {site: result for site, [result] in zip(sites, results, strict=True)}

    async def search_own_site(self, files: Sequence[FileRef]) -> list[SearchResult]:
        return await self._searches[self._peers.site, CHECK_FILES.name].submit_items(files)

    async def confirm_loss(self, file: FileRef, search: dict[str, SearchResult]) -> bool:
        """Return whether there was an instant at which no store of the searched sites had `file`.

        Stores answer at different times, so one search can miss a copy that moves. A store that gains and
        loses the file between two searches changes its contents token.
        """
        for _ in range(MAX_LOSS_SEARCHES):
            is_absent = all(result.absence_tokens is not None for result in search.values())
            if any(result.is_in_flight for result in search.values()):
                await asyncio.sleep(IN_FLIGHT_DELAY_S)  # Another site may be failing to fetch the same file.
            elif not is_absent:
                return False
            previous_search, search = search, await self.search_sites(file, list(search), LOOK_UP_FILES.name)
            if is_absent and search == previous_search:
                return True
        return False
