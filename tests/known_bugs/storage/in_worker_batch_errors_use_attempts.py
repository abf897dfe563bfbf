#!/usr/bin/env python
"""PI22: an `in_worker` job that tries to write a file runs again in a child without using an attempt.

A batch function writes a Parquet file in its working directory, and returns exceptions in `errors`, as the
manual advises. With --control the stage has `in_worker = false`.
"""

from support import IS_CONTROL, SITES, Cluster, require_condition, run_scenario, write_campaign

SOURCE = """
from pathlib import Path
import pyarrow as pa
import pyarrow.parquet as pq
import skyledger

async def calibrate_images(batch):
    images, errors = [b""] * len(batch), [None] * len(batch)
    for index, job in enumerate(batch):
        try:
            pq.write_table(pa.table({"id": [job.exposure_id]}), "sources.parquet")
            images[index] = Path("sources.parquet").read_bytes()
        except Exception as error:
            errors[index] = error
    return skyledger.BatchResult({"image": images}, errors)

def stack_images(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""
STAGES = f"""
[pipeline.image]
batch_function = "storage_pipeline:calibrate_images"
in_worker = {str(not IS_CONTROL).lower()}
outputs = ["image"]
[pipeline.patch]
function = "storage_pipeline:stack_images"
inputs = ["image"]
outputs = ["catalog"]
publish = ["catalog"]
[policy]
max_attempts = 1
"""


def check_attempts():
    def get_final_status():
        status = cluster.get_status()
        return status if status and status["state"] in ("complete", "blocked") else None

    cluster = Cluster(store_counts=dict.fromkeys(SITES, 2), slot_count=2)
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):  # A worker with these ignores `in_worker`.
        del cluster.environment[name]
    write_campaign(cluster, SOURCE, STAGES, pointings=[(150.0, 2.0)] * 4, sky="patch_order = 3")
    with cluster:
        cluster.require_command("submit", "dr1.toml")
        status = require_condition("the campaign is complete or blocked", get_final_status, 120)
        print(cluster.require_command("jobs", "failed"))
    return status["state"] == "complete", f"expected the state complete; got {status['state']}"


run_scenario(check_attempts)
