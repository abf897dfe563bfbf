"""Predicts checkpoint traffic and peak storage for a run without faults. journal/forecast.md has the fits."""

import math
from collections.abc import Mapping
from typing import NamedTuple

from skyledger.plan.workload import LinkTraffic, SiteWorkload

PAYLOAD_SHARE = 0.85  # The fraction of a congested link's rate that carries payload.
# The frontier of a half-finished region, relative to its border images divided by the root of its shards.
FRONTIER_FACTOR = 0.8
LAG_FACTOR = 0.4  # Acceptance lags by this share of the time in which the exports and one frontier are sent.
CONGESTED_FRONTIER_S = 8.0  # Links that need longer for one frontier are congested,
CONGESTED_BORDER_SHARE = 0.7  # and then only this share of the borders becomes a frontier.
OPEN_SHARDS = 2.0  # Done and unaccepted, even on fast links.
OPEN_JOBS_PER_SLOT = 4.0  # A slot finishes these while a shard waits for its slowest image job and patch job.


class Conditions(NamedTuple):
    """The defaults describe links that always keep up."""

    slot_count: int = 0  # The total over all sites.
    duration_s: float = math.inf
    link_mbit_s: float = math.inf


def add_forecast(
    sites: Mapping[str, SiteWorkload],
    links: Mapping[str, LinkTraffic],
    conditions: Conditions,
    *,
    keep_intermediates: bool,
) -> None:
    """Set the links' checkpoint traffic and the sites' `peak_storage_bytes`."""
    bytes_per_s = PAYLOAD_SHARE * conditions.link_mbit_s * 125_000
    capacity = bytes_per_s * conditions.duration_s
    job_count = sum(site.image_job_count for site in sites.values())
    for name, site in sites.items():
        is_congested = _estimate_frontier_bytes(site) > CONGESTED_FRONTIER_S * bytes_per_s
        frontier_bytes = site.border_bytes * (CONGESTED_BORDER_SHARE if is_congested else 1.0)
        outbound = [links[f"{name}>{other}"] for other in sites if other != name]
        _add_checkpoint_traffic(site, outbound, frontier_bytes, capacity)
    for name, site in sites.items():
        inbound = [links[f"{other}>{name}"] for other in sites if other != name]
        if keep_intermediates:
            size = float(site.output_bytes + site.manifest_bytes + sum(link.total_bytes for link in inbound))
        else:
            kept_bytes = (
                site.published_bytes + site.manifest_bytes + sum(link.replica_bytes for link in inbound)
            )
            share = _estimate_unaccepted_share(
                site, conditions.slot_count / job_count, capacity * max(1, len(inbound))
            )
            # A site holds about as much of the other sites' frontiers as of its own.
            border_bytes = site.sent_bytes + site.received_bytes + 2 * _estimate_frontier_bytes(site)
            size = kept_bytes + share * (site.output_bytes - site.published_bytes) + border_bytes
            size += site.retained_bytes
        site.peak_storage_bytes = round(size)


def _add_checkpoint_traffic(
    site: SiteWorkload, outbound: list[LinkTraffic], frontier_bytes: float, capacity: float
) -> None:
    """Divide `frontier_bytes` evenly between the links, as far as they have room."""
    for index, link in enumerate(sorted(outbound, key=lambda link: -link.input_bytes)):
        link.replica_bytes = (site.manifest_bytes + site.published_bytes) // len(outbound)
        free_bytes = max(0.0, capacity - link.input_bytes - link.replica_bytes)
        link.frontier_bytes = round(min(frontier_bytes / (len(outbound) - index), free_bytes))
        link.total_bytes = link.input_bytes + link.frontier_bytes + link.replica_bytes
        frontier_bytes -= link.frontier_bytes


def _estimate_frontier_bytes(site: SiteWorkload) -> float:
    return FRONTIER_FACTOR * site.border_bytes / math.sqrt(max(1, site.shard_count))


def _estimate_unaccepted_share(site: SiteWorkload, slots_per_job: float, capacity: float) -> float:
    lag_share = LAG_FACTOR * (site.sent_bytes + _estimate_frontier_bytes(site)) / capacity
    return min(1.0, OPEN_SHARDS / max(1, site.shard_count) + OPEN_JOBS_PER_SLOT * slots_per_job + lag_share)
