#!/usr/bin/env python
"""PI26: a TOML date in `parameters` is a `datetime.date` under `jobs run`, but text on a worker."""

import json
import subprocess

from support import publish_images, run_check

EXPECTED = "equal parameters"


def build_date_case(directory, is_control):
    (directory / "visits.csv").write_text("id,ra,dec\n1,150.1,-27.1\n")
    value = '"2024-01-31"' if is_control else "2024-01-31"

    def compare_parameters():
        [image] = publish_images(directory, "visits.csv", sections=f"[pipeline.parameters]\ncutoff = {value}")
        arguments = [
            "jobs",
            "run",
            "campaign.toml",
            "--exposure",
            "1",
            "--detector",
            "0",
            "--output",
            "local",
        ]
        subprocess.run(["skyledger", *arguments], cwd=directory, check=True, capture_output=True)
        local = json.loads((directory / "local" / "image").read_text())["parameters"]
        return (
            EXPECTED
            if local == image["parameters"]
            else f"{local} locally and {image['parameters']} on a worker"
        )

    return EXPECTED, compare_parameters


run_check([build_date_case])
