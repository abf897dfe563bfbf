"""An open bug by which a job's result counts although it may come from other software."""

import pytest
from tests.pipeline.test_environment import SHELL, Installation
from tests.pipeline.test_software_changes import add_and_remove_files, hide_events

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="it cannot be told from an unrelated installation"
)
def test_other_machines_brief_shadow_during_an_unrelated_installation_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    environment = installation.measure_stage({"command": ["cat"]})
    hide_events(monkeypatch)
    add_and_remove_files(installation, {"bin/cat": SHELL})
    installation.write_files({"bin/other": SHELL})
    assert environment.detect_change()
