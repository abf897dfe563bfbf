"""Why a Raft group has no quorum, according to one site's registry nodes (R12)."""

from collections.abc import Iterable, Iterator, Mapping

from skyledger.protocol.operator import NodeStatus
from skyledger.protocol.problems import Problem, ProblemKind


def find_divergence_problems(statuses: Iterable[NodeStatus | None]) -> Iterator[Problem]:
    """A diverged node exits (R12.9), so only its peers can report it."""
    views = [view for status in statuses if status for view in status.get_groups().values()]
    # One problem per node, because each site may know other nodes, and only equal problems are merged.
    for node in sorted({node for view in views for node in view.diverged_nodes}):
        yield Problem(
            ProblemKind.DIVERGED_LOG,
            f"the log of {node} has diverged from the running nodes' log, which may lack "
            "results or releases after a restore from a backup",
            "keep every data directory, and see 'Restore several sites' in the runbook",
        )


def find_quorum_problems(site: str, replies: Mapping[str, NodeStatus | None]) -> Iterator[Problem]:
    """`replies` is by node, with None for a node that does not answer."""
    statuses = {node: status for node, status in replies.items() if status}
    for node, status in statuses.items():
        if status.disk_failure:
            remedy = f"free space, repair the disk, or run `skyledger cluster replace-node {node}`"
            yield Problem(ProblemKind.DISK, f"at {node}, {status.disk_failure}", remedy)
    groups = {
        f"{site}'s registry": [status.registry for status in statuses.values()],
        "the ledger": [status.ledger for status in statuses.values() if status.ledger],
    }
    for name, views in groups.items():
        if nodes := sorted({node for view in views for node in view.awaited_nodes}):
            cause = f"{name} has no quorum and waits for {', '.join(nodes)}"
            remedy = "start or reconnect them; see `skyledger cluster check`"
            if name == "the ledger" and any(status.is_rejoining for status in statuses.values()):
                remedy += ", and 'Restore several sites' in the runbook if they are lost"
            yield Problem(ProblemKind.NO_QUORUM, cause, remedy)
