#!/usr/bin/env python
"""docs/runbook.md, Stalls: "Set a stage's `timeout_s` to end a hung job sooner"; PI16.

One image hangs in version 1. Once its speculative copies hang too, the operator updates to version 2, which
corrects the code and sets `timeout_s`. The control also restarts the workers.
"""

import os

from support import (
    IS_CONTROL,
    SITES,
    Cluster,
    format_status,
    is_complete,
    log_message,
    require_value,
    run_check,
    wait_until,
)

MODULE = """
    import os
    import tempfile
    import time


    def calibrate(job):
        if {is_hanging} and job.exposure_id == 5:
            tempfile.mkstemp(dir=os.environ["MARKERS"])
            time.sleep(1e6)
        return {{"image": b"pixels"}}


    def stack(job):
        return {{"count": str(len(job.inputs)).encode()}}
"""
PIPELINE = """
    [pipeline]
    version = "{version}"
    [pipeline.image]
    function = "survey:calibrate"
    outputs = ["image"]
    {timeout}
    [pipeline.patch]
    function = "survey:stack"
    inputs = ["image"]
    outputs = ["count"]
    publish = ["count"]
"""
HUNG_ATTEMPT_COUNT, FINISH_TIMEOUT_S = 4, 60


def check_update():
    with Cluster(["survey"]) as cluster:
        options = {"slot_count": 8, "environment": {"MARKERS": str(cluster.marker_directory)}}
        cluster.write_exposures(24)
        cluster.write_file("survey.py", MODULE.format(is_hanging=True))
        cluster.start_workers(**options)
        cluster.require_command(
            "submit", campaign := cluster.write_campaign(PIPELINE.format(version=1, timeout=""))
        )
        wait_until(lambda: len(os.listdir(cluster.marker_directory)) >= HUNG_ATTEMPT_COUNT, 90)
        log_message(
            require_value(len(os.listdir(cluster.marker_directory)), "no attempt started"), "attempts hang"
        )
        cluster.write_file("survey.py", MODULE.format(is_hanging=False))
        cluster.write_campaign(PIPELINE.format(version=2, timeout="timeout_s = 5"))
        cluster.require_command("pipeline", "update", campaign)
        if IS_CONTROL:
            for site in SITES:
                cluster.processes[f"{site}-worker-0"].kill()
                cluster.processes[f"{site}-worker-0"].wait()
            cluster.start_workers(**options)
        status = cluster.wait_for_end(FINISH_TIMEOUT_S)
        detail = cluster.require_command("jobs", "why", "--exposure", 5)["jobs"][0]["detail"]
        return (
            is_complete(status),
            f"a complete campaign within {FINISH_TIMEOUT_S} s of the update",
            f"{format_status(status)}, {len(status['problems'])} problems; exposure 5: {detail}",
        )


run_check(check_update)
