"""An operator's queries and actions about the jobs of one campaign, over all sites that answer."""

import asyncio
import hashlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Literal, Self

import msgspec
from pyroaring import BitMap

from skyledger.client.operator import OperatorClient
from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import ErrorCode, Method, ReplyT, RequestT, RpcError
from skyledger.protocol import jobs as protocol
from skyledger.protocol.control import ExcludeJobs, JobSet, RetryJobs
from skyledger.protocol.jobs import FailureGroup, FailureReport, JobGroup, JobQuery
from skyledger.protocol.operator import GET_OUTLINE, CampaignOutline, CampaignQuery
from skyledger.protocol.work import Failure
from skyledger.system.clock import get_time
from skyledger.system.errors import SkyledgerError

SITE_TIMEOUT_S = 4.0
CONFIRMATION_TIMEOUT_S = 5.0
CONFIRMATION_INTERVAL_S = 0.25

Jobs = Mapping[int, BitMap]  # By block.


class ExclusionCounts(msgspec.Struct):
    excluded_job_count: int = 0  # By this call.
    already_excluded_job_count: int = 0
    done_job_count: int = 0  # Selected jobs that are already done keep their outcomes.
    unconfirmed_job_count: int = 0  # Their owner may lack the exclusion, so a result may come first.


class JobsClient:
    def __init__(self, client: OperatorClient, campaign: CampaignOutline, sites: list[str]) -> None:
        """`sites` are those that may answer. The first supplied `campaign`."""
        self.client = client
        self.campaign = campaign
        self._first_site = sites[0]
        self._sites = set(sites)

    @classmethod
    async def connect(cls, client: OperatorClient, campaign: str | None) -> Self:
        """Read the campaign from the operator's site, or else from the first other site that answers."""
        sites = client.cluster.list_sites(client.site)
        for index, site in enumerate(sites):
            try:
                outline = await client.call_leader(
                    GET_OUTLINE, CampaignQuery(campaign), site=site, timeout_s=SITE_TIMEOUT_S, is_hedged=True
                )
                return cls(client, outline, sites[index:])
            except RpcError as error:
                if error.code not in RETRYABLE_CODES:
                    raise
        raise SkyledgerError(f"no registry leader answers at {', '.join(sites)}")

    @property
    def silent_sites(self) -> list[str]:
        """The sites that failed to answer a call so far."""
        return [site for site in self.client.cluster.sites if site not in self._sites]

    async def list_failures(self, causes: Sequence[str] = ()) -> list[tuple[str, FailureGroup]]:
        """Return each site's groups. Each of `causes` is a cause's id, or a part of its text."""
        groups = await self._call_sites(protocol.LIST_FAILURES, CampaignQuery(self.campaign.name))
        return [
            (site, group)
            for site, group in groups
            if not causes
            or any(text == compute_cause_id(group.cause) or text in group.cause for text in causes)
        ]

    async def list_reports(self, jobs: Jobs, limit: int) -> tuple[list[tuple[str, Failure]], list[str]]:
        """Return the `limit` highest failed attempts of `jobs` by site, and the sites that dropped one."""
        reports: list[tuple[str, FailureReport]] = []
        for job_sets in _split_jobs(jobs):
            if sum(not report.is_substitute for _, report in reports) < limit:
                reports += await self._call_sites(
                    protocol.LIST_FAILURE_REPORTS, JobQuery(self.campaign.name, job_sets)
                )
        failures = [(site, report.failure) for site, report in reports if not report.is_substitute]
        sites = sorted({site for site, report in reports if report.is_substitute})
        return sorted(failures, key=lambda item: -item[1].attempt)[:limit], sites

    async def explain_jobs(self, jobs: Jobs) -> list[JobGroup]:
        groups: list[JobGroup] = []
        for job_sets in _split_jobs(jobs):
            query = JobQuery(self.campaign.name, job_sets)
            groups += await self.client.call_leader(protocol.EXPLAIN_JOBS, query, site=self._first_site)
        self._sites -= {group.owner for group in groups if group.state == "unknown"}
        return groups

    async def retry_jobs(self, jobs: Jobs, reason: str = "") -> None:
        for job_sets in _split_jobs(jobs):
            await self.client.commit_action(self.campaign.name, RetryJobs(job_sets), reason)

    async def exclude_jobs(self, jobs: Jobs, reason: str, *, is_dry_run: bool = False) -> ExclusionCounts:
        """Request the exclusion of the jobs that have no outcome, and report what became of each job."""
        counts, new_groups, revocable_groups = ExclusionCounts(), [], []
        for group in await self.explain_jobs(jobs):
            result = _classify_exclusion(group)
            if result == "done":
                counts.done_job_count += _count_group_jobs(group)
            elif group.exclusion_reason is None and not group.is_excluded:
                new_groups.append(group)
            elif result == "unconfirmed":
                counts.unconfirmed_job_count += _count_group_jobs(group)
            else:
                counts.already_excluded_job_count += _count_group_jobs(group)
                # An exclusion by the pipeline or policy ends with its epoch.
                if group.exclusion_reason is None:
                    revocable_groups.append(group)
        new_jobs = merge_job_sets(new_groups)
        if is_dry_run:
            counts.excluded_job_count = count_jobs(new_jobs)
            return counts
        for job_sets in _split_jobs(merge_job_sets(new_groups + revocable_groups)):
            await self.client.commit_action(self.campaign.name, ExcludeJobs(job_sets), reason)
        await self._confirm_exclusion(new_jobs, counts)
        return counts

    async def _confirm_exclusion(self, jobs: Jobs, counts: ExclusionCounts) -> None:
        """Add `jobs` to `counts`. Until its owner has the exclusion, a job can still finish first (R3)."""
        deadline = get_time() + CONFIRMATION_TIMEOUT_S
        while True:
            unconfirmed = []
            for group in await self.explain_jobs(jobs):
                match _classify_exclusion(group):
                    case "excluded":
                        counts.excluded_job_count += _count_group_jobs(group)
                    case "done":
                        counts.done_job_count += _count_group_jobs(group)
                    case "unconfirmed":
                        unconfirmed.append(group)
            jobs = merge_job_sets(unconfirmed)
            if get_time() >= deadline or all(group.state == "unknown" for group in unconfirmed):
                counts.unconfirmed_job_count += count_jobs(jobs)
                return
            await asyncio.sleep(CONFIRMATION_INTERVAL_S)

    async def _call_sites(
        self, method: Method[RequestT, list[ReplyT]], request: RequestT
    ) -> list[tuple[str, ReplyT]]:
        async def call_site(site: str) -> list[ReplyT]:
            try:
                return await self.client.call_leader(
                    method, request, site=site, timeout_s=SITE_TIMEOUT_S, is_hedged=True
                )
            except RpcError as error:
                # A site that was cut off before the submission does not know the campaign.
                if error.code not in (*RETRYABLE_CODES, ErrorCode.NOT_FOUND):
                    raise
                self._sites.discard(site)
                return []

        sites = sorted(self._sites)
        replies = await asyncio.gather(*map(call_site, sites))
        return [(site, item) for site, reply in zip(sites, replies, strict=True) for item in reply]


def compute_cause_id(cause: str) -> str:
    return hashlib.sha256(cause.encode()).hexdigest()[:8]


def count_jobs(jobs: Jobs) -> int:
    return sum(map(len, jobs.values()))


def merge_job_sets(job_sets: Iterable[JobSet | JobGroup]) -> dict[int, BitMap]:
    jobs: dict[int, BitMap] = {}
    for job_set in job_sets:
        jobs.setdefault(job_set.block, BitMap()).update(BitMap.deserialize(job_set.jobs))
    return jobs


def _classify_exclusion(group: JobGroup) -> Literal["excluded", "done", "unconfirmed"]:
    if group.state in protocol.DONE_STATES:
        if group.is_excluded:
            return "excluded"
        # The fence revokes the result, but a block may be unable to move until all its jobs are excluded.
        return "unconfirmed" if group.is_fenced else "done"
    may_finish = group.exclusion_reason is None or group.state == "unknown"
    return "unconfirmed" if may_finish else "excluded"


def _count_group_jobs(group: JobGroup) -> int:
    return len(BitMap.deserialize(group.jobs))


def _split_jobs(jobs: Jobs) -> Iterator[list[JobSet]]:
    job_sets = protocol.encode_job_sets(jobs)
    for start in range(0, len(job_sets), protocol.MAX_QUERY_BLOCKS):
        yield job_sets[start : start + protocol.MAX_QUERY_BLOCKS]
