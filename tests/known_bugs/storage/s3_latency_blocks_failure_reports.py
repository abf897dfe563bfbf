#!/usr/bin/env python
"""OV1, PI2, OP15: on S3 storage with a latency of 200 ms, failed attempts are still reported.

Every image job prints a line and fails. With --control the latency is 100 ms. Needs SeaweedFS's `weed` on
PATH.
"""

import time

from support import (
    IS_CONTROL,
    SITES,
    Cluster,
    format_status,
    log_message,
    run_scenario,
    wait_until,
    write_campaign,
)

JOB_COUNT = 160
LATENCY_S = 0.1 if IS_CONTROL else 0.2
TIMEOUT_S = 150
SOURCE = """
import time
import pyarrow as pa

def calibrate_image(job):
    print("calibrating exposure", job.exposure_id)
    time.sleep(10 - time.time() % 10)  # Concurrent jobs fail together.
    raise ValueError("the calibration database is down")

def stack_images(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""
STAGES = """
[pipeline.image]
function = "storage_pipeline:calibrate_image"
outputs = ["image"]
[pipeline.patch]
function = "storage_pipeline:stack_images"
inputs = ["image"]
outputs = ["catalog"]
[policy]
max_attempts = 1
"""


def check_failure_reports():
    def count_exhausted_jobs():
        return cluster.require_command("jobs", "failed")["exhausted_job_count"]

    cluster = Cluster({"lyra": "s3"}, store_counts=dict.fromkeys(SITES, 2), slot_count=96)
    proxy = cluster.add_s3_proxy()
    write_campaign(
        cluster,
        SOURCE,
        STAGES,
        pointings=[(150.0, 2.0)] * JOB_COUNT,
        sky="patch_order = 3",
        header="[shares]\nlyra = 98\nwesthaven = 1\nnorthmoor = 1",
    )
    with cluster:
        cluster.kill_nodes(cluster.list_nodes(["westhaven", "northmoor"], ["worker"]))
        proxy.choose_fault = lambda method, path: time.sleep(LATENCY_S)
        cluster.require_command("submit", "dr1.toml")
        wait_until(lambda: log_message(count := count_exhausted_jobs()) or count == JOB_COUNT, TIMEOUT_S, 5)
        log_message(format_status(cluster.get_status()))
        count = count_exhausted_jobs()
    return count == JOB_COUNT, f"expected {JOB_COUNT} failed jobs within {TIMEOUT_S} s; got {count}"


run_scenario(check_failure_reports)
