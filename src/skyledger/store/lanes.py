"""Spreads bulk requests to one store over connections, each of which TCP limits to its window."""

from collections import Counter

from skyledger.protocol.store import FIRST_BULK_LANE


def choose_lane(
    pending_bytes: Counter[int], lane_count: int, max_pending_bytes: int, first_lane: int = FIRST_BULK_LANE
) -> int:
    """Use the first lane within `max_pending_bytes`, or else the least loaded. Each costs a handshake."""
    lanes = range(first_lane, first_lane + lane_count)
    for lane in lanes:
        if pending_bytes[lane] <= max_pending_bytes:
            return lane
    return min(lanes, key=pending_bytes.__getitem__)
