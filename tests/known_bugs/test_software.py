"""What observing jobs misses."""

import pytest
from tests.software.attempts import PAUSE, Site, list_conflicts, requires_tracing
from tests.software.test_flag_files import run_polling_jobs

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its calls are those of a job that only waits")
def test_result_that_depends_on_which_of_two_awaited_empty_files_exists_is_a_conflict(tmp_path):
    (site := Site(tmp_path)).write_files({"ready-2": ""})
    alternative = "{ [ -e $ROOT/ready ] && echo all || [ -e $ROOT/ready-$1 ]; }"
    early, _, late = run_polling_jobs(site, "ready", 3, alternative=alternative)
    assert early.output == late.output or list_conflicts(early.record, late.record)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the tracer sees no write")
def test_foreign_append_to_a_file_that_the_job_reads_and_appends_to_discards_the_attempt(tmp_path):
    (site := Site(tmp_path)).write_files({"gains": "1"})
    source = f"cat $ROOT/gains; : >> $ROOT/gains; {PAUSE}; cat $ROOT/gains"
    assert site.run_job(source, lambda _: site.write_files({"gains": "12"})).discard_reasons
