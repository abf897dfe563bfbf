#!/usr/bin/env python
"""PI6: a worker whose pipeline is not allowed "checks again every 2 s", and loads it without a restart.

The sites add the module to `allowed_pipelines` once `status` names the problem. The control restarts the
workers.
"""

from support import (
    IS_CONTROL,
    SITES,
    Cluster,
    format_status,
    is_complete,
    require_value,
    run_check,
    wait_until,
)

MODULE = """
    def calibrate(job):
        return {"image": b"pixels"}


    def stack(job):
        return {"count": str(len(job.inputs)).encode()}
"""
PIPELINE = """
    [pipeline.image]
    function = "survey:calibrate"
    outputs = ["image"]
    [pipeline.patch]
    function = "survey:stack"
    inputs = ["image"]
    outputs = ["count"]
    publish = ["count"]
"""


def check_permission():
    with Cluster(["earlier_survey"]) as cluster:
        cluster.write_exposures(12)
        cluster.write_file("survey.py", MODULE)
        cluster.start_workers()
        cluster.require_command("submit", cluster.write_campaign(PIPELINE))
        require_value(
            wait_until(lambda: "allowed_pipelines" in str(cluster.get_status()), 60), "no worker refused"
        )
        cluster_path = cluster.directory / "cluster.toml"
        cluster_path.write_text(
            cluster_path.read_text().replace('"earlier_survey"', '"earlier_survey", "survey"')
        )
        if IS_CONTROL:
            for site in SITES:
                cluster.processes[f"{site}-worker-0"].terminate()
                cluster.processes[f"{site}-worker-0"].wait()
            cluster.start_workers()
        status = cluster.wait_for_end(45)
        return (
            is_complete(status),
            "a complete campaign",
            f"{format_status(status)}, problems {status['problems'][:1]}",
        )


run_check(check_permission)
