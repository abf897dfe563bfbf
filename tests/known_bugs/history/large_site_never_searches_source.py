#!/usr/bin/env python3
"""ST2, ST8, CO11, CO17: a site with 13 stores must fetch a file from whichever store of the source has it.

Five of Lyra's 11 stores have full disks (RLIMIT_FSIZE), so its worker writes to the next ones. Northmoor's
stores are suspended, and its registry runs. Westhaven must then give the receipts. `--control` gives
Westhaven 12 stores.
"""

import resource
import signal

from support import Cluster, format_status, log_message, run_script, wait_until
from xxhash import xxh3_64_intdigest

TIMEOUT_S = 100


def run_case(is_control):
    with Cluster(
        store_count=(11, 12 if is_control else 13, 3),
        slot_counts=(200,),
        proxied_sites=(),
        site_settings="pack_copies = 2",
    ) as cluster:

        def is_complete():
            return (cluster.get_status() or {}).get("state") == "complete"

        ring = sorted(
            cluster.list_nodes(["lyra"], ["store"]), key=lambda name: xxh3_64_intdigest(name.encode())
        )
        cluster.kill_nodes(cluster.list_nodes(roles=["worker"]))
        cluster.start_nodes(["lyra-worker-0"], arguments=["--home-store", ring[2]])
        for name in ring[:5]:
            resource.prlimit(cluster.processes[name].pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        silent_stores = cluster.list_nodes(["northmoor"], ["store"])
        cluster.signal_nodes(silent_stores, signal.SIGSTOP)
        cluster.submit_campaign("main", exposure_count=2, header="shares = { lyra = 1 }")
        log_message("submitted")
        is_correct, status = wait_until(is_complete, TIMEOUT_S, 2), cluster.get_status()
        log_message(format_status(status))
        cluster.signal_nodes(silent_stores, signal.SIGCONT)
        log_message("complete after Northmoor's stores resumed:", wait_until(is_complete, 60))
        return (
            is_correct,
            f"a complete campaign within {TIMEOUT_S} s",
            f"{status['accepted_job_count']} accepted and {status['done_job_count']} done jobs "
            f"of {status['total_job_count']}",
        )


run_script(run_case)
