"""R11: the one quorum test for pre-votes, votes, commits, reads and check-quorum."""

import enum
from collections.abc import Mapping, Sequence


class Status(enum.IntEnum):
    """How far a node can be trusted. It only rises while the node keeps its nonce."""

    LEARNER = -1  # Its own log is unreadable and may yet be intact, so it counts in no quorum (R22).
    BLANK = 0  # Known to have lost data.
    RECOVERING = 1  # Restarted, possibly on an old disk.
    VOTER = 2


class Membership:
    def __init__(self, sites: Mapping[str, Sequence[str]]) -> None:
        self._sites = [list(nodes) for nodes in sites.values()]
        self.site_by_node = {node: site for site, nodes in sites.items() for node in nodes}

    def has_quorum(self, replies: Mapping[str, Status], *, needs_all_sites: bool = False) -> bool:
        site_count = sum(self.has_site_quorum(nodes, replies) for nodes in self._sites)
        if needs_all_sites and not all(self._has_site_replied(nodes, replies) for nodes in self._sites):
            return False
        return site_count > len(self._sites) // 2

    def _has_site_replied(self, nodes: Sequence[str], replies: Mapping[str, Status]) -> bool:
        """A blank site is no part of a quorum, but its nodes refuse a log that is older than theirs."""
        return self.has_site_quorum(nodes, replies) or all(_is_counted(node, replies) for node in nodes)

    def has_site_quorum(self, nodes: Sequence[str], replies: Mapping[str, Status]) -> bool:
        """Return whether f+1 voters replied, or all 2f+1 `nodes` did and at most f are blank."""
        statuses = [replies[node] for node in nodes if _is_counted(node, replies)]
        minority = len(nodes) // 2
        if statuses.count(Status.VOTER) > minority:
            return True
        return len(statuses) == len(nodes) and statuses.count(Status.BLANK) <= minority

    def list_awaited_nodes(
        self, replies: Mapping[str, Status], *, needs_all_sites: bool = False
    ) -> list[str]:
        """Return the uncounted nodes of the sites that do not count, unless `replies` form a quorum."""
        if self.has_quorum(replies, needs_all_sites=needs_all_sites):
            return []
        failed_sites = [nodes for nodes in self._sites if not self.has_site_quorum(nodes, replies)]
        return [node for nodes in failed_sites for node in nodes if not _is_counted(node, replies)]


def _is_counted(node: str, replies: Mapping[str, Status]) -> bool:
    return replies.get(node, Status.LEARNER) is not Status.LEARNER
