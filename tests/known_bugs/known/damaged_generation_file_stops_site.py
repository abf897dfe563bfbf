#!/usr/bin/env python
"""CO9, CM1 (regression of 8a38b3f): a site recovers without a command from one damaged file on its storage.

The newest `probes/generation-N` becomes unreadable (mode 0), or with --corrupt has one bit flipped.
In a build without generations, a store's probe is damaged instead. The control damages nothing.
"""

import os
import sys
import time

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check, wait_until


def check_recovery():
    with Cluster() as cluster:
        (cluster.directory / "shared").mkdir()
        cluster.site_settings["lyra"] = f'storage = "file://{cluster.directory}/shared"'
        for name in cluster.list_nodes(["lyra"], ["store"]) if os.geteuid() == 0 else ():
            cluster.node_prefixes[name] = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]
        cluster.start_cluster()
        time.sleep(6)
        directory = next(cluster.directory.glob("shared/*/lyra/probes"))
        old_paths = set(directory.glob("generation-*"))
        new_paths = wait_until(lambda: set(directory.glob("generation-*")) - old_paths, 10, 0.1)
        path = min(new_paths or [directory / "lyra-store-0"])
        time.sleep(2.5)  # The registry commits this generation, and requests the next after 4 s.
        if not IS_CONTROL and "--corrupt" in sys.argv:
            contents = path.read_bytes()
            path.write_bytes(bytes([contents[0] ^ 1]) + contents[1:])
        elif not IS_CONTROL:
            path.chmod(0)
        cluster.submit_campaign("dr1", "--site", "westhaven")
        status = cluster.wait_for_end(50)
        log_message(path.name, cluster.read_log("lyra-store-0")[-400:])
        return is_complete(status), "every job accepted", format_status(status)


run_check(check_recovery)
