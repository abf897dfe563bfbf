"""What observing jobs misses."""

import hashlib

import pytest
from skyledger.pipeline import submission
from skyledger.pipeline.versions import pin_pipeline
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from tests.software.attempts import Site, list_conflicts, requires_tracing
from tests.software.test_markers import run_polling_job

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="its system calls are those of a job that waits"
)
def test_flag_that_appears_while_a_job_tests_it_in_a_loop_is_a_conflict(tmp_path):
    early, straddling, late = run_polling_job(Site(tmp_path), "flag", "", probe_count=16)
    assert list_conflicts(early.record, straddling.record, late.record)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="every script has a password file's mode")
def test_password_file_has_no_plain_digest_under_a_private_umask(tmp_path, monkeypatch):
    monkeypatch.setattr(submission, "read_umask", lambda: 0o077)
    (path := tmp_path / "password").touch(0o600)
    path.write_text("hunter2")
    stage = StageSpec(("image",), command=("true",))
    record = Record.decode(pin_pipeline(PipelineSpec("1", stage, stage), tmp_path).submitted_files)
    assert hashlib.sha256(b"hunter2").hexdigest() not in record.facts.values()
