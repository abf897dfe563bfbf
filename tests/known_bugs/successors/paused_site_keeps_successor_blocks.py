#!/usr/bin/env python
"""OP24, OP28: during a local pause, other sites take the paused site's untouched shards once they are idle.

Northmoor is paused locally, and then a successor is submitted whose only change is one exposure.
`--control` submits the same campaign without `reuse_from`.
"""

from support import IS_CONTROL, Cluster, format_exposure_table, log_message, run_check, wait_until

CALIBRATION_SOURCE = 'def calibrate_image(job):\n    return {"image": b"1.0"}\n'
TIMEOUT_S = 130


def check_completion():
    with Cluster() as cluster:
        cluster.write_file("calibration.py", CALIBRATION_SOURCE)
        cluster.write_file("visits.csv", format_exposure_table(60))
        cluster.start_cluster()
        cluster.submit_campaign("dr1", policy="fence_after_s = 10")
        cluster.export_release("dr1")
        cluster.require_command("pause", "--local", "--site", "northmoor", "--reason", "cooling repair")
        cluster.write_file("visits.csv", format_exposure_table(61))
        top_level = "" if IS_CONTROL else 'reuse_from = "dr1"'
        cluster.submit_campaign("dr2", top_level=top_level, policy="fence_after_s = 10")
        wait_until(lambda: (cluster.get_status() or {}).get("state") == "complete", TIMEOUT_S, 2.0)
        status = cluster.get_status()
        log_message("problems:", status["problems"])
        actual = (
            f"state {status['state']}, {status['accepted_job_count']} of {status['total_job_count']} jobs "
            f"accepted, "
            f"and {status['sites']['northmoor']['owned_job_count']} owned by the paused site"
        )
        return status["state"] == "complete", f"state complete within {TIMEOUT_S} s", actual


run_check(check_completion)
