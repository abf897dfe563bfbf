"""The state of a block at one site, and the transitions that an entry of the site's log can cause."""

import enum
from typing import NamedTuple


class BlockState(enum.Enum):
    REMOTE = enum.auto()  # Another site owns the block, which is not accepted.
    PENDING = enum.auto()  # This site owns the block, and no job is done.
    PARTIAL = enum.auto()  # Some jobs are done.
    DONE = enum.auto()  # All jobs are done, and a store is to build the manifest.
    SEALED = enum.auto()
    MOVING = enum.auto()  # This site refuses the block's outcomes until the ledger reassigns it.
    ACCEPTED = enum.auto()
    CANCELLED = enum.auto()  # Revoked by a cancellation, a supersession or pruning.


# Tuples, because hashing an enum member is slower than comparing it.
STATES_WITH_RESULTS = (BlockState.PARTIAL, BlockState.DONE, BlockState.SEALED)
ASSIGNED_STATES = (BlockState.PENDING, *STATES_WITH_RESULTS)
UNACCEPTED_STATES = (*ASSIGNED_STATES, BlockState.MOVING, BlockState.REMOTE)


class Transition(NamedTuple):
    sources: tuple[BlockState, ...]
    targets: tuple[BlockState, ...]
    raises_epoch: bool = False


TRANSITIONS = {
    "completion": Transition((BlockState.PENDING, BlockState.PARTIAL), (BlockState.PARTIAL, BlockState.DONE)),
    "seal": Transition((BlockState.DONE,), (BlockState.SEALED,)),
    "pending reassignment": Transition((BlockState.PENDING,), (BlockState.MOVING,)),
    # The source is SEALED or REMOTE, unless the site's log was restored from a backup.
    "acceptance": Transition(UNACCEPTED_STATES, (BlockState.ACCEPTED,)),
    # One copy of the ledger's changes can contain both a reassignment and the new owner's checkpoint.
    "reassignment": Transition(
        UNACCEPTED_STATES, (BlockState.PENDING, BlockState.REMOTE, BlockState.ACCEPTED), raises_epoch=True
    ),
    "cancellation": Transition(tuple(BlockState), (BlockState.CANCELLED,), raises_epoch=True),
}


def is_valid_transition(source: BlockState, target: BlockState, epoch_change: int) -> bool:
    if epoch_change < 0:
        return False
    return (source is target and not epoch_change) or any(
        source in item.sources and target in item.targets and item.raises_epoch == bool(epoch_change)
        for item in TRANSITIONS.values()
    )
