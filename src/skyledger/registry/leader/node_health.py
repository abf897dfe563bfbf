"""Names the site's silent nodes, its registry nodes whose disks fail, and the certificates to renew."""

from collections.abc import Iterator
from functools import partial

from skyledger.client.quorums import find_divergence_problems
from skyledger.config.cluster import Role
from skyledger.net.expiry import RENEWAL_REMEDY
from skyledger.protocol.operator import GET_NODE_STATUS, FollowerLags, NodeStatus
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.raft.quorum import Membership, Status
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.stores import StoreMonitor, format_stores
from skyledger.system.clock import get_time

POLL_INTERVAL_S = 2.0
UNREADY_POLL_INTERVAL_S = 0.5
UNREADY_TIMEOUT_S = 2.0  # The nodes of a starting cluster join the ledger sooner.
POLL_TIMEOUT_S = 4.0
SILENCE_TIMEOUT_S = 30.0  # A restart is shorter.
FRONT_END_TIMEOUT_S = 10.0  # Counted from the end of its session.


class NodeHealthMonitor:
    def __init__(self, context: LeaderContext, stores: StoreMonitor, dispatcher: Dispatcher) -> None:
        self._context = context
        self._stores = stores
        self._dispatcher = dispatcher
        # By store: when its front end last had a session, or the store itself was down.
        self._front_end_times = dict.fromkeys(
            context.cluster.list_nodes(context.site, Role.STORE), get_time()
        )
        sites = [context.site, *context.cluster.ledger_only_sites]  # The latter have no leader to report.
        self._last_report_times = dict.fromkeys(context.cluster.list_registry_nodes(sites), get_time())
        self._network = context.network
        self._statuses: dict[str, NodeStatus] = {}  # Has only the nodes that answered the last poll.
        self._unready_since: dict[str, float] = {}  # The nodes that are down, or restoring their data.
        context.problem_sources.append(self._find_problems)

    def start(self) -> None:
        self._context.run_on_events(self._record_front_ends)
        for node in self._last_report_times:
            self._context.run_on_events(partial(self._poll_node, node))

    def get_follower_lags(self) -> FollowerLags:
        nodes = self._context.cluster.nodes
        return {
            name: group.follower_lags
            for node, status in self._statuses.items()
            for name, group in status.get_groups().items()
            if group.follower_lags and (group is status.ledger or nodes[node].site == self._context.site)
        }

    def list_awaited_ledger_nodes(self) -> list[str]:
        """Return the site's members of the ledger that do not vote, unless the others are a site's quorum."""
        site = self._context.site
        if (members := self._context.cluster.ledger_members.get(site)) is None:
            return []
        voters = {
            node: Status.VOTER
            for node, status in self._statuses.items()
            if status.ledger and status.ledger.is_voter and not status.disk_failure
        }
        return Membership({site: members}).list_awaited_nodes(voters)

    async def _record_front_ends(self) -> float:
        stores = self._dispatcher.list_front_end_stores().union(self._stores.list_down_stores())
        self._front_end_times.update(dict.fromkeys(stores & self._front_end_times.keys(), get_time()))
        return POLL_INTERVAL_S

    async def _poll_node(self, node: str) -> float:
        status = await attempt_step(
            lambda: self._network.call(node, GET_NODE_STATUS, None, timeout_s=POLL_TIMEOUT_S)
        )
        self._statuses.pop(node, None)
        if status:
            self._statuses[node], self._last_report_times[node] = status, get_time()
        if status and all(each.is_voter for each in status.get_groups().values()) and not status.is_restoring:
            self._unready_since.pop(node, None)
            return POLL_INTERVAL_S
        self._unready_since.setdefault(node, get_time())
        return UNREADY_POLL_INTERVAL_S

    def _find_problems(self) -> Iterator[Problem]:
        yield from find_divergence_problems(self._statuses.values())
        # A node that starts on a hung disk, or is refused, cannot report the cause itself.
        oldest = get_time() - SILENCE_TIMEOUT_S
        registries = [node for node, reported_at in self._last_report_times.items() if reported_at < oldest]
        if nodes := registries + self._stores.list_silent_stores(oldest):
            yield Problem(
                ProblemKind.SILENT_NODE,
                f"{format_stores(nodes)}: no response for over {SILENCE_TIMEOUT_S:g} s",
                "check each node's process, log and disk, or run `skyledger cluster replace-node`",
            )
        oldest = get_time() - FRONT_END_TIMEOUT_S
        if stores := [store for store, seen_at in self._front_end_times.items() if seen_at < oldest]:
            yield Problem(
                ProblemKind.SILENT_NODE,
                f"{format_stores(stores)}: the store responds, but its front end process does not",
                "restart each of these stores",
            )
        oldest = get_time() - UNREADY_TIMEOUT_S
        unready_nodes = {node for node, since in self._unready_since.items() if since < oldest}
        if restoring_nodes := unready_nodes.difference(registries):
            yield Problem(
                ProblemKind.REPAIR,
                f"{format_stores(sorted(restoring_nodes))}: registry node is down or restoring its data",
                "wait for this to end before you reboot another registry node or replace its disk",
            )
        for node, status in sorted(self._statuses.items()):
            if failure := status.disk_failure:
                remedy = (
                    "free space on its disk, repair it, "
                    f"or stop the node and run `skyledger cluster replace-node {node}`"
                )
                yield Problem(
                    ProblemKind.DISK, f"registry node {node} stores nothing, because {failure}", remedy
                )
            if failure := status.restore_failure:
                remedy = (
                    "free space on its disk, or start the other holders and check their disks; if no copy of "
                    "a file will be readable again, delete its copies, and its block runs again"
                )
                yield Problem(ProblemKind.DISK, f"registry node {node} {failure}", remedy)
        # Workers connect only to stores and front ends.
        relayed_causes = (
            self._stores.list_certificate_problems() | self._dispatcher.list_certificate_problems()
        )
        for cause in dict.fromkeys([*self._network.expiry_tracker.list_causes(), *sorted(relayed_causes)]):
            yield Problem(ProblemKind.CERTIFICATE, cause, RENEWAL_REMEDY)
