"""R12.10: a site does not act before it knows that its state is current.

A restore may have removed an exclusion, a pause or a fence from the site's copy of the ledger. Every entry,
ledger command and call of a leader passes this gate, which admits only the listed ones while it is closed.
"""

from dataclasses import dataclass
from typing import Any

from skyledger.net.rpc import ErrorCode, Method, RpcError
from skyledger.protocol import jobs, monitoring, operator
from skyledger.protocol.control import SitePause
from skyledger.protocol.ledger import Command, LedgerDelta
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.registry.entries import Entry, LedgerDeltaPart, ViewFrozen, ViewUnfrozen

# The copy of the ledger, the view that `status` serves, and a local pause, which depends on no state.
_ADMITTED_ENTRIES = (LedgerDelta, LedgerDeltaPart, ViewFrozen, ViewUnfrozen, SitePause)
# Only what `status` and the dashboard need, which mark their answers as stale without a ledger quorum.
_ADMITTED_METHODS = (
    jobs.PAUSE_SITE,
    monitoring.GET_LEDGER_DELTA,
    monitoring.GET_SITE_REPORTS,
    operator.CONFIRM_LEDGER,
    operator.GET_STATUS,
)


@dataclass
class RejoinGate:
    site: str
    is_closed: bool
    divergence: Problem | None = None  # Set while the ledger refuses the position of the site's copy (R25).

    def admit(self, item: Entry | Command | Method[Any, Any]) -> None:
        """Raises UNAVAILABLE unless the site may propose or serve `item`."""
        if self.is_closed and not (isinstance(item, _ADMITTED_ENTRIES) or item in _ADMITTED_METHODS):
            raise RpcError(ErrorCode.UNAVAILABLE, self._cause)

    def build_problem(self) -> Problem:
        remedy = "start both other sites; if one is restored too or lost, see 'Backups' in the runbook"
        return self.divergence or Problem(ProblemKind.NO_QUORUM, self._cause, remedy)

    @property
    def _cause(self) -> str:
        if self.divergence:
            return self.divergence.cause
        return f"{self.site} was restored, and does no work until it has rejoined the ledger"
