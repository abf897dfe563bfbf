"""A site's failed attempts, grouped by cause. Its size is bounded however many attempts fail."""

import enum
import errno
import os
import re
from collections.abc import Iterator, Mapping

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.work import BLOCKED_PROCESS_MESSAGE, HUNG_STORAGE_MESSAGE, Failure
from skyledger.registry.progress import BlockProgress
from skyledger.specs.stored import StoredArray

MAX_CAUSES = 32
MAX_REPORTS_PER_CAUSE = 128
MAX_NAMES = 16
MAX_EXAMPLES = 5
OTHER_CAUSES = "other causes"
LOSS_MESSAGE = "workers were repeatedly lost while holding this job; check their memory and time limits"
_STORAGE_ERRNOS = (errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO, errno.ESTALE, errno.ENODEV)
_NETWORK_ERRNOS = (errno.ENOTCONN, errno.ECONNREFUSED, errno.ECONNRESET, errno.ETIMEDOUT, errno.EHOSTUNREACH)
_INFRASTRUCTURE_MESSAGES = (
    LOSS_MESSAGE,
    HUNG_STORAGE_MESSAGE,
    BLOCKED_PROCESS_MESSAGE,
    *map(os.strerror, _STORAGE_ERRNOS + _NETWORK_ERRNOS),
)
# Libraries that replace the system's message with their own.
_LIBRARY_ERROR = re.compile(
    r"unable to open database file|database is locked|disk I/O error|database or disk is full"  # SQLite
    r"|could not connect to|can't connect to|lost connection to|server closed the connection"  # SQL clients
    r"|failure in name resolution|name or service not known|could not resolve host|network is unreachable"
    r"|service unavailable|bad gateway|gateway time-?out|too many requests"  # HTTP statuses
    r"|request time-?out|internal server error|(http error|returned error:) (408|429|5\d\d)\b"
    r"|(cannot|couldn't|failed to) connect to|connection attempts failed|max retries exceeded with url"
    r"|connection (aborted|broken|closed|was closed)|(remote|server) ?disconnected|empty reply from server"
    r"|IncompleteRead|ContentTooShortError|ChunkedEncodingError|ClientPayloadError|RemoteProtocolError"
    r"|transfer closed with|response with \d+ bytes missing|no data received|in violation of protocol"
    # `subprocess.TimeoutExpired` has "Command '...' timed out", which may be the job's own fault.
    r"|(?<!' )timed out|(Read|Write|Connect|Connection|Pool|Server|Socket)Timeout(?!=)|timeout was reached"
    r"|\bTimeoutError:? *$",  # The timeouts of asyncio and aiohttp have no message.
    re.IGNORECASE | re.MULTILINE,
)
_FILE_MESSAGES = (os.strerror(errno.ENOENT), os.strerror(errno.EACCES))
_EXTERNAL_PATH = re.compile(r"(?<![\w./])/(?!\S*skyledger-job-|proc/)\w")  # Not in the attempt's directory.
# An exception without an errno may not name its path, which must then be assumed to be external.
_INPUT_ERROR = re.compile(
    r"^(external_inputs\.|(FileNotFound|Permission|Connection\w*)Error: (?!\[Errno))", re.M
)

# Each alternative starts at a token boundary, so that matching is linear in the length of the message.
_VARIABLE_PARTS = re.compile(
    r"""(?P<code>\b(?:errno|status|code|signal)\ -?\d{1,3}\b)
    |(?P<path>(?<![^\s'"(=\[])(?:[^\s'"(=\[/]*/[^\s'",)\]]*[^\s'",)\]:.]|[\w+-]+\.(?:fits?|fz)[\w.]*))
    |(?P<n>\b(?:0x)?(?=[a-f]*\d)[\da-f]{8,}(?:-[\da-f]{4,})*\b(?!\.\d)
        |(?:(?<!\w)[-+])?\d+(?:\.\d+)?(?:e[-+]?\d+)?)""",
    re.VERBOSE | re.IGNORECASE,
)


class ExhaustedState(enum.StrEnum):
    """How far the leader is in attributing an exhausted job's failures (R20). Operators see the values."""

    PROVEN = "its failure is confirmed"
    CONFIRMING = "extra attempts are testing whether the job or a machine is at fault"
    DEFERRED = "it gets another attempt after policy.exclude_after_s, in case the cause is an outage"
    NEEDS_MACHINE = "it must also fail on a second machine, and no other machine can run it now"
    BROKEN_MACHINES = "the machines that must confirm the failure also fail jobs that have succeeded"
    NO_SUCCESS = "no job of its stage has succeeded that could test the site's machines"
    INFRASTRUCTURE = "the cause is a fault of the infrastructure"

    @property
    def needs_operator(self) -> bool:
        return self in (self.BROKEN_MACHINES, self.NO_SUCCESS, self.INFRASTRUCTURE)


def normalize_cause(message: str) -> str:
    """Return the first line of `message` without its paths and numbers, except for error codes."""
    return _VARIABLE_PARTS.sub(
        lambda match: match["code"] or f"<{match.lastgroup}>", message.partition("\n")[0]
    )


def names_infrastructure_fault(message: str) -> bool:
    """Return whether the cause, traceback or log in `message` names a lost worker or a storage error.

    An external file that is missing or unreadable is such an error, since only its mount may be down.
    """
    file_errors = (line for line in message.splitlines() if any(text in line for text in _FILE_MESSAGES))
    return (
        any(text in message for text in _INFRASTRUCTURE_MESSAGES)
        or any(map(_EXTERNAL_PATH.search, file_errors))
        or _LIBRARY_ERROR.search(message) is not None
        or _INPUT_ERROR.search(message) is not None
    )


class CauseGroup(StoredArray):
    jobs: dict[int, BitMap] = {}  # By block: the jobs whose latest failure has this cause.
    reports: list[Failure] = []  # The latest ones, oldest first, each with its first few labels.
    workers: list[str] = []
    versions: list[str] = []

    def iterate_reports(self, jobs: Mapping[int, BitMap]) -> Iterator[Failure]:
        """Yield the reports that name any of `jobs`, latest first."""
        for report in reversed(self.reports):
            if report.block in jobs and jobs[report.block].intersect(BitMap.deserialize(report.jobs)):
                yield report

    def add_failure(self, failure: Failure, jobs: BitMap, progress: dict[int, BlockProgress]) -> None:
        self.jobs.setdefault(failure.block, BitMap()).update(jobs)
        if len(self.reports) >= MAX_REPORTS_PER_CAUSE:
            self._prune_reports(progress)
        self.reports.append(replace(failure, job_labels=failure.job_labels[:MAX_EXAMPLES]))
        for names, name in ((self.workers, failure.worker), (self.versions, failure.pipeline_version)):
            if name not in names:
                names[:] = [*names[1 - MAX_NAMES :], name]

    def remove_block(self, block: int) -> None:
        if self.jobs.pop(block, None) is not None:
            self.reports = [report for report in self.reports if report.block != block]

    def _prune_reports(self, progress: dict[int, BlockProgress]) -> None:
        """Keep only reports that are the latest of a job with no outcome, and free at least a quarter."""
        unreported: dict[int, BitMap] = {}
        kept = []
        for report in reversed(self.reports):
            block, jobs = report.block, BitMap.deserialize(report.jobs)
            if block not in unreported:
                unreported[block] = self.jobs[block] - progress[block].done
            if unreported[block].intersect(jobs):
                unreported[block] -= jobs
                kept.append(report)
        self.reports = kept[: MAX_REPORTS_PER_CAUSE * 3 // 4][::-1]


class FailureTable(StoredArray):
    groups: dict[str, CauseGroup] = {}

    def add_failure(self, failure: Failure, jobs: BitMap, progress: dict[int, BlockProgress]) -> None:
        """Move `jobs`, a subset of `failure.jobs`, to the group of the failure's cause."""
        block, cause = failure.block, normalize_cause(failure.message)
        for group in self.groups.values():
            if block in group.jobs:
                group.jobs[block] -= jobs
        if cause not in self.groups and len(self.groups) >= MAX_CAUSES:
            self._remove_resolved_groups(progress)
            if len(self.groups) >= MAX_CAUSES:
                cause = OTHER_CAUSES
        self.groups.setdefault(cause, CauseGroup()).add_failure(failure, jobs, progress)

    def remove_block(self, block: int) -> None:
        for cause, group in list(self.groups.items()):
            group.remove_block(block)
            if not group.jobs:
                del self.groups[cause]

    def _remove_resolved_groups(self, progress: dict[int, BlockProgress]) -> None:
        for cause, group in list(self.groups.items()):
            if all(jobs <= progress[block].done for block, jobs in reversed(group.jobs.items())):
                del self.groups[cause]
