#!/usr/bin/env python
"""PI20: a job that is given back five times blocks the campaign, and `jobs failed` lists it.

One image's command needs more space than any worker's TMPDIR has. In the control only Lyra can read the raw
images, so that the job's block cannot move. It needs permission to mount a tmpfs in a mount namespace.
"""

import json

from support import IS_CONTROL, SITES, Cluster, enter_mount_namespace, format_status, require_value, run_check

SCRIPT = """
    #!/bin/sh
    set -e
    if [ "$1" = 5 ]; then head -c 20000000 /dev/zero > work.dat; fi
    echo pixels > image
"""
MODULE = """
    def stack(job):
        return {"count": str(len(job.inputs)).encode()}
"""
COMMAND = ["./calibrate.sh", "{exposure_id}"]
PIPELINE = f"""
    [pipeline.image]
    command = {json.dumps(COMMAND)}
    outputs = ["image"]
    [pipeline.patch]
    function = "survey:stack"
    inputs = ["image"]
    outputs = ["count"]
    publish = ["count"]
"""
WORKER_COUNT, TIMEOUT_S = 2, 130


def check_state():
    with Cluster(["survey", COMMAND]) as cluster:
        cluster.write_exposures(24)
        cluster.write_file("survey.py", MODULE)
        cluster.write_file("calibrate.sh", SCRIPT, is_executable=True)
        campaign = cluster.write_campaign(PIPELINE)
        if IS_CONTROL:
            campaign.write_text(campaign.read_text().replace("[camera]", 'readable_at = ["lyra"]\n[camera]'))
        for site in SITES:
            for index in range(WORKER_COUNT):
                environment = {"TMPDIR": str(cluster.mount_tmpfs(f"{site}-{index}", 8))}
                cluster.start_worker(site, index, environment=environment)
        cluster.require_command("submit", campaign)
        status = cluster.wait_for_end(TIMEOUT_S)
        require_value(status["done_job_count"], "no job is done")
        listed_count = cluster.require_command("jobs", "failed")["exhausted_job_count"]
        epoch = cluster.require_command("jobs", "why", "--exposure", 5)["jobs"][0]["epoch"]
        return (
            status["state"] == "blocked" and listed_count > 0,
            f"a blocked campaign within {TIMEOUT_S} s, and the job in `jobs failed`",
            f"{format_status(status)}, {listed_count} listed jobs, and ownership epoch {epoch} for the "
            f"job's block",
        )


enter_mount_namespace()
run_check(check_state)
