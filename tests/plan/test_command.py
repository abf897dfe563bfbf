import json
import re
import subprocess
import sys

import pytest

from skyledger.cli.main import main
from tests.plan.plans import write_campaign
from tests.plan.stage_plans import SEVEN_STAGES, SMALL_SURVEY

VISITS = "expnum,ra,dec\n" + "".join(f"{index},{index * 3},-30\n" for index in range(20))


def run_plan_command(directory, visits, *options, keys=""):
    with pytest.raises(SystemExit) as exit_info:
        main(["plan", str(write_campaign(directory, visits, keys)), *options])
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


def test_text_omits_the_bytes_of_a_link_that_has_none(tmp_path, capsys):
    keys = """
    exposures.readable_at = ["lyra"]
    output_bytes.image = { image = 0, variance = 0, mask = 0, psf = 0, sources = 0 }
    """
    assert run_plan_command(tmp_path, VISITS, keys=keys) == 0
    assert re.search(r"lyra>westhaven: [0-9,]+ images *\n", capsys.readouterr().out)


def test_json_has_bytes_traffic_and_exclusive_work(tmp_path, capsys):
    keys = """
    exposures.readable_at = ["lyra"]
    output_bytes.image = { image = 20e6, variance = 5e6, mask = 0, psf = 0, sources = 0 }
    output_bytes.patch = { catalog = 1000 }
    """
    assert run_plan_command(tmp_path, VISITS + "0,0,-30\n", "--json", keys=keys) == 0
    summary = json.loads(capsys.readouterr().out)
    lyra, westhaven, northmoor = summary["sites"].values()
    assert (summary["table"]["row_count"], summary["table"]["duplicate_row_count"]) == (21, 1)
    assert (lyra["exclusive_image_job_count"], westhaven["exclusive_image_job_count"]) == (20 * 189, 0)
    assert lyra["dependent_patch_job_count"] == summary["patch_job_count"]
    assert lyra["output_bytes"] == 20 * 189 * 25e6 + lyra["patch_job_count"] * 1000
    assert westhaven["received_bytes"] == summary["links"]["lyra>westhaven"]["image_count"] * 20e6
    assert lyra["sent_bytes"] == westhaven["received_bytes"] + northmoor["received_bytes"]
    assert summary["unsized_outputs"] == ["patch.coadd"]


def test_bad_row_gives_exit_code_2(tmp_path, capsys):
    assert run_plan_command(tmp_path, VISITS + "99,10,-91\n") == 2
    assert "line 22: dec" in capsys.readouterr().err


def test_planning_and_expansion_import_no_table_library():
    script = "import sys, skyledger.plan.builder, skyledger.plan.expansion; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"astropy", "pyarrow"} & set(modules)


def test_slow_links_carry_less_frontier_and_need_more_storage(tmp_path, capsys):
    visits = "expnum,ra,dec\n" + "".join(f"{index},{index % 8 * 2},{index // 8 * 2}\n" for index in range(64))
    keys = "policy.keep_intermediates = false\noutput_bytes.image = { image = 20e6 }"

    def forecast_lyra(*options):
        assert run_plan_command(tmp_path, visits, "--json", *options, keys=keys) == 0
        summary = json.loads(capsys.readouterr().out)
        return summary["sites"]["lyra"], [
            summary["links"][f"lyra>{site}"] for site in ("westhaven", "northmoor")
        ]

    fast_site, fast_links = forecast_lyra()
    assert sum(link["frontier_bytes"] for link in fast_links) == pytest.approx(fast_site["border_bytes"])
    slow_site, slow_links = forecast_lyra("--link-mbit-s", "15", "--duration-hours", "1")
    assert all(link["total_bytes"] < 15e6 / 8 * 3600 < fast_links[0]["total_bytes"] for link in slow_links)
    assert fast_site["peak_storage_bytes"] < slow_site["peak_storage_bytes"]
    assert run_plan_command(tmp_path, visits, "--link-mbit-s", "15") == 2


def run_stage_plan_command(directory, stages, *options):
    path = directory / "campaign.toml"
    path.write_text(f'name = "test"\n{SMALL_SURVEY}\n{stages}')
    with pytest.raises(SystemExit) as exit_info:
        main(["plan", str(path), *options])
    return exit_info.value.code


def test_json_has_jobs_and_bytes_by_stage_and_phase(tmp_path, capsys):
    assert run_stage_plan_command(tmp_path, SEVEN_STAGES, "--json") == 0
    summary = json.loads(capsys.readouterr().out)
    assert list(summary["job_counts"].items())[:3] == [("calibrate", 24), ("summarize", 24), ("fit", 1)]
    for name, job_count in summary["job_counts"].items():
        assert sum(site["job_counts"][name] for site in summary["sites"].values()) == job_count
    calibrate = summary["stages"]["calibrate"]
    assert (calibrate["output_bytes"], calibrate["published_bytes"]) == (24 * 32, 24 * 16)
    assert [phase["replica_bytes"] for phase in summary["phases"][:3]] == [24 * 16, 24 * 32, 64]
    reprocessing_sites = [site for site in summary["sites"].values() if site["job_counts"]["reprocess"]]
    remote_count = sum(not site["job_counts"]["fit"] for site in reprocessing_sites)
    assert summary["phases"][3]["barrier_input_bytes"] == 64 * remote_count > 0
    assert summary["unsized_outputs"] == []


def test_text_draws_the_phases_with_retained_bytes(tmp_path, capsys):
    stages = SEVEN_STAGES.replace('["reprocess.image"]', '["pixels.stars", "fit.zero_points"]')
    stages = (
        stages.replace('"reprocess.image", ', "")
        + '[pipeline.synthetic.stages.pixels]\nrepeats = "calibrate"'
    )
    stages = re.sub(r"(?s)\[pipeline.synthetic.stages.reprocess\].*?\n\n", "", stages)
    assert run_stage_plan_command(tmp_path, stages) == 0
    text = " ".join(capsys.readouterr().out.split())
    assert re.search(
        r"Phase 2 .* fit <- summarize.visit 1 survey job, .* Phase 3 .* pixels <- raw images", text
    )
    assert "repeats calibrate, 768 bytes written, 384 bytes retained" in text
