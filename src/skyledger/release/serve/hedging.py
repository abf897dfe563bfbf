"""Selects the site for each read, and repeats the read at a second site if the first is silent."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from skyledger.store.peers import StorePeers
from skyledger.system.clock import get_time

ResultT = TypeVar("ResultT")

# Counted from a site's last completed read, so a congested link that still delivers gets no duplicates.
HEDGE_DELAY_S = 0.25


class _SiteReads:
    """The pending reads of one site."""

    def __init__(self) -> None:
        self._tasks: set[asyncio.Task[Any]] = set()
        self._silent_since = 0.0

    def get_remaining_delay(self) -> float:
        """Return the seconds until the site counts as silent. The result is negative once it does."""
        return self._silent_since + HEDGE_DELAY_S - get_time() if self._tasks else HEDGE_DELAY_S

    def start_read(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        if not self._tasks:
            self._silent_since = get_time()
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._record_completion)
        return task

    def abandon_read(self, task: asyncio.Task[Any]) -> None:
        """Cancel `task`, unless it is the last: that one detects the site's recovery or a store's timeout."""
        if len(self._tasks) > 1 and task.cancel():
            self._tasks.remove(task)

    def _record_completion(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception() is None:
            self._silent_since = get_time()


class HedgedReader:
    def __init__(self, peers: StorePeers) -> None:
        self._peers = peers
        self._reads: defaultdict[str, _SiteReads] = defaultdict(_SiteReads)

    async def run_read(
        self, read: Callable[[str], Coroutine[Any, Any, ResultT]], sites: Sequence[str]
    ) -> ResultT:
        """`read` takes the site to try first. It must fall back to the others, because its error is final."""
        attempts: dict[asyncio.Task[ResultT], _SiteReads] = {}
        untried_sites = [site for site in sites if site != self._peers.avoided_site] or [self._peers.site]
        try:
            while True:
                delay_s = max((reads.get_remaining_delay() for reads in attempts.values()), default=0)
                if delay_s <= 0 and untried_sites:
                    site = min(untried_sites, key=self._rank_site)
                    reads = self._reads[site]
                    # Stores also answer cancelled reads, so hedges at a silent site would build a backlog.
                    if not attempts or reads.get_remaining_delay() > 0:
                        untried_sites.remove(site)
                        attempts[reads.start_read(read(site))] = reads
                        continue
                timeout_s = delay_s if delay_s > 0 else HEDGE_DELAY_S
                done, _ = await asyncio.wait(attempts, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                if done:
                    return done.pop().result()
        finally:
            for task, reads in attempts.items():
                reads.abandon_read(task)

    def _rank_site(self, site: str) -> tuple[float, bool]:
        """Prefer the site that has been silent for the shortest time, if at all, and then this one."""
        return max(0, -self._reads[site].get_remaining_delay()), site != self._peers.site
