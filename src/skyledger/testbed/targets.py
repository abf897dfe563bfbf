"""Selects the nodes that faults hit."""

import asyncio
from collections.abc import Sequence

from skyledger.config.cluster import Role
from skyledger.config.scenario import Action, Fault, FaultRole
from skyledger.net.rpc import RpcError
from skyledger.system.clock import get_time
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.nodes import LocalNode

ELECTION_TIMEOUT_S = 10.0
ELECTION_POLL_INTERVAL_S = 0.05


def list_candidates(testbed: Testbed, fault: Fault) -> list[LocalNode]:
    """Return every node that `fault` may hit."""
    if fault.action in (Action.KILL_SITE, Action.DESTROY_SITE, Action.ADD_SITE, Action.RETIRE_SITE):
        return testbed.list_nodes(fault.site)
    if fault.role is None:
        return []
    nodes = testbed.list_nodes(fault.site, fault.role.node_role)
    # Each candidate of a rollback is copied in advance, and a store's disk is large.
    is_store_rollback = fault.action == Action.ROLLBACK_DISK and fault.role == FaultRole.STORE
    return nodes[: fault.count] if is_store_rollback else nodes


async def select_targets(testbed: Testbed, faults: Sequence[Fault]) -> list[list[LocalNode]]:
    """Return the nodes of each of `faults`, which fire together. Nodes that no fault affects go first."""
    sites = sorted({fault.site for fault in faults if fault.role and fault.role.node_role == Role.REGISTRY})
    leaders = await asyncio.gather(*(_find_leader(testbed, site) for site in sites))
    selections: list[list[LocalNode]] = []
    for fault in faults:
        nodes = list_candidates(testbed, fault)
        if fault.role is not None:
            nodes.sort(
                key=lambda node: len(node.effects) + sum(node in selection for selection in selections)
            )
            nodes.sort(key=lambda node: node in leaders, reverse=fault.role == FaultRole.REGISTRY_LEADER)
            nodes = nodes[: fault.count]
        selections.append(nodes)
    return selections


async def _find_leader(testbed: Testbed, site: str) -> LocalNode | None:
    """Wait for an election in progress. Return None if the site cannot elect a leader."""
    members = testbed.list_nodes(site, Role.REGISTRY)
    deadline = get_time() + ELECTION_TIMEOUT_S
    while get_time() < deadline:
        nodes = [node for node in members if node.is_responsive]
        if len(nodes) <= len(members) // 2:
            break
        terms = await asyncio.gather(*(_get_leadership_term(testbed, node) for node in nodes))
        if any(terms):
            return nodes[terms.index(max(terms))]
        await asyncio.sleep(ELECTION_POLL_INTERVAL_S)
    return None


async def _get_leadership_term(testbed: Testbed, node: LocalNode) -> int:
    """Return 0 unless `node` answers that it leads its site's registry."""
    try:
        status = await testbed.operators[node.site].get_node_status(node.name)
    except RpcError:
        return 0
    return status.registry.term if status.registry.leader == node.name else 0
