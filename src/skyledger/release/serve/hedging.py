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
        """Return the seconds until the site counts as silent, or 0 if it does."""
        return max(0, self._silent_since + HEDGE_DELAY_S - get_time()) if self._tasks else HEDGE_DELAY_S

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
        try:
            for site in self._order_sites(sites):
                reads = self._reads[site]
                attempts[reads.start_read(read(site))] = reads
                while delay_s := reads.get_remaining_delay():
                    done, _ = await asyncio.wait(
                        attempts, timeout=delay_s, return_when=asyncio.FIRST_COMPLETED
                    )
                    if done:
                        return done.pop().result()
            done, _ = await asyncio.wait(attempts, return_when=asyncio.FIRST_COMPLETED)
            return done.pop().result()
        finally:
            for task, reads in attempts.items():
                reads.abandon_read(task)

    def _order_sites(self, sites: Sequence[str]) -> list[str]:
        """Prefer a site that is not silent, and then this one."""
        own_site = self._peers.site
        return sorted(
            [site for site in sites if site != self._peers.avoided_site] or [own_site],
            key=lambda site: (not self._reads[site].get_remaining_delay(), site != own_site),
        )
