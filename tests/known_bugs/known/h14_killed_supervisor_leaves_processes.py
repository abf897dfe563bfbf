#!/usr/bin/env python
"""PI18 (known bug H14): all descendants of a job are killed when its worker is killed.

The image command is a shell script that waits for a program, which `timeout` puts in another process group.
Lyra's worker gets SIGKILL together with its own
Python processes, as when an operator kills everything of skyledger. The control kills only the worker's
process.
"""

import time

import psutil
from support import IS_CONTROL, Cluster, require_condition, run_check


def check_descendants():
    with Cluster(allowed_pipelines=["stacking", ["./calibrate.sh"]]) as cluster:
        cluster.write_file(
            "pipeline/calibrate.sh", "#!/bin/sh\ntimeout 200 sleep 100\necho 1 > image\n", is_executable=True
        )
        cluster.start_cluster()
        cluster.submit_campaign("dr1", image='command = ["./calibrate.sh"]')
        worker = psutil.Process(cluster.processes["lyra-worker-0"].pid)

        def list_programs():
            programs = [process for process in worker.children(recursive=True) if process.name() == "sleep"]
            return programs if len(programs) == cluster.slot_count else None

        programs = require_condition("both slots run the program", list_programs, 60)
        supervisors = [
            process for process in worker.children(recursive=True) if process.exe() == worker.exe()
        ]
        for process in [worker] if IS_CONTROL else [*reversed(supervisors), worker]:
            process.kill()
        time.sleep(10)
        survivors = [
            process
            for process in programs
            if process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        ]
        for process in survivors:
            process.kill()
        return (
            not survivors,
            "no program of a job 10 s after its worker was killed",
            f"{len(survivors)} of {len(programs)} running",
        )


run_check(check_descendants)
