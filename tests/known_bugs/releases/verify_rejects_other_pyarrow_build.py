#!/usr/bin/env python
"""RL9, RL10: `verify DIR` accepts an intact export that another supported build of pyarrow wrote.

The catalog has a time-of-day column. OTHER_PYARROW_PATH must name a directory with pyarrow 21, as written by
`pip install --no-deps --target DIRECTORY pyarrow==21.0.0`. With --control the column is a timestamp.
"""

import os

from support import Cluster, SetupError, run_check, summarize_output

PIPELINE = """
def measure_patch(job):
    column_type = pa.timestamp("us") if job.parameters["is_control"] else pa.time64("us")
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "time": pa.array([1], column_type)})}
"""


def evaluate_case(directory, is_control):
    if not os.path.isdir(
        os.path.join(other_path := os.environ.get("OTHER_PYARROW_PATH", "/nonexistent"), "pyarrow")
    ):
        raise SetupError("OTHER_PYARROW_PATH does not name a directory with pyarrow")
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1",
        f'outputs = ["catalog"]\npublish = ["catalog"]\nparameters = {{ is_control = '
        f"{str(is_control).lower()} }}",
    )
    with cluster:
        cluster.require_release("dr1")
        cluster.require_command("release", "export", "--output", "dr1")
    cluster.require_command("verify", "dr1")
    cluster.environment["PYTHONPATH"] = os.path.abspath(other_path)
    result = cluster.run_command("verify", "dr1")
    return result.returncode == 0, summarize_output(result)


run_check("exit code 0 from verify with the other build", evaluate_case)
