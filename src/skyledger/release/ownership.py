"""ownership.json: which site's result was accepted for each block, and every reassignment."""

from collections.abc import Sequence

import msgspec

from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import BlockRecord, MoveReason


class Assignment(msgspec.Struct, frozen=True):
    block: int
    owner: str
    epoch: int


class Reassignment(msgspec.Struct, frozen=True):
    time: float
    reason: MoveReason
    previous_owner: str
    blocks: list[Assignment]


class Ownership(msgspec.Struct, frozen=True):
    accepted: list[Assignment]  # Ascending by block.
    history: list[Reassignment]


def build_ownership(records: CampaignRecords) -> Ownership:
    history = [
        Reassignment(event.time, event.reason, event.previous_owner, _list_assignments(event.blocks))
        for event in records.history
    ]
    return Ownership(_list_assignments([record for record in records.blocks if record.seal]), history)


def check_history(ownership: Ownership, blocks: Sequence[int]) -> list[str]:
    """Return the problems found by replaying the history: epochs rise, and the last one is accepted."""
    problems = []
    if len(ownership.accepted) != len(blocks):
        problems.append(f"{len(ownership.accepted)} blocks are accepted; the plan has {len(blocks)}")
    latest: dict[int, Assignment] = {}
    for event in ownership.history:
        for assignment in event.blocks:
            previous_epoch = latest[assignment.block].epoch if assignment.block in latest else 1
            if assignment.epoch <= previous_epoch:
                problems.append(
                    f"block {assignment.block} moves from epoch {previous_epoch} to {assignment.epoch}"
                )
            latest[assignment.block] = assignment
    for block, accepted in zip(blocks, ownership.accepted, strict=False):
        expected = latest.get(block, Assignment(block, accepted.owner, 1))
        if accepted != expected:
            problems.append(f"{accepted} is accepted, but the history ends with {expected}")
    return problems


def _list_assignments(records: list[BlockRecord]) -> list[Assignment]:
    return [Assignment(record.block, record.owner, record.epoch) for record in records]
