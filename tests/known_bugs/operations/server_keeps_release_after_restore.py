#!/usr/bin/env python3
"""UP20, CO4: a copy of all three sites' directories restores the earlier state, and a release has one root
digest.

`release serve` keeps running while the cluster is restored and the campaign is published again. It still
advertises the release that the restore removed, and never serves the published one. It may also exit, as for
a new cluster. With --control, the server is started after the restore.
"""

import json
import shutil
import subprocess
import urllib.request

from support import (
    IS_CONTROL,
    SITES,
    Deployment,
    find_free_ports,
    log_message,
    require_until,
    run_check,
    wait_until,
)


def check_server():
    with Deployment() as deployment:

        def start_server():
            return deployment.start_command(
                "lyra",
                "release",
                "serve",
                "--port",
                port,
                "--processes",
                1,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )

        def list_served_digests():
            try:
                releases = json.load(urllib.request.urlopen(f"http://127.0.0.1:{port}/", timeout=10))[
                    "releases"
                ]
            except OSError:
                return []
            return [release["root_digest"] for release in releases]

        def copy_data_and_publish(source_name, target_name):
            deployment.stop_sites()
            for site in SITES:
                shutil.rmtree(deployment.directory / site / target_name, ignore_errors=True)
                shutil.copytree(
                    deployment.directory / site / source_name, deployment.directory / site / target_name
                )
            deployment.start_sites()
            deployment.wait_until_ready()
            deployment.submit_campaign("dr1", exposure_count=2)
            return deployment.publish_release("dr1")

        port = find_free_ports(1)
        deployment.start_sites()
        deployment.wait_until_ready()
        first_digest = copy_data_and_publish("data", "backup")
        if not IS_CONTROL:
            server = start_server()
            require_until(lambda: list_served_digests() == [first_digest], 60, "the server")
        root_digest = copy_data_and_publish("backup", "data")
        if IS_CONTROL:
            server = start_server()
        is_correct = wait_until(
            lambda: server.poll() is not None or list_served_digests() == [root_digest], 40
        )
        log_message("the root digest before the restore:", first_digest[:12])
        return (
            bool(is_correct),
            f"the server to serve {root_digest[:12]}, or to exit",
            f"{[digest[:12] for digest in list_served_digests()]} and exit code {server.poll()}",
        )


run_check(check_server)
