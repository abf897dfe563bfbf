"""R13: asks the registry nodes which cluster is running, and stops a process that belongs to another."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import Network, RpcError
from skyledger.net.validation import are_tokens_conflicting
from skyledger.protocol.deployment import GET_FORMATION_REPORT, FormationReport, FormationState, Stamp
from skyledger.raft.quorum import Membership, Status
from skyledger.system.backoff import Backoff
from skyledger.system.concurrency import gather_results, open_background_tasks
from skyledger.system.errors import SkyledgerError
from skyledger.system.version import check_cluster_version

logger = logging.getLogger(__name__)

CALL_TIMEOUT_S = 5.0
MIN_CHECK_INTERVAL_S = 1.0
MAX_CHECK_INTERVAL_S = 16.0


class ForeignClusterError(SkyledgerError):
    """The cluster that runs at the cluster file's addresses is not the one that this process belongs to."""


class TokenConflictError(ForeignClusterError):
    """The running cluster has this process's id and other `cluster_tokens`, possibly after a restore."""


def build_ledger_membership(cluster: ClusterConfig) -> Membership:
    return Membership(cluster.ledger_members)


def is_ledger_quorum(cluster: ClusterConfig, nodes: Iterable[str]) -> bool:
    return build_ledger_membership(cluster).has_quorum(dict.fromkeys(nodes, Status.VOTER))


class Discovery:
    def __init__(self, cluster: ClusterConfig, network: Network) -> None:
        self.reports: dict[str, FormationReport] = {}  # By node.
        self._cluster = cluster
        self._network = network

    def find_majority_stamp(self, site: str) -> Stamp | None:
        """Return the stamp of one of f+1 started nodes of `site` that agree, whatever their Raft status."""
        counts: Counter[tuple[str, int]] = Counter()
        for report in map(self.reports.get, nodes := self._cluster.list_nodes(site, Role.REGISTRY)):
            if report and report.state == FormationState.STARTED and (stamp := report.stamp).membership:
                counts[key := (stamp.cluster_id, stamp.site_incarnation)] += 1
                if 2 * counts[key] > max(len(nodes), len(stamp.membership.get(site, ()))):
                    return stamp
        return None

    def find_quorum_tokens(self, cluster_id: str | None) -> tuple[str, ...]:
        """Return `cluster_tokens` that match those of a ledger quorum with `cluster_id`, or none."""
        tokens_by_node = {
            node: report.stamp.cluster_tokens
            for node, report in self.reports.items()
            if report.stamp.cluster_id == cluster_id and report.stamp.cluster_tokens
        }
        for tokens in tokens_by_node.values():
            matching_nodes = (
                node for node, other in tokens_by_node.items() if not are_tokens_conflicting(tokens, other)
            )
            if is_ledger_quorum(self._cluster, matching_nodes):
                return tokens
        return ()

    async def poll_sites(self, sites: Iterable[str], required_count: int) -> list[Stamp]:
        """Return the majority stamps of `sites`, without waiting for more than `required_count`."""
        sites = list(sites)
        stamps: list[Stamp] = []
        async with open_background_tasks() as start_task:
            pending = {start_task(self._poll_node(node)) for node in self._cluster.list_registry_nodes(sites)}
            while pending and len(stamps) < required_count:
                _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
                stamps = list(filter(None, map(self.find_majority_stamp, sites)))
        return stamps

    async def poll_nodes(self, nodes: Iterable[str]) -> None:
        await gather_results(map(self._poll_node, nodes))

    async def _poll_node(self, node: str) -> None:
        with contextlib.suppress(RpcError):
            report = await self._network.call(node, GET_FORMATION_REPORT, None, timeout_s=CALL_TIMEOUT_S)
            if report.stamp.node == node:  # Cluster files may disagree on the addresses.
                self.reports[node] = report


async def fetch_quorum_tokens(cluster: ClusterConfig, network: Network) -> tuple[str, ...]:
    """Ask the other sites only once a node of this site has `cluster_tokens`."""
    discovery = Discovery(cluster, network)
    await discovery.poll_sites([network.identity.site], 1)
    if any(report.stamp.cluster_tokens for report in discovery.reports.values()):
        await discovery.poll_sites(cluster.voting_sites, len(cluster.voting_sites))
    return discovery.find_quorum_tokens(network.validator.hello.cluster_id)


async def check_cluster_id(cluster: ClusterConfig, network: Network) -> None:
    """Raise `ForeignClusterError` if f+1 registry nodes at most voting sites have one other id,
    or those of this process's site a later incarnation.

    Less evidence would let foreign directories at one site stop healthy processes.
    Raise `NodeRefusedError` if this build lacks the version of its own cluster (R14).
    """
    own_id, site_count = network.validator.hello.cluster_id, len(cluster.voting_sites)
    discovery = Discovery(cluster, network)
    site = network.identity.site
    sites = dict.fromkeys([*cluster.voting_sites, site])
    await discovery.poll_sites(sites, len(sites))
    stamps = list(filter(None, map(discovery.find_majority_stamp, cluster.voting_sites)))
    running_ids = {own_id} if own_id else {stamp.cluster_id for stamp in stamps}
    for report in discovery.reports.values():
        if report.stamp.cluster_id in running_ids:
            check_cluster_version("the cluster", report.cluster_version)
    for cluster_id, count in Counter(stamp.cluster_id for stamp in stamps).items():
        if own_id not in (None, cluster_id) and 2 * count > site_count:
            raise ForeignClusterError(
                f"this process belongs to cluster {own_id}, but the running cluster has the id {cluster_id}"
            )
    hello, quorum_tokens = network.validator.hello, discovery.find_quorum_tokens(own_id)
    local = discovery.find_majority_stamp(site)
    if local and local.cluster_id == own_id and local.site_incarnation > hello.site_incarnation:
        raise ForeignClusterError(
            f"this process belongs to incarnation {hello.site_incarnation} of {site}, which was rebuilt as "
            f"incarnation {local.site_incarnation}"
        )
    if are_tokens_conflicting(hello.cluster_tokens, quorum_tokens, has_store=hello.is_store):
        raise TokenConflictError(
            f"this process and the running cluster both derived the id {own_id}, but in different upgrades"
        )


@contextlib.asynccontextmanager
async def watch_cluster_id(cluster: ClusterConfig, network: Network) -> AsyncIterator[None]:
    """End the body with `ForeignClusterError`. It makes no call until a peer has shown another id."""

    async def check_after_mismatches() -> None:
        backoff = Backoff(MIN_CHECK_INTERVAL_S, MAX_CHECK_INTERVAL_S)
        while True:
            await network.validator.mismatch_seen.wait()
            network.validator.mismatch_seen.clear()
            await check_cluster_id(cluster, network)
            await asyncio.sleep(backoff.record_failure())

    async with open_background_tasks() as start_task:
        start_task(check_after_mismatches())
        yield


async def follow_running_cluster(
    cluster: ClusterConfig, network: Network, run: Callable[[], Awaitable[None]]
) -> None:
    """For a process without a directory: cancel `run` and call it again whenever a new cluster has formed."""
    while True:
        try:
            async with watch_cluster_id(cluster, network):
                return await run()
        except ForeignClusterError as error:
            logger.warning("discarding all work and joining the running cluster: %s", error)
            network.validator.update_hello(cluster_id=None)
