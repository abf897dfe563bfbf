"""The records that a site's done jobs name (R18). Its leader compares them, and limits their number."""

from collections import Counter
from collections.abc import Iterable

import msgspec
from pyroaring import BitMap

from skyledger.protocol.software import RecordDetail, SoftwareUse
from skyledger.software.records import MAX_RECORD_COUNT
from skyledger.specs.stored import StoredArray

MAX_SUMMARY_COUNT = 10_000  # Beyond `MAX_RECORD_COUNT`. Each detector and band may have its own flat field.


class SoftwareState(StoredArray):
    uses: list[SoftwareUse] = []  # Append-only, so that a block can refer to them by index.
    accepted_indexes: BitMap = msgspec.field(default_factory=BitMap)  # Those of the accepted blocks.


class SoftwareTable:
    def __init__(self, state: SoftwareState) -> None:
        self._state = state
        self._indexes = {use.key: index for index, use in enumerate(state.uses)}
        self._counts = Counter(use.stage for use in state.uses)

    def add_use(self, use: SoftwareUse) -> int:
        """Return the index of `use`."""
        if use.key not in self._indexes:
            self._indexes[use.key] = len(self._state.uses)
            self._state.uses.append(use)
            self._counts[use.stage] += 1
        return self._indexes[use.key]

    def accept_uses(self, indexes: BitMap) -> None:
        self._state.accepted_indexes |= indexes

    def has_room(self, use: SoftwareUse, detail: RecordDetail) -> bool:
        """`RecordDetail.NONE` gives a stage only one more record."""
        limit = MAX_RECORD_COUNT + MAX_SUMMARY_COUNT * (detail == RecordDetail.SUMMARY)
        return detail == RecordDetail.NONE or use.key in self._indexes or self._counts[use.stage] < limit

    def list_current_uses(self, unaccepted_indexes: Iterable[BitMap]) -> list[SoftwareUse]:
        """Return the uses that an accepted block or one of `unaccepted_indexes` has. Others are revoked."""
        state, indexes = self._state, self._state.accepted_indexes
        if len(indexes) < len(state.uses):
            indexes = BitMap.union(indexes, *unaccepted_indexes)
        return [state.uses[index] for index in indexes]
