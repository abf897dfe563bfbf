import json
from unittest import mock

import pytest

from skyledger.cli import run
from skyledger.testbed.output import OutputPaths
from skyledger.testbed.report import Report


@pytest.mark.parametrize("verify", [False, True])
def test_earlier_export_is_kept_until_a_new_one_is_verified(tmp_path, verify):
    (previous_release := OutputPaths(tmp_path).previous_release).mkdir()
    steps = (
        "load_scenario",
        "_check_pipeline",
        "run_scenario",
        "verify_output",
        "_print_software_notes",
        "_print_summary",
    )
    with mock.patch.multiple(run, **dict.fromkeys(steps, mock.DEFAULT)):
        run.run_scenario_file(tmp_path / "scenario.toml", tmp_path, verify)
    assert previous_release.exists() != verify


def test_bad_input_replaces_only_the_earlier_report(tmp_path, run_command):
    paths = OutputPaths(tmp_path)
    paths.lock.touch()
    paths.create_cluster_directory()
    Report(campaign="dr1", slot_count=1, published=True, release="digest").write_json(paths.report)
    assert run_command("run", tmp_path / "absent.toml", "--output", tmp_path).exit_code == 2
    report = json.loads(paths.report.read_text())
    assert not report["published"] and "absent.toml" in report["error"]
    assert paths.cluster.exists() and paths.lock.read_text().split() == ["digest"]


def test_bad_input_keeps_a_foreign_report(tmp_path, run_command):
    (path := tmp_path / "report.json").write_text("{}")
    assert "absent.toml" in run_command("run", tmp_path / "absent.toml", "--output", tmp_path).stderr
    assert path.read_text() == "{}"
