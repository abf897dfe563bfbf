#!/usr/bin/env python3
"""RL1, ST9, CO11 (known bug H4): a complete campaign publishes while one store at each of two sites is dead.

Each site has two stores, and every file is whole at two sites. `--control` leaves the stores running.
"""

from support import SITES, Cluster, require_condition, run_script

TIMEOUT_S = 75


def run_case(is_control):
    with Cluster(store_count=2, proxied_sites=()) as cluster:
        cluster.submit_campaign("main", exposure_count=4)
        require_condition(lambda: cluster.get_status()["state"] == "complete", 120, "a complete campaign")
        if not is_control:
            cluster.kill_nodes([f"{site}-store-1" for site in SITES[1:]])
        exit_code, output = cluster.run_command(
            "release", "publish", "--wait", "--timeout", TIMEOUT_S, timeout_s=TIMEOUT_S + 30
        )
        return (
            exit_code == 0,
            f"a release within {TIMEOUT_S} s",
            f"exit code {exit_code}: {output.get('reasons', [])[:2]}",
        )


run_script(run_case)
