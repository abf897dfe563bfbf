"""An operator's access to the cluster, through the registry and the stores of the operator's site."""

import asyncio
import contextlib
import getpass
import os
import time
import uuid
from collections.abc import AsyncIterator
from functools import cached_property, partial
from typing import TYPE_CHECKING

from msgspec.structs import replace

from skyledger.client.quorums import find_divergence_problems, find_quorum_problems
from skyledger.config.campaign import CampaignConfig
from skyledger.config.cluster import ClusterConfig, Role
from skyledger.config.redaction import redact_job_text
from skyledger.net.expiry import RENEWAL_REMEDY
from skyledger.net.leader import RETRYABLE_CODES, LeaderClient
from skyledger.net.rpc import ErrorCode, Method, Network, ReplyT, RequestT, RpcError
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import operator
from skyledger.protocol.control import (
    COMMIT_ACTION,
    Action,
    AuditRecord,
    CommitAction,
    SitePause,
    UpdatePipeline,
)
from skyledger.protocol.deployment import DESCRIBE_NODE
from skyledger.protocol.files import FileRef, describe_document
from skyledger.protocol.jobs import PAUSE_SITE
from skyledger.protocol.operator import CampaignOutline, CampaignQuery, CampaignRecords, NodeStatus, Status
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import REQUIRED_SITE_COUNT, CampaignSpec
from skyledger.protocol.software import NO_WAIVERS, Waivers, derive_record_key
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError, ReleaseRefusedError, SkyledgerError

# Modules that import numpy or pyarrow are imported on use, so that `status` starts quickly.
if TYPE_CHECKING:
    from skyledger.client.succession import Ancestry
    from skyledger.plan.plan import Plan
    from skyledger.store.client import StoreClient

COMMAND_TIMEOUT_S = 24 * 3600.0  # Publication rereads the release. Keepalives detect a dead leader.
LEADER_TIMEOUT_S = 10.0
NODE_TIMEOUT_S = 2.0
STORES_TIMEOUT_S = 10.0
UPLOAD_RETRY_DELAY_S = 0.5


class UnknownCampaignError(RpcError):
    """Bad input to a command. A caller that waits may retry, because the site can be behind the ledger."""

    exit_code = InputError.exit_code


def get_operator_name() -> str:
    """Return the name for the audit log."""
    try:
        return os.environ.get("SKYLEDGER_OPERATOR") or getpass.getuser()
    except (KeyError, OSError):  # A container's user may have no name.
        return f"uid {os.getuid()}"


def _select_shares(shares: dict[str, float], graph: BlockGraph, status: Status) -> dict[str, float]:
    """Leave out the sites that are drained or fenced, unless some job can run nowhere else."""
    serving_sites = [name for name, site in status.sites.items() if not (site.drain or site.fenced)]
    selected = {name: share for name, share in shares.items() if share and name in serving_sites}
    if not selected:  # Reassignment would give every block to the sites that can run it.
        connected_sites = [name for name in serving_sites if not status.sites[name].stale]
        working_sites = [name for name in connected_sites if status.sites[name].worker_count]
        selected = dict.fromkeys(working_sites or connected_sites, 1.0)
    return selected if selected and not any(map(selected.keys().isdisjoint, graph.site_sets)) else shares


class OperatorClient:
    def __init__(self, network: Network, cluster: ClusterConfig) -> None:
        cluster.check_site(network.identity.site)
        self.site = network.identity.site
        self.cluster = cluster
        self._network = network
        self.change_count = 0  # The requests that took effect, or whose outcome is unknown.
        self._unanswered_publication_count = 0  # Each such request may still commit a release.
        self._registries = {
            site: LeaderClient(network, cluster.list_nodes(site, Role.REGISTRY)) for site in cluster.sites
        }

    @property
    def network(self) -> Network:
        return self._network

    @cached_property
    def stores(self) -> "StoreClient":
        from skyledger.store.client import StoreClient

        return StoreClient(self._network, self.cluster)

    async def call_leader(
        self,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        *,
        site: str | None = None,
        timeout_s: float = LEADER_TIMEOUT_S,
        call_timeout_s: float | None = None,
        is_hedged: bool = False,
    ) -> ReplyT:
        """Call the leader of `site`, by default the operator's. An invalid request raises `InputError`.

        `is_hedged` is for a query whose `timeout_s` is too short to try a silent minority in turn.
        """
        leader = self._registries[site or self.site]
        try:
            if is_hedged:
                return await leader.call_hedged(method, request, timeout_s=timeout_s)
            return await leader.call(method, request, timeout_s=timeout_s, call_timeout_s=call_timeout_s)
        except RpcError as error:
            if error.code == ErrorCode.INVALID:
                raise InputError(str(error)) from error
            if error.code == ErrorCode.NOT_FOUND:
                raise UnknownCampaignError(error.code, str(error)) from error
            raise

    async def _request_change(
        self,
        method: Method[RequestT, None],
        request: RequestT,
        call_timeout_s: float | None = COMMAND_TIMEOUT_S,
    ) -> None:
        self.change_count += 1
        try:
            await self.call_leader(method, request, call_timeout_s=call_timeout_s)
        except InputError:  # A refusal is final, also for delayed copies of `request`.
            self.change_count -= 1
            raise

    @contextlib.asynccontextmanager
    async def report_partial_effect(self) -> AsyncIterator[None]:
        """Exit codes 2 and 3 promise that a command has no effect, so replace them if it may have one."""
        try:
            yield
        except ReleaseRefusedError as error:
            if self._unanswered_publication_count:
                summary = (
                    "a publication request has an unknown outcome, so the release may still be published; "
                    "see `skyledger status`, or repeat the command:"
                )
                raise SkyledgerError("\n  ".join([summary, *error.reasons])) from error
            raise
        except SkyledgerError as error:
            if error.exit_code == InputError.exit_code and self.change_count:
                raise SkyledgerError(
                    f"{error}; an earlier step of this command took effect: see `skyledger audit`"
                ) from error
            raise

    async def confirm_ledger(self) -> list[str]:
        """Wait until the site has every committed decision. Return the open campaigns, or else the latest.

        Raise an `RpcError` with the code UNAVAILABLE if the site has no ledger quorum.
        """
        return await self.call_leader(operator.CONFIRM_LEDGER, None, call_timeout_s=LEADER_TIMEOUT_S)

    def get_record_key(self) -> bytes:
        """Call `confirm_ledger` first."""
        return derive_record_key(self._network.validator.hello.cluster_id)

    async def resolve_campaign(self, campaign: str | None, *, is_irreversible: bool = False) -> str:
        """Return `campaign`, or else the only open or the latest. A command uses that in all its requests.

        With `is_irreversible`, raise `InputError` if those two differ.
        """
        if campaign:
            return campaign
        try:
            names = await self.confirm_ledger()
        except RpcError as error:
            if error.code != ErrorCode.UNAVAILABLE:
                raise
            raise RpcError(error.code, f"{error}, so it cannot choose a default for --campaign") from error
        if len(names) > 1:
            raise InputError(operator.describe_ambiguity(names))
        if not names:
            raise UnknownCampaignError(ErrorCode.NOT_FOUND, "no campaign exists yet")
        if is_irreversible:
            *earlier, latest = await self.list_campaigns()
            if any(item.name == names[0] and item.state not in operator.CLOSED_STATES for item in earlier):
                raise InputError(
                    f"campaign {names[0]} is open, but the latest is {latest.name}, which is {latest.state}; "
                    "this command cannot be undone, so pass --campaign"
                )
        return names[0]

    async def submit_campaign(
        self, config: CampaignConfig, plan: "Plan", ancestry: "Ancestry | None" = None
    ) -> None:
        """A successor, or a campaign that supersedes another, needs the `ancestry` from `read_ancestry`."""
        request, contents = await self.build_submission(config, plan, ancestry)
        await self.upload_plan(request.spec.plan, contents)
        await self.create_campaign(request)

    async def create_campaign(self, request: operator.SubmitRequest) -> None:
        await self._request_change(operator.SUBMIT_CAMPAIGN, replace(request, request_id=uuid.uuid4().bytes))

    async def upload_plan(self, file: FileRef, contents: bytes) -> None:
        """Retry for STORES_TIMEOUT_S: a new site's stores take seconds to create its storage's marker."""
        deadline = get_time() + STORES_TIMEOUT_S
        while True:
            try:
                return await self.stores.put_files([(file, contents)])
            except RpcError as error:
                if error.code != ErrorCode.UNAVAILABLE or get_time() >= deadline:
                    raise
            await asyncio.sleep(UPLOAD_RETRY_DELAY_S)

    async def build_submission(
        self, config: CampaignConfig, plan: "Plan", ancestry: "Ancestry | None"
    ) -> tuple[operator.SubmitRequest, bytes]:
        """Return the request and the encoded plan that it names."""
        from skyledger.client.reuse_review import check_reuse_declared
        from skyledger.client.succession import Ancestry, build_succession_keys
        from skyledger.plan.plan import encode_plan

        for site in config.shares:
            if site not in self.cluster.sites:
                raise InputError(f"shares.{site}: the cluster's sites are {', '.join(self.cluster.sites)}")
        if ancestry is None and config.reuse_from:
            raise InputError("reuse_from requires `skyledger submit` on the cluster that has that campaign")
        ancestry = ancestry or Ancestry()
        if reuse := ancestry.build_reuse(config, plan):
            check_reuse_declared(ancestry, reuse, plan.pipeline)
        status = await self.get_status()
        shares = _select_shares(config.shares, plan.graph, status)
        unlisted_sites = [
            name
            for name, site in status.sites.items()
            if name not in config.shares
            and site.worker_count
            and not (site.drain or site.fenced or site.stale)
        ]
        contents, owners, succession = await asyncio.gather(
            asyncio.to_thread(encode_plan, plan),
            asyncio.to_thread(ancestry.assign_blocks, plan, shares, unlisted_sites),
            asyncio.to_thread(ancestry.build_succession, config, plan),
        )
        spec = CampaignSpec(
            config.name,
            describe_document(config.name, contents),
            plan.graph,
            plan.pipeline,
            config.policy.build_spec(),
            config.shares,
            get_operator_name(),
            reuse,
            plan.key_columns,
            build_succession_keys(config),
            required_site_count=min(REQUIRED_SITE_COUNT, len(self.cluster.sites)),
            share=config.share,
        )
        return operator.SubmitRequest(spec, owners, succession, ancestry.campaign_count), contents

    async def list_campaigns(self) -> list[operator.CampaignListing]:
        return await self.call_leader(operator.LIST_CAMPAIGNS, None)

    async def commit_action(
        self, campaign: str | None, action: Action, reason: str = "", *, aborts_supersession: bool = False
    ) -> None:
        """Raise `InputError` if the ledger refuses `action`. After an `RpcError` the result is unknown."""
        record = AuditRecord(time.time(), self.site, get_operator_name(), redact_job_text(reason), action)
        request = CommitAction(campaign, record, uuid.uuid4().bytes, aborts_supersession)
        await self._request_change(COMMIT_ACTION, request)

    async def set_site_pause(self, *, is_paused: bool, reason: str = "") -> None:
        """Pause or resume the operator's own site, with or without a ledger quorum."""
        pause = SitePause(is_paused, time.time(), get_operator_name(), redact_job_text(reason))
        await self._request_change(PAUSE_SITE, pause, call_timeout_s=None)

    async def update_pipeline(self, campaign: str, pipeline: PipelineSpec, reason: str = "") -> str:
        """Return the previous version. A repeated update commits nothing, so it resets no attempts."""
        await self.confirm_ledger()
        is_abandoned = (await self.get_status(campaign)).state in ("cancelled", "superseded")
        current = (await self.get_outline(campaign)).pipeline
        if is_abandoned or pipeline != current:  # The ledger refuses an abandoned campaign's update.
            await self.commit_action(campaign, UpdatePipeline(pipeline), reason)
        return current.version

    async def get_status(self, campaign: str | None = None, *, timeout_s: float = LEADER_TIMEOUT_S) -> Status:
        return await self.call_leader(
            operator.GET_STATUS, CampaignQuery(campaign), timeout_s=timeout_s, is_hedged=True
        )

    async def get_outline(self, campaign: str | None = None) -> CampaignOutline:
        return await self.call_leader(operator.GET_OUTLINE, CampaignQuery(campaign))

    async def get_records(self, campaign: str | None = None) -> CampaignRecords:
        """Return this site's copy of the ledger's records."""
        return await self.call_leader(operator.GET_RECORDS, CampaignQuery(campaign))

    async def list_stale_peers(self) -> list[str]:
        sites = (await self.get_status()).sites
        return [name for name, site in sites.items() if site.stale and name != self.site]

    async def avoid_stale_peers(self) -> list[str]:
        """Make reads use a stale site's stores last, and return the stale sites."""
        stale_sites = await self.list_stale_peers()
        self.stores.report_down_sites(stale_sites)
        return stale_sites

    async def get_node_status(self, node: str) -> NodeStatus:
        return await self._network.call(node, operator.GET_NODE_STATUS, None, timeout_s=NODE_TIMEOUT_S)

    async def poll_registry_nodes(self, site: str) -> dict[str, NodeStatus | None]:
        """Return the status of each registry node of `site`, or None for one that does not answer."""

        async def poll_node(node: str) -> NodeStatus | None:
            try:
                return await self.get_node_status(node)
            except RpcError:
                return None

        nodes = self.cluster.list_nodes(site, Role.REGISTRY)
        return dict(zip(nodes, await asyncio.gather(*map(poll_node, nodes)), strict=True))

    @contextlib.asynccontextmanager
    async def explain_outage(self) -> AsyncIterator[None]:
        """Replace a transient error with its cause, if this site's registry has no quorum."""
        try:
            yield
        except RpcError as error:
            if error.code not in RETRYABLE_CODES:
                raise
            replies = await self.poll_registry_nodes(self.site)
            statuses = [status for status in replies.values() if status]
            if statuses and not any(
                status.registry.awaited_nodes or status.disk_failure for status in statuses
            ):
                raise
            reasons = await self._describe_awaited_nodes(replies)
            if causes := self._network.expiry_tracker.list_causes():
                reasons.append(str(Problem(ProblemKind.CERTIFICATE, "; ".join(causes), RENEWAL_REMEDY)))
            raise RpcError(error.code, "; ".join(reasons)) from error

    async def _describe_awaited_nodes(self, replies: dict[str, NodeStatus | None]) -> list[str]:
        statuses = [status for status in replies.values() if status]
        if not statuses:
            other_sites = (site for site in self.cluster.sites if site != self.site)
            cause, polls = await asyncio.gather(
                self._explain_silence(list(replies)),
                asyncio.gather(*map(self.poll_registry_nodes, other_sites)),
            )
            problems = find_divergence_problems(status for poll in polls for status in poll.values())
            return [cause, *map(str, problems)]
        return [problem.cause for problem in find_quorum_problems(self.site, replies)]

    async def _explain_silence(self, nodes: list[str]) -> str:
        calls = (self._network.call(node, DESCRIBE_NODE, None, timeout_s=NODE_TIMEOUT_S) for node in nodes)
        cause = ""
        for node, result in zip(nodes, await asyncio.gather(*calls, return_exceptions=True), strict=True):
            if isinstance(result, BaseException):
                cause = cause or f": {result}"
            elif result.problem:
                return f"{node} is {result.problem}"
        return f"none of {', '.join(nodes)} answers{cause}"

    async def request_publication(
        self, campaign: str, *, is_check_only: bool, waivers: Waivers = NO_WAIVERS
    ) -> operator.PublishReply:
        """After an `RpcError` the result is unknown."""
        request = operator.PublishRequest(campaign, is_check_only, get_operator_name(), waivers)
        send_request = partial(
            self.call_leader, operator.PUBLISH_RELEASE, request, call_timeout_s=COMMAND_TIMEOUT_S
        )
        if is_check_only:
            return await send_request()
        # This query also finds the leader, so that a dead node or a follower gets no publication request.
        if (await self.get_status(campaign)).state in ("cancelled", "superseded"):
            self._unanswered_publication_count = 0  # The ledger refuses them all.
            return await send_request()
        self._unanswered_publication_count += 1
        try:
            reply = await send_request(timeout_s=0)  # One attempt: a retry's reply says nothing about it.
        except RpcError as error:
            if error.code not in RETRYABLE_CODES:
                raise
            await asyncio.sleep(error.retry_after_s)
            return await send_request()
        self._unanswered_publication_count -= 1
        return reply
