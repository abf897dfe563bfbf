"""What the registry leaders of different sites tell each other, and any site's operator."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from skyledger.config.cluster import MIN_PACK_COPIES, Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import FileRef, Message, Seal
from skyledger.protocol.ledger import Receipt
from skyledger.protocol.operator import FollowerLags, RefusedWorkers, Route, SlotUsage, StoreBytes, Transfer
from skyledger.protocol.problems import Problem
from skyledger.protocol.resources import Resources
from skyledger.protocol.software import SoftwareUse
from skyledger.protocol.storage import Availability

OFFER_HOLD_S = 3.0
# In a bitmap of blocks, this stands for the campaign's documents, which every site holds.
DOCUMENTS_BLOCK = (1 << 32) - 1


class JobBytes(NamedTuple):
    """The mean size of one job's outputs that may leave its site, by the kind of their packs."""

    published: float
    input: float


class CopyBacklog(NamedTuple):
    """The second copies of a site's sealed blocks that wait for its links."""

    queued_bytes: int = 0  # Offered, and not yet received.
    deferred_bytes: int = 0  # Not yet offered.
    bytes_per_s: float = 0.0  # Of all its links together.
    is_saturated: bool = False  # Unless each link is, they may be faster.


class Capacity(Message, frozen=True):
    worker_count: int = 0
    slot_count: int = 0
    store_count: int = 0
    can_work: bool = False  # The site has slots, and enough writable stores that reach another site.
    is_known: bool = False  # False while a new leader waits for its workers.
    has_runnable_jobs: bool = False
    # By stage: the mean slot-seconds per job, once observed.
    job_seconds: dict[str, float] = msgspec.field(default_factory=dict)
    speed_factor: float = 1.0  # The measured rate over the rate that the slots and these durations predict.
    is_paused: bool = False  # By its own operator. It cannot work, but keeps what it has started.
    has_silent_workers: bool = False  # `slot_count` omits many slots that timed out recently and may return.
    worker_sizes: tuple[Resources, ...] = ()  # The largest ones.
    pack_copies: int = MIN_PACK_COPIES
    can_hand_off: bool = (
        False  # Its stores meet the conditions of `can_work`, so finished blocks get accepted.
    )
    has_low_space: bool = False  # Offers go to the third site, if either may take them.
    awaits_space: bool = False  # It has image jobs, which it starts once a shard is accepted.
    has_down_store: bool = False  # Then its log may keep a release's documents (R10).
    job_bytes: dict[str, JobBytes] = msgspec.field(default_factory=dict)  # By stage, once observed.
    # With several open campaigns, `slot_count` is what this one would get if it had enough jobs (R26).
    other_slot_count: int = 0
    busy_slot_count: int = 0  # The slots that have a job of this campaign.
    copy_backlog: CopyBacklog = CopyBacklog()

    def can_hold(self, demand: Resources) -> bool:
        return any(size.can_hold(demand) for size in self.worker_sizes)


class RunningLease(Message, frozen=True):
    worker: str
    block: int
    age_s: float
    expected_s: float  # The stage's timeout, or else its 90th percentile; 0 if neither is known.
    has_unreported_jobs: bool


class PendingBlock(Message, frozen=True):
    block: int
    detail: str


class Activity(Message, frozen=True):
    """A site's oldest unfinished work of each kind, from which any site can explain a stall."""

    has_plan: bool = True
    lease: RunningLease | None = None
    seal: PendingBlock | None = None
    checkpoint: PendingBlock | None = None
    has_deferred_jobs: bool = False  # They wait for `policy.exclude_after_s`, which is no stall.
    awaits_slots: bool = False  # Other campaigns' jobs occupy them, and report any stall themselves.


class SiteReport(Message, frozen=True):
    """What a site says about itself. It is a hint: only the ledger decides."""

    site: str
    version: tuple[int, int] = (0, 0)  # The leader's term and a counter.
    ledger_sequence: int = 0
    campaign: str | None = None
    done_blocks: tuple[tuple[int, int, int], ...] = ()  # Unaccepted (block, epoch, done job count).
    capacity: Capacity = Capacity()
    is_quiescent: bool = False  # Nothing is running or can be started, sealed, fetched or proposed.
    may_inherit_schema: bool = False  # The site has reused a leaf, or has a shard that is not yet matched.
    problems: tuple[Problem, ...] = ()
    activity: Activity = Activity()
    refused_workers: tuple[RefusedWorkers, ...] = ()
    refused_job_count: int = 0
    refused_file_count: int = 0
    failed_job_count: int = 0
    slot_seconds: SlotUsage | None = None
    store_bytes: StoreBytes = msgspec.field(default_factory=StoreBytes)
    inbound_links: dict[str, dict[str, int]] = msgspec.field(default_factory=dict)
    slow_transfers: tuple[Transfer, ...] = ()
    link_mbit_s: dict[str, float] = msgspec.field(default_factory=dict)
    # By campaign: a roaring bitmap of the blocks that the site should hold, and has failed to restore.
    missing_blocks: dict[str, bytes] = msgspec.field(default_factory=dict)
    excluded_blocks: tuple[tuple[int, int, int], ...] = ()  # Like `done_blocks`, for the excluded jobs only.
    exhausted_blocks: tuple[tuple[int, int, int], ...] = ()  # Like `done_blocks`, for the exhausted jobs.
    routes: dict[str, Route] = msgspec.field(default_factory=dict)
    relayed_bytes: dict[str, int] = msgspec.field(default_factory=dict)
    repair_block_count: int = 0
    follower_lags: FollowerLags = msgspec.field(default_factory=dict)
    # The `missing_blocks` that the site can still serve, from fewer than `pack_copies` stores.
    degraded_blocks: dict[str, bytes] = msgspec.field(default_factory=dict)
    # By campaign, unless the site can confirm nothing of it. Read it with `replicas.find_confirmed_blocks`.
    unconfirmed_blocks: dict[str, bytes] = msgspec.field(default_factory=dict)
    # By drained site: identifies the drain for which this site has started to check its copies again.
    drain_return_counts: dict[str, int] = msgspec.field(default_factory=dict)
    is_rejoining: bool = False  # The site was restored, and checks no copy until it has rejoined (R12.10).
    ledger_age_s: float = 0.0  # Since the site last had a ledger quorum. Infinite if its leader has had none.
    has_store_route: bool = False  # A probe between its stores and another site's has just succeeded.
    own_file_uses: tuple[SoftwareUse, ...] = ()  # Their records show the site's copy of the pipeline's files.

    is_voter: bool = True
    awaited_ledger_nodes: tuple[str, ...] = ()  # Without some of these own nodes, the site has no vote.
    incarnation: int = 0  # Until the site has reported, that of the cluster file.
    started_stages: tuple[str, ...] = ()
    # A whole report for each further open campaign, whose `capacity` is that campaign's part of the site.
    others: tuple["SiteReport", ...] = ()

    def select_campaign(self, name: str | None) -> "SiteReport":
        """Without a report about `name`, return the latest campaign's, whose `campaign` shows that."""
        return next((report for report in self.others if report.campaign == name), self)

    def sum_received_bytes(self, source_site: str) -> int:
        counters = self.inbound_links.get(source_site, {})
        return sum(counters.values()) - counters.get("backlog_bytes", 0)


class AgedReport(Message, frozen=True):
    report: SiteReport
    age_s: float
    sender_time: float | None = None  # The monotonic clock that measured `age_s`, in replies to other sites.


def select_reports(reports: Mapping[str, AgedReport], campaign: str | None) -> dict[str, AgedReport]:
    return {
        site: AgedReport(aged.report.select_campaign(campaign), aged.age_s) if aged.report.others else aged
        for site, aged in reports.items()
    }


class Offer(Message, frozen=True):
    """A request for a receipt. The receiver answers within OFFER_HOLD_S."""

    seal: Seal
    with_inputs: bool

    @property
    def size(self) -> int:
        seal = self.seal
        return seal.manifest.size + seal.published_bytes + (seal.input_bytes if self.with_inputs else 0)


class OfferReply(Message, frozen=True):
    """Both fields are None while the transfer is still running."""

    receipt: Receipt | None = None
    failure: Availability | None = None


class ConfirmRequest(Message, frozen=True):
    """Find at the receiving site, or else fetch, these documents, manifests and published outputs."""

    documents: list[FileRef]
    seals: list[Seal]
    # While a store is down, one whole copy is HELD if the file is otherwise within the fault budget (R10).
    allows_down_stores: bool = False

    def list_files(self) -> list[FileRef]:
        """Return the file that each result of the reply describes."""
        return [*self.documents, *(seal.manifest for seal in self.seals)]


class CopyCheckRequest(Message, frozen=True):
    """Check the copies of the documents, and of the blocks that `site` holds too."""

    site: str
    request_id: bytes  # A repetition only asks for the progress.


class CopyCheckReply(Message, frozen=True):
    report: SiteReport  # Its `ledger_sequence` includes every decision that preceded the request.
    is_finished: bool  # Each check has a result, so a block that is not confirmed needs a repair.


_REGISTRY, _OPERATOR = (Role.REGISTRY,), (Role.OPERATOR,)
# The reply also has the third sites' reports, so a site is silent only if no other site hears it.
# The request names those to omit.
GET_REPORTS = Method("site.reports", list[str], list[AgedReport], remote_roles=_REGISTRY)
OFFER_BLOCK = Method("site.offer", Offer, OfferReply, remote_roles=_REGISTRY)
CONFIRM_FILES = Method("site.confirm", ConfirmRequest, list[Availability], remote_roles=_REGISTRY)
CHECK_COPIES = Method("site.check_copies", CopyCheckRequest, CopyCheckReply, _OPERATOR, _OPERATOR)
