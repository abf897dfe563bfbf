#!/usr/bin/env python
"""PI1, PI16: a command's unusable output fails its attempt, and does not end the worker.

The patch command writes a FITS catalog with a structured column, which astropy writes and reads.
The control writes plain columns. It needs astropy.
"""

import json
import time

from support import IS_CONTROL, Cluster, is_complete, require_value, run_check, wait_until

SCRIPT = """
    import sys

    import numpy as np
    from astropy.table import Table

    table = Table({"ra": [float(sys.argv[1])], "dec": [float(sys.argv[2])]})
    if sys.argv[3] == "structured":
        table["moments"] = np.zeros(1, [("xx", "f4"), ("yy", "f4"), ("xy", "f4")])
    table.write("catalog", format="fits")
"""
MODULE = """
    def calibrate(job):
        return {"image": b"pixels"}
"""
COMMAND = ["{python}", "{pipeline}/measure.py", "{ra}", "{dec}", "plain" if IS_CONTROL else "structured"]
PIPELINE = f"""
    [pipeline.image]
    function = "survey:calibrate"
    outputs = ["image"]
    [pipeline.patch]
    command = {json.dumps(COMMAND)}
    inputs = ["image"]
    outputs = ["catalog"]
    publish = ["catalog"]
"""


def check_workers():
    with Cluster(["survey", COMMAND]) as cluster:

        def has_ended():
            status = cluster.get_status()
            return cluster.list_exited_workers() or (
                status and (is_complete(status) or status["state"] == "blocked")
            )

        cluster.write_exposures(8)
        cluster.write_file("survey.py", MODULE)
        cluster.write_file("measure.py", SCRIPT)
        cluster.start_workers()
        cluster.require_command("submit", cluster.write_campaign(PIPELINE, policy="max_attempts = 1"))
        require_value(wait_until(has_ended, 90), "the campaign did not end")
        time.sleep(5)
        names = cluster.list_exited_workers()
        last_lines = [cluster.read_log(name).strip().splitlines()[-1][-200:] for name in names[:1]]
        return not names, "3 running workers", f"{len(names)} exited workers {last_lines}"


run_check(check_workers)
