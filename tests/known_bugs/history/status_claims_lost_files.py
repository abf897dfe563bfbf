#!/usr/bin/env python3
"""OP9, ST10 (known bug W10): `status` does not say that a site lost files when it lost none.

After a publication, one store of Lyra cannot reach Lyra's other stores, and another restarts on its intact
disk, which starts a check of the copies. `--control` cuts no link.
"""

from support import Cluster, run_script, wait_until


def find_loss_claim(cluster):
    problems = (cluster.get_status("westhaven") or {}).get("problems", [])
    return next((problem for problem in problems if "lost files" in problem), None)


def run_case(is_control):
    with Cluster(proxied_sites=["lyra"]) as cluster:
        cluster.submit_campaign("main", exposure_count=8, parameters="image_seconds = 0.05")
        cluster.require_command("release", "publish", "--wait")
        if not is_control:
            cluster.proxy.cuts["stores"] = lambda *ends: (
                ends.count("lyra-store-0") == 1 and all(end.startswith("lyra-store") for end in ends)
            )
        cluster.kill_nodes(["lyra-store-1"])
        cluster.start_nodes(["lyra-store-1"])
        claim = wait_until(lambda: find_loss_claim(cluster), 40)
        return not claim, "no claim of lost files", repr(claim)


run_script(run_case)
