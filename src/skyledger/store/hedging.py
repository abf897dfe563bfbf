"""Repeats a read at a second site if the first is silent."""

import asyncio
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from skyledger.net.health import SILENT_AFTER_S, SiteHealth
from skyledger.store.peers import StorePeers

ResultT = TypeVar("ResultT")


async def run_hedged_read(
    peers: StorePeers, read: Callable[[str], Coroutine[Any, Any, ResultT]], sites: Sequence[str]
) -> ResultT:
    """`read` takes the site to try first. It must fall back to the others, because its error is final."""
    attempts: dict[asyncio.Task[ResultT], SiteHealth] = {}
    untried_sites = [site for site in sites if not peers.health[site].is_reported_down] or [peers.site]
    try:
        while True:
            delay_s = max((health.get_time_until_silent() for health in attempts.values()), default=0)
            if delay_s <= 0 and untried_sites:
                site = peers.rank_sites(untried_sites)[0]
                health = peers.health[site]
                # Stores also answer cancelled reads, so hedges at a silent site would build a backlog.
                if not attempts or (health.get_time_until_silent() > 0 and peers.retry_budget.take_token()):
                    untried_sites.remove(site)
                    attempts[health.start_read(read(site))] = health
                    continue
            timeout_s = delay_s if delay_s > 0 else SILENT_AFTER_S
            done, _ = await asyncio.wait(attempts, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
            if done:
                if next(iter(attempts)) not in done:
                    peers.retry_budget.return_token()
                return done.pop().result()
    finally:
        for task, health in attempts.items():
            health.abandon_read(task)
