#!/usr/bin/env python3
"""Bug 3.4, 2857e99: no result counts after SIGTERM reached a function and its subprocess.

The module sets SIGTERM to `SIG_IGN`, which is not callable and so is not wrapped. Its subprocess has its own
handler, which stops after the first digit of "10" and exits with code 0. One SIGTERM reaches each job's
process group. `--control` installs a Python handler that does nothing, and sends the same signals.
"""

import contextlib
import os
import signal

from support import IS_CONTROL, Cluster, require_condition, run_check, wait_until

EXPOSURE_COUNT = 2
PIPELINE_SOURCE = """
import signal
import subprocess
import sys

signal.signal(signal.SIGTERM, {handler})
PROGRAM = '''
import os, signal, sys, time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
os.write(1, b"1")
with open(sys.argv[1], "w") as file:
    file.write(str(os.getpgrp()))
time.sleep(4)
os.write(1, b"0")
'''


def calibrate_image(job):
    marker = f"{marker_directory}/{{job.exposure_id}}"
    return {{"image": subprocess.check_output([sys.executable, "-c", PROGRAM, marker])}}
"""


def check_partial_output():
    with Cluster() as cluster:
        cluster.write_exposures(EXPOSURE_COUNT)
        handler = "lambda *_: None" if IS_CONTROL else "signal.SIG_IGN"
        source = PIPELINE_SOURCE.format(handler=handler, marker_directory=cluster.marker_directory)
        cluster.write_file("pipeline/calibration.py", source)
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        signalled_paths = set()

        def signal_new_jobs():
            for path in set(cluster.marker_directory.iterdir()) - signalled_paths:
                if text := path.read_text().strip():
                    with contextlib.suppress(ProcessLookupError):
                        os.killpg(int(text), signal.SIGTERM)
                        signalled_paths.add(path)
            return len(signalled_paths) == EXPOSURE_COUNT

        wait_until(signal_new_jobs, 60, 0.05)
        require_condition("a job is signalled", lambda: signalled_paths, 1)
        cluster.export_release("dr1")
        fluxes = cluster.list_fluxes("dr1")
        return fluxes == [10.0], "the fluxes [10.0] in the release", fluxes


run_check(check_partial_output)
