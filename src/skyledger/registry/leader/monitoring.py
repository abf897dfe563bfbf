"""Answers the polls of dashboards and catalog servers, also without a ledger quorum."""

from skyledger.net.rpc import Identity
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.sites import AgedReport
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.reporting import Reporter


class MonitoringHandler:
    def __init__(self, context: LeaderContext, reporter: Reporter) -> None:
        self._context = context
        self._reporter = reporter

    async def get_ledger_delta(self, _caller: Identity, base_sequence: int) -> LedgerDelta:
        return self._context.machine.ledger.build_delta(base_sequence)

    async def get_site_reports(self, _caller: Identity, _request: None) -> dict[str, AgedReport]:
        return self._reporter.collect_reports()
