"""`python -m tests.history.command HISTORY_DIRECTORY CLUSTER_FILE SITE pause ...`: a real operator command.

It is recorded as a call of the method "command", around the calls that it makes.
"""

import asyncio
import contextlib
import io
import secrets
import subprocess
import sys
import traceback
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from skyledger.cli.main import main
from skyledger.config.cluster import Role, load_cluster
from tests.history.checker.actions import REASON_PREFIX
from tests.history.recorder import create_site_recorder

REPOSITORY_DIRECTORY = Path(__file__).parents[2]


@dataclass(frozen=True)
class CommandRunner:
    history_directory: Path
    cluster_path: Path
    site: str

    async def run_command(self, *arguments: object) -> int:
        """Return the exit code. The checker judges the recorded output."""
        location = (self.history_directory.absolute(), self.cluster_path.absolute(), self.site)
        process = await asyncio.create_subprocess_exec(
            *map(str, (sys.executable, "-m", __name__, *location, *arguments)),
            cwd=REPOSITORY_DIRECTORY,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            return await process.wait()
        finally:
            if process.returncode is None:
                process.kill()
                await process.wait()

    async def run_action(self, *arguments: object) -> int:
        return await self.run_command(*arguments, f"--reason={create_reason()}")


def create_reason() -> str:
    """The unique reason identifies a command in the history, the audit log and the manifests."""
    return f"{REASON_PREFIX}{secrets.token_hex(6)}"


def record_command(history_directory: Path, cluster_path: Path, site: str, arguments: list[str]) -> int:
    """Write the options in `arguments` as `--name=value`, which is the form that the checker reads."""
    recorder = create_site_recorder(history_directory, load_cluster(cluster_path), site, Role.OPERATOR)
    with (
        contextlib.closing(recorder),
        mock.patch("skyledger.net.transport.open_network", recorder.open_network),
        contextlib.redirect_stdout(io.TextIOWrapper(io.BytesIO(), "utf-8", write_through=True)) as output,
    ):
        tick, exit_code = recorder.append_event("request", method="command", arguments=arguments), 1
        try:
            main([*arguments, f"--cluster={cluster_path}", f"--site={site}", "--json"])
        except SystemExit as error:
            exit_code = error.code
        except Exception:
            print(traceback.format_exc())
        text = output.buffer.getvalue().decode()
        recorder.append_event("reply", request=tick, exit_code=exit_code, output=text)
    print(text, end="")
    return exit_code


if __name__ == "__main__":
    sys.exit(record_command(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3], sys.argv[4:]))
