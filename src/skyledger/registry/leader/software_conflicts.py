"""Reports conflicting software while the campaign runs (R18). Publication repeats the comparison."""

from collections.abc import Iterator

from skyledger.config.cluster import Role
from skyledger.net.leader import LeaderClient
from skyledger.protocol.ledger import LedgerDelta
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.software import (
    COMPARE_SOFTWARE,
    MIXTURE_REMEDY,
    OBSERVATION_REMEDY,
    ComparisonQuery,
    ComparisonReply,
    ComparisonRule,
    FindingKind,
    SoftwareUse,
    list_comparison_rules,
)
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import CampaignContext
from skyledger.registry.leader.peers import Peers

INTERVAL_S = 1.0
QUERY_TIMEOUT_S = 300.0  # After a failover, a store may have to read every record.
MAX_SHARED_USES = 32  # In a site's report. Publication compares the others.

_PROBLEMS = {
    FindingKind.CONFLICT: (ProblemKind.ENVIRONMENTS, MIXTURE_REMEDY),
    FindingKind.UNOBSERVED: (ProblemKind.ENVIRONMENTS, f"before the release, {OBSERVATION_REMEDY}"),
    FindingKind.VARIABLE: (
        ProblemKind.ENVIRONMENTS,
        "set the key `variables`, or list the name in unchecked_inputs; otherwise successors rerun the jobs",
    ),
    FindingKind.OPAQUE: (ProblemKind.REUSE, "if it cannot affect results, list the name in unchecked_inputs"),
}


class SoftwareMonitor:
    def __init__(self, context: CampaignContext, peers: Peers) -> None:
        self._context = context
        self._peers = peers
        self._stores = LeaderClient(context.network, context.cluster.list_nodes(context.site, Role.STORE))
        self._rules: tuple[bytes, list[ComparisonRule]] = b"", []  # With the `pipeline_digest` of their time.
        self._query: ComparisonQuery | None = None
        self._reply = ComparisonReply([], [])

    def start(self) -> None:
        context = self._context
        context.problem_sources.append(self._find_problems)
        context.run_on_events(
            self._compare_uses, context.watch_entries(LedgerDelta), min_interval_s=INTERVAL_S
        )

    def list_own_file_uses(self) -> tuple[SoftwareUse, ...]:
        """Return what other sites need to compare their copies of the pipeline's files with this site's."""
        uses = [use for use in self._get_reply().own_file_uses if use.site == self._context.site]
        return tuple(uses[:MAX_SHARED_USES])

    def _get_open_campaign(self) -> SiteCampaign | None:
        return None if self._context.campaign.ledger.is_closed else self._context.campaign

    def _get_reply(self) -> ComparisonReply:
        return self._reply if self._get_open_campaign() else ComparisonReply([], [])

    def _find_problems(self) -> Iterator[Problem]:
        for finding in self._get_reply().findings:
            if finding.kind in _PROBLEMS and finding.site in ("", self._context.site):
                kind, remedy = _PROBLEMS[finding.kind]
                yield Problem(kind, finding.text, remedy, is_blocking=finding.kind == FindingKind.CONFLICT)

    async def _compare_uses(self) -> float | None:
        if (campaign := self._get_open_campaign()) is None:
            return None
        if not campaign.state.software.uses:
            return INTERVAL_S
        ledger, uses = campaign.ledger, campaign.list_software_uses()
        for site, aged in sorted(self._peers.get_reports(campaign.name).items()):
            # A silent site's records may be unreadable, and its results may be revoked.
            if aged.report.campaign == campaign.name and self._peers.is_live(site):
                uses += aged.report.own_file_uses
        if self._rules[0] != ledger.pipeline_digest:
            self._rules = ledger.pipeline_digest, list_comparison_rules(ledger.pipelines, ledger.spec.reuse)
        if (query := ComparisonQuery(campaign.name, self._rules[1], uses)) != self._query:
            self._reply = await self._stores.call_once(
                COMPARE_SOFTWARE, query, timeout_s=QUERY_TIMEOUT_S, lane=FIRST_BULK_LANE
            )
            self._query = query
        return INTERVAL_S
