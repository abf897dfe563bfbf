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
def test_change_of_a_file_that_the_job_reads_and_appends_to_discards_the_attempt(tmp_path):
    (site := Site(tmp_path)).write_files({"gains": "1"})
    source = f"cat $ROOT/gains; : >> $ROOT/gains; {PAUSE}; cat $ROOT/gains"
    assert site.run_job(source, lambda _: site.write_files({"gains": "2"})).discard_reasons


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a directory above a root is no fact")
def test_result_is_stale_once_a_directory_above_the_home_becomes_a_link(tmp_path):
    site = Site(tmp_path)
    (tmp_path / "users/survey").mkdir(parents=True)
    site.variables["HOME"] = str(tmp_path / "users/survey")
    attempt = site.run_job('stat -c %F "$ROOT/users"')
    (tmp_path / "users").rename(tmp_path / "moved")
    (tmp_path / "users").symlink_to(tmp_path / "moved")
    assert site.list_stale_names(attempt)
