#!/usr/bin/env python
"""`jobs exclude` "works for a job that hangs" (docs/runbook.md, Retry or exclude), so the campaign then
finishes.

One image hangs in a batch function. The operator excludes it once its speculative copies have started. The
other jobs of the same calls must then finish. The control makes that image raise instead.
"""

import time

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check, wait_until

HUNG_EXPOSURE, COPY_WAIT_S, FINISH_TIMEOUT_S = 7000, 45, 60
MODULE = f"""
    import time


    def calibrate(job):
        if job.exposure_id == {HUNG_EXPOSURE}:
            if {IS_CONTROL}:
                raise ValueError("the fit does not converge")
            time.sleep(1e6)
        return {{"image": b"pixels"}}


    def calibrate_batch(batch):
        return {{"image": [calibrate(job)["image"] for job in batch]}}


    def stack(job):
        return {{"count": str(len(job.inputs)).encode()}}
"""
PIPELINE = """
    [pipeline.image]
    batch_function = "survey:calibrate_batch"
    outputs = ["image"]
    [pipeline.patch]
    function = "survey:stack"
    inputs = ["image"]
    outputs = ["count"]
    publish = ["count"]
"""


def check_exclusion():
    with Cluster(["survey"]) as cluster:
        cluster.write_exposures(12_000, columns=120)
        cluster.write_file("survey.py", MODULE)
        for index in range(3):
            cluster.start_workers(index=index, slot_count=2)
        cluster.require_command(
            "submit", cluster.write_campaign(PIPELINE, sky="patch_order = 4\nshard_jobs = 4000")
        )
        time.sleep(COPY_WAIT_S)
        log_message("before the exclusion:", format_status(cluster.get_status()))
        log_message(
            cluster.require_command("jobs", "exclude", "--exposure", HUNG_EXPOSURE, "--reason", "it hangs")
        )
        wait_until(lambda: is_complete(cluster.get_status()), FINISH_TIMEOUT_S, 2)
        status = cluster.get_status()
        return (
            is_complete(status),
            f"a complete campaign within {FINISH_TIMEOUT_S} s of the exclusion",
            f"{format_status(status)}, {status['excluded_job_count']} excluded, problems "
            f"{status['problems']}",
        )


run_check(check_exclusion)
