#!/usr/bin/env python3
"""UP4, UP5, OP2: after `cluster up` has exited with code 0, the machine's processes run and are supervised.

`cluster down --timeout` waits for a running job, and the operator interrupts it and runs `cluster up`. That
prints "already up" and exits with code 0, although the supervisor is stopping. It then kills every process of
the machine. With --control, `cluster down` is not interrupted.
"""

import signal
import time

from support import HOSTS, IS_CONTROL, Deployment, log_message, require_until, run_check

STOP_TIMEOUT_S = 15


def check_restart():
    with Deployment() as deployment:
        deployment.start_sites()
        deployment.wait_until_ready()
        deployment.submit_campaign("dr1", parameters="image_seconds = 600")
        log_path = next((deployment.directory / "lyra" / "data" / "logs").glob("lyra-worker-*.log"))
        require_until(
            lambda: "loaded campaign" in log_path.read_text(), 60, "the worker to load the campaign"
        )
        time.sleep(5)
        stop_command = deployment.start_command("lyra", "cluster", "down", "--timeout", STOP_TIMEOUT_S)
        require_until(lambda: "is draining" in log_path.read_text(), 30, "the worker to drain")
        if not IS_CONTROL:
            stop_command.send_signal(signal.SIGINT)
        stop_command.wait()
        exit_code, output = deployment.run_command("lyra", "cluster", "up", "--host", HOSTS["lyra"])
        log_message(
            "cluster up:", exit_code, "was_running", output.get("was_running"), output.get("error", "")
        )
        time.sleep(STOP_TIMEOUT_S + 5)
        is_running = deployment.get_status("lyra") is not None
        return (
            exit_code != 0 or is_running,
            "Lyra to run after `cluster up` succeeded, or a non-zero exit code",
            f"exit code {exit_code}, and {STOP_TIMEOUT_S + 5} s later Lyra is "
            f"{'up' if is_running else 'stopped'}",
        )


run_check(check_restart)
