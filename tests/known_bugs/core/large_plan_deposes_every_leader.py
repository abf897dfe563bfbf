#!/usr/bin/env python
"""IN4, OV2, CO15: a plan within the documented limits must not leave the registries without a stable leader.

A campaign of 96,000 shards (the limit is 100,000) is submitted and cancelled, with no fault and no load. A
small campaign must then complete. With --control, the cancelled campaign has about 7,000 shards, like a
survey year. Northmoor is stopped first, only to save memory: the check needs about 6 GB.
"""

import time

from support import IS_CONTROL, Cluster, format_status, log_message, run_check, wait_until

TIMEOUT_S = 90
MAX_TERM_COUNT = 8
LARGE_TABLES = f"""
[exposures.synthetic]
count = {1000 if IS_CONTROL else 14000}
seed = 1
dec = [-90, {-60 if IS_CONTROL else -2.5}]
[sky]
patch_order = 7
shard_order = 7
"""
SMALL_TABLES = """
[exposures.synthetic]
count = 6
seed = 1
ra = [356, 4]
dec = [-29, -23]
[sky]
patch_order = 7
shard_jobs = 500
[shares]
lyra = 50
westhaven = 50
northmoor = 0
"""


def check_leaders():
    with Cluster({}) as cluster:
        cluster.kill_nodes(cluster.list_nodes(["northmoor"]))

        def submit_campaign(name, tables):
            try:
                cluster.submit_campaign(name, tables, image_seconds=0.1)
            except Exception as error:
                log_message(error)
            return (cluster.get_status() or {}).get("campaign") == name

        def cancel_campaign():
            cluster.run_command("cancel", "--campaign", "large")
            return (cluster.get_status() or {}).get("state") == "cancelled"

        steps = {
            "submission": lambda: submit_campaign("large", LARGE_TABLES),
            "cancellation": cancel_campaign,
        }
        for step, run_step in steps.items():
            term_count = len(cluster.list_terms("lyra"))
            if not wait_until(run_step, TIMEOUT_S):
                if (term_count := len(cluster.list_terms("lyra")) - term_count) <= MAX_TERM_COUNT:
                    raise RuntimeError(f"the {step} failed, although lyra's leader was stable")
                return (
                    False,
                    f"the {step} within {TIMEOUT_S} s",
                    f"none, and {term_count} new leaders at lyra",
                )
        time.sleep(10)
        term_count, deadline = len(cluster.list_terms("lyra")), time.time() + TIMEOUT_S
        log_message("cancelled; lyra's term is", cluster.list_terms("lyra")[-1][0])
        cluster.slot_counts = {"lyra": 40, "westhaven": 40}
        cluster.start_nodes(cluster.list_nodes(["lyra", "westhaven"]))
        while not submit_campaign("dr1", SMALL_TABLES) and time.time() < deadline:
            pass
        status = cluster.wait_for_status(lambda status: status["state"] == "complete", deadline - time.time())
        term_count = len(cluster.list_terms("lyra")) - term_count
        return (
            bool(status) and term_count <= MAX_TERM_COUNT,
            f"dr1 complete within {TIMEOUT_S} s, with at most {MAX_TERM_COUNT} new leaders at lyra",
            f"{term_count} new leaders, and {format_status(status or cluster.get_status())}",
        )


run_check(check_leaders)
