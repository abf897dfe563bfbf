#!/usr/bin/env python3
"""RE11, OP1: a `submit --supersede` that does not succeed restores the campaign's state, and is safe to
repeat.

The command gets SIGTERM while it waits, as from `timeout`. Its repetition is refused with exit code 2, takes
the first command's pause for an operator's, and commits another. The campaign stays paused, and `status`
shows no problem. With --control, the signal is SIGINT.
"""

import signal

from support import IS_CONTROL, Deployment, SetupError, format_campaign, require_until, run_check, wait_until


def check_state():
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A background process would pass on SIG_IGN.
    with Deployment() as deployment:
        deployment.start_sites()
        deployment.wait_until_ready()
        deployment.submit_campaign("dr1", parameters="image_seconds = 1")
        require_until(lambda: deployment.get_status()["done_job_count"] >= 60, 60, "60 done jobs")
        (deployment.directory / "lyra/dr2.toml").write_text(format_campaign("dr2"))
        process = deployment.start_command("lyra", "submit", "dr2.toml", "--supersede")
        if (
            not wait_until(lambda: deployment.get_status()["state"] == "paused", 30, 0)
            or process.poll() is not None
        ):
            raise SetupError("`submit --supersede` did not wait with a paused campaign")
        process.send_signal(signal.SIGINT if IS_CONTROL else signal.SIGTERM)
        process.communicate()
        exit_code, output = deployment.run_command("lyra", "submit", "dr2.toml", "--supersede")
        if exit_code != 2:
            raise SetupError(f"the repeated command gave exit code {exit_code} instead of 2: {output}")
        status = deployment.get_status()
        return (
            status["state"] == "running",
            "dr1 running",
            f"{status['state']}, with problems {status['problems']}",
        )


run_check(check_state)
