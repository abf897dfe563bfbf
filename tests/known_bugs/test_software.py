"""What observing jobs misses."""

import pytest
from tests.software.attempts import Site, list_conflicts, requires_tracing
from tests.software.test_markers import run_polling_job

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="its system calls are those of a job that waits"
)
def test_flag_that_appears_while_a_job_tests_it_in_a_loop_is_a_conflict(tmp_path):
    early, straddling, late = run_polling_job(Site(tmp_path), "flag", "", probe_count=16)
    assert list_conflicts(early.record, straddling.record, late.record)
