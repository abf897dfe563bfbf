#!/usr/bin/env python
"""RL22, RL12: the server answers 404 for what a release or a candidate does not have, and never 500 or 503.

It is asked for the statistics of an empty table, and for an object outside a candidate's shards.
With --control the table has rows, and the object is in the candidate.
"""

import pyarrow.parquet as pq
from support import Cluster, fetch_url, run_check

PIPELINE = """
def measure_patch(job):
    sources = pa.table({"catalog_row": [0], "flux": [1.0]})
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]}), "sources": sources[: job.parameters["row_count"]]}
"""
CANDIDATE_OPTIONS = ("--candidate", "--cone", "150,2,0.5")


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1",
        'outputs = ["catalog", "sources"]\npublish = ["catalog", "sources"]\ntables = ["sources"]\n'
        f"parameters = {{ row_count = {int(is_control)} }}",
        pointings=[(150.0, 2.0), (330.0, -60.0)],
    )
    with cluster:
        cluster.require_release("dr1")
        cluster.require_command("release", "export", "--output", "dr1")
        cluster.require_command("release", "export", "--output", "candidate", *CANDIDATE_OPTIONS)
        paths = (directory / "dr1/catalog/dataset").rglob("*.parquet")
        rows = [row for path in paths for row in pq.ParquetFile(path).read().to_pylist()]
        position = (150, 2) if is_control else (330, -60)
        object_id = min(rows, key=lambda row: abs(row["ra"] - position[0]) + abs(row["dec"] - position[1]))[
            "object_id"
        ]
        release_url = cluster.start_server("--processes", 1, name="release") + "dr1"
        object_path = f"dr1~candidate/object?id={object_id}"
        urls = {
            "_metadata": f"{release_url}/tables/sources/dataset/_metadata",
            "statistics": f"{release_url}/tables/sources/per_partition_statistics.parquet",
            "object of a stored candidate": cluster.start_server(*CANDIDATE_OPTIONS, name="stored")
            + object_path,
            "object of an exported candidate": cluster.start_server(
                "candidate", "--processes", 1, name="exported"
            )
            + object_path,
        }
        statuses = {name: fetch_url(url)[0] for name, url in urls.items()}
    return set(statuses.values()) <= {200, 404}, str(statuses)


run_check("status 404 or 200 for each request", evaluate_case)
