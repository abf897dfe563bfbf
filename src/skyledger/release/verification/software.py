"""Checks software.json against the manifests, and compares the records again."""

import contextlib
from collections.abc import Iterable, Iterator

from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import RpcError
from skyledger.protocol.release import UseTotal
from skyledger.protocol.software import FindingKind, list_comparison_rules
from skyledger.release import layout
from skyledger.release.environments import SoftwareReport, describe_totals
from skyledger.release.operations import Operations
from skyledger.release.software_comparison import SoftwareComparison
from skyledger.release.verification.comparison import VerificationError, raise_problems


def check_software_report(report: SoftwareReport, totals: Iterable[UseTotal]) -> None:
    if differences := set(report.environments) ^ set(describe_totals(totals)):
        digest = min(entry.environment_digest for entry in differences)
        raise VerificationError(f"{layout.SOFTWARE_PATH}: environment {digest} differs from the provenance")


@contextlib.contextmanager
def compare_software(operations: Operations) -> Iterator[SoftwareComparison]:
    """The body adds every use. Raises `VerificationError` for a conflict that no operator has allowed."""
    comparison = SoftwareComparison(list_comparison_rules(operations.pipelines, operations.reuse))
    try:
        yield comparison
    except (ValueError, RpcError) as error:
        if isinstance(error, RpcError) and error.code in RETRYABLE_CODES:
            raise
        raise VerificationError(f"{layout.SOFTWARE_PATH}: {error}") from error
    if not operations.allowed_software_mixtures:
        raise_problems(
            [item.text for item in comparison.list_findings() if item.kind == FindingKind.CONFLICT]
        )
