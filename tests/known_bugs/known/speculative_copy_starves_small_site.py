#!/usr/bin/env python3
"""OV14: a speculative copy takes one of a site's two slots while other jobs wait, which exceeds 5%.

The site has one worker. One of 60 image jobs runs for 300 s and the others for 1 s, so the long job and its
copy occupy both slots, and no other job runs. With `--control` that job also takes 1 s.
"""

from support import IS_CONTROL, SITES, Cluster, require_condition, run_check, wait_until

CALIBRATION_SOURCE = """
import time

def calibrate_image(job):
    path = f"{job.parameters['directory']}/{job.exposure_id}"
    open(f"{path}-{job.attempt}.start", "w").close()
    time.sleep(job.parameters["long_s"] if job.exposure_id == 1 else 1)
    open(f"{path}.end", "w").close()
    return {"image": b"1"}
"""


def check_speculation():
    with Cluster() as cluster:
        directory = cluster.marker_directory

        def count_markers(pattern):
            return len(list(directory.glob(pattern)))

        cluster.write_file("pipeline/calibration.py", CALIBRATION_SOURCE)
        cluster.write_exposures(60, step_deg=0.002)
        cluster.start_cluster()
        cluster.kill_nodes(cluster.list_nodes(SITES[1:], ["worker"]))
        cluster.submit_campaign(
            "first",
            top_level="shares = { lyra = 1 }",
            pipeline=f'parameters = {{ directory = "{directory}", long_s = {1 if IS_CONTROL else 300} }}',
            image=f'unchecked_inputs = ["{directory}"]',
            patch=f'unchecked_inputs = ["{directory}"]',
        )
        require_condition("exposure 1 has started", lambda: count_markers("1-*.start"), 120)
        wait_until(lambda: count_markers("*.end") >= 59, 90)
        ended_count, start_count = count_markers("*.end"), count_markers("1-*.start")
        actual = f"{ended_count}, with {start_count} attempts of exposure 1"
        return ended_count >= 59, "59 ended jobs within 90 s", actual


run_check(check_speculation)
