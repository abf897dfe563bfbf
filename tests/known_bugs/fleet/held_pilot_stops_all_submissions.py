#!/usr/bin/env python
"""UP14, UP15: after a pilot has failed, pilots are resubmitted one at a time, until the pool has `--count`
again.

One pilot of four is held, as Slurm does after a failed launch or prolog. Another fails within its first
minute. The backoff then submits nothing while any pilot is pending, and ends only when a new pilot has run
for a minute, so the pool is never refilled and falls to no running pilot. The control has no held pilot. It
needs root, slurm-wlm and munge.
"""

import signal

from support import (
    IS_CONTROL,
    Cluster,
    Slurm,
    enter_network_namespace,
    require_condition,
    run_check,
    wait_until,
)

PILOT_COUNT = 4


def check_held_pilot():
    with Cluster(has_nodes=False) as cluster, Slurm(cluster) as slurm:
        held_ids = []
        if not IS_CONTROL:
            slurm.start_pilots("--count=1", "--once", "--", "--hold")
            cluster.processes["pilots"].wait(60)
            held_ids = list(require_condition("a pilot is held", slurm.list_pilots, 30))

        def list_running():
            return [job_id for job_id, state in slurm.list_pilots().items() if state == "RUNNING"]

        slurm.start_pilots(f"--count={PILOT_COUNT}", "--interval=1")
        log_path = cluster.directory / "logs/pilots.log"
        running_count = PILOT_COUNT - len(held_ids)
        require_condition(
            "the pilots run", lambda: sum(map(slurm.has_started, list_running())) == running_count, 50
        )
        slurm.run_command("scancel", "--batch", f"--signal={signal.SIGSEGV.value}", list_running()[0])
        require_condition(
            "the command sees the failure", lambda: "failed at the start" in log_path.read_text(), 30
        )
        other_ids = [job_id for job_id in slurm.list_pilots() if job_id not in held_ids]
        require_condition("the other pilots run", lambda: all(map(slurm.has_started, other_ids)), 30)
        slurm.run_command("scancel", "--batch", "--signal=TERM", *other_ids)  # As before their time limit.
        require_condition("the other pilots end", lambda: not set(other_ids) & set(slurm.list_pilots()), 30)
        is_refilled = wait_until(lambda: len(list_running()) >= PILOT_COUNT - 1, 130)
        return (
            is_refilled,
            f"at least {PILOT_COUNT - 1} running pilots 130 s after one failure",
            f"pilots {slurm.list_pilots()}, last line {log_path.read_text().splitlines()[-1]!r}",
        )


enter_network_namespace()
run_check(check_held_pilot)
