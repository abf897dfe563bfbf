"""Work stays within `readable_at`, and handoffs within `link_mbit_s`."""

import math
from collections import defaultdict
from collections.abc import Iterator

from tests.history.checker.durability import NODE_RECOVERY_S
from tests.history.checker.history import Assignment, Call, History
from tests.history.checker.release import Release
from tests.history.checker.versions import list_observed_assignments

# The age of a counted store's heartbeat, plus the permitted burst and the replies in flight.
COUNTER_DELAY_S = 2.5


def check_readable_sites(history: History, release: Release) -> Iterator[str]:
    readable_sites = find_readable_sites(history, release)
    accepted = {Assignment(block.site, index, block.epoch) for index, block in release.blocks.items()}
    for assignment in sorted(list_observed_assignments(history) | accepted):
        if assignment.site not in (sites := readable_sites.get(assignment.block, {assignment.site})):
            yield f"{assignment} has raw images that are readable only at {sorted(sites)}"


def find_readable_sites(history: History, release: Release) -> dict[int, set[str]]:
    """Return the sites that can read all raw images of each block. An excluded job reads none."""
    by_block: dict[int, set[str]] = {}
    for (block, job), (exposure, _) in release.image_keys.items():
        if (sites := history.readable_sites.get(exposure)) and (block, job) not in release.exclusion_reasons:
            by_block.setdefault(block, set(sites)).intersection_update(sites)
    return by_block


def check_link_caps(history: History, _release: Release) -> Iterator[str]:
    """Between any two statuses, a site receives at most the cap times the elapsed time."""
    for call, source, excess_s in measure_link_excess(history):
        if excess_s > COUNTER_DELAY_S:
            yield f"{call}: the bytes from {source} exceed the cap by {excess_s:.1f} s of link time"


def measure_link_excess(history: History) -> Iterator[tuple[Call, str, float]]:
    """Yield each status and capped source, with the highest excess of an interval that ends there."""
    min_offsets: defaultdict[tuple[str, str], float] = defaultdict(lambda: math.inf)
    for call, status in history.list_replies("campaign.status"):
        site = call.request.site
        for source, byte_count in status["received_bytes"].items():
            if (mbit_s := history.link_caps.get(frozenset((site, source)))) is None:
                continue
            key, link_time_s = (call.request.process, source), byte_count * 8 / (mbit_s * 1e6)
            if _has_unreliable_counters(history, call):
                min_offsets.pop(key, None)
                continue
            min_offsets[key] = min(min_offsets[key], link_time_s - call.request.time_s)
            yield call, source, link_time_s - call.reply.time_s - min_offsets[key]


def _has_unreliable_counters(history: History, call: Call) -> bool:
    """The leader may lack a store's latest counters, and an isolated store may be a second arbiter."""
    site = call.request.site
    return call.reply.data["store_count"] < history.site_sizes[site]["store_count"] or any(
        (fault.site, fault.role) == (site, "store") and fault.may_affect(call.reply, NODE_RECOVERY_S)
        for fault in history.faults
    )
