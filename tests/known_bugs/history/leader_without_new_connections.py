#!/usr/bin/env python3
"""CO1, CO10, BR12, docs/consensus.md (Handover): a leader that other sites cannot dial hands over.

A stateful firewall drops new connections to one site's leader, and keeps the established ones. The ledger's
leader, at another site, then crashes. `--control` blocks a follower instead. `--idle` crashes no node: the
cluster is idle for IDLE_S after the block, and the campaign is then submitted. `--five` uses five registry
nodes per site.
"""

import sys
import time

from support import (
    SITES,
    Cluster,
    format_status,
    get_site,
    log_message,
    require_condition,
    run_script,
    wait_until,
)

IDLE_S = 80  # Unused connections close after at most 75 s.
TIMEOUT_S = 70


def block_new_connections(proxy, node):
    handle_request = proxy.handle_request

    def filter_request(stream, header):
        if proxy._name_by_port[int(header.split()[1].rpartition(":")[2])] != node:
            handle_request(stream, header)

    proxy.handle_request = filter_request


def run_case(is_control):
    with Cluster(registry_count=5 if "--five" in sys.argv else 3) as cluster:
        ledger_leader = cluster.find_leader()
        site, other_site = (name for name in SITES if name != get_site(ledger_leader))
        leader = cluster.find_leader(site)
        node = next(
            name for name in cluster.list_nodes([site], ["registry"]) if (name == leader) != is_control
        )
        if "--idle" in sys.argv:
            time.sleep(5)
            block_new_connections(cluster.proxy, node)
            time.sleep(IDLE_S)
        cluster.submit_campaign(
            "main",
            other_site,
            exposure_count=10,
            policy="fence_after_s = 15",
            parameters="image_seconds = 1.5",
        )
        if "--idle" not in sys.argv:
            require_condition(
                lambda: cluster.get_status(site)["local_done_job_count"] > 100, 60, "100 done jobs", 0.2
            )
            block_new_connections(cluster.proxy, node)
            cluster.kill_nodes([ledger_leader])
        log_message("blocked new connections to", node, "- the site's leader is", leader)
        is_complete = wait_until(
            lambda: (cluster.get_status(other_site) or {}).get("state") == "complete", TIMEOUT_S, 3
        )
        log_message(format_status(status := cluster.get_status(other_site)))
        log_message("reassignments:", [item["reason"] for item in cluster.list_reassignments(other_site)])
        final_leader = cluster.find_leader(site)
        if not is_complete:
            cluster.kill_nodes([node])
            wait_until(lambda: (cluster.get_status(other_site) or {}).get("state") == "complete", 35, 2)
            log_message(f"after killing {node}:", format_status(cluster.get_status(other_site)))
        return (
            bool(is_complete)
            and not status["sites"][site]["refused_job_count"]
            and not status["sites"][site]["fenced"],
            f"a complete campaign within {TIMEOUT_S} s, with no fence and no revoked job",
            f"{status['accepted_job_count']} of {status['total_job_count']} jobs accepted and "
            f"{status['sites'][site]['refused_job_count']} revoked, with {final_leader} as the site's leader",
        )


run_script(run_case)
