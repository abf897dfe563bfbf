"""R25: drains, adds, rebuilds and retires a site. Each step is safe to repeat."""

import asyncio
import itertools
import sys
import uuid
from collections.abc import Callable
from typing import NamedTuple

from skyledger.client.operator import LEADER_TIMEOUT_S, NODE_TIMEOUT_S, OperatorClient, get_operator_name
from skyledger.client.site_checks import CopyChecker, SiteProbe
from skyledger.config.cluster import interleave_nodes
from skyledger.config.redaction import redact_job_text
from skyledger.ledger.membership import describe_lost_blocks
from skyledger.ledger.outages import describe_dependent_blocks
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, Method, ReplyT, RequestT, RpcError
from skyledger.protocol.control import AddSite, DrainSite, RebuildSite, RetireSite, SiteChange
from skyledger.protocol.deployment import DESCRIBE_NODE
from skyledger.protocol.ledger import (
    CHECK_SITE_CHANGE,
    COMMIT_SITE_CHANGE,
    READ_SITE_MODES,
    ChangeSite,
    SiteModes,
    SiteRecord,
)
from skyledger.protocol.operator import SiteStatus
from skyledger.protocol.records import REQUIRED_SITE_COUNT
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import InputError, SkyledgerError

POLL_INTERVAL_S = 1.0
LEDGER_TIMEOUT_S = 3 * LEADER_TIMEOUT_S  # The caller may have to try a dark site's nodes first.
MAX_NAMED_NODES = 5

ProgressCallback = Callable[[str], None]


class SiteChangeResult(NamedTuple):
    incarnation: int
    is_changed: bool  # False if an earlier call has committed the change.


async def wait_until_drained(client: OperatorClient, report_progress: ProgressCallback) -> SiteStatus:
    reported_blockers: tuple[str, ...] = ()
    while True:
        status = await client.get_status()
        site = status.sites[client.site]
        if site.drain is None:
            raise SkyledgerError(f"an operator resumed {client.site} before it was drained")
        if site.drain == "drained":
            return site
        if status.state == "blocked" and site.failed_job_count:
            raise SkyledgerError(
                f"{client.site} is still draining: {site.failed_job_count:,} failed job(s) prevent the "
                "acceptance of their blocks; retry or exclude them (see `skyledger jobs failed`)"
            )
        if site.drain_blockers != reported_blockers:
            reported_blockers = site.drain_blockers
            report_progress(f"draining {client.site}: {'; '.join(reported_blockers)}")
        await asyncio.sleep(POLL_INTERVAL_S)


class SiteChanger:
    """Calls the ledger's leader, so the operator's own site may be `site`, and need not run."""

    def __init__(
        self, client: OperatorClient, site: str, reason: str = "", *, is_dry_run: bool = False
    ) -> None:
        client.cluster.check_site(site, may_only_vote=True)
        self._client = client
        self._cluster = client.cluster
        self._site = site
        self._reason = reason
        self._is_dry_run = is_dry_run
        self._probe = SiteProbe(client, site)
        voting_sites = sorted(self._cluster.voting_sites, key=site.__eq__)
        members = self._cluster.ledger_members
        self._ledger = LeaderClient(client.network, interleave_nodes(members[each] for each in voting_sites))

    async def read_modes(self) -> SiteModes:
        return await self._call_ledger(READ_SITE_MODES, None)

    async def add_site(self) -> SiteChangeResult:
        record = (await self.read_modes()).get_record(self._site)
        if await self._is_new_or_working(record):
            return SiteChangeResult(record.incarnation, is_changed=False)
        incarnation = max(record.incarnation + 1, self._cluster.all_sites[self._site].incarnation)
        await self._check_cluster_files()
        await self._check_change(change := AddSite(self._site, incarnation))
        if not record.is_retired and await self._probe.is_founding_member():
            raise InputError(
                f"site {self._site} is a member already, because it has no `incarnation` in the running "
                "nodes' cluster file. If it has lost its data or never had any, run `skyledger site rebuild`"
            )
        await self._probe.check_stopped(record.incarnation)
        return await self._commit_change(change)

    async def rebuild_site(
        self, lost_block_count: int = 0, report_progress: ProgressCallback | None = None
    ) -> SiteChangeResult:
        record = (await self.read_modes()).get_record(self._site)
        # The file is ahead after a restore of the ledger. Machines and site storage may have used its number.
        latest = max(record.incarnation, self._cluster.all_sites[self._site].incarnation)
        if latest == record.incarnation and await self._is_new_or_working(record):
            return SiteChangeResult(latest, is_changed=False)
        await self._probe.check_stopped(record.incarnation)
        await self._check_change(RebuildSite(self._site, latest + 1, sys.maxsize))  # Refuses before the wait.
        if self._site in self._cluster.sites:
            checker = CopyChecker(self._client, self._site, 1, counts_drained_sites=True)
            block_count = await checker.count_dependent_blocks(lost_block_count, report_progress)
            if block_count > lost_block_count:
                raise InputError(describe_lost_blocks(self._site, block_count))
            await self._probe.check_stopped(record.incarnation)  # The checks may have taken hours.
        return await self._commit_change(RebuildSite(self._site, latest + 1, lost_block_count))

    async def _is_new_or_working(self, record: SiteRecord) -> bool:
        """Only then may a command be a repetition, whose next steps are safe without any check."""
        if not record.incarnation or record.is_retired:
            return False
        return record.awaits_formation or await self._probe.has_working_registry(record.incarnation)

    async def retire_site(self, report_progress: ProgressCallback | None = None) -> SiteChangeResult:
        """With `report_progress`, first drain the site unless it is fenced, and wait until it is ready."""
        modes, client = await self.read_modes(), self._client
        record = modes.get_record(self._site)
        if record.is_retired:
            return SiteChangeResult(record.incarnation, is_changed=False)
        change = RetireSite(self._site, record.incarnation)
        if self._site in self._cluster.voting_sites:
            await self._check_change(change)  # Refuses before a drain.
        if report_progress and self._site not in modes.fenced and (await client.get_status()).campaign:
            if client.site != self._site:
                raise InputError(
                    f"only an operator of {self._site} may drain it; pass --site {self._site}, or run "
                    f"`skyledger site fence {self._site} --yes` if it is gone"
                )
            if self._site not in modes.drained:
                await client.commit_action(None, DrainSite(self._site), self._reason)
            await wait_until_drained(client, report_progress)
        reported_blocker = None
        checker = CopyChecker(client, self._site, REQUIRED_SITE_COUNT, counts_drained_sites=False)
        while blocker := await self._find_retirement_blocker(change, checker, report_progress):
            if report_progress is None:
                raise InputError(blocker)
            if self._site not in (*(modes := await self.read_modes()).fenced, *modes.drained):
                raise SkyledgerError(f"an operator resumed {self._site} before it was retired")
            if blocker != reported_blocker:
                report_progress(f"retiring {self._site}: {(reported_blocker := blocker)}")
            await asyncio.sleep(POLL_INTERVAL_S)
        return await self._commit_change(change)

    async def _find_retirement_blocker(
        self, change: RetireSite, checker: CopyChecker, report_progress: ProgressCallback | None
    ) -> str | None:
        try:
            await self._check_change(change)
        except InputError as error:
            return str(error)
        status = await self._client.get_status()
        if (site := status.sites[self._site]).drain_blockers and not site.fenced:
            return "; ".join(site.drain_blockers)
        block_count = await checker.count_dependent_blocks(0, report_progress)
        return describe_dependent_blocks(block_count) if block_count else None

    async def _check_change(self, change: SiteChange) -> None:
        await self._call_ledger(CHECK_SITE_CHANGE, self._build_command(change))

    async def _commit_change(self, change: SiteChange) -> SiteChangeResult:
        await self._check_change(change)
        if not self._is_dry_run:
            await self._call_ledger(COMMIT_SITE_CHANGE, self._build_command(change))
        return SiteChangeResult(change.incarnation, is_changed=True)

    def _build_command(self, change: SiteChange) -> ChangeSite:
        return ChangeSite(change, get_operator_name(), redact_job_text(self._reason), uuid.uuid4().bytes)

    async def _call_ledger(self, method: Method[RequestT, ReplyT], request: RequestT) -> ReplyT:
        try:
            return await self._ledger.call(method, request, timeout_s=LEDGER_TIMEOUT_S)
        except RpcError as error:
            if error.code == ErrorCode.INVALID:
                raise InputError(str(error)) from error
            raise SkyledgerError(f"no leader of the ledger answers ({error}); repeat the command") from error

    async def _check_cluster_files(self) -> None:
        """A process reads the sites and their CAs only at its start."""
        digest = self._cluster.compute_digest()

        async def is_outdated(node: str) -> bool:
            try:
                reply = await self._client.network.call(node, DESCRIBE_NODE, None, timeout_s=NODE_TIMEOUT_S)
            except RpcError:
                # A node with the old file lacks the new site's CA, so it refuses that site's operator.
                return self._client.site == self._site != self._cluster.nodes[node].site
            return reply.cluster_digest != digest

        nodes = list(self._cluster.nodes)
        if outdated := list(itertools.compress(nodes, await gather_results(map(is_outdated, nodes)))):
            hint = (
                ". If they are only stopped, pass another --site" if self._client.site == self._site else ""
            )
            raise InputError(
                f"{len(outdated)} node(s) run with another cluster file, such as "
                f"{', '.join(outdated[:MAX_NAMED_NODES])}. Copy the file and the CA certificate of "
                f"{self._site} to every machine, and restart the nodes one at a time{hint}"
            )
