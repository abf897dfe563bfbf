"""Establishes that nodes which answer also form one working cluster, for `cluster check`."""

import asyncio
from collections import Counter
from collections.abc import Iterator, Sequence

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Network, RpcError
from skyledger.protocol.deployment import GET_FORMATION_REPORT
from skyledger.protocol.operator import GET_NODE_STATUS, GET_STATUS, CampaignQuery, NodeStatus
from skyledger.protocol.problems import ProblemKind
from skyledger.system.concurrency import process_items

CALL_TIMEOUT_S = 5.0
MAX_CONCURRENT_CALLS = 256
# The other kinds are about a campaign or its workers.
DEPLOYMENT_PROBLEM_KINDS = frozenset(
    {
        ProblemKind.DISK,
        ProblemKind.LOST_FILE,
        ProblemKind.MISSING_COPIES,
        ProblemKind.REPAIR,
        ProblemKind.SILENT_NODE,
        ProblemKind.STORAGE,
    }
)

Finding = tuple[str, str]  # A node or site, and its problem.


async def check_members(cluster: ClusterConfig, network: Network, names: Sequence[str]) -> list[Finding]:
    """Require that the started nodes `names` have one cluster id, and that each registry node votes."""
    findings: list[Finding] = []
    cluster_ids: dict[str, str] = {}

    async def check_node(name: str) -> None:
        try:
            report = await network.call(name, GET_FORMATION_REPORT, None, timeout_s=CALL_TIMEOUT_S)
            cluster_ids[name] = report.stamp.cluster_id
            if cluster.nodes[name].role == Role.REGISTRY:
                status = await network.call(name, GET_NODE_STATUS, None, timeout_s=CALL_TIMEOUT_S)
                findings.extend(_find_registry_problems(name, status))
        except RpcError:
            findings.append((name, "the node does not report its state yet"))

    await process_items(check_node, names, MAX_CONCURRENT_CALLS)
    for common_id, _ in Counter(cluster_ids.values()).most_common(1):
        findings += [
            (name, f"the node belongs to cluster {cluster_id}, and most others to cluster {common_id}")
            for name, cluster_id in cluster_ids.items()
            if cluster_id != common_id
        ]
    return findings


def _find_registry_problems(name: str, status: NodeStatus) -> Iterator[Finding]:
    for group, view in (("its site's registry", status.registry), ("the ledger", status.ledger)):
        if view is None:
            continue
        for peer in view.diverged_nodes:
            yield peer, "its log has diverged from the running nodes' log; see 'Backups' in the runbook"
        if view.awaited_nodes:
            yield name, f"{group} has no quorum, and waits for {', '.join(view.awaited_nodes)}"
        elif view.leader is None:
            yield name, f"{group} has no leader; if most of its disks are lost, see 'Backups' in the runbook"
        elif not view.is_voter:
            yield name, f"the node has not caught up with {group}"
    if status.is_rejoining:
        yield name, "the node started on an empty or restored directory, and has not rejoined"
    if status.restore_failure or status.is_restoring:
        yield name, f"the node {status.restore_failure or 'is restoring its spool'}"


async def check_sites(cluster: ClusterConfig, network: Network) -> list[Finding]:
    """Require that each site's leader reaches the ledger, uses every store and knows of no missing copy."""

    async def check_site(site: str) -> list[Finding]:
        leader = LeaderClient(network, cluster.list_nodes(site, Role.REGISTRY))
        try:
            status = await leader.call(GET_STATUS, CampaignQuery(None), timeout_s=CALL_TIMEOUT_S)
        except RpcError as error:
            return [(site, f"no registry leader answers: {error}")]
        problems = [str(each) for each in status.problem_details if each.kind in DEPLOYMENT_PROBLEM_KINDS]
        if status.stale:
            problems.append("the site's leader has no ledger quorum")
        elif silent_sites := [name for name, each in status.get_members().items() if each.stale]:
            problems.append(f"the site's leader has no recent report of {', '.join(silent_sites)}")
        if (count := status.sites[site].store_count) < len(cluster.sites[site].stores):
            problems.append(
                f"the site's leader can write to {count} of {len(cluster.sites[site].stores)} stores"
            )
        return [(site, problem) for problem in problems]

    return [each for findings in await asyncio.gather(*map(check_site, cluster.sites)) for each in findings]
