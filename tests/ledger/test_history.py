"""R25: a copy's position is recognized only in the history that it came from."""

import pytest

from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.protocol.ledger import HistoryPosition, Proposal, UpgradeCluster


def build_machine(tokens: dict[int, int]) -> LedgerMachine:
    machine = LedgerMachine()
    for index, token in tokens.items():
        machine.apply(index, PROPOSAL_CODEC.encode(Proposal("lyra", 0.0, UpgradeCluster(), token)))
    restored = LedgerMachine()
    restored.restore(machine.take_snapshot())
    return restored


def contains_position(machine: LedgerMachine, sequence: int, token: int) -> bool:
    return machine.ledger.contains_position(HistoryPosition(sequence, token))


def test_every_earlier_position_survives_a_snapshot():
    tokens = {2: 0, 4: 71, 5: 71, 8: 72, 9: 72}
    machine = build_machine(tokens)
    assert machine.ledger.position == HistoryPosition(9, 72)
    assert all(contains_position(machine, *item) for item in [(0, 0), *tokens.items()])


def test_position_of_an_undone_history_is_refused_before_and_after_the_ledger_passes_it():
    assert not contains_position(build_machine({4: 71}), 7, 71)
    assert not contains_position(build_machine({4: 71, 6: 73, 9: 73}), 7, 71)


@pytest.mark.parametrize("token", [0, 71])
def test_lost_entry_is_refused_at_an_index_that_the_restored_log_has_filled_without_a_command(token):
    machine, copy = build_machine({4: token, 9: 73}), build_machine({4: token, 5: token}).ledger
    assert [sequence for sequence in range(4, 10) if contains_position(machine, sequence, token)] == [4]
    assert not copy.is_prefix_of(machine.ledger.build_delta(copy.sequence))
