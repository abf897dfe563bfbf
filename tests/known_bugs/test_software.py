"""What observing jobs misses, changes in their results, or reports although no software has changed."""

import hashlib
import os
import sqlite3

import pytest
from skyledger.pipeline.versions import is_same_pipeline, pin_pipeline
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from tests.software.attempts import PAUSE, Site, list_conflicts, requires_tracing
from tests.software.cases import IRRELEVANT_CHANGES
from tests.software.test_facts import create_wal_database

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]

UNOBSERVED_STAGE = StageSpec(("image",), command=("true",), observe=False, environment="stack@sha256:3b1f")
UNOBSERVED_SPEC = PipelineSpec("1", UNOBSERVED_STAGE, UNOBSERVED_STAGE)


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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="submit omits hidden files")
def test_hidden_file_is_part_of_an_unobserved_stage(tmp_path):
    (tmp_path / ".settings").write_text("1")
    spec = pin_pipeline(UNOBSERVED_SPEC, tmp_path)
    (tmp_path / ".settings").write_text("2")
    assert not is_same_pipeline(UNOBSERVED_SPEC, tmp_path, spec)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="all sites compare it, and submit has no key")
def test_password_file_of_the_pipeline_has_no_plain_digest(tmp_path):
    (path := tmp_path / "password").touch(0o600)
    path.write_text("hunter2")
    record = Record.decode(pin_pipeline(UNOBSERVED_SPEC, tmp_path).submitted_files)
    assert hashlib.sha256(b"hunter2").hexdigest() not in record.facts.values()
