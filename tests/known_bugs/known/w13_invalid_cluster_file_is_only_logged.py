#!/usr/bin/env python
"""UP6, UP7 (known bug W13): `status` or `cluster check` names a node that cannot apply its edited cluster
file.

Lyra's stores have their own copy of the file. An edit adds a link cap with a misspelt key. The control spells
it correctly.
"""

import shutil
import time

from support import IS_CONTROL, Cluster, run_check


def check_reload():
    with Cluster() as cluster:
        cluster.initialize_cluster()
        path = cluster.directory / "stores.toml"
        shutil.copy(cluster.directory / "cluster.toml", path)
        cluster.node_options = {key: ["--cluster", path] for key in cluster.list_nodes(["lyra"], ["store"])}
        cluster.start_nodes(cluster.list_nodes())
        cluster.wait_until_ready()
        cluster.submit_campaign("dr1")
        key = "link_mbit_s" if IS_CONTROL else "link_mbits_s"
        path.write_text(path.read_text().replace("[sites.lyra]\n", f"[sites.lyra]\n{key} = 100\n"))
        time.sleep(20)
        is_applied = "link_mbit_s is now" in cluster.read_log("lyra-store-0")
        exit_code, _ = cluster.run_command("cluster", "check", "--samples", 0)
        problems = cluster.get_status()["problems"]
        return (
            is_applied or exit_code == 1 or bool(problems),
            "an applied edit, or a reported problem",
            (
                f"an edit that was {'' if is_applied else 'not '}applied, exit code {exit_code} from "
                f"cluster check, and problems {problems}"
            ),
        )


run_check(check_reload)
