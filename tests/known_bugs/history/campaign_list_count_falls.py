#!/usr/bin/env python3
"""CO6, OP25: `accepted_job_count` never falls, and a cancelled campaign keeps its final accepted counts.

`campaign list` and `status` are compared before and after `cancel`. `--control` pauses instead.
"""

from support import Cluster, require_condition, run_script


def get_listed_count(cluster):
    return cluster.require_command("campaign", "list")["campaigns"][0]["accepted_job_count"]


def run_case(is_control):
    with Cluster(proxied_sites=()) as cluster:
        cluster.submit_campaign("main", exposure_count=4)
        require_condition(lambda: cluster.get_status()["state"] == "complete", 120, "a complete campaign")
        previous_count = get_listed_count(cluster)
        cluster.require_command("pause" if is_control else "cancel", "--campaign", "main")
        listed_count, status_count = get_listed_count(cluster), cluster.get_status()["accepted_job_count"]
        return (
            listed_count == status_count == previous_count,
            f"{previous_count} accepted jobs in both commands",
            f"{listed_count} in `campaign list` and {status_count} in `status`",
        )


run_script(run_case)
