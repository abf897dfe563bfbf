#!/usr/bin/env python
"""RL2: `release check` lists every reason for a refusal.

Two additional tables each have `int64` in some patches and `float64` in others. With --control only one does.
"""

import json

from support import Cluster, SetupError, run_check, summarize_output

PIPELINE = """
def measure_patch(job):
    outputs = {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
    for name in ("sources", "forced"):
        is_integer = job.patch % 2 and name in job.parameters["conflicts"]
        outputs[name] = pa.table({"catalog_row": [0], "flux": [1 if is_integer else 1.5]})
    return outputs
"""


def evaluate_case(directory, is_control):
    conflicts = ["sources"] if is_control else ["sources", "forced"]
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1",
        'outputs = ["catalog", "sources", "forced"]\npublish = ["catalog", "sources", "forced"]\n'
        f'tables = ["sources", "forced"]\nparameters = {{ conflicts = {json.dumps(conflicts)} }}',
    )
    with cluster:
        if (result := cluster.publish_campaign("dr1")).returncode != 3:
            raise SetupError(f"the release is not refused: {summarize_output(result)}")
        reasons = json.loads(cluster.run_command("release", "check", "--json").stdout)["reasons"]
    names = [name for name in conflicts if name in " ".join(reasons)]
    return names == conflicts, f"reasons for {names} of {conflicts}"


run_check("a reason for each table with a conflict", evaluate_case)
