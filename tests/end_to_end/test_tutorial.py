"""Runs the tutorial's own files and commands, from installation to a verified release."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from skyledger.testbed.ports import reserve_address
from tests.end_to_end.commands import COMMAND_TIMEOUT_S, runs_cluster

ROOT = Path(__file__).parents[2]
TUTORIAL = (ROOT / "docs/tutorial.md").read_text()
# For a command: a sentence of the tutorial, whose group the command's output must contain.
PROSE_CLAIMS = {
    "skyledger plan campaign.toml": r"there are ([\d,]+) image jobs",
    "skyledger status --watch": r"`status` ends with `(.+?)` and exit code 3",
    "skyledger jobs failed": r"# ([\d,]+) jobs, with one cause",
}
EXIT_CODES = {"skyledger status --watch": 3}


def list_code_blocks():
    """Return each block's preceding prose, language and text. The examples test later sections."""
    text = TUTORIAL[TUTORIAL.index("## Write a campaign") : TUTORIAL.index("## Run a data release")]
    return re.findall(r"(.*?)```(\w+)\n(.*?)```", text, re.DOTALL)


def list_commands(language, text):
    """Return each command, without its comment, and the output that the tutorial shows."""
    steps = re.split(r"^\$ ", text, flags=re.MULTILINE)[1:] if language == "console" else text.splitlines()
    return [(line.partition(" #")[0].strip(), output) for line, *output in map(str.splitlines, steps)]


def replace_ports(cluster_text, cleanup):
    """The tutorial's ports may be in use."""

    def reserve_port():
        return cleanup.enter_context(reserve_address()).partition(":")[2]

    def replace_range(match):
        return ", ".join(f'"localhost:{reserve_port()}"' for _ in range(int(match[1]), int(match[2]) + 1))

    cluster_text = re.sub(r'"localhost:\[(\d+)-(\d+)\]"', replace_range, cluster_text)
    return cluster_text.replace("dashboard = {", f"dashboard = {{ port = {reserve_port()},")


def install_package(clone_directory):
    """Run the first code block in a copy of the source. Return its final directory and PATH."""
    shutil.copytree(ROOT / "src", clone_directory / "src", ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("pyproject.toml", "README.md", "LICENSE"):
        shutil.copy(ROOT / name, clone_directory)
    commands = re.search(r"## Install\n.*?```sh\n(.*?)```", TUTORIAL, re.DOTALL)[1]
    output = subprocess.check_output(
        ["sh", "-ec", f'{commands}pwd; echo "$PATH"'],
        cwd=clone_directory,
        env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        text=True,
    )
    directory, search_path = output.splitlines()[-2:]
    assert Path(shutil.which("skyledger", path=search_path)).is_relative_to(clone_directory)
    return Path(directory), search_path


def run_shell(command, directory, search_path):
    return subprocess.run(
        ["sh", "-c", command],
        cwd=directory,
        env=os.environ | {"PATH": search_path},
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )


@pytest.mark.slow
@pytest.mark.timeout(900)  # pip installs every dependency.
@runs_cluster
def test_tutorial_reaches_a_verified_release_with_its_stated_counts(tmp_path):
    directory, search_path = install_package(tmp_path)
    outputs = {}
    with contextlib.ExitStack() as ports, contextlib.ExitStack() as cleanup:
        cleanup.callback(run_shell, "skyledger cluster down", directory, search_path)
        for prose, language, text in list_code_blocks():
            if language not in ("sh", "console"):
                name = re.search(r"`(\w+\.(?:csv|py|toml))`", prose)[1]
                (directory / name).write_text(replace_ports(text, ports) if name == "cluster.toml" else text)
                continue
            for command, expected_lines in list_commands(language, text):
                result = run_shell(command, directory, search_path)
                output = outputs[command] = result.stdout + result.stderr
                assert result.returncode == EXIT_CODES.get(command, 0), f"{command}\n{output}"
                assert set(expected_lines) <= set(output.splitlines()), f"{command}\n{output}"
    assert "Verified dr1" in outputs["skyledger verify dr1"]
    for command, pattern in PROSE_CLAIMS.items():
        assert re.search(rf"\b{re.search(pattern, TUTORIAL)[1]}\b", outputs[command]), outputs[command]
