#!/usr/bin/env python
"""PI9, PI11: a table whose `table_columns` are declared, and met by every job, does not refuse the release.

One patch returns its catalog's positions as integers. The catalog is converted, but the copy of the positions
in the dependent table is not. With --control they are floats.
"""

from support import Cluster, run_check, summarize_output

PIPELINE = """
import time


def measure_patch(job):
    ra, dec = job.ra, job.dec
    if abs(ra - 150) < 0.5 and not job.parameters["is_control"]:
        time.sleep(15)  # The other shard fixes the catalog's schema first.
        ra, dec = 150, 2
    return {"catalog": pa.table({"ra": [ra], "dec": [dec]}), "sources": pa.table({"catalog_row": [0], "flux": [1.0]})}
"""


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1",
        'outputs = ["catalog", "sources"]\npublish = ["catalog", "sources"]\ntables = ["sources"]\n'
        'table_columns.sources = ["catalog_row: int64", "flux: float64"]\n'
        f"parameters = {{ is_control = {str(is_control).lower()} }}",
        pointings=[(150.0, 2.0), (330.0, -60.0)],
        detector_size_deg=0.001,
    )
    with cluster:
        result = cluster.publish_campaign("dr1")
    return "no common schema" not in result.stderr, summarize_output(result)


run_check("a release, or a job that fails at once", evaluate_case)
