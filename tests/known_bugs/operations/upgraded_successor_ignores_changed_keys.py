#!/usr/bin/env python3
"""OP4, UP23: after an upgrade, a repeated `submit` of a file with other settings exits with code 2.

SKYLEDGER_8131C54 submits a successor with `keep_exclusions = false`, which drops an operator's exclusion.
After the upgrade the operator corrects the key to true and submits again. The command succeeds, and the
exposure is not excluded: the stored campaign has no `succession_keys`, so they are not compared.
With --control, this build submits both campaigns.
"""

from support import IS_CONTROL, SITES, Deployment, get_release_program, log_message, run_check

EXCLUSION = "jobs", "exclude", "--exposure", 1, "--detector", 7, "--reason", "satellite trail"


def check_submission():
    program = "skyledger" if IS_CONTROL else get_release_program("8131c54")
    with Deployment(program=program, slot_count=0) as deployment:
        deployment.start_sites()
        deployment.wait_until_ready()
        deployment.submit_campaign("dr1")
        deployment.require_command("lyra", *EXCLUSION)
        top = 'reuse_from = "dr1"\nkeep_exclusions = false'
        deployment.submit_campaign("dr1b", arguments=["--supersede"], top=top)
        deployment.stop_sites()
        deployment.programs = dict.fromkeys(SITES, "skyledger")
        deployment.start_sites()
        deployment.wait_until_ready()
        path = deployment.directory / "lyra" / "dr1b.toml"
        path.write_text(path.read_text().replace("keep_exclusions = false", "keep_exclusions = true"))
        exit_code, output = deployment.run_command("lyra", "submit", path, "--supersede")
        log_message(exit_code, output)
        job_count = deployment.require_command("lyra", *EXCLUSION, "--dry-run")["already_excluded_job_count"]
        return exit_code == 2, "exit code 2", f"exit code {exit_code} and {job_count} carried exclusion(s)"


run_check(check_submission)
