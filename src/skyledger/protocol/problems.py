"""The conditions that need an operator's attention. `status`, the dashboard and the metrics share them."""

import enum

from msgspec.structs import force_setattr

from skyledger.protocol.files import Message


class Severity(enum.StrEnum):
    """Worst first."""

    CRITICAL = enum.auto()  # Work has stopped or data is lost.
    WARNING = enum.auto()  # Work continues, with less redundancy or throughput.
    INFO = enum.auto()  # The cluster resolves the problem without an operator.


class ProblemKind(enum.StrEnum):
    """The values are public: `status --json` prints them, and they label a metric."""

    APPROVAL = enum.auto()
    CERTIFICATE = enum.auto()
    CHECKPOINT = enum.auto()
    DISK = enum.auto()
    DIVERGED_LOG = enum.auto()
    DROPPED_ROWS = enum.auto()
    ENVIRONMENTS = enum.auto()
    EXCLUSION_LIMIT = enum.auto()
    EXTERNAL_INPUT = enum.auto()
    FAILED_JOBS = enum.auto()
    INTERNAL_ERROR = enum.auto()
    LINK = enum.auto()
    LOST_FILE = enum.auto()
    MISSING_COPIES = enum.auto()
    NO_QUORUM = enum.auto()
    NO_WORKERS = enum.auto()
    OVERLOAD = enum.auto()
    PAUSED_SITE = enum.auto()
    REJECTED_REQUEST = enum.auto()
    REPAIR = enum.auto()
    REUSE = enum.auto()
    REVOCATIONS = enum.auto()
    SEAL = enum.auto()
    SILENT_NODE = enum.auto()
    SILENT_SITE = enum.auto()
    STALL = enum.auto()
    STORAGE = enum.auto()
    TOO_FEW_STORES = enum.auto()
    TRANSFER = enum.auto()
    UNRUNNABLE_JOBS = enum.auto()


# Every other kind is critical.
_SEVERITIES = {
    ProblemKind.CERTIFICATE: Severity.WARNING,
    ProblemKind.DISK: Severity.WARNING,
    ProblemKind.DROPPED_ROWS: Severity.WARNING,
    ProblemKind.ENVIRONMENTS: Severity.WARNING,
    ProblemKind.FAILED_JOBS: Severity.WARNING,
    ProblemKind.INTERNAL_ERROR: Severity.WARNING,
    ProblemKind.LINK: Severity.WARNING,
    ProblemKind.MISSING_COPIES: Severity.WARNING,
    ProblemKind.OVERLOAD: Severity.WARNING,
    ProblemKind.PAUSED_SITE: Severity.WARNING,
    ProblemKind.SILENT_NODE: Severity.WARNING,
    ProblemKind.SILENT_SITE: Severity.WARNING,
    ProblemKind.REPAIR: Severity.INFO,
    ProblemKind.REUSE: Severity.INFO,
}


class Problem(Message, frozen=True, array_like=False, omit_defaults=False):
    """A problem is derived from current state for each report, so it disappears with its cause."""

    kind: ProblemKind
    cause: str  # Names the site or node.
    remedy: str  # An imperative clause, with the command if there is one.
    # The campaign cannot complete without an operator. Only such a problem makes it "blocked", which ends
    # `run` and `release publish --wait`.
    is_blocking: bool = False
    severity: Severity = Severity.CRITICAL  # Derived from `kind` and `is_blocking`. A field, to be encoded.

    def __post_init__(self) -> None:
        severity = None if self.is_blocking else _SEVERITIES.get(self.kind)
        force_setattr(self, "severity", severity or Severity.CRITICAL)

    def __str__(self) -> str:
        return f"{self.cause}; remedy: {self.remedy}"


def rank_problem(problem: Problem) -> tuple[int, bool]:
    """The worst problem has the lowest rank."""
    return list(Severity).index(problem.severity), not problem.is_blocking
