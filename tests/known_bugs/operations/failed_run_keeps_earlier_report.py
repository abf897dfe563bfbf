#!/usr/bin/env python3
"""OP31: `run` writes `report.json` also when it fails.

A second run into one output directory fails because its pipeline has a syntax error. `report.json` is still
the first run's, with `published` and `verified` true and no `error`. With --control, the second run's jobs
fail instead.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from support import IS_CONTROL, PIPELINE_SOURCE, SetupError, format_campaign, run_check


def check_report():
    with tempfile.TemporaryDirectory(prefix="operations-") as name:
        directory = Path(name)
        environment = os.environ | {"ATTEMPT_LOG": os.devnull, "PYTHONDONTWRITEBYTECODE": "1"}

        def run_campaign(source):
            (directory / "survey_pipeline.py").write_text(source)
            return subprocess.run(
                ["skyledger", "run", "campaign.toml", "--output", "out"],
                cwd=directory,
                env=environment,
                capture_output=True,
                timeout=120,
            ).returncode

        (directory / "campaign.toml").write_text(
            format_campaign("dr1", exposure_count=1, policy="max_attempts = 1")
        )
        if exit_code := run_campaign(PIPELINE_SOURCE):
            raise SetupError(f"the first run gave exit code {exit_code}")
        exit_code = run_campaign(
            PIPELINE_SOURCE + ("def stack_images(job): return None\n" if IS_CONTROL else "def\n")
        )
        report_path = directory / "out" / "report.json"
        report = json.loads(report_path.read_text()) if report_path.exists() else {}
        got = {key: str(report.get(key))[:40] for key in ("published", "verified", "error")}
        return (
            not report.get("published"),
            "no report of success after a failed run",
            f"exit code {exit_code} and {got}",
        )


run_check(check_report)
