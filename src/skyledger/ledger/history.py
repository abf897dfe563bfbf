"""R25: recognizes a site's copy of the ledger as a prefix of this ledger, however old the copy is."""

import bisect

from skyledger.protocol.ledger import HistoryPosition


class LedgerHistory:
    """One item for each leader that has committed a command, so that it survives the log's compaction."""

    def __init__(self, first_positions: list[HistoryPosition] | None = None) -> None:
        self.first_positions = first_positions or []  # The entries before them have the token 0.

    def record_entry(self, position: HistoryPosition) -> None:
        if position.leader_token != self._get_token(position.sequence):
            self.first_positions.append(position)

    def contains_position(self, position: HistoryPosition, last_sequence: int) -> bool:
        return position.sequence <= last_sequence and position.leader_token == self._get_token(
            position.sequence
        )

    def _get_token(self, sequence: int) -> int:
        count = bisect.bisect_right(self.first_positions, sequence, key=lambda item: item.sequence)
        return self.first_positions[count - 1].leader_token if count else 0
