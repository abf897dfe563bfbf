"""Keeps a local copy of the ledger current, for the dashboard and the catalog server."""

import contextlib

from skyledger.client.operator import OperatorClient
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import RpcError
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.monitoring import GET_LEDGER_DELTA
from skyledger.protocol.operator import CONFIRM_LEDGER

LEADER_TIMEOUT_S = 2.0
TRANSFER_TIMEOUT_S = 120.0  # The first delta has every record, and may cross a slow link.


class LedgerFollower:
    """A restore from a backup removes facts, so `ledger` is replaced after anything that may be one."""

    def __init__(self, client: OperatorClient) -> None:
        self.ledger = Ledger()
        self._client = client
        self._may_be_restored = False

    def report_outage(self) -> None:
        self._may_be_restored = self.ledger.sequence > 0

    async def update_ledger(self, site: str) -> None:
        """Apply the changes that `site` has and `ledger` lacks. A site that is behind changes nothing."""
        is_reload = self._may_be_restored and await self._is_current(site)
        ledger = Ledger() if is_reload else self.ledger
        try:
            delta = await self._fetch_delta(site, ledger.sequence)
        except RpcError:
            self.report_outage()
            raise
        if is_reload:
            self.ledger, self._may_be_restored = ledger, False
        has_known_campaigns = all(each.spec or each.name in ledger.campaigns for each in delta.campaigns)
        if not (ledger.is_prefix_of(delta) and has_known_campaigns):
            self._may_be_restored = True
        elif ledger.can_apply(delta):
            ledger.apply_delta(delta)

    async def _is_current(self, site: str) -> bool:
        """Make one attempt, so that a site without a ledger quorum delays no update."""
        with contextlib.suppress(RpcError):
            await self._client.call_leader(
                CONFIRM_LEDGER, None, site=site, timeout_s=0, call_timeout_s=LEADER_TIMEOUT_S
            )
            return True
        return False

    async def _fetch_delta(self, site: str, base_sequence: int) -> LedgerDelta:
        return await self._client.call_leader(
            GET_LEDGER_DELTA,
            base_sequence,
            site=site,
            timeout_s=LEADER_TIMEOUT_S,
            call_timeout_s=TRANSFER_TIMEOUT_S,
        )
