"""R25: recognizes a copy of the ledger as a prefix of this one, however old the copy is."""

import bisect

from skyledger.protocol.ledger import HistoryPosition

GAP_TOKEN = -1  # Of the indexes between two leaders' commands, where an undone history may have had commands.


class LedgerHistory:
    """Up to two items for each leader that has committed a command, so that it survives compaction."""

    def __init__(self, first_positions: list[HistoryPosition] | None = None) -> None:
        self.first_positions = first_positions or []  # The entries before them have the token 0.

    def record_entry(self, position: HistoryPosition) -> None:
        is_new = self._count_positions(position.sequence) == len(self.first_positions)
        if is_new and position.leader_token != self._get_token(position.sequence):
            self.first_positions.append(position)

    def record_gap(self, previous: HistoryPosition, position: HistoryPosition) -> None:
        """Call before `record_entry`, with the position of the previous command."""
        if position.leader_token != previous.leader_token and position.sequence > previous.sequence + 1:
            self.record_entry(HistoryPosition(previous.sequence + 1, GAP_TOKEN))

    def contains_position(self, position: HistoryPosition, last_sequence: int) -> bool:
        return position.sequence <= last_sequence and position.leader_token == self._get_token(
            position.sequence
        )

    def list_positions(self, base_sequence: int) -> list[HistoryPosition]:
        """Return the items that cover the entries from `base_sequence` on."""
        return self.first_positions[max(self._count_positions(base_sequence) - 1, 0) :]

    def _get_token(self, sequence: int) -> int:
        count = self._count_positions(sequence)
        return self.first_positions[count - 1].leader_token if count else 0

    def _count_positions(self, last_sequence: int) -> int:
        return bisect.bisect_right(self.first_positions, last_sequence, key=lambda item: item.sequence)
