"""Why a Raft group has no quorum, according to one site's registry nodes (R12)."""

from collections.abc import Iterator, Mapping

from skyledger.protocol.operator import NodeStatus
from skyledger.protocol.problems import Problem, ProblemKind


def find_quorum_problems(site: str, replies: Mapping[str, NodeStatus | None]) -> Iterator[Problem]:
    """`replies` is by node, with None for a node that does not answer."""
    statuses = {node: status for node, status in replies.items() if status}
    for node, status in statuses.items():
        if status.disk_failure:
            remedy = f"free space, repair the disk, or run `skyledger cluster replace-node {node}`"
            yield Problem(ProblemKind.DISK, f"at {node}, {status.disk_failure}", remedy)
    groups = {
        f"{site}'s registry": [status.registry for status in statuses.values()],
        "the ledger": [status.ledger for status in statuses.values()],
    }
    for name, views in groups.items():
        if nodes := sorted({node for view in views for node in view.awaited_nodes}):
            cause = f"{name} has no quorum and waits for {', '.join(nodes)}"
            yield Problem(
                ProblemKind.NO_QUORUM, cause, "start or reconnect them; see `skyledger cluster check`"
            )
