#!/usr/bin/env python
"""RL5, BR5: operations.json has each pipeline version's configuration, and so tells different parameters
apart.

The parameters are `inf` and `-inf`, which jobs receive unchanged. With --control they are finite.
"""

import json

from support import Cluster, run_check, summarize_output

PIPELINE = """
def measure_patch(job):
    limits = {name: [job.parameters[name]] for name in ("min_flux", "max_flux")}
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], **limits})}
"""


def evaluate_case(directory, is_control):
    limit = "1e30" if is_control else "inf"
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1",
        f'outputs = ["catalog"]\npublish = ["catalog"]\nparameters = {{ min_flux = -{limit}, max_flux = '
        f"{limit} }}",
    )
    with cluster:
        if (result := cluster.run_command("submit", "dr1.toml")).returncode == 2 and not is_control:
            return True, f"a refusal, {summarize_output(result)}"
        cluster.require_release("dr1")
        cluster.require_command("release", "export", "--output", "dr1")
    parameters = json.loads((directory / "dr1/operations.json").read_text())["pipelines"][0]["patch"][
        "parameters"
    ]
    return parameters["min_flux"] != parameters["max_flux"], json.dumps(parameters)


run_check("different values for min_flux and max_flux, or a refusal", evaluate_case)
