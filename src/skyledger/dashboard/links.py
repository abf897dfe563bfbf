"""Each link's route, backlog and recent traffic."""

import itertools
from collections import deque

import msgspec

from skyledger.dashboard.rates import RATE_WINDOW_S
from skyledger.protocol.operator import Route, Status


class Link(msgspec.Struct):
    """The files that `target` fetches from `source`. Relayed bytes use the other two links."""

    source: str
    target: str  # The site that reports the counters.
    route: Route | None
    backlog_bytes: int
    received_bytes: int  # By either route.
    relayed_bytes: int
    direct_bytes_per_s: float = 0.0
    relayed_bytes_per_s: float = 0.0


class LinkHistory:
    def __init__(self) -> None:
        self._samples: dict[tuple[str, str], deque[tuple[float, Link]]] = {}

    def update_links(self, status: Status, now: float) -> list[Link]:
        """Put impaired and busy links first, because ten sites have more than a screen of them."""
        pairs = itertools.permutations(status.get_members(), 2)
        links = [self._update_link(status, *pair, now) for pair in pairs]
        return sorted(links, key=lambda link: (link.route == "direct", not link.backlog_bytes))

    def _update_link(self, status: Status, source: str, target: str, now: float) -> Link:
        site = status.sites[target]
        counters = site.inbound_links.get(source, {})
        backlog_bytes = counters.get("backlog_bytes", 0)
        link = Link(
            source,
            target,
            status.get_route(source, target),
            backlog_bytes,
            received_bytes=sum(counters.values()) - backlog_bytes,
            relayed_bytes=site.relayed_bytes.get(source, 0),
        )
        samples = self._samples.setdefault((source, target), deque())
        # A stale site's counters jump when it returns, and a store's restart lowers them.
        if site.stale or (samples and min(_count_new_bytes(samples[-1][1], link)) < 0):
            samples.clear()
            return link
        samples.append((now, link))
        while samples[0][0] < now - RATE_WINDOW_S:
            samples.popleft()
        if elapsed_s := now - samples[0][0]:
            rates = (byte_count / elapsed_s for byte_count in _count_new_bytes(samples[0][1], link))
            link.direct_bytes_per_s, link.relayed_bytes_per_s = rates
        return link


def _count_new_bytes(earlier: Link, later: Link) -> tuple[int, int]:
    """Return the direct and the relayed bytes."""
    relayed_bytes = later.relayed_bytes - earlier.relayed_bytes
    return later.received_bytes - earlier.received_bytes - relayed_bytes, relayed_bytes
