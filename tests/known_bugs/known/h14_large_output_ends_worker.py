#!/usr/bin/env python
"""PI1, PI16 (known bug H14): one job's large output neither ends its worker nor exhausts other jobs.

Each worker may allocate 1.5 GB (RLIMIT_DATA), and one of 24 image commands leaves a sparse output of 2 GB.
Workers are restarted as under `cluster up`. The control's output has 2 MB.
"""

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check, wait_until

COMMAND = ["./calibrate.sh", "{exposure_id}"]


def check_output():
    with Cluster(allowed_pipelines=["stacking", COMMAND], slot_count=8) as cluster:
        cluster.write_file(
            "pipeline/calibrate.sh",
            f"""
            #!/bin/sh
            [ "$1" = 7 ] || sleep 4
            echo 1 > image
            if [ "$1" = 7 ]; then truncate -s {"2M" if IS_CONTROL else "2G"} mask; else echo 0 > mask; fi
        """,
            is_executable=True,
        )
        workers = cluster.list_nodes(roles=["worker"])
        cluster.node_prefixes = {key: ["prlimit", f"--data={1536 << 20}"] for key in workers}
        cluster.start_cluster()
        path = cluster.write_campaign("dr1", image=f"command = {COMMAND}")
        path.write_text(path.read_text().replace('outputs = ["image"]', 'outputs = ["image", "mask"]'))
        cluster.require_command("submit", path)
        exited_workers = []

        def restart_until_end():
            for name in workers:
                if cluster.processes[name].poll() is not None:
                    exited_workers.append(name)
                    log_message(name, cluster.read_log(name).splitlines()[-1])
                    cluster.start_nodes([name])
            status = cluster.get_status()
            return status and (is_complete(status) or status["state"] == "blocked")

        wait_until(restart_until_end, 140)
        status = cluster.get_status()
        failed_count = sum(site["failed_job_count"] for site in status["sites"].values())
        has_ended = is_complete(status) or status["state"] == "blocked"
        return (
            has_ended and not exited_workers and failed_count <= 1,
            "no worker's exit, and at most one exhausted job",
            (f"{len(exited_workers)} exits, {failed_count} exhausted jobs, and {format_status(status)}"),
        )


run_check(check_output)
