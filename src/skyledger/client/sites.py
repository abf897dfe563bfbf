"""R25: drains, adds, rebuilds and retires a site. Each step is safe to repeat."""

import asyncio
import contextlib
import itertools
import uuid
from collections.abc import Callable
from typing import NamedTuple

from skyledger.client.operator import LEADER_TIMEOUT_S, NODE_TIMEOUT_S, OperatorClient, get_operator_name
from skyledger.client.polling import LedgerFollower
from skyledger.config.cluster import Role, interleave_nodes
from skyledger.config.redaction import redact_job_text
from skyledger.ledger.membership import find_rebuild_refusal
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, Method, ReplyT, RequestT, RpcError
from skyledger.protocol.control import AddSite, DrainSite, RebuildSite, RetireSite, SiteChange
from skyledger.protocol.deployment import DESCRIBE_NODE, GET_FORMATION_REPORT, FormationState
from skyledger.protocol.ledger import (
    CHECK_SITE_CHANGE,
    COMMIT_SITE_CHANGE,
    READ_SITE_MODES,
    ChangeSite,
    SiteModes,
)
from skyledger.protocol.monitoring import GET_SITE_REPORTS
from skyledger.protocol.operator import SiteStatus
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
        voting_sites = sorted(self._cluster.voting_sites, key=site.__eq__)
        members = self._cluster.ledger_members
        self._ledger = LeaderClient(client.network, interleave_nodes(members[each] for each in voting_sites))

    async def read_modes(self) -> SiteModes:
        return await self._call_ledger(READ_SITE_MODES, None)

    async def add_site(self) -> SiteChangeResult:
        record = (await self.read_modes()).get_record(self._site)
        if record.incarnation and not record.is_retired:
            return SiteChangeResult(record.incarnation, is_changed=False)
        await self._check_cluster_files()
        await self._check_stopped(record.incarnation)
        incarnation = max(record.incarnation + 1, self._cluster.all_sites[self._site].incarnation)
        return await self._commit_change(AddSite(self._site, incarnation))

    async def rebuild_site(self, lost_block_count: int = 0) -> SiteChangeResult:
        record = (await self.read_modes()).get_record(self._site)
        # The file is ahead after a restore of the ledger. Machines and site storage may have used its number.
        latest = max(record.incarnation, self._cluster.all_sites[self._site].incarnation)
        if latest == record.incarnation > 0 and (
            record.awaits_formation or (not record.is_retired and await self._list_running_nodes(latest))
        ):
            return SiteChangeResult(latest, is_changed=False)
        await self._check_stopped(record.incarnation)
        await self._check_reported_copies(change := RebuildSite(self._site, latest + 1, lost_block_count))
        return await self._commit_change(change)

    async def _check_reported_copies(self, change: RebuildSite) -> None:
        """Refuse if the other holders report that they lack blocks, which the site's disks may still have."""
        client, errors = self._client, []
        for site in self._cluster.list_sites(client.site):
            if site == self._site:
                continue
            try:
                reports = await client.call_leader(GET_SITE_REPORTS, None, site=site)
                if any(aged.report.missing_blocks for name, aged in reports.items() if name != self._site):
                    await (follower := LedgerFollower(client)).update_ledger(site)
                    if refusal := find_rebuild_refusal(follower.ledger, change, reports):
                        raise InputError(refusal)
                return
            except RpcError as error:
                errors.append(str(error))
        if errors:
            raise SkyledgerError(f"no other site reports its copies ({errors[0]}); repeat the command")

    async def retire_site(self, report_progress: ProgressCallback | None = None) -> SiteChangeResult:
        """With `report_progress`, first drain the site unless it is fenced, and wait until it is ready."""
        modes, client = await self.read_modes(), self._client
        record = modes.get_record(self._site)
        if record.is_retired:
            return SiteChangeResult(record.incarnation, is_changed=False)
        change = RetireSite(self._site, record.incarnation)
        if self._site in self._cluster.voting_sites:
            await self._call_ledger(CHECK_SITE_CHANGE, self._build_command(change))  # Refuses before a drain.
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
        while blocker := await self._find_retirement_blocker(change):
            if report_progress is None:
                raise InputError(blocker)
            if self._site not in (*(modes := await self.read_modes()).fenced, *modes.drained):
                raise SkyledgerError(f"an operator resumed {self._site} before it was retired")
            if blocker != reported_blocker:
                report_progress(f"retiring {self._site}: {(reported_blocker := blocker)}")
            await asyncio.sleep(POLL_INTERVAL_S)
        return await self._commit_change(change)

    async def _find_retirement_blocker(self, change: RetireSite) -> str | None:
        """The ledger knows who has stored a block, and only `status` who has since lost a copy."""
        try:
            await self._call_ledger(CHECK_SITE_CHANGE, self._build_command(change))
        except InputError as error:
            return str(error)
        status = await self._client.get_status()
        if (site := status.sites[self._site]).drain_blockers and not site.fenced:
            return "; ".join(site.drain_blockers)
        if status.underreplicated_block_count:
            return f"{status.underreplicated_block_count:,} accepted block(s) are short of copies"
        return None

    async def _commit_change(self, change: SiteChange) -> SiteChangeResult:
        command = self._build_command(change)
        await self._call_ledger(CHECK_SITE_CHANGE, command)
        if not self._is_dry_run:
            await self._call_ledger(COMMIT_SITE_CHANGE, command)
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

    async def _check_stopped(self, incarnation: int) -> None:
        if nodes := await self._list_running_nodes(incarnation):
            raise InputError(
                f"{self._site} still runs as incarnation {incarnation} on {', '.join(nodes)}; "
                f"stop its nodes first"
            )

    async def _list_running_nodes(self, incarnation: int) -> list[str]:
        async def is_running(node: str) -> bool:
            with contextlib.suppress(RpcError):
                report = await self._client.network.call(
                    node, GET_FORMATION_REPORT, None, timeout_s=NODE_TIMEOUT_S
                )
                return (report.state, report.stamp.site_incarnation) == (FormationState.STARTED, incarnation)
            return False

        nodes = self._cluster.list_nodes(self._site, Role.REGISTRY)
        return list(itertools.compress(nodes, await gather_results(map(is_running, nodes))))

    async def _check_cluster_files(self) -> None:
        """A process reads the sites and their CAs only at its start."""
        digest = self._cluster.compute_digest()

        async def is_outdated(node: str) -> bool:
            with contextlib.suppress(RpcError):
                reply = await self._client.network.call(node, DESCRIBE_NODE, None, timeout_s=NODE_TIMEOUT_S)
                return reply.cluster_digest != digest
            return False

        nodes = list(self._cluster.nodes)
        if outdated := list(itertools.compress(nodes, await gather_results(map(is_outdated, nodes)))):
            raise InputError(
                f"{len(outdated)} node(s) run with another cluster file, such as "
                f"{', '.join(outdated[:MAX_NAMED_NODES])}. Copy the file and the CA certificate of "
                f"{self._site} to every machine, and restart the nodes one at a time"
            )
