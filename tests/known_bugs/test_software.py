"""An open bug by which a job's result counts although it may come from other software."""

import pytest
from tests.pipeline.test_environment import SHELL, Installation

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it cannot be told from a temporary file")
def test_program_that_shadows_another_between_two_checks_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    environment = installation.measure_stage({"command": ["cat"]})
    installation.write_files({"bin/cat": SHELL})
    (tmp_path / "bin/cat").unlink()
    assert environment.detect_change()
