#!/usr/bin/env python
"""RL21: every served file has an `ETag`, and supports `Range`, `If-Match` and `If-None-Match`.

It asks for release.json, exclusions.jsonl and a table's collection.properties. With --control it asks for
catalog/partition_info.csv.
"""

from support import Cluster, fetch_url, run_check

PIPELINE = """
import skyledger


def measure_patch(job):
    if job.patch % 4 == 0:
        raise skyledger.ExcludeJob("saturated")
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""
HEADERS = ({"Range": "bytes=1-2"}, {"If-Match": '"another-release"'}, {"If-None-Match": "*"})


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign("dr1")
    paths = ["release.json", "exclusions.jsonl", "collections/catalog/collection.properties"]
    results = {}
    with cluster:
        cluster.require_release("dr1")
        url = cluster.start_server("--processes", 1) + "dr1/"
        for path in ["catalog/partition_info.csv"] if is_control else paths:
            statuses = [fetch_url(url + path, headers)[0] for headers in HEADERS]
            results[path] = (*statuses, "ETag" in fetch_url(url + path)[1])
    return set(results.values()) == {(206, 412, 304, True)}, str(results)


run_check("the statuses 206, 412 and 304 and an ETag for each file", evaluate_case)
