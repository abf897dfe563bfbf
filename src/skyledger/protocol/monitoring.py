"""Read-only calls of the dashboard and the catalog server, which poll a registry leader for weeks."""

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.sites import AgedReport

_OPERATOR = (Role.OPERATOR,)
# The request is the sequence of the caller's copy. The reply comes from the site's copy of the ledger.
GET_LEDGER_DELTA = Method("monitor.ledger", int, LedgerDelta, _OPERATOR, _OPERATOR, allows_readers=True)
GET_SITE_REPORTS = Method(
    "monitor.reports", type(None), dict[str, AgedReport], _OPERATOR, _OPERATOR, allows_readers=True
)
