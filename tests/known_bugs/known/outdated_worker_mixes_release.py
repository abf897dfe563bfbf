#!/usr/bin/env python
"""Row 3.7: a successor that runs with a corrected library must not publish results of the outdated library
too.

Every site's worker is upgraded, except a second worker at Lyra. `--control` stops it before the successor's
submission. A refusal by `submit` or `release publish` counts as correct.
"""

from support import IS_CONTROL, Cluster, SetupError, format_status, is_complete, run_check

CALIBRATION_SOURCE = """
import time

import photometry

def calibrate_image(job):
    time.sleep(1)  # Lyra's jobs outlast the loading of the pipeline on both of its workers.
    return {"image": str(photometry.GAIN).encode()}
"""


def check_release():
    expected = "a refusal, or a release with only flux 2.0"
    with Cluster(slot_count=1) as cluster:
        for version in (1, 2):
            cluster.write_file(f"v{version}/site-packages/photometry/__init__.py", f"GAIN = {version}\n")
        cluster.write_file("pipeline/calibration.py", CALIBRATION_SOURCE)
        cluster.environment["PYTHONPATH"] = f"{cluster.directory}/v1/site-packages"
        cluster.start_cluster()
        cluster.start_nodes(["lyra-worker-1"])
        cluster.submit_campaign("dr1")
        cluster.export_release("dr1")
        if IS_CONTROL:
            cluster.processes["lyra-worker-1"].terminate()
            cluster.processes["lyra-worker-1"].wait(60)
        cluster.environment["PYTHONPATH"] = f"{cluster.directory}/v2/site-packages"
        cluster.restart_workers()
        campaign_path = cluster.write_campaign("dr2", top_level='reuse_from = "dr1"')
        exit_code, output = cluster.run_command("submit", campaign_path)
        if exit_code == 2:
            return True, expected, f"a refusal: {output}"
        status = cluster.wait_for_end(120)
        if not is_complete(status) and status["state"] != "blocked":
            raise SetupError(format_status(status))
        exit_code, output = cluster.run_command("release", "publish", "--wait", "--timeout", 60)
        if exit_code == 2:
            return True, expected, f"a refusal: {output}"
        reused_count = cluster.export_release("dr2")["reused_job_count"]
        fluxes = cluster.list_fluxes("dr2")
        actual = f"a verified release with fluxes {fluxes}, {reused_count} reused jobs, problems {status['problems']}"
        return fluxes == [2.0], expected, actual


run_check(check_release)
