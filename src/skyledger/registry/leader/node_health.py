"""Names the site's registry nodes whose disks fail, and the certificates that need renewal."""

from collections.abc import Iterator
from functools import partial

from skyledger.config.cluster import Role
from skyledger.net.expiry import RENEWAL_REMEDY
from skyledger.protocol.operator import GET_NODE_STATUS
from skyledger.protocol.problems import Problem
from skyledger.registry.leader.context import LeaderContext, attempt_step

POLL_INTERVAL_S = 2.0
POLL_TIMEOUT_S = 4.0


class NodeHealthMonitor:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._network = context.network
        self._disk_failures: dict[str, str | None] = {}  # By node.
        context.problem_sources.append(self._find_problems)

    def start(self) -> None:
        for node in self._context.cluster.list_nodes(self._context.site, Role.REGISTRY):
            self._context.run_on_events(partial(self._poll_node, node))

    async def _poll_node(self, node: str) -> float:
        status = await attempt_step(
            lambda: self._network.call(node, GET_NODE_STATUS, None, timeout_s=POLL_TIMEOUT_S)
        )
        self._disk_failures[node] = status.disk_failure if status else None
        return POLL_INTERVAL_S

    def _find_problems(self) -> Iterator[Problem]:
        for node, failure in sorted(self._disk_failures.items()):
            if failure:
                remedy = f"repair its disk, or stop it and run `skyledger cluster replace-node {node}`"
                yield Problem(f"registry node {node} stores nothing, because {failure}", remedy)
        for cause in self._network.expiry_tracker.list_causes():
            yield Problem(cause, RENEWAL_REMEDY)
