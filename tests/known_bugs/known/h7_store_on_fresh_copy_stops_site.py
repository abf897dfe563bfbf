#!/usr/bin/env python
"""ST16, CO17 (known bug H7): one store of three on a copy of the storage does not stop the two that have the
real one.

The mount of lyra-store-2 changes to a fresh copy, and the other two outvote it. Those two then restart
together on the real storage. The control leaves that mount unchanged.
"""

import shutil
import signal
import time

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check


def check_service():
    with Cluster(store_counts={"lyra": 3}) as cluster:
        cluster.add_storage_views("lyra")
        cluster.start_cluster()
        time.sleep(6)
        if not IS_CONTROL:
            cluster.processes["lyra-store-2"].send_signal(
                signal.SIGSTOP
            )  # The copy must have its latest probe.
            shutil.copytree(
                cluster.directory / "shared",
                cluster.directory / "copy",
                ignore=shutil.ignore_patterns(".tmp-*"),
            )
            cluster.set_storage_view("lyra-store-2", "copy")
            cluster.processes["lyra-store-2"].send_signal(signal.SIGCONT)
        time.sleep(15)
        log_message("stores in service:", cluster.get_status()["sites"]["lyra"]["store_count"])
        cluster.kill_nodes(["lyra-store-0", "lyra-store-1"])
        cluster.start_nodes(["lyra-store-0", "lyra-store-1"])
        time.sleep(10)
        cluster.submit_campaign("dr1", "--site", "westhaven")
        status = cluster.wait_for_end(75)
        return (
            is_complete(status),
            "a complete campaign",
            (
                f"{status['sites']['lyra']['store_count']} of Lyra's stores in service, and "
                f"{format_status(status)}"
            ),
        )


run_check(check_service)
