"""Checks that a leader runs in production. Each takes constant time for each block that an entry changes."""

from collections.abc import Iterable

from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.work import Completion
from skyledger.registry.block_states import STATES_WITH_RESULTS, BlockState, is_valid_transition
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockSealed, Entry, PendingReassignment
from skyledger.registry.machine import RegistryMachine


class InvariantChecker:
    def __init__(self, machine: RegistryMachine) -> None:
        self._machine = machine
        # By campaign and block: the state and epoch after the latest change in this term.
        self._states: dict[str, dict[int, tuple[BlockState, int]]] = {}

    def check_entry(self, entry: Entry) -> None:
        """Raise `AssertionError` if applying `entry` has violated an invariant."""
        match entry:
            case Completion():
                self._check_blocks(entry.campaign, [entry.block])
            case BlockSealed(seal):
                self._check_blocks(seal.manifest.campaign, [seal.manifest.block])
            case PendingReassignment(name, moves):
                self._check_blocks(name, (move.block for move in moves))
            case LedgerDelta():
                for change in entry.campaigns:
                    if change.name in self._states:  # Skips the records of a new campaign.
                        self._check_blocks(change.name, (record.block for record in change.blocks))

    def _check_blocks(self, name: str, blocks: Iterable[int]) -> None:
        campaign, states = self._machine.campaigns[name], self._states.setdefault(name, {})
        for block in blocks:
            state, epoch = campaign.get_block_state(block), campaign.ledger.records[block].epoch
            previous_state, previous_epoch = states.get(block, (state, epoch))
            states[block] = state, epoch
            if not is_valid_transition(previous_state, state, epoch - previous_epoch):
                raise AssertionError(
                    f"block {block} changed from {previous_state.name} at epoch {previous_epoch} "
                    f"to {state.name} at epoch {epoch}"
                )
            _check_done_jobs(campaign, block, state)


def _check_done_jobs(campaign: SiteCampaign, block: int, state: BlockState) -> None:
    progress, job_count = campaign.progress.get(block), campaign.graph.job_counts[block]
    done_count = len(progress.done) if progress else 0
    min_count = job_count if state is BlockState.SEALED else 0
    max_count = job_count if state in STATES_WITH_RESULTS else 0
    if not min_count <= done_count <= max_count:
        raise AssertionError(f"block {block} is {state.name} with {done_count} of {job_count} jobs done")
