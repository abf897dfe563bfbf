#!/usr/bin/env python3
"""CO10, CO17, CO21: a campaign finishes while one link between two registry nodes of one site is cut.

The two nodes lead the site's registry and the ledger. Every node runs, and every other link works.
`--control` cuts the link between the ledger's leader and the site's third node instead.
"""

import time

from support import Cluster, SetupError, format_status, get_site, log_message, require_condition, run_script

TIMEOUT_S = 90


def find_distinct_leaders(cluster):
    """Return the ledger's leader and its site's leader. A node that is both is restarted."""
    for _ in range(8):
        ledger_leader = cluster.find_leader()
        if (site_leader := cluster.find_leader(get_site(ledger_leader))) != ledger_leader:
            return ledger_leader, site_leader
        cluster.kill_nodes([ledger_leader])
        time.sleep(5)
        cluster.start_nodes([ledger_leader])
        cluster.wait_for_voter(ledger_leader)
        require_condition(cluster.is_ready, 60, "a ready cluster")
    raise SetupError("one node led both groups after each of 8 elections")


def run_case(is_control):
    with Cluster() as cluster:
        cluster.submit_campaign("main", exposure_count=8, policy="fence_after_s = 10")
        cluster.require_command("pause")
        ledger_leader, site_leader = find_distinct_leaders(cluster)
        site = get_site(site_leader)
        (third_node,) = set(cluster.list_nodes([site], ["registry"])) - {ledger_leader, site_leader}
        link = {ledger_leader, third_node if is_control else site_leader}
        cluster.require_command("resume", "--site", site)
        cluster.proxy.cuts["link"] = lambda *ends: set(ends) == link
        log_message("cut", link, "- the ledger's leader is", ledger_leader)
        other_site = "lyra" if site != "lyra" else "westhaven"
        exit_code, _ = cluster.run_command(
            "release",
            "publish",
            "--wait",
            "--timeout",
            TIMEOUT_S,
            "--site",
            other_site,
            timeout_s=TIMEOUT_S + 30,
        )
        log_message(site, format_status(cluster.get_status(site)))
        log_message(other_site, format_status(status := cluster.get_status(other_site)))
        return (
            exit_code == 0,
            f"a release within {TIMEOUT_S} s",
            f"exit code {exit_code} with {status['accepted_job_count']} of {status['total_job_count']} jobs "
            f"accepted",
        )


run_script(run_case)
