"""Follows the site's stores through their heartbeats, and tells them what they may delete (R8)."""

from collections import Counter, defaultdict

import msgspec

from skyledger.config.cluster import Role
from skyledger.ledger import rules
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.storage import RetentionUpdate, StoreHeartbeat
from skyledger.registry.leader.context import LeaderContext
from skyledger.system.clock import get_time

STORE_TIMEOUT_S = 3.0
# A store that restarts within this time costs no extra copies.
REPLACE_COPIES_AFTER_S = 20.0


class StoreMonitor:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._heard_at = dict.fromkeys(context.cluster.list_nodes(context.site, Role.STORE), get_time())
        self._heartbeats: dict[str, StoreHeartbeat] = {}

    async def receive_heartbeat(self, _caller: Identity, heartbeat: StoreHeartbeat) -> RetentionUpdate:
        if heartbeat.store not in self._heard_at:
            raise RpcError(
                ErrorCode.INVALID, f"{heartbeat.store} is not a store of site {self._context.site}"
            )
        self._heard_at[heartbeat.store] = get_time()
        self._heartbeats[heartbeat.store] = heartbeat
        ledger = self._context.machine.ledger
        retentions = []
        for campaign in ledger.campaigns.values():
            changed = [record.block for record in campaign.list_changed_records(heartbeat.ledger_sequence)]
            # Accepting a reader can release its inputs.
            blocks = set(changed).union(*(campaign.graph.inputs[block] for block in changed))
            records = (campaign.records[block] for block in sorted(blocks))
            retentions += [
                rules.describe_retention(campaign, item) for item in records if item.seal or item.epoch > 1
            ]
        return RetentionUpdate(ledger.sequence, retentions)

    def count_writable_stores(self) -> int:
        now = get_time()
        return sum(
            heartbeat.is_writable and now - self._heard_at[store] <= STORE_TIMEOUT_S
            for store, heartbeat in self._heartbeats.items()
        )

    def count_refused_files(self) -> int:
        return sum(heartbeat.refused_file_count for heartbeat in self._heartbeats.values())

    def sum_link_counters(self) -> dict[str, dict[str, int]]:
        totals: defaultdict[str, Counter[str]] = defaultdict(Counter)
        for heartbeat in self._heartbeats.values():
            for site, counters in heartbeat.links.items():
                totals[site].update(msgspec.structs.asdict(counters))
        return {site: dict(counters) for site, counters in totals.items()}

    def get_contents_tokens(self) -> dict[str, int]:
        """Return the token of each store whose copies still count."""
        tokens = self._context.machine.audited_tokens | {
            store: heartbeat.contents_token for store, heartbeat in self._heartbeats.items()
        }
        oldest = get_time() - REPLACE_COPIES_AFTER_S
        return {store: token for store, token in tokens.items() if self._heard_at.get(store, oldest) > oldest}
