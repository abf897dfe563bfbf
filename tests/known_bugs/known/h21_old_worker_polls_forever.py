#!/usr/bin/env python
"""5.19 (H21): a worker of 8131c54 neither exits nor appears in `status`, although no node accepts it.

It needs SKYLEDGER_8131C54. The control starts a worker of this build, which must appear.
"""

import os

from support import IS_CONTROL, Cluster, SetupError, run_check, wait_until

WORKER = "lyra-worker-5"


def check_worker():
    if not (old_program := os.environ.get("SKYLEDGER_8131C54")):
        raise SetupError("SKYLEDGER_8131C54 is not set")
    with Cluster() as cluster:
        cluster.start_cluster()
        worker_count = cluster.get_status()["sites"]["lyra"]["worker_count"]
        program = cluster.program if IS_CONTROL else old_program
        cluster.start_process(WORKER, [program, "node", "worker", "--name", WORKER, "--site", "lyra"])

        def is_noticed():
            status = cluster.get_status()
            has_joined = status["sites"]["lyra"]["worker_count"] > worker_count
            return has_joined or WORKER in str(status) or cluster.processes[WORKER].poll() is not None

        is_correct = bool(wait_until(is_noticed, 45))
        return is_correct, "that the worker exits or appears in status", "that" if is_correct else "neither"


run_check(check_worker)
