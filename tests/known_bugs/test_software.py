"""What observing jobs misses."""

import pytest
from tests.software.attempts import Site, list_conflicts, requires_tracing
from tests.software.test_flag_files import run_polling_jobs

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its calls are those of any temporary file")
def test_result_that_depends_on_a_successful_creation_is_not_reused_once_it_would_fail(tmp_path):
    site = Site(tmp_path)
    attempt = site.run_job("if mkdir $ROOT/lock; then rmdir $ROOT/lock; echo free; fi")
    (tmp_path / "lock").mkdir()
    assert site.list_stale_names(attempt)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its calls are those of a job that waits")
def test_flag_that_appears_before_the_last_test_of_a_loop_is_a_conflict(tmp_path):
    early, _, late = run_polling_jobs(Site(tmp_path), "flag", 16)
    assert list_conflicts(early.record, late.record)
