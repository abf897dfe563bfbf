"""Open bugs of operators' queries."""

import pytest
from pyroaring import BitMap
from skyledger.registry.failure_queries import list_failure_reports
from skyledger.registry.failures import MAX_REPORTS_PER_CAUSE
from tests.ledger.fixtures import I1, NORTHMOOR, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="5.17: a site drops a failed job's report")
def test_each_exhausted_job_has_its_own_report():
    graph = build_strip_graph(2)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph, max_attempts=1))
    messages = [f"OSError: cannot read /raw/{job}.fits" for job in range(MAX_REPORTS_PER_CAUSE + 1)]
    for job, message in enumerate(messages):
        site.fail_jobs(I1, [job], 1, message)
    for job, message in enumerate(messages):
        (report,) = list_failure_reports(site.campaign, {I1: BitMap([job])})
        assert report.failure.message == message
