#!/usr/bin/env python
"""CM1 (regression of 8a38b3f): a store that is added as docs/deployment.md describes is admitted.

The last store was once replaced and later removed, which requires deleting its `incarnations` entry. The
registry keeps that incarnation, and refuses the next store with that index. The control omits the
replacement.
"""

import time

from support import IS_CONTROL, Cluster, run_check

STORE = "lyra-store-2"


def check_added_store():
    with Cluster(store_counts={"lyra": 3}) as cluster:

        def restart_cluster(text, store_count):
            cluster.kill_nodes(cluster.list_nodes())
            cluster.destroy_nodes([STORE])
            cluster.write_file("cluster.toml", text)
            cluster.store_counts["lyra"] = store_count
            cluster.start_nodes(cluster.list_nodes())

        cluster.start_cluster()
        text, address = (cluster.directory / "cluster.toml").read_text(), cluster.addresses[STORE]
        if not IS_CONTROL:
            cluster.destroy_nodes([STORE])
            cluster.require_command(
                "cluster", "replace-node", STORE, "--address", f"{cluster.subnet}.200:7500"
            )
            cluster.start_nodes([STORE])
            time.sleep(25)
            cluster.wait_until_ready()
        restart_cluster(text.replace(f', "{address}"', ""), 2)
        cluster.wait_until_ready()
        restart_cluster(text.replace(address, f"{cluster.subnet}.201:7500"), 3)
        time.sleep(15)
        if (exit_code := cluster.processes[STORE].poll()) is None:
            cluster.wait_until_ready()
        return (
            exit_code is None,
            "a running store",
            f"exit code {exit_code}: {cluster.read_log(STORE).splitlines()[-1:]}",
        )


run_check(check_added_store)
