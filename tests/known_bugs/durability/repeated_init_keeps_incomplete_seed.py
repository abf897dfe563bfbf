#!/usr/bin/env python3
"""UP2, UP3: `cluster init` is safe to repeat, and the cluster then forms.

The first `cluster init` runs out of inodes after it has created a seed's first directory. A kill or a power
loss during that directory's fsync leaves the same state. The command is repeated with free space. `--control`
gives the first command enough inodes. A repeated command that refuses the incomplete seed passes too.
"""

import os
import shutil
import subprocess

from support import Cluster, log_message, run_script, wait_until

FORMATION_TIMEOUT_S = 45
FREE_INODE_COUNT = 3  # For seeds/, seeds/lyra-registry-0/ and its registry/.


def run_case(is_control):
    cluster = Cluster(proxied_sites=())
    directory = cluster.directory / "setup"
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m,nr_inodes=1000", "tmpfs", directory], check=True)
    try:
        shutil.copy(cluster.directory / "cluster.toml", directory)
        status = os.statvfs(directory)
        inode_count = 1000 if is_control else status.f_files - status.f_ffree + FREE_INODE_COUNT
        subprocess.run(["mount", "-o", f"remount,nr_inodes={inode_count}", directory], check=True)
        log_message(
            "first init:", cluster.run_command("cluster", "init", "--cluster", directory / "cluster.toml")
        )
        subprocess.run(["mount", "-o", "remount,nr_inodes=1000", directory], check=True)
        exit_code, output = cluster.run_command("cluster", "init", "--cluster", directory / "cluster.toml")
        expected = "a cluster that forms after the repeated init, or a refusal"
        if exit_code != 0:
            return "seed" in output.get("error", ""), expected, f"exit code {exit_code}: {output}"
        shutil.copytree(directory, cluster.directory, dirs_exist_ok=True)
        cluster.start_nodes(cluster.list_nodes(roles=["registry"]))
        is_formed = wait_until(cluster.get_status, FORMATION_TIMEOUT_S)
        last_line = (cluster.directory / "logs" / "lyra-registry-0.log").read_text().splitlines()[-1]
        return (
            bool(is_formed),
            expected,
            "a formed cluster"
            if is_formed
            else (
                f"exit code 0, and no cluster after {FORMATION_TIMEOUT_S} s; lyra-registry-0 logs {last_line}"
            ),
        )
    finally:
        subprocess.run(["umount", directory], check=True)
        cluster.__exit__()


if __name__ == "__main__":
    run_script(run_case)
