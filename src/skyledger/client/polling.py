"""Keeps a local copy of the ledger current, for the dashboard and the catalog server."""

from skyledger.client.operator import OperatorClient
from skyledger.ledger.state import Ledger
from skyledger.protocol.monitoring import GET_LEDGER_DELTA

LEADER_TIMEOUT_S = 2.0
TRANSFER_TIMEOUT_S = 120.0  # The first delta has every record, and may cross a slow link.


async def update_ledger(ledger: Ledger, client: OperatorClient, site: str) -> None:
    """Apply the changes that `site` has and `ledger` lacks. A site that is behind changes nothing."""
    delta = await client.call_leader(
        GET_LEDGER_DELTA,
        ledger.sequence,
        site=site,
        timeout_s=LEADER_TIMEOUT_S,
        call_timeout_s=TRANSFER_TIMEOUT_S,
    )
    if ledger.can_apply(delta):
        ledger.apply_delta(delta)
