"""What observing jobs misses, or reports although no software has changed."""

import os
import sqlite3

import pytest
from tests.software.attempts import PAUSE, Site, list_conflicts, requires_tracing
from tests.software.cases import IRRELEVANT_CHANGES
from tests.software.test_facts import create_wal_database
from tests.software.test_markers import run_polling_job

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it sets the ctime, like a reverted overwrite")
def test_hard_link_by_another_process_discards_nothing(tmp_path):
    (site := Site(tmp_path)).write_files({"a": "1"})
    attempt = site.run_job(f"cat $ROOT/a; {PAUSE}", lambda _: os.link(tmp_path / "a", tmp_path / "b"))
    assert not attempt.discard_reasons


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="readers share and write the -shm file")
def test_concurrent_reader_of_a_wal_database_is_no_conflict(tmp_path):
    site, source = Site(tmp_path), IRRELEVANT_CHANGES["database-in-wal-mode"][0]
    create_wal_database(tmp_path / "g.db")
    first = site.run_job(source)
    (connection := sqlite3.connect(tmp_path / "g.db")).execute("select * from g").fetchall()
    second = site.run_job(source)
    connection.close()
    assert not second.discard_reasons and not list_conflicts(first.record, second.record)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="its system calls are those of a job that waits"
)
def test_flag_that_appears_while_a_job_tests_it_in_a_loop_is_a_conflict(tmp_path):
    early, straddling, late = run_polling_job(Site(tmp_path), "flag", "", probe_count=16)
    assert list_conflicts(early.record, straddling.record, late.record)
