#!/usr/bin/env python
"""RL11: `release verify` reports a file that no store has as a problem, unlike one that is only unreachable.

Every copy of ownership.json is deleted. With --control every copy of a patch block's manifest is.
"""

import hashlib
import json

from support import Cluster, SetupError, run_check, summarize_output

PIPELINE = """
def measure_patch(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign("dr1")
    with cluster:
        cluster.require_release("dr1")
        cluster.require_command("release", "export", "--output", "dr1")
        path = "provenance/patches/block-0000000.parquet" if is_control else "ownership.json"
        digest = hashlib.sha256((directory / "dr1" / path).read_bytes()).hexdigest()
        with cluster.pause_processes(cluster.list_nodes(roles=["store"])):
            if not (copies := list(directory.glob(f"data/*/files/*{digest}*"))):
                raise SetupError(f"no store has {path}")
            for copy in copies:
                copy.unlink()
        result = cluster.run_command("release", "verify", "--json")
    problems = json.loads(result.stdout).get("problems")
    return result.returncode == 1 and bool(
        problems
    ), f"problems = {problems}, {summarize_output(result)[:160]}"


run_check("exit code 1 with the file in `problems`", evaluate_case)
