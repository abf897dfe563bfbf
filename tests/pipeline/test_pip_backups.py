"""A worker does not load the pipeline while pip replaces a distribution."""

import pytest

from skyledger.pipeline.environment import changes
from skyledger.system.errors import InputError
from tests.pipeline.test_environment import FUNCTION, build_stage_file, installation  # noqa: F401

# ruff: noqa: F811


def test_load_fails_while_pip_has_a_recent_backup(installation, monkeypatch):
    installation.write_files(build_stage_file("import gains") | {"lib/~notes.txt": ""})
    expected_digest = installation.measure_stage(FUNCTION).digest
    installation.write_files({"lib/~ain_tables-1.0.dist-info/METADATA": ""})
    with pytest.raises(InputError, match="~ain_tables"):
        installation.measure_stage(FUNCTION)
    monkeypatch.setattr(changes, "PIP_BACKUP_TIMEOUT_S", 0)
    assert installation.measure_stage(FUNCTION).digest == expected_digest
