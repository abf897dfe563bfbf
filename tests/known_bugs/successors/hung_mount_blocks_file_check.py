#!/usr/bin/env python
"""RE10, OV14, OP7: one machine whose mount hangs must not stop a successor while its site has a healthy
machine.

Lyra gets a second worker, in whose mount namespace the directory of the external inputs is a FUSE mount that
never answers. This needs the right to mount. `--control` omits `reuse_from`, so the jobs run, despite the
same fault.
"""

import os
import subprocess
import sys

from support import IS_CONTROL, Cluster, SetupError, log_message, run_check, wait_until

CALIBRATION_SOURCE = """\
def calibrate_image(job):
    with open(job.external_inputs["raw"], "rb") as file:
        return {"image": file.read()}
"""
MOUNT_SOURCE = """\
import ctypes, os, sys
descriptor = os.open("/dev/fuse", os.O_RDWR)
os.set_inheritable(descriptor, True)
options = f"fd={descriptor},rootmode=40000,user_id={os.getuid()},group_id={os.getgid()}"
if ctypes.CDLL(None, use_errno=True).mount(b"hung", sys.argv[1].encode(), b"fuse", 0, options.encode()):
    sys.exit(f"mount: {os.strerror(ctypes.get_errno())}")
os.execvp(sys.argv[2], sys.argv[2:])
"""
TIMEOUT_S = float(os.environ.get("TIMEOUT_S", 130))


def start_hung_worker(cluster, directory):
    arguments = [
        "skyledger",
        "node",
        "worker",
        "--site",
        "lyra",
        "--name",
        "hung",
        "--machine",
        "hung",
        "--slots",
        "2",
    ]
    with open(cluster.directory / "logs" / "hung.log", "ab") as log_file:
        cluster.processes["hung"] = subprocess.Popen(
            ["unshare", "--mount", sys.executable, "-c", MOUNT_SOURCE, directory, *arguments],
            cwd=cluster.directory,
            env=cluster.environment,
            stdout=log_file,
            stderr=log_file,
        )
    if not wait_until(
        lambda: (cluster.get_status() or {"sites": {"lyra": {}}})["sites"]["lyra"].get("worker_count") == 2,
        60,
    ):
        raise SetupError(
            f"the second worker has not started: {(cluster.directory / 'logs' / 'hung.log').read_text()}"
        )


def check_completion():
    with Cluster() as cluster:
        (directory := cluster.directory / "raw").mkdir()
        for exposure_id in range(1, 25):
            (directory / f"{exposure_id}.dat").write_text("1.0")
        image = f'external_inputs.raw.path = "{directory}/{{exposure_id}}.dat"\ntimeout_s = 10'
        cluster.write_file("calibration.py", CALIBRATION_SOURCE)
        cluster.start_cluster()
        cluster.submit_campaign("dr1", image=image)
        cluster.export_release("dr1")
        start_hung_worker(cluster, directory)
        cluster.submit_campaign("dr2", top_level="" if IS_CONTROL else 'reuse_from = "dr1"', image=image)
        wait_until(lambda: (cluster.get_status() or {}).get("state") == "complete", TIMEOUT_S, 2.0)
        status = cluster.get_status()
        log_message("problems:", status["problems"])
        actual = f"state {status['state']}, with {status['accepted_job_count']} of {status['total_job_count']} jobs accepted"
        return status["state"] == "complete", f"state complete within {TIMEOUT_S:g} s", actual


run_check(check_completion)
