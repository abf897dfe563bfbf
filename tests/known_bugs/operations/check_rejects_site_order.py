#!/usr/bin/env python3
"""UP6: `cluster check` reports a cluster file whose nodes, addresses, `pack_copies` or sites with `storage`
differ.

Westhaven's copy has the same three tables, with its own first. The cluster works, but `cluster check` exits
with code 1 and says that the files differ in those respects. With --control, the order is the same.
"""

import re

from support import IS_CONTROL, Deployment, run_check


def check_cluster():
    with Deployment(slot_count=0) as deployment:
        path = deployment.directory / "westhaven" / "cluster.toml"
        _, lyra, westhaven, northmoor = re.split(r"(?=\[sites\.)", path.read_text())
        if not IS_CONTROL:
            path.write_text(westhaven + lyra + northmoor)
        deployment.start_sites()
        deployment.wait_until_ready()
        exit_code, output = deployment.run_command("lyra", "cluster", "check", "--samples", "0")
        return (
            exit_code == 0,
            "exit code 0",
            f"exit code {exit_code}: {[each['message'] for each in output['problems']]}",
        )


run_check(check_cluster)
