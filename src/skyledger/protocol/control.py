"""Operators' actions. All but `SitePause` are ledger facts, so they reach every site."""

from typing import Annotated

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import Message
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stored import AddedIn


class JobSet(Message, frozen=True):
    block: int
    jobs: bytes  # A serialized `BitMap`.


class Pause(Message, frozen=True, tag="pause"):
    """No site starts a job until `Resume`."""


class PrepareSupersession(Message, frozen=True, tag="prepare_supersession"):
    """Like `Pause`, but sites also copy every sealed block to a second site, to get it accepted (R18.5)."""


class Resume(Message, frozen=True, tag="resume"):
    """Ends a `Pause` or a `PrepareSupersession`."""


class Cancel(Message, frozen=True, tag="cancel"):
    """Revokes every block, so that the campaign can never be published and its files are deleted (R8)."""


class Prune(Message, frozen=True, tag="prune"):
    """Lets stores delete the files of a closed campaign that no release or successor needs (R17.8)."""


class ExcludeJobs(Message, frozen=True, tag="exclude"):
    """Holds in all later epochs, and never changes a job that is done."""

    jobs: list[JobSet]


class RetryJobs(Message, frozen=True, tag="retry"):
    jobs: list[JobSet]


class RaiseExclusionLimit(Message, frozen=True, tag="raise_exclusion_limit"):
    max_excluded_fraction: float


class ApproveStage(Message, frozen=True, tag="approve_stage"):
    """Lets readers use the accepted results of a stage with `needs_approval`. It cannot be withdrawn."""

    stage: str


class Prioritize(Message, frozen=True, tag="prioritize"):
    """Sites first run `shards` and all that they read. It replaces any earlier priority."""

    cone: tuple[float, float, float] | None  # RA, Dec and radius in degrees, for the audit log.
    shards: bytes  # A serialized `BitMap`. Empty without a `cone`.


class SetReadable(Message, frozen=True, tag="set_readable"):
    """The raw images that the plan has at exactly `planned_sites` are now readable at `sites`."""

    planned_sites: tuple[str, ...]  # Empty if the plan restricts no image.
    sites: tuple[str, ...]


class SetShare(Message, frozen=True, tag="set_share"):
    share: float


class UpdatePipeline(Message, frozen=True, tag="update_pipeline"):
    pipeline: PipelineSpec


class DrainSite(Message, frozen=True, tag="drain_site"):
    """`site` finishes what it has started, gives away the rest, and takes nothing until `ResumeSite`."""

    site: str


class FenceSite(Message, frozen=True, tag="fence_site"):
    """The other sites take the unaccepted blocks of `site`, which takes nothing until `ResumeSite`."""

    site: str


class ResumeSite(Message, frozen=True, tag="resume_site"):
    site: str


class PausedLocally(Message, frozen=True, tag="pause_local"):
    """Only records a `SitePause`, once its site has a ledger quorum."""


class ResumedLocally(Message, frozen=True, tag="resume_local"):
    """Like `PausedLocally`."""


class Submitted(Message, frozen=True, tag="submit"):
    """The campaign was created."""


class Rejoined(Message, frozen=True, tag="rejoin"):
    """A site that was fenced for its silence has caught up with the ledger."""


class Superseded(Message, frozen=True, tag="supersede"):
    successor: str


class Published(Message, frozen=True, tag="publish"):
    root_digest: bytes


class AddSite(Message, frozen=True, tag="add_site"):
    """`site`, which is new or was retired, may form a registry as `incarnation`."""

    site: str
    incarnation: int


class RebuildSite(Message, frozen=True, tag="rebuild_site"):
    """R25.3: `site` has lost everything, and may form a new registry as `incarnation`."""

    site: str
    incarnation: int
    lost_block_count: int = 0  # The operator confirms that so many blocks have no other holder in service.


class RetireSite(Message, frozen=True, tag="retire_site"):
    """R25.2: `site` leaves the cluster, unless it is no longer `incarnation`."""

    site: str
    incarnation: int


SiteChange = AddSite | RebuildSite | RetireSite
SiteAction = DrainSite | FenceSite | ResumeSite
LocalAction = PausedLocally | ResumedLocally
Action = (
    Pause
    | PrepareSupersession
    | Resume
    | Cancel
    | Prune
    | ExcludeJobs
    | RetryJobs
    | RaiseExclusionLimit
    | ApproveStage
    | Prioritize
    | SetReadable
    | SetShare
    | UpdatePipeline
    | SiteAction
    | LocalAction
)
# The ledger writes these records itself, when it applies the corresponding command.
LedgerEvent = Submitted | Rejoined | Superseded | Published | SiteChange


class AuditRecord(Message, frozen=True):
    """The ledger applies equal records once, so a request that is sent again has no second effect."""

    time: float
    site: str  # Proven by the caller's certificate.
    operator: str  # As stated by the caller. Empty if unknown.
    reason: str
    action: Action | LedgerEvent


class CommitAction(Message, frozen=True, tag="action"):
    campaign: str | None  # None: the latest. With several open, only a site's action may omit it.
    record: AuditRecord
    # Every copy of a request gets the ledger's first decision. Empty before version 4.
    request_id: Annotated[bytes, AddedIn(4)] = b""
    # The action undoes a `PrepareSupersession`, so it is refused after any later `Pause` or `Resume`.
    aborts_supersession: Annotated[bool, AddedIn(4)] = False


class SitePause(Message, frozen=True, tag="pause"):
    """Stops or restarts leasing at one site. It is an entry of that site's log, so it needs no other site."""

    is_paused: bool
    time: float = 0.0
    operator: str = ""
    reason: str = ""


COMMIT_ACTION = Method("campaign.commit_action", CommitAction, type(None), (Role.OPERATOR,))
