import json
import subprocess
import sys

import pytest

from skyledger.cli.main import main

CAMPAIGN = 'name = "test"\nexposures.path = "visits.csv"\n[pipeline.synthetic]\n'
VISITS = "expnum,ra,dec\n" + "".join(f"{index},{index * 3},-30\n" for index in range(20))


def run_plan_command(directory, visits, *options):
    (directory / "campaign.toml").write_text(CAMPAIGN)
    (directory / "visits.csv").write_text(visits)
    with pytest.raises(SystemExit) as exit_info:
        main(["plan", str(directory / "campaign.toml"), *options])
    return exit_info.value.code


def test_json_has_counts_split_by_share(tmp_path, capsys):
    assert run_plan_command(tmp_path, VISITS, "--json") == 0
    summary = json.loads(capsys.readouterr().out)
    assert (summary["exposure_count"], summary["image_job_count"]) == (20, 20 * 189)
    job_count = summary["image_job_count"] + summary["patch_job_count"]
    site_counts = [site["image_job_count"] + site["patch_job_count"] for site in summary["sites"].values()]
    assert sum(site_counts) == job_count
    assert [count / job_count for count in site_counts] == pytest.approx([0.4, 0.35, 0.25], abs=0.01)


def test_text_shows_the_chosen_columns(tmp_path, capsys):
    assert run_plan_command(tmp_path, VISITS) == 0
    assert "id=expnum, ra=ra, dec=dec" in capsys.readouterr().out


def test_bad_row_gives_exit_code_2(tmp_path, capsys):
    assert run_plan_command(tmp_path, VISITS + "99,10,-91\n") == 2
    assert "line 22: dec" in capsys.readouterr().err


def test_planning_and_expansion_import_no_table_library():
    script = "import sys, skyledger.plan.builder, skyledger.plan.expansion; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"astropy", "pyarrow"} & set(modules)
