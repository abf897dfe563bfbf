#!/usr/bin/env python3
"""docs/environments.md: a shell script that runs `skyledger node` adds nothing to the environment digest.

The image stage selects a script by data, so every shell script of the pipeline's directory is reachable.
One is a pilot, which no job runs: `cd WORK; srun -n 1 skyledger node worker`. Slurm writes another file to
WORK, and an unchanged successor then reruns its image jobs. With --control, the pilot has `-n1`, not `-n 1`.
"""

import json

from support import IS_CONTROL, Cluster, SetupError, format_status, is_complete, run_check

COMMAND = ["sh", "{pipeline}/stage.sh", "{output.image}"]


def run_campaign(cluster, name, top_level=""):
    cluster.submit_campaign(name, top_level=top_level, image=f"command = {json.dumps(COMMAND)}")
    if not is_complete(status := cluster.wait_for_end(60)):
        raise SetupError(format_status(status))
    cluster.require_command("release", "publish", "--wait", "--timeout", 60)
    return status


def check_reuse():
    with Cluster(allowed_pipelines=("stacking", COMMAND)) as cluster:
        work_directory = cluster.write_file("work/slurm-1.out", "started\n").parent
        step_path = cluster.write_file("pipeline/steps/flat.sh", 'printf 1 > "$1"\n')
        selection_path = cluster.write_file("selection.txt", f"{step_path}\n")
        cluster.write_file("pipeline/stage.sh", f'sh "$(cat {selection_path})" "$1"\n')
        option = "-n1" if IS_CONTROL else "-n 1"
        cluster.write_file(
            "pipeline/pilot.sh", f"cd {work_directory}\nsrun {option} skyledger node worker --site lyra\n"
        )
        cluster.start_cluster()
        run_campaign(cluster, "dr1")
        cluster.write_file("work/slurm-2.out", "started\n")
        status = run_campaign(cluster, "dr2", 'reuse_from = "dr1"')
        reused_count, job_count = status["reused_job_count"], status["total_job_count"]
        return reused_count == job_count, f"{job_count} reused jobs", str(reused_count)


run_check(check_reuse)
