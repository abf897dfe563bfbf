#!/usr/bin/env python3
"""SE4, UP2: the documented steps renew a certificate, and `cluster init` changes nothing but missing
certificates.

The CA's machine keeps only the files that docs/deployment.md lists for it, so it has no `store.key`. The
operator deletes `store.crt` there, repeats `cluster init` and distributes the one file that it reports. The
command has silently made a new key, so the stores cannot start. With --control, the CA's machine has kept
`store.key`.
"""

import shutil

from support import HOSTS, IS_CONTROL, Deployment, log_message, run_check


def check_renewal():
    with Deployment() as deployment:
        authority_directory = deployment.directory / "authority"
        shutil.copytree(deployment.directory / "lyra", authority_directory)
        if not IS_CONTROL:
            (authority_directory / "certificates" / "lyra" / "store.key").unlink()
        (authority_directory / "certificates" / "lyra" / "store.crt").unlink()
        exit_code, output = deployment.run_command(
            "lyra", "cluster", "init", "--cluster", "../authority/cluster.toml"
        )
        log_message("cluster init:", exit_code, output)
        if exit_code != 0:
            return True, "a refusal, or files with which the stores start", f"exit code {exit_code}"
        for path in (deployment.directory / "lyra" / name for paths in output.values() for name in paths):
            shutil.copy(path, deployment.directory / "lyra" / "certificates" / "lyra")
        exit_code, output = deployment.run_command("lyra", "cluster", "up", "--host", HOSTS["lyra"])
        error = output.get("error", "").replace(f"{deployment.directory}/lyra/", "")
        return (
            exit_code == 0,
            "`cluster up` to succeed with the reported files",
            f"exit code {exit_code} {error[:170]}",
        )


run_check(check_renewal)
