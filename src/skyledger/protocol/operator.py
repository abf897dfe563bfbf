"""Between an operator and the registry leader of the operator's site."""

from collections.abc import Iterable, Sequence
from typing import Literal, get_args

import msgspec

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.control import AuditRecord, FenceSite, SitePause, UpdatePipeline
from skyledger.protocol.files import FileRef, Message
from skyledger.protocol.ledger import Succession
from skyledger.protocol.problems import Problem, Severity, rank_problem
from skyledger.protocol.records import REQUIRED_SITE_COUNT, BlockRecord, CampaignSpec, OwnershipEvent, Release
from skyledger.protocol.row_accounts import RowAccount
from skyledger.protocol.software import NO_WAIVERS, Waivers
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.reuse import Origin
from skyledger.specs.stages import Dimension

# "blocked": nothing more can run, and `Status.problems` prevent the release.
CampaignState = Literal[
    "none", "running", "paused", "blocked", "complete", "published", "cancelled", "superseded"
]
CLOSED_STATES = ("published", "cancelled", "superseded")
FINAL_STATES = ("blocked", "complete", *CLOSED_STATES)  # No more jobs will run.
# "slow": connected, but the replies are late. "relayed": through the third site.
Route = Literal["direct", "slow", "relayed", "down"]
FollowerLags = dict[str, dict[str, int]]  # Committed entries that a follower lacks, by Raft group and node.


class SubmitRequest(Message, frozen=True):
    spec: CampaignSpec  # The plan of `spec` is already in this site's stores.
    owners: list[str]  # The first owner of each block.
    succession: Succession = Succession()
    campaign_count: int = 0  # See `CreateCampaign`.
    request_id: bytes = b""
    resume_count: int | None = None  # See `CreateCampaign`.


class CampaignQuery(Message, frozen=True):
    campaign: str | None = None  # None: the newest open campaign, or else the one that closed last.


class SlotUsage(msgspec.Struct, forbid_unknown_fields=True):
    """Slot-seconds by use."""

    useful: float = 0.0  # Jobs that are done under an epoch that was not revoked.
    redone: float = 0.0  # Failed attempts and revoked results.
    speculative: float = 0.0  # Duplicate and cancelled attempts.
    waiting_for_inputs: float = 0.0


class StoreBytes(msgspec.Struct, forbid_unknown_fields=True):
    written: int = 0  # One copy of the outputs that workers reported.
    read: int = 0  # The inputs that workers fetched.


class Transfer(msgspec.Struct, frozen=True, order=True):
    """A block on its way to another site. Ordered by the jobs that wait to run or to be accepted."""

    waiting_job_count: int
    age_s: float
    block: int
    source: str
    target: str
    size: int


class RefusedWorkers(msgspec.Struct, frozen=True):
    """Workers that get no jobs, or only probes, for the same reason."""

    problem: str
    worker_count: int
    workers: tuple[str, ...]  # The first few.


class SiteStatus(msgspec.Struct, kw_only=True):
    stale: bool
    age_s: float
    fenced: bool
    paused: bool = False  # The site's own operator has paused it.
    drain: Literal["draining", "drained"] | None = None  # A drained site may be switched off.
    drain_blockers: tuple[str, ...] = ()  # What a draining site waits for.
    owned_job_count: int
    accepted_job_count: int
    done_job_count: int
    acceptable_job_count: int = 0  # Unaccepted jobs in blocks whose jobs are all done.
    refused_job_count: int  # Done at this site under an epoch that was revoked.
    refused_file_count: int  # Files of revoked epochs that this site refused to hold.
    failed_job_count: int  # Jobs that have exhausted their attempts.
    worker_count: int
    slot_count: int
    store_count: int  # Stores that are up and writable.
    has_enough_stores: bool = True  # `store_count` is at least the site's `pack_copies`.
    slot_seconds: SlotUsage
    inbound_links: dict[str, dict[str, int]]  # `LinkCounters` fields, by source site.
    slow_transfers: tuple[Transfer, ...] = ()  # The worst few inbound ones.
    link_mbit_s: dict[str, float] = msgspec.field(default_factory=dict)  # The site's caps, by peer site.
    refused_workers: tuple[RefusedWorkers, ...] = ()
    store_bytes: StoreBytes = msgspec.field(default_factory=StoreBytes)
    routes: dict[str, Route] = {}  # By peer site.
    relayed_bytes: dict[str, int] = {}  # The part of `inbound_links` that came through the third site.
    repair_block_count: int = 0  # The accepted blocks whose copies the site has yet to check or restore.
    follower_lags: FollowerLags = {}  # Covers only the Raft groups whose leader is at this site.
    incarnation: int = 0  # According to the ledger (R25).
    # "absent": the cluster file lists it, and `site add` is still to come. Both others count as `fenced`.
    membership: Literal["member", "absent", "retired"] = "member"
    is_voter: bool = True  # It is one of the cluster file's `ledger_sites`.
    started_stages: tuple[str, ...] = ()  # Its current leader has leased a job of each.


class StageStatus(Message, frozen=True, array_like=False):
    dimension: Dimension
    phase: int
    sources: tuple[str, ...]
    job_count: int
    done_job_count: int
    accepted_job_count: int
    excluded_job_count: int  # Among the accepted jobs.
    approval: Literal["required", "approved"] | None = None  # None without `needs_approval`.


class OpenCampaign(msgspec.Struct, kw_only=True):
    name: str
    state: CampaignState
    share: float
    busy_slot_count: int  # At the sites that are not stale.
    total_job_count: int
    accepted_job_count: int
    done_job_count: int
    critical_problem_count: int  # Those of the cluster count for each campaign.


class Status(msgspec.Struct, kw_only=True):
    """The global view (R9). `status --json` prints it unchanged."""

    time: float
    observer: str
    stale: bool
    campaign: str | None
    state: CampaignState
    total_job_count: int
    accepted_job_count: int
    done_job_count: int
    local_done_job_count: int  # The observer's own done jobs, accepted ones included. Never frozen.
    reassigned_job_count: int  # Moved for any reason but rebalancing.
    rebalanced_job_count: int
    output_row_count: int
    catalog_row_count: int
    excluded_job_count: int = 0  # Excluded jobs also count as done.
    reused_job_count: int = 0  # Reused jobs also count as accepted.
    # The number of rows that accepted jobs produced outside their patch, or None if unknown.
    dropped_row_count: int | None = 0
    remaining_job_counts: dict[str, int] = {}  # The jobs that are not done, by stage.
    remaining_s: float | None = None  # The estimated time until the campaign is complete.
    min_remaining_s: float | None = None  # A lower bound. It replaces `remaining_s` while that is unknown.
    finish_limit: str | None = None  # What limits either time, such as "the link from lyra to westhaven".
    stages: dict[str, StageStatus] = {}  # Each follows its sources.
    underreplicated_block_count: int = 0  # Accepted blocks of any campaign that are short of copies.
    ledger_write_count: int
    refused_checkpoint_count: int
    release: str | None
    problems: list[str] = []  # The text of each of `problem_details`.
    problem_details: list[Problem] = []  # Worst first.
    sites: dict[str, SiteStatus]
    degraded_release_sites: list[str] = []  # They have too few stores, but suffice for a publication.
    required_site_count: int = REQUIRED_SITE_COUNT  # That of the campaign's `CampaignSpec`.
    open_campaigns: list[OpenCampaign] = []  # Oldest first. All other counts are of `campaign` alone.

    def get_route(self, site: str, peer_site: str) -> Route | None:
        """Return the worse of the two sites' views of their link, or None if both are stale."""
        ends = (self.sites[site], peer_site), (self.sites[peer_site], site)
        routes = [end.routes[peer] for end, peer in ends if not end.stale and peer in end.routes]
        return max(routes, key=get_args(Route).index, default=None)

    def get_members(self) -> dict[str, SiteStatus]:
        """Omit the sites that are expected to be silent."""
        return {name: site for name, site in self.sites.items() if site.membership == "member"}

    def list_writable_sites(self) -> list[str]:
        return [name for name, site in self.sites.items() if site.has_enough_stores and not site.stale]

    def list_release_sites(self) -> list[str]:
        return self.list_writable_sites() + self.degraded_release_sites

    def can_store_release(self) -> bool:
        """The observer builds a release's documents, and another site must hold them too (R10)."""
        sites = self.list_release_sites()
        return self.observer in sites and len(sites) >= self.required_site_count

    def has_critical_problem(self) -> bool:
        return any(problem.severity == Severity.CRITICAL for problem in self.problem_details)

    def add_problems(self, problems: Iterable[Problem]) -> None:
        self.problem_details = sorted(dict.fromkeys((*self.problem_details, *problems)), key=rank_problem)
        self.problems = list(map(str, self.problem_details))


class FenceCost(msgspec.Struct):
    block_count: int
    moved_job_count: int
    lost_job_count: int | None  # Done and not accepted, as of the site's last report. None without a report.
    lost_slot_hours: float | None
    unrunnable_job_count: int  # Jobs that no site in service can take stay with the fenced site.
    report_age_s: float


class GroupStatus(msgspec.Struct):
    """One node's view of one Raft group."""

    leader: str | None
    term: int
    is_voter: bool
    awaited_nodes: list[str]  # While there is no quorum: the nodes that do not answer.
    follower_lags: dict[str, int] = {}  # Empty unless the node leads.
    diverged_nodes: list[str] = []  # Their committed entries differ from this node's (R12.9).


class NodeStatus(msgspec.Struct):
    registry: GroupStatus
    ledger: GroupStatus | None  # None at a site that does not vote (R25).
    disk_failure: str | None = None
    restore_failure: str | None = None  # Why its spool lacks files.
    is_restoring: bool = False
    is_rejoining: bool = False  # A restore may have removed decisions from its site's copy of the ledger.

    def get_groups(self) -> dict[str, GroupStatus]:
        return {"registry": self.registry} | ({"ledger": self.ledger} if self.ledger else {})


class CampaignOutline(Message, frozen=True):
    """The facts whose size, unlike that of `CampaignRecords`, does not depend on the number of blocks."""

    name: str
    plan: FileRef
    pipeline: PipelineSpec  # The current version.
    pipelines: list[PipelineSpec]
    root_digest: bytes | None
    published_campaigns: list[str] = []  # All published campaigns of the cluster, oldest first.
    origins: list[Origin] = []
    key_columns: dict[str, str] | None = None  # See `CampaignSpec`.


class CampaignListing(msgspec.Struct, kw_only=True):
    """`campaign list --json` prints it unchanged."""

    name: str
    state: CampaignState
    is_pruned: bool
    share: float = 1.0
    fence_after_s: float = 0.0  # That of the largest open campaign holds for all.
    total_job_count: int
    accepted_job_count: int
    reused_job_count: int
    release: str | None
    sources: list[str]  # Nearest first, starting with `reuse_from`.
    superseded_by: str | None
    reuse_refusal: str | None  # Why no successor can reuse this campaign.


class CampaignRecords(Message, frozen=True):
    spec: CampaignSpec
    blocks: list[BlockRecord]
    history: list[OwnershipEvent]
    release: Release | None
    published_at: float | None
    # `actions` ends at the publication, so that a release's audit log never changes.
    actions: list[AuditRecord] = []
    later_actions: list[AuditRecord] = []  # The publication, and what followed it.
    site_pauses: list[SitePause] = []  # The answering site's latest pauses, which are not in the ledger.

    def list_pipelines(self) -> list[PipelineSpec]:
        """Return the plan's version, then the others in the order of their first use."""
        updates = (item.action.pipeline for item in self.actions if isinstance(item.action, UpdatePipeline))
        return list({pipeline.version: pipeline for pipeline in (self.spec.pipeline, *updates)}.values())


class PublishRequest(Message, frozen=True):
    """The request names no digest or document, so that no caller can choose what a release contains."""

    campaign: str
    is_check_only: bool
    operator: str = ""
    waivers: Waivers = NO_WAIVERS


class PublishReply(Message, frozen=True):
    refusal_reasons: list[str] = []
    is_permanent: bool = False  # No attempt can succeed without an operator's action.
    release: Release | None = None  # An operator gets `release` only once it is committed.
    row_accounts: dict[str, RowAccount] = {}  # By table. Empty if the release was built earlier.


def describe_ambiguity(open_names: Sequence[str]) -> str:
    return f"{len(open_names)} campaigns are open; pass --campaign with one of {', '.join(open_names)}"


_OPERATOR = (Role.OPERATOR,)
SUBMIT_CAMPAIGN = Method("campaign.submit", SubmitRequest, type(None), _OPERATOR)
GET_STATUS = Method("campaign.status", CampaignQuery, Status, _OPERATOR, _OPERATOR, allows_readers=True)
GET_OUTLINE = Method(
    "campaign.outline", CampaignQuery, CampaignOutline, _OPERATOR, _OPERATOR, allows_readers=True
)
GET_RECORDS = Method(
    "campaign.records", CampaignQuery, CampaignRecords, _OPERATOR, _OPERATOR, allows_readers=True
)
LIST_CAMPAIGNS = Method("campaign.list", type(None), list[CampaignListing], _OPERATOR, allows_readers=True)
# A linearizable read of the ledger. Once the site's copy is current, it names `list_current_campaigns`.
CONFIRM_LEDGER: Method[None, list[str]] = Method(
    "ledger.confirm_copy", type(None), list[str], _OPERATOR, allows_readers=True
)
PUBLISH_RELEASE = Method("release.publish", PublishRequest, PublishReply, _OPERATOR)
PREVIEW_FENCE = Method("site.preview_fence", FenceSite, FenceCost, _OPERATOR)
# Every registry node answers this one, leader or not.
GET_NODE_STATUS = Method(
    "node.status",
    type(None),
    NodeStatus,
    (Role.OPERATOR, Role.REGISTRY),
    (Role.OPERATOR, Role.REGISTRY),  # Other sites watch one that only votes.
    is_diagnostic=True,
    allows_readers=True,
)
