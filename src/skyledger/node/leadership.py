"""A leader that cannot do a leader's work hands over to a peer that can (docs/consensus.md, Handover).

Every node measures the same things in the same way, whatever its role, and the results have a total
order. Leadership only moves down that order, so a fault that all nodes share causes no election.
"""

import asyncio
import itertools
import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.node.discovery import is_ledger_quorum
from skyledger.node.routes import CONCLUSIVE_PROBE_S, PROBE_TIMEOUT_S, measure_routes, probe_connection
from skyledger.protocol.leadership import (
    MEASURE_CONNECTIVITY,
    PING_PADDED,
    PING_REGISTRY,
    TAKE_LEADERSHIP,
    ConnectivityQuery,
    ConnectivityReport,
    Handover,
)
from skyledger.raft.group import RaftGroup
from skyledger.registry.leader.peers import PEER_TIMEOUT_S, POLL_INTERVAL_S
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_pair, gather_results

logger = logging.getLogger(__name__)

ROUND_INTERVAL_S = 2.0
# Every so many rounds, a leader opens a connection to one target at its own site, and to one at another.
LOCAL_CONNECTION_ROUNDS, REMOTE_CONNECTION_ROUNDS = 2, 6
COMPARED_ROUND_COUNT = 2  # They follow the round in which the leader has found its faults.
SHARED_FAULTS_INTERVAL_S = 10.0  # Between comparisons, while no peer is fitter and nothing changes.
CALL_TIMEOUT_S = PROBE_TIMEOUT_S + 2.0
RETRY_RANGE_S = (10.0, 600.0)  # After a handover that did not elect the successor.
MAX_PROBED_STORES = 32
SLOW_PROBE_S = 2 * (PEER_TIMEOUT_S - POLL_INTERVAL_S)  # On a slower route, a site's reports become stale.
FAST_PROBE_S = SLOW_PROBE_S - 0.2  # The limit for a successor. The hysteresis keeps jitter from electing.


class LeaderFaults(NamedTuple):
    """What a node lacks as a leader, the worst first. The lower of two is the fitter node's."""

    has_fault: bool = False
    lacks_own_site: bool = False
    lacks_stores: bool = False
    lacks_ledger: bool = False
    unreachable_site_count: int = 0
    unreachable_node_count: int = 0


class LeaderFaultsPair(NamedTuple):
    """The second field breaks ties, so that a slow route ranks between a fast one and none."""

    on_fast_routes: LeaderFaults = LeaderFaults()
    on_all_routes: LeaderFaults = LeaderFaults()


class LeadershipMonitor:
    def __init__(
        self,
        node: str,
        cluster: ClusterConfig,
        network: Network,
        group: RaftGroup[Any],
        ledger_group: RaftGroup[Any] | None,
        get_disk_failure: Callable[[], str | None],
    ) -> None:
        self.group = group
        self._node = node
        self._site = cluster.nodes[node].site
        self._cluster = cluster
        self._network = network
        self._ledger_group = ledger_group
        self._get_disk_failure = get_disk_failure
        stores = [] if group is ledger_group else cluster.list_nodes(self._site, Role.STORE)
        self._stores = stores[:: 1 + len(stores) // MAX_PROBED_STORES]
        self._targets = [*cluster.list_registry_nodes(cluster.all_sites), *self._stores]
        self._other_targets = [target for target in self._targets if target != node]
        self._backoff = Backoff(*RETRY_RANGE_S)
        self._failed_successor: str | None = None
        self._round_started_at = get_time()
        self._ledger_commit_index = 0  # At the start of the current round.
        self._is_replica_lagging = False  # The ledger's replica lacks an entry that is over a round old.

    async def run(self) -> None:
        shared_faults, compared_at = LeaderFaultsPair(), get_time()
        for sample in self._iterate_connection_samples():
            await self._wait_for_next_round()
            if self.group.leader != self._node:  # `is_leader` would omit a leader that is not a voter.
                continue
            term, report = self.group.term, await self.measure_connectivity(sample)
            if report.connection_failures:
                report = await self.measure_connectivity(self._other_targets)
            faults = _compute_faults_pair(self._compute_min_faults, [report])
            is_due = faults != shared_faults or get_time() > compared_at + SHARED_FAULTS_INTERVAL_S
            if any(faults.on_fast_routes) and is_due:
                if successor := await self._find_successor(term, report):
                    await self._hand_over(term, successor, report)
                compared_at = get_time()
            shared_faults = faults

    async def answer_query(self, query: ConnectivityQuery) -> ConnectivityReport:
        return await self.measure_connectivity(self._other_targets if query.probes_connections else ())

    async def measure_connectivity(self, connection_targets: Sequence[str]) -> ConnectivityReport:
        probes, loop_delay_s = await measure_routes(self._network, self._node, self._other_targets)
        # The padding would delay concurrent probes, and would only add load to a slow route.
        connection_targets = [target for target in connection_targets if probes[target].is_prompt]
        connections = await gather_results(
            probe_connection(self._network, self._node, target) for target in connection_targets
        )
        routes = {target: probe.is_reachable for target, probe in probes.items()} | {self._node: True}
        for target, can_connect in zip(connection_targets, connections, strict=True):
            is_conclusive = can_connect or probes[target].duration_s <= CONCLUSIVE_PROBE_S
            routes[target] = can_connect if is_conclusive else None
        return ConnectivityReport(
            self._find_fault(),
            [target for target, is_reachable in routes.items() if is_reachable],
            [target for target, is_reachable in routes.items() if is_reachable is False],
            self._get_ledger_leader(routes),
            {target: probe.duration_s for target, probe in probes.items()},
            loop_delay_s,
            [each for each in connection_targets if routes[each] is False],
        )

    async def check_election(self, _caller: Identity, _request: None) -> bool:
        """Return whether this node and the peers that it exchanges messages with can elect a leader."""
        peers, query = self.group.peers, ConnectivityQuery(self.group.name, probes_connections=False)
        replies = zip(
            peers, await gather_results(self._poll_peer(peer, query) for peer in peers), strict=True
        )
        voters = [
            peer
            for peer, report in replies
            if report and not report.fault and self._node not in report.unreachable_nodes
        ]
        is_majority = 2 * (len(voters) + 1) > len(peers) + 1
        return is_majority and not self._find_fault() and self.group.leader not in voters

    def _iterate_connection_samples(self) -> Iterator[Sequence[str]]:
        """Yield each round's targets of `probe_connection`, which costs too much to call for all of them."""
        local = [target for target in self._other_targets if self._cluster.nodes[target].site == self._site]
        remote = [target for target in self._other_targets if target not in local]
        schedules = (local, LOCAL_CONNECTION_ROUNDS), (remote, REMOTE_CONNECTION_ROUNDS)
        for index in itertools.count(1):
            yield [
                targets[index // period % len(targets)]
                for targets, period in schedules
                if targets and index % period == 0
            ]

    def _get_ledger_leader(self, routes: Mapping[str, bool | None]) -> str | None:
        """The ledger's leader and a node without a replica name themselves, if they reach a quorum."""
        if self._is_replica_lagging:
            return None
        if self._ledger_group and self._ledger_group.leader != self._node:
            return self._ledger_group.leader
        nodes = [node for node, is_reachable in routes.items() if is_reachable is not False]
        return self._node if is_ledger_quorum(self._cluster, nodes) else None

    def _find_fault(self) -> str | None:
        return self._get_disk_failure() or (None if self.group.is_voter else "it is not a voter")

    async def _find_successor(self, term: int, first_report: ConnectivityReport) -> str | None:
        """Return the fittest peer whose worst round was better than this node's best."""
        own_rounds, peer_rounds = (
            [first_report],
            {peer: list[ConnectivityReport]() for peer in self.group.peers},
        )
        all_faults: dict[str, LeaderFaultsPair] = {}
        for index in range(COMPARED_ROUND_COUNT):
            await self._wait_for_next_round()
            # A successor must pass every probe, or it could hand back. Shared faults end in round 0.
            query = ConnectivityQuery(self.group.name, index > 0 or bool(first_report.connection_failures))
            polls = gather_results([self._poll_peer(peer, query) for peer in peer_rounds])
            report, replies = await gather_pair(self.answer_query(query), polls)
            own_rounds.append(report)
            own_faults, all_faults = _compute_faults_pair(self._compute_min_faults, own_rounds), {}
            for (peer, rounds), reply in zip(peer_rounds.items(), replies, strict=True):
                if reply and not reply.fault:
                    rounds.append(reply)
                    if (faults := _compute_faults_pair(self._compute_max_faults, rounds)) < own_faults:
                        all_faults[peer] = faults
            if not all_faults or (self.group.leader, self.group.term) != (self._node, term):
                return None
            peer_rounds = {peer: peer_rounds[peer] for peer in all_faults}
        return min(all_faults, key=lambda peer: (peer == self._failed_successor, all_faults[peer]))

    async def _wait_for_next_round(self) -> None:
        await asyncio.sleep(self._round_started_at + ROUND_INTERVAL_S - get_time())
        self._round_started_at = get_time()
        if self._ledger_group:
            self._is_replica_lagging = self._ledger_group.applied_index < self._ledger_commit_index
            self._ledger_commit_index = self._ledger_group.known_commit_index

    async def _poll_peer(self, peer: str, query: ConnectivityQuery) -> ConnectivityReport | None:
        timeout_s = CALL_TIMEOUT_S + (PROBE_TIMEOUT_S if query.probes_connections else 0.0)
        with suppress(RpcError):
            return await self._network.call(peer, MEASURE_CONNECTIVITY, query, timeout_s=timeout_s)
        return None

    async def _hand_over(self, term: int, successor: str, report: ConnectivityReport) -> None:
        name, nodes = self.group.name, ", ".join(_list_unusable_nodes(report)) or "a leader of the ledger"
        cause = report.fault or f"it cannot reach {nodes} within {SLOW_PROBE_S:g} s"
        if report.connection_failures:
            cause += "; new connections or large segments fail, so check its firewall and its MTU"
        logger.warning("%s: %s hands over to %s, because %s", name, self._node, successor, cause)
        try:
            await self.group.transfer_leadership(
                successor,
                lambda: self._network.call(
                    successor, TAKE_LEADERSHIP, Handover(name, term), timeout_s=CALL_TIMEOUT_S
                ),
            )
        except (RpcError, TimeoutError) as error:
            logger.warning("%s: %s did not take over: %r", name, successor, error)
            self._failed_successor = successor
            await asyncio.sleep(self._backoff.record_failure())
        else:
            self._failed_successor = None
            self._backoff.reset_delay()

    def _compute_min_faults(self, rounds: Sequence[ConnectivityReport]) -> LeaderFaults:
        """Count only what has failed in every round."""
        return self._compute_faults(
            {node for node in self._targets if all(node in each.unreachable_nodes for each in rounds)},
            has_fault=all(each.fault for each in rounds),
            lacks_ledger=all(each.ledger_leader in (None, *each.unreachable_nodes) for each in rounds),
        )

    def _compute_max_faults(self, rounds: Sequence[ConnectivityReport]) -> LeaderFaults:
        """Count whatever has not worked in every round."""
        return self._compute_faults(
            {node for node in self._targets if any(node not in each.reachable_nodes for each in rounds)},
            has_fault=False,
            lacks_ledger=any(each.ledger_leader not in each.reachable_nodes for each in rounds),
        )

    def _compute_faults(
        self, unreachable_nodes: set[str], *, has_fault: bool, lacks_ledger: bool
    ) -> LeaderFaults:
        def lacks_majority(site: str) -> bool:
            nodes = self._cluster.list_nodes(site, Role.REGISTRY)
            return 2 * len(unreachable_nodes.intersection(nodes)) > len(nodes)

        faults = LeaderFaults(
            has_fault, unreachable_site_count=sum(map(lacks_majority, self._cluster.all_sites))
        )
        if self.group is self._ledger_group or not self._stores:
            return faults  # If a site's leader is in the unreachable minority, that leader hands over.
        store_count = len(set(self._stores) - unreachable_nodes)
        return faults._replace(
            lacks_own_site=lacks_majority(self._site),
            lacks_stores=store_count < self._cluster.get_pack_copies(self._site),
            lacks_ledger=lacks_ledger,
            unreachable_node_count=len(unreachable_nodes),
        )


def _list_unusable_nodes(report: ConnectivityReport) -> list[str]:
    """Return the unreachable and the slow targets. The node's own load would move with the leadership."""
    return [
        node
        for node, duration_s in report.probe_durations_s.items()
        if node in report.unreachable_nodes or duration_s - report.loop_delay_s > SLOW_PROBE_S
    ]


def _exclude_slow_routes(report: ConnectivityReport) -> ConnectivityReport:
    durations_s = report.probe_durations_s
    fast_nodes = [node for node in report.reachable_nodes if durations_s.get(node, 0.0) <= FAST_PROBE_S]
    return replace(report, reachable_nodes=fast_nodes, unreachable_nodes=_list_unusable_nodes(report))


def _compute_faults_pair(
    compute_faults: Callable[[Sequence[ConnectivityReport]], LeaderFaults],
    rounds: Sequence[ConnectivityReport],
) -> LeaderFaultsPair:
    return LeaderFaultsPair(compute_faults(list(map(_exclude_slow_routes, rounds))), compute_faults(rounds))


def register_leadership_handlers(
    cluster: ClusterConfig, network: Network, monitors: Sequence[LeadershipMonitor]
) -> None:
    def get_monitor(caller: Identity, name: str) -> LeadershipMonitor:
        for monitor in monitors:
            sites = {cluster.nodes[peer].site for peer in monitor.group.peers}
            if monitor.group.name == name and caller.site in sites:
                return monitor
        raise RpcError(ErrorCode.FORBIDDEN, f"site {caller.site} has no member of Raft group {name!r}")

    async def answer_ping(_caller: Identity, _request: object) -> None:
        pass

    async def measure_connectivity(caller: Identity, query: ConnectivityQuery) -> ConnectivityReport:
        return await get_monitor(caller, query.group).answer_query(query)

    async def take_leadership(caller: Identity, handover: Handover) -> None:
        await get_monitor(caller, handover.group).group.take_leadership(handover.term)

    network.register_handler(PING_REGISTRY, answer_ping)
    network.register_handler(PING_PADDED, answer_ping)
    network.register_handler(MEASURE_CONNECTIVITY, measure_connectivity)
    network.register_handler(TAKE_LEADERSHIP, take_leadership)
