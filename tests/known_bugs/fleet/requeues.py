"""The scenario that the scripts on requeued pilots share."""

import time

from support import IS_CONTROL, Cluster, Slurm, require_condition, wait_until

PIPELINE_SOURCE = """
import os
import time
from pathlib import Path


def calibrate_image(job):
    directory = Path(os.environ["MARKERS"])
    with open(directory / "starts", "a") as file:
        file.write(f"{time.time()}\\n")
    while not (directory / "finish").exists():
        time.sleep(0.2)
    time.sleep(2)
    return {"image": b"x"}
"""


def check_requeued_pilot(kill_wait_s, interval_s):
    """Preempt a draining pilot. It is COMPLETING for `kill_wait_s`, and the command polls every `interval_s`."""
    settings = f"PreemptMode=REQUEUE\nKillWait={kill_wait_s}"
    with Cluster(PIPELINE_SOURCE) as cluster, Slurm(cluster, settings) as slurm:
        cluster.submit_campaign("survey", 500)
        (job_id,) = cluster.require_command("pilots", "slurm", "--site=lyra", "--count=1", "--once")[
            "pending"
        ]
        require_condition("the pilot runs a job", cluster.read_starts, 90)
        slurm.start_pilots("--count=0", f"--interval={interval_s}")
        pilot_log = f"lyra-pilot-{job_id}"
        require_condition(
            "the pilot drains", lambda: "is draining" in str(cluster.read_log(pilot_log)), 60, 0.2
        )
        if not IS_CONTROL:
            slurm.run_command(
                "sbatch", "--partition=urgent", "--ntasks=16", "--output=/dev/null", "--wrap=sleep 1"
            )
            require_condition(
                "Slurm requeues or ends the pilot",
                lambda: slurm.list_pilots().get(job_id) in ("PENDING", None),
                90,
            )
            slurm.run_command(
                "scontrol", "update", f"JobId={job_id}", "StartTime=now"
            )  # Skips Slurm's 2 minutes.
        (cluster.directory / "markers/finish").touch()
        start_count = len(cluster.read_starts())
        has_exited = wait_until(lambda: cluster.processes["pilots"].poll() is not None, 3 * interval_s + 10)
        time.sleep(10)
        pilots, new_count = slurm.list_pilots(), len(cluster.read_starts()) - start_count
        last_line = (cluster.directory / "logs/pilots.log").read_text().splitlines()[-1]
        return (
            has_exited and not pilots,
            "no pilot and an exit of `--count 0` within three polls",
            f"pilots {pilots}, {new_count} new jobs, {'an' if has_exited else 'no'} exit, last line "
            f"{last_line!r}",
        )
