"""R25 on real processes: sites are added, retired and rebuilt during one campaign."""

import json

import pytest

from tests.end_to_end.commands import read_report, run_command, runs_cluster, write_scenario
from tests.end_to_end.test_faults import format_fault

pytestmark = runs_cluster

CAMPAIGN = """
name = "changes"
exposures.synthetic = { count = 24, ra = [20, 30], dec = [-4, 4] }
sky = { patch_order = 6, shard_jobs = 300 }
shares = { lyra = 1, eastfield = 1, westhaven = 1, northmoor = 1, southgate = 1 }
policy = { fence_after_s = 4, reassign = "all" }
pipeline.synthetic = { image_seconds = 0.8, rows_per_patch = 10 }
testbed = { slots_per_worker = 40, store_nodes = 2, round_trip_ms = 20, timeout_s = 300 }
"""
FAULTS = (
    'at_s = 0; action = "add_site"; site = "southgate"',
    'at_event = "publish"; action = "retire_site"; site = "eastfield"',
    'at_stage = "image"; delay_s = 3; action = "destroy_site"; site = "northmoor"; duration_s = 1',
)


@pytest.mark.slow
def test_campaign_is_published_while_sites_come_and_go(tmp_path):
    scenario = write_scenario(tmp_path, CAMPAIGN + "".join(map(format_fault, FAULTS)))
    run_command("run", scenario, "--output", tmp_path)
    report = read_report(tmp_path)
    assert report["verified"] and all(fault["fired"] for fault in report["faults"])
    assert 0 < report["lower_bound_s"] < report["makespan_s"]
    assert 0 < report["file_count"] <= report["peak_file_count"]
    assert sum(report["job_counts"].values()) == report["accepted_job_count"]
    log = json.loads((tmp_path / "release/operations.json").read_bytes())["audit_log"]
    actions = {(entry["action"], entry.get("target_site")) for entry in log}
    assert actions >= {("add_site", "southgate"), ("rebuild_site", "northmoor"), ("retire_site", "eastfield")}
