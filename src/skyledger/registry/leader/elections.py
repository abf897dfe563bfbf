"""Decides whether another site's lack of a leader is an election, which must not cause a fence (P1)."""

import math
from functools import partial

from skyledger.config.cluster import Role
from skyledger.protocol.leadership import CHECK_ELECTION
from skyledger.registry.leader.context import LeaderContext
from skyledger.system.clock import get_time

# For a majority that answers but cannot elect. A restart or a disk's path failover ends within this time.
RECOVERY_TIMEOUT_S = 60.0
ANSWER_TIMEOUT_S = 4.0
CHECK_INTERVAL_S = 4.0
CHECK_TIMEOUT_S = 10.0
REVIEW_INTERVAL_S = 0.5


class ElectionMonitor:
    def __init__(self, context: LeaderContext, site: str) -> None:
        self._context = context
        self._nodes = context.cluster.list_nodes(site, Role.REGISTRY)
        self._not_leader_times = dict.fromkeys(self._nodes, -math.inf)
        self._confirmed_at = -math.inf  # When a node last said that a majority can elect.

    def start(self) -> None:
        for node in self._nodes:
            self._context.run_on_events(partial(self._check_node, node))

    def record_not_leader(self, node: str) -> None:
        """Call when `node` answers NOT_LEADER while its site's latest report is stale."""
        self._not_leader_times[node] = get_time()

    def is_electing(self, reported_at: float) -> bool:
        """There is no limit while a majority can elect, because only a minority has then failed."""
        deadline = max(reported_at, self._confirmed_at) + RECOVERY_TIMEOUT_S
        return get_time() < deadline and self._has_answering_majority()

    def _has_answering_majority(self) -> bool:
        oldest = get_time() - ANSWER_TIMEOUT_S
        return 2 * sum(time > oldest for time in self._not_leader_times.values()) > len(self._nodes)

    async def _check_node(self, node: str) -> float:
        if not self._has_answering_majority():
            return REVIEW_INTERVAL_S
        if await self._context.network.call(node, CHECK_ELECTION, None, timeout_s=CHECK_TIMEOUT_S):
            self._confirmed_at = get_time()
        return CHECK_INTERVAL_S
