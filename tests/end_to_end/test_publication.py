"""Publication on real processes, with stores that fail as it starts."""

import pytest

from tests.end_to_end.commands import read_report, run_command, runs_cluster, write_scenario

pytestmark = [runs_cluster, pytest.mark.slow]

MAX_PUBLICATION_S = 20


CAMPAIGN = """
name = "publication"
exposures.synthetic = { count = 40, ra = [20, 30], dec = [-4, 4] }
sky = { patch_order = 6, shard_jobs = 1000 }
pipeline.synthetic = { rows_per_patch = 10 }
testbed = { store_nodes = 3, round_trip_ms = 50, timeout_s = 70 }
"""


@pytest.mark.parametrize("action", ["kill", "pause", "hang_disk"])
def test_failed_store_at_two_sites_delays_no_publication(tmp_path, action):
    faults = "".join(
        f'[[faults]]\nat_event = "publish"\naction = "{action}"\nsite = "{site}"\nrole = "store"\n'
        "duration_s = 600\n"
        for site in ("lyra", "westhaven")
    )
    run_command("run", write_scenario(tmp_path, CAMPAIGN + faults), "--output", tmp_path)
    report = read_report(tmp_path)
    assert report["verified"]
    assert [len(fault["nodes"]) for fault in report["faults"]] == [1, 1]
    assert report["phases"]["publish_s"] < MAX_PUBLICATION_S
