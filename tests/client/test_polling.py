"""A reader's copy of the ledger after a restore of the whole cluster."""

import asyncio
from unittest import mock

import pytest

from skyledger.client.polling import LedgerFollower
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.ledger import HistoryPosition, LedgerDelta, SiteModes
from skyledger.protocol.operator import CONFIRM_LEDGER


class FakeSite:
    def __init__(self):
        self.sequence, self.is_running, self.has_quorum = 10, True, True
        self.base_sequences, self.first_positions = [], [HistoryPosition(1, 7)]

    async def call_leader(self, method, request, **_):
        if not self.is_running or (method is CONFIRM_LEDGER and not self.has_quorum):
            raise RpcError(ErrorCode.UNAVAILABLE, "unavailable")
        if method is not CONFIRM_LEDGER:
            self.base_sequences.append(request)
            history = {
                "leader_token": self.first_positions[-1].leader_token,
                "first_positions": self.first_positions,
            }
            return LedgerDelta(request, self.sequence, SiteModes(), [], **history)
        return mock.Mock()


@pytest.mark.parametrize(("restored_sequence", "sees_outage"), [(5, False), (5, True), (15, True)])
def test_copy_is_replaced_only_by_a_site_with_a_ledger_quorum(restored_sequence, sees_outage):
    async def run():
        await follower.update_ledger("a")
        ledger, site.is_running = follower.ledger, False
        if sees_outage:
            with pytest.raises(RpcError):
                await follower.update_ledger("a")
        site.sequence, site.is_running, site.has_quorum = restored_sequence, True, False
        await follower.update_ledger("a")
        assert follower.ledger is ledger and ledger.sequence >= 10
        site.has_quorum = True
        await follower.update_ledger("a")
        assert follower.ledger is not ledger and follower.ledger.sequence == restored_sequence
        await follower.update_ledger("a")
        assert site.base_sequences[-2:] == [0, restored_sequence]

    follower = LedgerFollower(site := FakeSite())
    asyncio.run(run())


@pytest.mark.parametrize(("first_sequence", "is_fork"), [(11, False), (10, True)])
def test_copy_is_replaced_if_a_longer_ledger_has_another_history(first_sequence, is_fork):
    async def run():
        await follower.update_ledger("a")
        ledger, site.sequence = follower.ledger, 15
        site.first_positions.append(HistoryPosition(first_sequence, 8))
        for _ in range(2):
            await follower.update_ledger("a")
        assert (follower.ledger is not ledger, follower.ledger.sequence) == (is_fork, 15)
        assert ledger.sequence == (10 if is_fork else 15)

    follower = LedgerFollower(site := FakeSite())
    asyncio.run(run())
