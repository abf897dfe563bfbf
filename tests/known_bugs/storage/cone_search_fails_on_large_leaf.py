#!/usr/bin/env python
"""RL19, RL20, RL22: a cone with one row returns it, also from a leaf with over 2 GiB of bytes.

One patch has 8,000 rows with two binary columns of 140 kB. With --control they have 1 kB. Needs about 8 GB of
memory.
"""

import urllib.error
import urllib.request

from support import IS_CONTROL, SITES, Cluster, export_campaign, run_scenario, start_server, write_campaign

SOURCE = f"""
import numpy as np
import pyarrow as pa

def calibrate_image(job):
    return {{"image": b"pixels"}}

def measure_patch(job):
    pixels = pa.array([bytes({1000 if IS_CONTROL else 140_000})] * 8000)
    return {{"catalog": pa.table({{
        "ra": 151 + np.arange(8000) / 10_000, "dec": np.zeros(8000), "cutout": pixels, "mask": pixels}})}}
"""
STAGES = """
[pipeline.image]
function = "storage_pipeline:calibrate_image"
outputs = ["image"]
[pipeline.patch]
function = "storage_pipeline:measure_patch"
inputs = ["image"]
outputs = ["catalog"]
publish = ["catalog"]
"""


def check_cone():
    cluster = Cluster(store_counts=dict.fromkeys(SITES, 2), slot_count=1)
    write_campaign(cluster, SOURCE, STAGES, sky="patch_order = 3")
    with cluster:
        url = start_server(cluster, str(export_campaign(cluster)), "--processes", "1")
        try:
            response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                url + "dr1/cone?RA=151&DEC=0&SR=0.00001", timeout=120
            )
        except urllib.error.HTTPError as error:
            response = error
        row_count = response.read().count(b"<TR>")
        print(cluster.read_log("server")[-900:])
    return (response.status, row_count) == (200, 1), (
        f"expected status 200 and 1 row; got status {response.status} and {row_count} rows"
    )


run_scenario(check_cone)
