#!/usr/bin/env python
"""PI27: a worker's temporary space is bounded by its running patch jobs.

The patch function calls `get_path` in the processes of a `multiprocessing.Pool`, and publishes the number of
input copies that earlier jobs have left under the worker's TMPDIR. The control calls `get_path` in the job's
own process.
"""

from support import IS_CONTROL, SITES, Cluster, is_complete, read_catalog_rows, require_value, run_check

MODULE = f"""
    import multiprocessing
    import os
    from pathlib import Path

    import pyarrow as pa


    def calibrate(job):
        return {{"image": os.urandom(100_000)}}


    def measure_image(image):
        return image.get_path("image").stat().st_size


    def stack(job):
        copy_count = len(list(Path(os.environ["WORKER_TMPDIR"]).rglob("input-*")))
        if {IS_CONTROL}:
            list(map(measure_image, job.inputs))
        else:
            with multiprocessing.get_context("fork").Pool(2) as pool:
                pool.map(measure_image, list(job.inputs))
        return {{"catalog": pa.table({{"ra": [job.ra], "dec": [job.dec], "copy_count": [copy_count]}})}}
"""
PIPELINE = """
    [pipeline.image]
    function = "survey:calibrate"
    outputs = ["image"]
    [pipeline.patch]
    function = "survey:stack"
    inputs = ["image"]
    outputs = ["catalog"]
    publish = ["catalog"]
"""
MAX_COPY_COUNT = 4  # A job has one or two inputs, and a worker has one slot.


def check_copies():
    with Cluster(["survey"]) as cluster:
        cluster.write_exposures(96)
        cluster.write_file("survey.py", MODULE)
        for site in SITES:
            (path := cluster.directory / site).mkdir()
            cluster.start_worker(
                site, slot_count=1, environment={"TMPDIR": str(path), "WORKER_TMPDIR": str(path)}
            )
        cluster.require_command("submit", cluster.write_campaign(PIPELINE))
        require_value(is_complete(cluster.wait_for_end(120)), "the campaign did not finish")
        copy_count = max(row["copy_count"] for row in read_catalog_rows(cluster.export_release()))
        return (
            copy_count <= MAX_COPY_COUNT,
            f"at most {MAX_COPY_COUNT} copies of finished jobs' inputs",
            f"{copy_count}",
        )


run_check(check_copies)
