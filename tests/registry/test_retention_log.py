import pytest

from skyledger.ledger.retention import build_retention_update
from skyledger.net.codec import decode_body, encode_body
from skyledger.protocol.control import Cancel
from skyledger.protocol.storage import RetentionUpdate
from skyledger.registry.leader.stores import RetentionLog
from tests.ledger.fixtures import BORDER, I0, NORTHMOOR, P0, LedgerHarness, build_seal


@pytest.mark.parametrize("max_update_count", [1, 256])
def test_logged_updates_equal_built_ones_from_every_sequence(max_update_count, monkeypatch):
    def check_updates():
        for base_sequence in range(ledger.sequence + 1):
            update = decode_body(memoryview(encode_body(log.get_update(base_sequence))), RetentionUpdate)
            expected = build_retention_update(ledger, base_sequence)
            assert update.ledger_sequence == expected.ledger_sequence
            assert {item.block: item for item in update.blocks} == {
                item.block: item for item in expected.blocks
            }

    monkeypatch.setattr("skyledger.registry.leader.stores.MAX_LOGGED_UPDATES", max_update_count)
    harness = LedgerHarness()
    ledger, images = harness.machine.ledger, [build_seal(I0), build_seal(BORDER)]
    log = RetentionLog(ledger)
    for seal in (*images, build_seal(P0, images)):
        harness.accept_blocks(NORTHMOOR, seal)
        check_updates()
    harness.commit_action(Cancel())
    check_updates()
