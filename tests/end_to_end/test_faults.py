"""Fault actions on real processes."""

import pytest

from tests.end_to_end.commands import read_report, run_command, runs_cluster, write_scenario

pytestmark = runs_cluster

CAMPAIGN = """
name = "faults"
exposures.synthetic = { count = 40, ra = [20, 30], dec = [-4, 4] }
sky = { patch_order = 6, shard_jobs = 1000 }
policy = { fence_after_s = 4, reassign = "all" }
pipeline.synthetic = { image_seconds = 0.2, rows_per_patch = 10 }
testbed.slots_per_worker = 40
testbed.round_trip_ms = 50
testbed.timeout_s = 240
"""

TRANSIENT_FAULTS = (
    'at_s = 0; action = "reset_link"; site = "lyra"; peer = "westhaven"; every_s = 0.4',
    'at_s = 0; action = "limit_link"; site = "lyra"; peer = "northmoor"; mbit_s = 1',
    'at_progress = 0.1; action = "kill"; site = "lyra"; role = "registry_leader"; reboot = true',
    'at_progress = 0.1; action = "wipe_disk"; site = "westhaven"; role = "registry_follower"',
    'at_progress = 0.2; action = "rollback_disk"; site = "northmoor"; role = "registry_leader"',
    'at_progress = 0.2; action = "fill_disk"; site = "lyra"; role = "store"; count = 2',
    'at_progress = 0.3; action = "corrupt_disk"; site = "westhaven"; role = "store"',
    'at_progress = 0.3; action = "cut_link"; site = "lyra"; peer = "northmoor"; one_way = true',
    'at_progress = 0.4; action = "pause"; site = "northmoor"; role = "worker"',
    'at_progress = 0.5; action = "isolate_node"; site = "westhaven"; role = "registry_leader"',
    'at_progress = 0.7; action = "kill_site"; site = "northmoor"',
)

SITE_FAULTS = (
    'at_progress = 0.1; action = "isolate_site"; site = "northmoor"; until_done_jobs = 100',
    'at_event = "publish"; action = "destroy_site"; site = "lyra"',
    'at_event = "publish"; action = "kill"; site = "westhaven"; role = "registry_leader"',
    'at_event = "publish"; action = "kill"; site = "westhaven"; role = "registry_follower"',
)


def format_fault(keys: str) -> str:
    return f"[[faults]]; {keys}; ".replace("; ", "\n")


@pytest.mark.slow
def test_campaign_is_published_through_transient_faults(tmp_path):
    scenario = CAMPAIGN + "".join(format_fault(f"{keys}; duration_s = 1.5") for keys in TRANSIENT_FAULTS)
    run_command("run", write_scenario(tmp_path, scenario), "--output", tmp_path)
    report = read_report(tmp_path)
    assert report["verified"]
    assert all(fault["ended_at"] - fault["started_at"] > 1.4 for fault in report["faults"])
    assert [len(fault["nodes"]) for fault in report["faults"]] == [0, 0, 1, 1, 1, 2, 1, 0, 1, 1, 7]


@pytest.mark.slow
def test_two_sites_publish_with_a_minority_of_five_registry_nodes_down(tmp_path):
    scenario = CAMPAIGN + "testbed.registry_nodes = 5\n" + "".join(map(format_fault, SITE_FAULTS))
    run_command("run", write_scenario(tmp_path, scenario), "--output", tmp_path, "--keep-data")
    report = read_report(tmp_path)
    assert report["verified"] and report["refused_job_count"] >= 100
    isolation, destruction, leader_kill, follower_kill = report["faults"]
    assert isolation["ended_at"] < destruction["started_at"] < report["submitted_at"] + report["makespan_s"]
    assert leader_kill["nodes"] != follower_kill["nodes"]
    assert {path.name.partition("-")[0] for path in (tmp_path / "cluster/data").iterdir()} == {
        "westhaven",
        "northmoor",
    }
