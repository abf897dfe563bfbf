#!/usr/bin/env python3
"""Results "do not refuse the release if the contents stayed equal, as in a reinstallation".

`pip install --force-reinstall` reinstalls one wheel while each site runs a long image job. pip compiles the
modules for over 2 s before it writes the console script, so the worker measures an incomplete installation.
No job uses the package meanwhile. `--control` adds `--no-compile`.
"""

import base64
import hashlib
import os
import subprocess
import sys
import time
import zipfile

from support import IS_CONTROL, Cluster, log_message, require_condition, run_check

MODULE_COUNT = 200
FUNCTION_COUNT = 3000
CALIBRATION_SOURCE = """
import os, subprocess, time

def calibrate_image(job):
    gain = subprocess.check_output(["measure-gain"])
    open(os.path.join(os.environ["MARKER_OUTPUT"], f"{job.site}-started"), "a").close()
    while not os.path.exists(os.path.join(os.environ["MARKER_OUTPUT"], "finished")):
        time.sleep(0.1)
    return {"image": gain}
"""


def write_wheel(path):
    body = "".join(
        f"def scale_{index}(value):\n    return value * {index}\n" for index in range(FUNCTION_COUNT)
    )
    files = {f"photometry/module_{index}.py": body for index in range(MODULE_COUNT)} | {
        "photometry/__init__.py": "def print_gain():\n    print(1)\n",
        "photometry-1.dist-info/METADATA": "Metadata-Version: 2.1\nName: photometry\nVersion: 1\n",
        "photometry-1.dist-info/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        "photometry-1.dist-info/entry_points.txt": "[console_scripts]\nmeasure-gain=photometry:print_gain\n",
    }
    record = ""
    with zipfile.ZipFile(path, "w") as wheel:
        for name, text in files.items():
            wheel.writestr(name, text)
            digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=").decode()
            record += f"{name},sha256={digest},{len(text)}\n"
        wheel.writestr("photometry-1.dist-info/RECORD", record + "photometry-1.dist-info/RECORD,,\n")


def check_publication():
    with Cluster(slot_count=1) as cluster:
        write_wheel(wheel := cluster.directory / "photometry-1-py3-none-any.whl")
        subprocess.run([sys.executable, "-m", "venv", cluster.directory / "venv"], check=True)
        command = [cluster.directory / "venv/bin/pip", "install", "-q", "--no-index", "--force-reinstall"]
        command += [wheel, *(["--no-compile"] if IS_CONTROL else [])]
        subprocess.run(command, check=True)
        cluster.environment["PATH"] += f"{os.pathsep}{cluster.directory}/venv/bin"
        cluster.environment["MARKER_OUTPUT"] = str(cluster.marker_directory)
        cluster.write_file("pipeline/calibration.py", CALIBRATION_SOURCE)
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        require_condition("3 jobs run", lambda: len(list(cluster.marker_directory.iterdir())) == 3, 60)
        log_message("reinstalling")
        subprocess.run(command, check=True)
        log_message("reinstalled")
        time.sleep(8)  # Each worker loads the complete installation.
        (cluster.marker_directory / "finished").touch()
        exit_code, output = cluster.run_command("release", "publish", "--wait", "--timeout", 60)
        return exit_code == 0, "a release", f"exit code {exit_code}: {output.get('reasons', output)}"


run_check(check_publication)
