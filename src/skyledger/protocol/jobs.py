"""Between an operator and a registry leader, about individual jobs."""

from collections.abc import Mapping
from typing import Literal

from pyroaring import BitMap

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import JobSet, SitePause
from skyledger.protocol.files import Message
from skyledger.protocol.operator import CampaignQuery
from skyledger.protocol.work import Failure

MAX_QUERY_BLOCKS = 256

JobState = Literal[
    "accepted",
    "sealed",
    "done",
    "running",
    "queued",
    "waiting",  # For inputs, or for the plan.
    "paused",
    "exhausted",
    "moving",  # To another site.
    "cancelled",
    "unknown",  # The site that owns the job did not answer.
]
DONE_STATES = ("accepted", "sealed", "done")


class JobQuery(Message, frozen=True):
    campaign: str
    jobs: list[JobSet]  # At most MAX_QUERY_BLOCKS.


class FailureGroup(Message, frozen=True):
    """One site's jobs that have no outcome, are not excluded, and last failed with `cause`."""

    cause: str
    message: str  # The first line of the latest failure.
    retrying: list[JobSet]
    exhausted: list[JobSet]
    examples: list[str]
    workers: list[str]
    versions: list[str]
    traceback: str = ""  # The other lines of the latest failure.
    wait_reasons: tuple[str, ...] = ()  # Why the `exhausted` jobs have no outcome yet (R20).
    is_excludable: bool = True  # False if all are survey jobs.


class FailureReport(Message, frozen=True):
    failure: Failure
    # A requested job's report was not kept, and `failure` has only its cause. Never show the rest.
    is_substitute: bool


class MissingInput(Message, frozen=True):
    block: int
    job_count: int
    transfer: str | None  # Set if only the transfer or repair of its files is outstanding.


class JobGroup(Message, frozen=True):
    """Jobs of one block that are in the same state for the same reason."""

    block: int
    jobs: bytes
    owner: str
    epoch: int
    state: JobState
    detail: str
    exclusion_reason: str | None  # An operator's reason. A job that was done first keeps its outcome.
    missing_inputs: list[MissingInput]
    quotes_failure: bool = False  # `detail` has the failure message of the first of `jobs` only.
    is_excluded: bool = False  # The jobs are done, and their outcome is known to be an exclusion.
    is_fenced: bool = False  # The block is unaccepted, and leaves its fenced owner once a site can run it.


def encode_job_sets(jobs: Mapping[int, BitMap]) -> list[JobSet]:
    return [JobSet(block, serialize_jobs(jobs[block])) for block in sorted(jobs)]


_OPERATOR = (Role.OPERATOR,)
PAUSE_SITE = Method("site.pause", SitePause, type(None), _OPERATOR)  # Only for the site's own operators.
LIST_FAILURES = Method(
    "jobs.failures", CampaignQuery, list[FailureGroup], _OPERATOR, _OPERATOR, allows_readers=True
)
LIST_FAILURE_REPORTS = Method("jobs.reports", JobQuery, list[FailureReport], _OPERATOR, _OPERATOR)
# A leader forwards an operator's query to the jobs' owners, to which it already has connections.
EXPLAIN_JOBS = Method("jobs.explain", JobQuery, list[JobGroup], _OPERATOR, (Role.OPERATOR, Role.REGISTRY))
