#!/usr/bin/env python3
"""UP7, OP11, OP12: running processes apply a replaced node's address within 5 s.

The dashboard that `cluster up` supervises never rereads the cluster file. After `cluster replace-node`, it
reports the healthy replacement as down, and the whole registry as down while the replacement is the leader.
With --control, the replacement takes over the same address.
"""

import json
import os
import shutil
import signal
import time
import urllib.request

from support import (
    HOSTS,
    IS_CONTROL,
    SITES,
    Deployment,
    find_free_ports,
    log_message,
    require_until,
    run_check,
    wait_until,
)

NODE = "lyra-registry-2"


def check_dashboard():
    dashboard_port = find_free_ports(1)
    settings = {"lyra": f'dashboard = {{ host = "{HOSTS["lyra"]}", port = {dashboard_port} }}'}
    with Deployment(slot_count=0, site_settings=settings) as deployment:

        def read_gauges():
            try:
                text = urllib.request.urlopen(f"http://127.0.0.1:{dashboard_port}/metrics", timeout=10).read()
            except OSError:
                return None
            values = dict(line.rsplit(" ", 1) for line in text.decode().splitlines() if line[0] != "#")
            return (
                float(values["skyledger_registry_up"]),
                float(values.get(f'skyledger_registry_node_up{{node="{NODE}"}}', 0)),
            )

        def start_node(name):
            return deployment.start_command(
                "lyra", "node", name.split("-")[1], "--name", name, stdout=log, stderr=log
            )

        def is_replacement_leader():
            status = deployment.get_status()
            return status and set(
                status["sites"]["lyra"]["follower_lags"].get("registry", [NODE])
            ).isdisjoint([NODE])

        log = (deployment.directory / "lyra.log").open("a")
        nodes = {
            name: start_node(name)
            for name in ("lyra-registry-0", "lyra-registry-1", NODE, "lyra-store-0", "lyra-store-1")
        }
        deployment.start_command("lyra", "dashboard", "--port", dashboard_port, stdout=log, stderr=log)
        deployment.start_sites(SITES[1:])
        deployment.wait_until_ready()
        require_until(lambda: read_gauges() == (1, 1), 30, "the dashboard")

        nodes[NODE].kill()
        nodes[NODE].wait()
        shutil.rmtree(deployment.directory / "lyra" / "data" / NODE)
        options = [] if IS_CONTROL else ["--address", f"{HOSTS['lyra']}:{deployment.base_port + 15}"]
        log_message(json.dumps(deployment.require_command("lyra", "cluster", "replace-node", NODE, *options)))
        for site in SITES[1:]:
            shutil.copy(deployment.directory / "lyra" / "cluster.toml", deployment.directory / site)
        start_node(NODE)
        deployment.require_command("lyra", "cluster", "check", "--samples", "0", "--wait-seconds", "60")
        time.sleep(5)
        for attempt_index in range(
            20
        ):  # Pause the other nodes in turn until the replacement wins an election.
            if is_replacement_leader():
                break
            process = nodes[f"lyra-registry-{attempt_index % 2}"]
            os.kill(process.pid, signal.SIGSTOP)
            time.sleep(2)
            os.kill(process.pid, signal.SIGCONT)
            time.sleep(2.5)
        log_message("the replacement leads:", bool(is_replacement_leader()))
        time.sleep(5)
        wait_until(lambda: read_gauges() == (1, 1), 20)
        deployment.require_command("lyra", "cluster", "check", "--samples", "0")
        gauges = read_gauges()
        return (
            gauges == (1, 1),
            f"registry_up 1 and registry_node_up 1 for {NODE}, as `cluster check` passes",
            f"registry_up {gauges[0]:g} and registry_node_up {gauges[1]:g}",
        )


run_check(check_dashboard)
