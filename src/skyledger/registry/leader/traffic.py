"""Adds up the stores' link counters, and logs the totals so that they outlast restarts."""

from collections import Counter, defaultdict

from msgspec.structs import asdict

from skyledger.protocol.storage import LinkCounters, StoreHeartbeat
from skyledger.registry.entries import StoreTraffic, TrafficRecorded
from skyledger.registry.leader.context import LeaderContext

COMMIT_INTERVAL_S = 2.0
MAX_PROCESS_TOKENS = 4
_BACKLOG, _RELAYED = "backlog_bytes", "relayed_bytes"


class TrafficCounter:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._stores = dict(context.machine.traffic)
        self._links: dict[str, dict[str, LinkCounters]] = {}  # By store and source site.

    def start(self) -> None:
        self._context.run_on_events(self._commit_totals)

    def record_heartbeat(self, heartbeat: StoreHeartbeat) -> None:
        previous = self._stores.get(heartbeat.store, StoreTraffic())
        tokens, earlier = previous.process_tokens, previous.earlier_bytes
        if heartbeat.process_token in tokens[:-1]:  # A delayed heartbeat of an earlier process.
            return
        if heartbeat.process_token not in tokens:
            tokens, earlier = (*tokens, heartbeat.process_token)[-MAX_PROCESS_TOKENS:], previous.total_bytes
        totals = dict(earlier)
        for site, counters in heartbeat.links.items():
            counts = asdict(counters) | {_BACKLOG: 0, _RELAYED: heartbeat.relayed_bytes.get(site, 0)}
            for name, count in earlier.get(site, {}).items():
                counts[name] = counts.get(name, 0) + count
            totals[site] = {name: count for name, count in counts.items() if count > 0}
        self._stores[heartbeat.store] = StoreTraffic(tokens, earlier, totals)
        self._links[heartbeat.store] = heartbeat.links

    def sum_counters(self) -> tuple[dict[str, dict[str, int]], dict[str, int]]:
        """Return the `LinkCounters` fields and the relayed bytes, each by source site."""
        sums: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for traffic in self._stores.values():
            for site, counts in traffic.total_bytes.items():
                sums[site].update(counts)
        for links in self._links.values():
            for site, counters in links.items():
                sums[site][_BACKLOG] += counters.backlog_bytes
        inbound = {site: {name: sums[site][name] for name in LinkCounters.__struct_fields__} for site in sums}
        return inbound, {site: sums[site][_RELAYED] for site in self._context.other_sites}

    async def _commit_totals(self) -> float:
        committed = self._context.machine.traffic
        if changed := {
            store: traffic
            for store, traffic in self._stores.items()
            if any(traffic.total_bytes.values())
            and traffic.total_bytes != committed.get(store, StoreTraffic()).total_bytes
        }:
            await self._context.commit_entry(TrafficRecorded(changed))
        return COMMIT_INTERVAL_S
