#!/usr/bin/env python
"""PI24 (docs/pipelines.md, Batch functions): `batch.select_jobs(indexes)` gives a smaller batch.

`indexes` is a list of integers, which a `PatchBatch` accepts. With --control it is a numpy array.
"""

import shutil

from support import IS_CONTROL, Cluster, run_scenario, write_campaign

SOURCE = f"""
import numpy as np

def calibrate_images(batch):
    return {{"image": [b"%d" % job.exposure_id for job in batch.select_jobs({"np.array([0])" if IS_CONTROL else "[0]"})]}}

def stack_images(job):
    return {{"coadd": b""}}
"""
STAGES = """
[pipeline.image]
batch_function = "storage_pipeline:calibrate_images"
outputs = ["image"]
[pipeline.patch]
function = "storage_pipeline:stack_images"
inputs = ["image"]
outputs = ["coadd"]
"""


def check_selection():
    cluster = Cluster()  # `jobs run` needs none of its nodes.
    write_campaign(cluster, SOURCE, STAGES)
    exit_code, output = cluster.run_command("jobs", "run", "dr1.toml", "--exposure", "0", "--detector", "0")
    shutil.rmtree(cluster.directory)
    return exit_code == 0, f"expected exit code 0; got {exit_code}: {output}"


run_scenario(check_selection)
