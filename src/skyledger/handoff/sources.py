"""Which store of another site serves a request, and on which connection."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from skyledger.store.lanes import choose_lane
from skyledger.system.backoff import RetryTimer

LANE_COUNT = 32
REQUESTS_PER_LANE = 2  # At most 2 MiB. TCP's default window is about 2.5 MB.
MIN_PENALTY_S = 5.0
MAX_PENALTY_S = 60.0
MAX_CONSECUTIVE_FAILURES = 2  # One failure may be a connection reset, which an immediate retry overcomes.
STRIPE_COUNT = 2  # A site that holds a file has at least this many copies.


@dataclass(slots=True)
class Source:
    """The state of one remote store."""

    in_flight_bytes: int = 0
    failure_count: int = 0
    failed_at: float = float("-inf")
    penalty: RetryTimer = field(default_factory=lambda: RetryTimer(MIN_PENALTY_S, MAX_PENALTY_S))
    # Both are keyed by the site that relays the connection, if any, and the lane.
    lane_bytes: defaultdict[str | None, Counter[int]] = field(default_factory=lambda: defaultdict(Counter))
    open_lanes: set[tuple[str | None, int]] = field(default_factory=set)

    @property
    def is_down(self) -> bool:
        return self.failure_count >= MAX_CONSECUTIVE_FAILURES

    def choose_lane(self, via_site: str | None, request_bytes: int) -> int:
        """Requests grow with the window, so the same few connections serve it and slow-start together."""
        return choose_lane(self.lane_bytes[via_site], LANE_COUNT, REQUESTS_PER_LANE * request_bytes - 1)

    def record_reply(self, now: float, via_site: str | None, lane: int) -> None:
        self.open_lanes.add((via_site, lane))
        self.failure_count = 0
        self.penalty.record_success(now)

    def record_failure(self, now: float, sent_at: float) -> None:
        """Requests that were in flight together count as one failure."""
        if sent_at >= self.failed_at:
            self.open_lanes.clear()
            self.failure_count += 1
            self.failed_at = now
            if self.is_down:
                self.penalty.record_failure(now)


class SourceTable(dict[str, Source]):
    def __missing__(self, store: str) -> Source:
        return self.setdefault(store, Source())

    def choose_store(self, now: float, candidates: Sequence[str], *, is_striped: bool) -> str:
        preferred = [store for store in candidates if not self[store].penalty.is_waiting(now)] or candidates
        return min(
            preferred[: STRIPE_COUNT if is_striped else 1], key=lambda store: self[store].in_flight_bytes
        )
