#!/usr/bin/env python3
"""A release must be refused if one site's results of a stage come from different software (3.7).

A program on PATH is upgraded while each site runs an image job, which then calls it. The upgrade is reverted
before the workers' next check of their files, so they take it for a reinstallation.
`--control` keeps the upgrade.
"""

import os

from support import IS_CONTROL, Cluster, log_message, require_condition, run_check

CALIBRATION_SOURCE = """
import os, subprocess, time

def wait_for_marker(job, name):
    open(os.path.join(os.environ["MARKER_OUTPUT"], f"{job.site}-awaits-{name}"), "a").close()
    while not os.path.exists(os.path.join(os.environ["MARKER_OUTPUT"], name)):
        time.sleep(0.1)

def calibrate_image(job):
    wait_for_marker(job, "upgraded")
    gain = subprocess.check_output(["measure-gain"])
    wait_for_marker(job, "finished")
    time.sleep(1)
    return {"image": gain}
"""


def check_publication():
    def install_program(gain):
        return cluster.write_file("bin/measure-gain", f"#!/bin/sh\necho {gain}\n", is_executable=True)

    def wait_for_jobs(name):
        require_condition(name, lambda: len(list(cluster.marker_directory.glob(f"*-awaits-{name}"))) == 3, 60)

    with Cluster(slot_count=1) as cluster:
        cluster.write_file("pipeline/calibration.py", CALIBRATION_SOURCE)
        cluster.environment["PATH"] += f"{os.pathsep}{install_program(1).parent}"
        cluster.environment["MARKER_OUTPUT"] = str(cluster.marker_directory)
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        wait_for_jobs("upgraded")
        install_program(2)
        (cluster.marker_directory / "upgraded").touch()
        wait_for_jobs("finished")
        if not IS_CONTROL:
            install_program(1)
        (cluster.marker_directory / "finished").touch()
        exit_code, output = cluster.run_command("release", "publish", "--wait", "--timeout", 90)
        expected = "a refusal, or a release from one program"
        if exit_code == 3 and "different software" in output["error"]:
            return True, expected, f"a refusal: {output['reasons'][0]}"
        cluster.export_release("dr1")
        fluxes, problems = cluster.list_fluxes("dr1"), cluster.get_status()["problems"]
        log_message("problems", problems)
        return len(fluxes) == 1, expected, f"a verified release with fluxes {fluxes}"


run_check(check_publication)
