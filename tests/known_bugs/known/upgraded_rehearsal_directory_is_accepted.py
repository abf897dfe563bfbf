#!/usr/bin/env python
"""UP11, UP16, RL4: one registry directory of another cluster must not damage a release at an upgrade.

FIRST_RELEASE_PROGRAM is the `skyledger` of commit a5ad806. A rehearsal and the real cluster use the same
certificates. The rehearsal includes the upgrade. All real machines reboot for their upgrade. After it, one
registry node's directory is restored from the upgraded rehearsal's backup. The control leaves that directory
in place.
"""

import os
import shutil
import subprocess
import time
from pathlib import Path

from support import IS_CONTROL, SITES, Cluster, log_message, run_check

NODE = "northmoor-registry-2"
# The rehearsal's ledger gets a snapshot.
PAUSE_SCRIPT = """
import asyncio, pathlib
from skyledger.cli.common import run_as_operator
from skyledger.protocol.control import Pause

async def commit_pauses(client):
    for _ in range(26):
        await asyncio.gather(*(client.commit_action("dr1", Pause(), str(index)) for index in range(200)))

run_as_operator(pathlib.Path("cluster.toml"), "lyra", commit_pauses)
"""


def check_upgrade():
    expected = "the same release at every site, or a refusal of that directory"
    with Cluster() as cluster:
        cluster.program = os.environ["FIRST_RELEASE_PROGRAM"]
        registries = cluster.list_nodes(roles=["registry"])
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        interpreter = Path(cluster.program).read_text().splitlines()[0].removeprefix("#!")
        subprocess.run(
            [interpreter, "-c", PAUSE_SCRIPT],
            cwd=cluster.directory,
            env=cluster.environment,
            check=True,
            timeout=120,
        )
        time.sleep(7)
        cluster.require_command("cancel", "--campaign", "dr1", "--reason", "rehearsal")
        hosts = sorted({address.partition(":")[0] for address in cluster.addresses.values()})
        cluster.kill_nodes(cluster.list_nodes())
        cluster.program = "skyledger"
        cluster.require_command("cluster", "upgrade", *(f"--host={host}" for host in hosts))
        cluster.start_nodes(cluster.list_nodes())
        cluster.wait_until_ready()
        for _ in range(3):  # Restarts raise the Raft terms.
            cluster.kill_nodes(registries)
            cluster.start_nodes(registries)
            cluster.wait_until_ready()
        cluster.kill_nodes([NODE])
        shutil.copytree(cluster.directory / "data" / NODE, cluster.directory / "backup")
        cluster.destroy_nodes(cluster.list_nodes())
        shutil.rmtree(cluster.directory / "data")
        cluster.program = os.environ["FIRST_RELEASE_PROGRAM"]
        cluster.start_nodes(cluster.list_nodes())
        cluster.wait_until_ready()
        cluster.submit_campaign("dr1")
        root_digest = cluster.require_command("release", "publish", "--wait")["root_digest"]
        cluster.kill_nodes(cluster.list_nodes(), is_reboot=True)

        def count_files():
            return len(list(cluster.directory.glob("data/*-store-*/files/dr1+*+published+*")))

        file_count = count_files()
        cluster.program = "skyledger"
        exit_code, output = cluster.run_command("cluster", "upgrade", *(f"--host={host}" for host in hosts))
        log_message("upgrade:", exit_code, output)
        if exit_code != 0:
            return NODE in output["error"], expected, output["error"]
        if not IS_CONTROL:
            cluster.destroy_nodes([NODE])
            shutil.copytree(cluster.directory / "backup", cluster.directory / "data" / NODE)
        cluster.start_nodes(cluster.list_nodes())
        exited_nodes = set()
        for _ in range(40):
            time.sleep(1)
            for name in registries:
                if (node_exit_code := cluster.processes[name].poll()) not in (None, 4):
                    exited_nodes.add((name, node_exit_code))
                    cluster.start_nodes([name])  # As the supervisor of `cluster up` does.
        statuses = {site: cluster.get_status("--site", site) or {} for site in SITES}
        states = {site: status.get("state") for site, status in statuses.items()}
        has_release = all(status.get("release") == root_digest for status in statuses.values())
        exit_code, output = cluster.run_command(
            "release", "export", "--campaign", "dr1", "--output", "export"
        )
        return (
            has_release and exit_code == 0 and count_files() >= file_count,
            expected,
            (
                f"the states {states}, {count_files()} of {file_count} published files, exit code "
                f"{exit_code} from export "
                f"({output.get('error')}), and the exits {sorted(exited_nodes)}"
            ),
        )


run_check(check_upgrade)
