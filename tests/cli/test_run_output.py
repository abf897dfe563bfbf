from unittest import mock

import pytest

from skyledger.cli import run
from skyledger.testbed.output import OutputPaths


@pytest.mark.parametrize("verify", [False, True])
def test_earlier_export_is_kept_until_a_new_one_is_verified(tmp_path, verify):
    (previous_release := OutputPaths(tmp_path).previous_release).mkdir()
    steps = ("load_scenario", "_check_pipeline", "run_scenario", "verify_output", "_print_summary")
    with mock.patch.multiple(run, **dict.fromkeys(steps, mock.DEFAULT)):
        run.run_scenario_file(tmp_path / "scenario.toml", tmp_path, verify)
    assert previous_release.exists() != verify
