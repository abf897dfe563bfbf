#!/usr/bin/env python3
"""OP30: each reading of the audit log is a prefix of every later one.

Westhaven's operator starts `pause`, whose request is delayed. Meanwhile Lyra's operator fences Northmoor, and
reads the log with its reassignment. The pause then commits. `--control` starts `pause` after that reading.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support import Cluster, SetupError, require_condition, run_script


def list_actions(cluster):
    return [
        (entry["time"], entry["action"])
        for entry in cluster.require_command("audit", "--site", "lyra")["entries"]
    ]


def run_case(is_control):
    with Cluster(proxied_sites=["westhaven"]) as cluster, ThreadPoolExecutor() as executor:
        cluster.submit_campaign("main", exposure_count=8, parameters="image_seconds = 600")
        cluster.require_command("pause", "--local", "--site", "northmoor")
        cluster.proxy.cuts["operator"] = lambda *ends: "westhaven-operator" in ends
        pause = None if is_control else executor.submit(cluster.run_command, "pause", "--site", "westhaven")
        time.sleep(1)
        cluster.require_command("site", "fence", "northmoor", "--yes", "--site", "lyra")
        earlier = require_condition(
            lambda: (actions := list_actions(cluster)) and actions[-1][1] == "reassign" and actions,
            20,
            "a move",
            0.1,
        )
        del cluster.proxy.cuts["operator"]
        exit_code, output = pause.result() if pause else cluster.run_command("pause", "--site", "westhaven")
        if exit_code != 0:
            raise SetupError(f"`pause` gave exit code {exit_code}: {output}")
        require_condition(
            lambda: any(action == "pause" for _, action in list_actions(cluster)), 20, "the pause"
        )
        later = list_actions(cluster)
        return (
            later[: len(earlier)] == earlier,
            f"a log that starts with {[action for _, action in earlier]}",
            [action for _, action in later],
        )


run_script(run_case)
