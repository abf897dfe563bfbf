"""What observing jobs misses."""

import hashlib

import pytest
from skyledger.pipeline import submission
from skyledger.pipeline.versions import pin_pipeline
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec, StageSpec

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="every script has a password file's mode")
def test_password_file_has_no_plain_digest_under_a_private_umask(tmp_path, monkeypatch):
    monkeypatch.setattr(submission, "read_umask", lambda: 0o077)
    (path := tmp_path / "password").touch(0o600)
    path.write_text("hunter2")
    stage = StageSpec(("image",), command=("true",))
    record = Record.decode(pin_pipeline(PipelineSpec("1", stage, stage), tmp_path).submitted_files)
    assert hashlib.sha256(b"hunter2").hexdigest() not in record.facts.values()
