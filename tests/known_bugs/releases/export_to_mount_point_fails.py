#!/usr/bin/env python
"""RL5, RL7: an export into an empty directory succeeds, or is refused with exit code 2 before it copies
anything.

The directory is the mount point of an empty file system, such as a volume for the release. The script needs
`unshare --mount`. With --control the output directory is below the mount point.
"""

import subprocess

from support import Cluster, SetupError, run_check, summarize_output

PIPELINE = """
def measure_patch(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""
MOUNT_FAILURE_EXIT_CODE = 99


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign("dr1")
    (directory / "volume").mkdir()
    output_directory = "volume/dr1" if is_control else "volume"
    script = (
        f"mount -t tmpfs -o size=64m tmpfs volume || exit {MOUNT_FAILURE_EXIT_CODE}\n"
        f"skyledger release export --output {output_directory} && skyledger verify {output_directory} > "
        f"/dev/null"
    )
    with cluster:
        cluster.require_release("dr1")
        result = subprocess.run(
            ["unshare", "--mount", "sh", "-c", script],
            cwd=directory,
            env=cluster.environment,
            capture_output=True,
            text=True,
            timeout=120,
        )
    if result.returncode == MOUNT_FAILURE_EXIT_CODE or result.stderr.startswith("unshare:"):
        raise SetupError(f"cannot mount a tmpfs: {summarize_output(result)}")
    return result.returncode in (0, 2), summarize_output(result).replace(f"{directory}/", "")


run_check("an export that verifies, or exit code 2", evaluate_case)
