#!/usr/bin/env python3
"""A release must be refused if one site's results of a stage come from different software (3.7).

The campaign is submitted before its program is on PATH, so jobs fail. The operator installs the program and
runs `jobs retry`. Workers watch only files that existed at the load, so they miss that installation and a
later upgrade. `--control` installs the program before the submission.
"""

import os

from support import IS_CONTROL, Cluster, log_message, require_condition, run_check

CALIBRATION_SOURCE = """
import subprocess, time

def calibrate_image(job):
    gain = subprocess.check_output(["measure-gain"])
    time.sleep(1)
    return {"image": gain}
"""


def check_publication():
    def install_program(gain):
        path = cluster.write_file("bin/new", f"#!/bin/sh\necho {gain}\n", is_executable=True)
        path.replace(path.with_name("measure-gain"))

    with Cluster(slot_count=1) as cluster:
        cluster.write_exposures(36)
        cluster.write_file("pipeline/calibration.py", CALIBRATION_SOURCE)
        (cluster.directory / "bin").mkdir()
        cluster.environment["PATH"] += f"{os.pathsep}{cluster.directory}/bin"
        if IS_CONTROL:
            install_program(1)
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        if not IS_CONTROL:
            require_condition(
                "jobs fail", lambda: "measure-gain" in str(cluster.get_status()["problems"]), 60
            )
            install_program(1)
            log_message(cluster.require_command("jobs", "retry", "--all-failed"))
        require_condition("9 jobs are done", lambda: cluster.get_status()["done_job_count"] >= 9, 60)
        install_program(2)
        exit_code, output = cluster.run_command("release", "publish", "--wait", "--timeout", 60)
        expected = "a refusal, or a release from one program"
        if exit_code == 3 and "different software" in output["error"]:
            return True, expected, f"a refusal: {output['reasons'][0]}"
        cluster.export_release("dr1")
        fluxes = cluster.list_fluxes("dr1")
        return len(fluxes) == 1, expected, f"a verified release with fluxes {fluxes}"


run_check(check_publication)
