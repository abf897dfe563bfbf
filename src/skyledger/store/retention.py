"""Which files a store refuses and deletes (R8)."""

from collections.abc import Iterable

from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import Retention, RetentionUpdate

BlockKey = tuple[str, int]  # Campaign and block.
_DROPPED_KINDS = (FileKind.INPUT, FileKind.INTERMEDIATE)


class RetentionTable:
    def __init__(self) -> None:
        self.ledger_sequence = 0
        self.is_loaded = False
        self._blocks: dict[BlockKey, Retention] = {}
        self._unnamed_packs: set[FileRef] = set()

    def apply_update(self, update: RetentionUpdate) -> list[BlockKey]:
        """Return the blocks whose facts changed. A leader that lags behind the table changes nothing."""
        self.is_loaded = True
        if update.ledger_sequence < self.ledger_sequence:
            return []
        self.ledger_sequence = update.ledger_sequence
        changes = {(facts.campaign, facts.block): facts for facts in update.blocks}
        self._blocks.update(changes)
        return list(changes)

    def refuse_unnamed_packs(self, packs: Iterable[FileRef]) -> None:
        """Record packs of an accepted block that its manifest does not name."""
        self._unnamed_packs.update(packs)

    def get_accepted_manifest(self, block: BlockKey) -> FileRef | None:
        facts = self._blocks.get(block)
        return facts.accepted_manifest if facts else None

    def is_revoked(self, file: FileRef) -> bool:
        facts = self._blocks.get((file.campaign, file.block))
        return facts is not None and file.epoch < facts.epoch

    def is_refused(self, file: FileRef) -> bool:
        facts = self._blocks.get((file.campaign, file.block))
        is_dropped = facts is not None and facts.drops_intermediates and file.kind in _DROPPED_KINDS
        return is_dropped or self.is_revoked(file) or file in self._unnamed_packs
