#!/usr/bin/env python
"""RL4, CO6 (known bug L6): registry nodes that start on empty directories must not silently replace a
cluster.

After a release and a power loss, all registry nodes start before their data volume is mounted. The seeds
remain beside the cluster file, and the stores have their data. The control starts the nodes on their
directories.
"""

import time

from support import IS_CONTROL, Cluster, run_check, wait_until


def check_formation():
    expected = "the published campaign, or no answer"
    with Cluster() as cluster:
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        cluster.export_release("dr1")
        cluster.kill_nodes(cluster.list_nodes(), is_reboot=True)
        (cluster.directory / "unmounted").mkdir()
        for name in () if IS_CONTROL else cluster.list_nodes(roles=["registry"]):
            (cluster.directory / "data" / name).rename(cluster.directory / "unmounted" / name)
        cluster.start_nodes(cluster.list_nodes())

        def list_campaigns():
            exit_code, output = cluster.run_command("campaign", "list", timeout_s=30)
            return output if exit_code == 0 else None

        if not (output := wait_until(list_campaigns, 60)):
            return not IS_CONTROL, expected, "no answer"
        time.sleep(15)
        exit_codes = {
            name: process.poll() for name, process in cluster.processes.items() if process.poll() is not None
        }
        return (
            "dr1" in str(output),
            expected,
            f"exit code 0 and {output} from campaign list, and exited nodes {exit_codes}",
        )


run_check(check_formation)
