#!/usr/bin/env python
"""CO1 (incomplete fix of 1.11): a job is done only once its outputs are on the site's real storage.

Under 8131c54 (SKYLEDGER_8131C54 is its `skyledger`), an operator once created an empty marker, as its manual
says. The backup before the upgrade has that marker. After the upgrade, one host restarts on that backup while
the other store is down. The control's marker has its original text.
"""

import os
import shutil
import time

from support import IS_CONTROL, Cluster, run_check


def check_storage():
    with Cluster() as cluster:
        cluster.add_storage_views("lyra")
        cluster.program = os.environ["SKYLEDGER_8131C54"]
        cluster.start_cluster()
        if not IS_CONTROL:
            next(cluster.directory.glob("shared/*/lyra/marker")).write_bytes(b"")
        cluster.kill_nodes(cluster.list_nodes())
        shutil.copytree(cluster.directory / "shared", cluster.directory / "copy")
        cluster.program = "skyledger"
        cluster.start_nodes(cluster.list_nodes())
        cluster.wait_until_ready()
        time.sleep(14)  # The registry commits generations, and a store rewrites the real marker.
        host_nodes = ["lyra-store-0", "lyra-worker-0"]
        cluster.kill_nodes([*host_nodes, "lyra-store-1"])
        for name in host_nodes:
            cluster.set_storage_view(name, "copy")
        cluster.start_nodes(host_nodes)
        cluster.submit_campaign("dr1", "--site", "westhaven")
        done_count = cluster.wait_for_end(25)["sites"]["lyra"]["done_job_count"]
        file_count = len(list(cluster.directory.glob("shared/*/lyra/files/dr1/*/*+*")))
        cluster.start_nodes(["lyra-store-1"])
        time.sleep(8)
        return (
            not done_count or file_count > 0,
            "no done job whose files the real storage lacks",
            (
                f"{done_count} jobs done at Lyra and {file_count} files on its real storage; "
                f"once the correct store returns, the problems {cluster.get_status()['problems']}"
            ),
        )


run_check(check_storage)
