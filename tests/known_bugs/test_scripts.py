"""Runs the script of each open bug on real processes. README.md lists the bugs.

A script exits with 1 while its bug exists, with 0 once it is fixed or with `--control`, and with 2 if its
set-up fails. Delete it when the fix has a test of its own. The scripts of `FINDINGS` are outside the repository.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
SCRIPTS = [path for path in sorted(DIRECTORY.glob("*/*.py")) if path.read_text().startswith("#!")]
FINDINGS_DIRECTORY = DIRECTORY.parents[2] / "shared" / "findings"
FINDINGS = {  # The slowest come first.
    "L6": "records/rebalance_ignores_worker_stages.py",
    "L9": "sites/restart_during_resize_stops_site.py",
    "L7": "campaigns/trial_module_stops_main_campaign.py",
    "S7": "tracer/tmpfs_file_is_hashed_at_every_open.py",
    "L5": "records/priority_shard_blocks_approval.py",
    "D10": "records/trial_timeout_revokes_done_jobs.py",
    "L8": "graphs/excluded_band_job_refuses_release.py",
    "Q1": "graphs/trace_denies_published_row.py",
    "Q2": "campaigns/queries_refuse_default_campaign.py",
    "Q4": "suspected/finish_bound_is_false.py",
    "Q5": "graphs/release_counts_images_as_exposures.py",
    "Q6": "records/cancel_lowers_stage_counts.py",
    "X6": "sites/other_operator_retires_drained_site.py",
    "L11": "clients/once_never_reports_failed_pilots.py",
    "S8": "campaigns/trial_file_refuses_main_release.py",
    "L10": "sites/ledger_only_table_crashes_rebuild.py",
    "Q7": "public/campaign_error_omits_stage_name.py",
}
CASES = [
    *(pytest.param(FINDINGS_DIRECTORY / name, id=row) for row, name in FINDINGS.items()),
    *(pytest.param(path, id=f"{path.parent.name}/{path.stem}") for path in SCRIPTS),
]
TIMEOUT_S = 600
SETUP_ATTEMPT_COUNT = 3  # A cluster may start too slowly beside the other scripts.
PASS_COUNT = 3  # Several bugs depend on timing, so one run without the bug does not show a fix.
VERDICT = re.compile(r"expected |BUG: ")  # Without one, exit code 1 is a crash.
# Scripts share ports, and no process may outlive one.
UNSHARE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
SHELL_SCRIPT = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?'


@pytest.mark.known_bug
@pytest.mark.slow
@pytest.mark.timeout(PASS_COUNT * SETUP_ATTEMPT_COUNT * TIMEOUT_S + 60)
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="open bug")
@pytest.mark.parametrize("script", CASES)
def test_bug_is_fixed(script):
    if not script.exists():
        pytest.skip("the independent testers' findings are not beside the repository")
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode:
        pytest.skip("creating namespaces needs root")
    if (
        "SKYLEDGER_8131C54" in script.read_text()
        and not Path(os.environ.get("SKYLEDGER_8131C54", "")).is_file()
    ):
        pytest.skip("SKYLEDGER_8131C54 does not name that release's program")
    for _ in range(PASS_COUNT):
        assert_script_passes(script)


def assert_script_passes(script):
    for _ in range(SETUP_ATTEMPT_COUNT):
        result = run_script(script)
        output = f"{result.stderr[-1000:]}{result.stdout[-1000:]}"
        if result.returncode == 0 or (result.returncode == 1 and VERDICT.search(result.stdout)):
            assert result.returncode == 0, output
            return
    pytest.fail(f"the script did not reach its check, and exited with {result.returncode}: {output}")


def run_script(script):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        environment = os.environ | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "TMPDIR": directory,
            "PYTHONDONTWRITEBYTECODE": "1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        command = ["sh", "-c", SHELL_SCRIPT, "sh", "timeout", str(TIMEOUT_S), sys.executable, script]
        return subprocess.run(
            [*UNSHARE_COMMAND, *command], cwd=directory, env=environment, capture_output=True, text=True
        )
