"""R22: the evidence that a command needs before it gives up a site. Silence is none."""

import asyncio
import contextlib
import itertools
import uuid
from collections.abc import Callable, Iterable

from skyledger.client.operator import LEADER_TIMEOUT_S, OperatorClient
from skyledger.client.polling import LedgerFollower
from skyledger.config.cluster import Role
from skyledger.ledger.replicas import count_dependent_blocks
from skyledger.net.rpc import Method, ReplyT, RequestT, RpcError
from skyledger.protocol.deployment import GET_FORMATION_REPORT, FormationState
from skyledger.protocol.monitoring import GET_SITE_REPORTS
from skyledger.protocol.sites import CHECK_COPIES, AgedReport, CopyCheckReply, CopyCheckRequest
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import InputError, SkyledgerError

POLL_INTERVAL_S = 1.0
MIN_SILENCE_S = 10.0  # Exceeds an election, and a relayed dial over slow links.


async def _call_other_leaders(
    client: OperatorClient, site: str, method: Method[RequestT, ReplyT], request: RequestT
) -> dict[str, ReplyT]:
    """Return the reply of each site but `site` that answers. Raise `SkyledgerError` if none does."""
    errors: list[RpcError] = []

    async def call_leader(other: str) -> ReplyT | None:
        try:
            return await client.call_leader(method, request, site=other, is_hedged=True)
        except RpcError as error:
            errors.append(error)
            return None

    sites = [other for other in client.cluster.sites if other != site]
    replies = zip(sites, await gather_results(map(call_leader, sites)), strict=True)
    if errors and len(errors) == len(sites):
        raise SkyledgerError(f"no site other than {site} answers ({errors[0]}); repeat the command")
    return {other: reply for other, reply in replies if reply is not None}


class SiteProbe:
    """Finds out whether `site` runs, from its registry nodes and from the other sites."""

    def __init__(self, client: OperatorClient, site: str) -> None:
        self._client = client
        self._site = site
        self._nodes = client.cluster.list_nodes(site, Role.REGISTRY)

    async def has_working_registry(self, incarnation: int) -> bool:
        nodes = await self._list_running_nodes(incarnation)
        if 2 * len(nodes) <= len(self._nodes):
            return False
        statuses = await self._client.poll_registry_nodes(self._site)
        return any(status and status.registry.leader == node for node, status in statuses.items())

    async def is_founding_member(self) -> bool:
        """The ledger has no record of such a site, nor of one that is yet to be added."""
        return any(aged.report.incarnation == 0 for aged in (await self._read_reports()).values())

    async def check_stopped(self, incarnation: int) -> None:
        """Raise `InputError` unless no node answers, and no site has heard `site` for MIN_SILENCE_S."""
        started_at = get_time()
        if nodes := await self._list_running_nodes(incarnation):
            raise self._build_refusal(incarnation, f"on {', '.join(nodes)}")
        while self._site in self._client.cluster.sites:  # One that only votes sends no reports.
            elapsed_s, silent_s = get_time() - started_at, MIN_SILENCE_S
            for observer, aged in (await self._read_reports()).items():
                if aged.report.version != (0, 0) and aged.age_s < elapsed_s:
                    raise self._build_refusal(incarnation, f"and reports to {observer}")
                silent_s = min(silent_s, aged.age_s)
            if silent_s >= MIN_SILENCE_S or elapsed_s >= MIN_SILENCE_S:
                return
            await asyncio.sleep(POLL_INTERVAL_S)

    def _build_refusal(self, incarnation: int, evidence: str) -> InputError:
        return InputError(
            f"{self._site} still runs as incarnation {incarnation} {evidence}; stop its nodes first"
        )

    async def _read_reports(self) -> dict[str, AgedReport]:
        """Return each other site's latest report of `site`."""
        replies = await _call_other_leaders(self._client, self._site, GET_SITE_REPORTS, None)
        return {other: reports[self._site] for other, reports in replies.items() if self._site in reports}

    async def _list_running_nodes(self, incarnation: int) -> list[str]:
        async def is_running(node: str) -> bool:
            with contextlib.suppress(RpcError):
                report = await self._client.network.call(
                    node, GET_FORMATION_REPORT, None, timeout_s=LEADER_TIMEOUT_S
                )
                return (report.state, report.stamp.site_incarnation) == (FormationState.STARTED, incarnation)
            return False

        return list(itertools.compress(self._nodes, await gather_results(map(is_running, self._nodes))))


class CopyChecker:
    """Has the other sites check their copies of what `site` holds. A site that does not answer has none."""

    def __init__(
        self, client: OperatorClient, site: str, replica_count: int, *, counts_drained_sites: bool
    ) -> None:
        self._client = client
        self._site = site
        self._replica_count = replica_count
        self._counts_drained_sites = counts_drained_sites
        self._request = CopyCheckRequest(site, uuid.uuid4().bytes)
        self._follower = LedgerFollower(client)

    async def count_dependent_blocks(
        self, allowed_count: int, report_progress: Callable[[str], None] | None
    ) -> int:
        """Count the blocks that lack replicas, once at most `allowed_count` do or no check is running."""
        replies, reported_sites = await self._poll_sites(), list[str]()
        while True:
            # The next replies know every block of this copy of the ledger.
            await self._update_ledger(replies)
            replies = await self._poll_sites()
            counted = self._select_counted_replies(replies)
            reports = [reply.report for reply in counted.values()]
            count = count_dependent_blocks(self._follower.ledger, self._site, reports, self._replica_count)
            checking_sites = [name for name, reply in counted.items() if not reply.is_finished]
            if count <= allowed_count or not checking_sites:
                return count
            if report_progress and checking_sites != reported_sites:
                report_progress(f"waiting for the checks of the copies at {', '.join(checking_sites)}")
            reported_sites = checking_sites
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_sites(self) -> dict[str, CopyCheckReply]:
        return await _call_other_leaders(self._client, self._site, CHECK_COPIES, self._request)

    async def _update_ledger(self, current_sites: Iterable[str]) -> None:
        try:
            await self._follower.update_ledger(min(current_sites, key=self._client.site.__ne__))
        except RpcError as error:
            raise SkyledgerError(f"cannot read the ledger ({error}); repeat the command") from error

    def _select_counted_replies(self, replies: dict[str, CopyCheckReply]) -> dict[str, CopyCheckReply]:
        modes = self._follower.ledger.site_modes
        uncounted_sites = modes.all_fenced.union(() if self._counts_drained_sites else modes.drained)
        return {
            name: reply
            for name, reply in replies.items()
            if name not in uncounted_sites
            and modes.get_record(name).admits_incarnation(reply.report.incarnation)
        }
