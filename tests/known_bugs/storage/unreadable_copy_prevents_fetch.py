#!/usr/bin/env python
"""ST11, CO14, RL3: a site restores an accepted file from another site, and two sites suffice for publication.

The campaign is complete and Northmoor is down. One store of Lyra gets an error from each read of its
published packs, and one other store gets an empty disk. Westhaven has intact copies, but Lyra never fetches
those that it lacks. With --control, the first store's packs are deleted instead of being unreadable.
"""

import collections

from support import (
    IS_CONTROL,
    Cluster,
    format_status,
    get_kind,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)


def check_publication():
    with Cluster() as cluster:
        cluster.kill_nodes(cluster.list_nodes(["northmoor"]))
        cluster.submit_campaign(
            "dr1",
            80,
            header="[shares]\nlyra = 50\nwesthaven = 50\nnorthmoor = 1",
            policy='fence_after_s = 5\nreassign = "all"',
        )
        require_condition(
            "dr1 is complete", lambda: (cluster.get_status() or {}).get("state") == "complete", 150
        )
        packs = {
            name: paths
            for name, paths in cluster.list_copies("lyra").items()
            if get_kind(name) == "published"
        }
        holders = collections.Counter(
            tuple(path.parents[1].name for path in paths) for paths in packs.values()
        )
        # Of these two stores, the one with the unreadable copy must rank first for a pack. Each order is tried.
        stores = holders.most_common(1)[0][0]
        for failing_store, wiped_store in (stores, stores[::-1]):
            cluster.destroy_nodes([wiped_store])
            for paths in cluster.list_copies("lyra").values():
                for path in paths:
                    if get_kind(path.name) == "published" and path.parents[1].name == failing_store:
                        path.unlink() if IS_CONTROL else path.chmod(0)
            cluster.start_nodes([wiped_store])

            def count_missing_packs():
                copies = cluster.list_copies("lyra")
                return sum(
                    not any(path.stat().st_mode & 0o400 for path in copies.get(name, ())) for name in packs
                )

            cluster.wait_until_ready(["lyra"])
            wait_until(lambda: not count_missing_packs(), 60)
            if missing_count := count_missing_packs():
                break
        intact_count = len(packs.keys() & cluster.list_copies("westhaven").keys())
        log_message(
            f"Lyra has no readable copy of {missing_count} packs; Westhaven has {intact_count} of "
            f"{len(packs)}"
        )
        exit_code, output = cluster.run_command(
            "release", "publish", "--wait", "--timeout", "40", timeout_s=120
        )
        log_message("publish:", exit_code, output)
        log_message(format_status(cluster.get_status()))
    return exit_code == 0, (
        f"expected Lyra to fetch its packs from Westhaven, and exit code 0 from `release publish`; "
        f"got {missing_count} packs never fetched, and exit code {exit_code}"
    )


run_scenario(check_publication)
