import asyncio
import contextlib
import json
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from skyledger.deploy.processes import open_process_group
from skyledger.system.errors import InputError, SkyledgerError
from skyledger.testbed import ports
from skyledger.testbed.output import lock_output_directory
from skyledger.testbed.report import Report
from tests.testbed.process_table import assert_session_ends, list_session_processes, requires_proc

PARENT_SCRIPT = """
import asyncio, pathlib, signal, sys
from skyledger.deploy.processes import open_process_group

async def main():
    async with open_process_group(pathlib.Path(sys.argv[1])) as group:
        group.add_process("with-child", ["sh", "-c", "sleep 100 & wait"]).start()
        paused = group.add_process("paused", ["sleep", "100"])
        paused.start()
        paused.send_signal(signal.SIGSTOP)
        await paused.wait_until_stopped()
        print(group.runtime_directory, flush=True)
        await asyncio.sleep(100)

asyncio.run(main())
"""


@requires_proc
def test_killing_the_parent_ends_all_descendants(tmp_path):
    command = [sys.executable, "-c", PARENT_SCRIPT, tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True) as parent:
        runtime_directory = Path(parent.stdout.readline().strip())
        process_count = len(list_session_processes(parent.pid))
        parent.kill()
    assert process_count >= 4
    assert_session_ends(parent.pid)
    assert not runtime_directory.exists()


@pytest.mark.parametrize(("exit_code", "expected_exit_code"), [(0, 1), (1, 1), (2, 2)])
def test_unexpected_exit_raises_with_the_log_tail(tmp_path, exit_code, expected_exit_code):
    async def run_process():
        async with open_process_group(tmp_path) as group:
            process = group.add_process("node", ["sh", "-c", f"seq 10000; echo cause >&2; exit {exit_code}"])
            process.start()
            while True:
                process.check_exit()
                await asyncio.sleep(0.01)

    with pytest.raises(SkyledgerError, match=rf"(?s)node exited with code {exit_code}.*cause$") as raised:
        asyncio.run(run_process())
    assert raised.value.exit_code == expected_exit_code
    assert len(str(raised.value)) < 5000


def test_reserved_port_is_usable_but_never_reserved_twice(monkeypatch):
    with contextlib.ExitStack() as stack:
        host, port = stack.enter_context(ports.reserve_address()).split(":")
        socket.create_server((host, int(port))).close()
        monkeypatch.setattr(ports, "PORT_RANGE", [int(port)])
        monkeypatch.setattr(ports, "MAX_ATTEMPTS", 1)
        with pytest.raises(SkyledgerError, match="no free port"):
            stack.enter_context(ports.reserve_address())


def write_export(directory, root_digest):
    directory.mkdir()
    (directory / "release.json").write_text(json.dumps({"root_digest": root_digest}))


def write_run_results(directory):
    with lock_output_directory(directory) as paths:
        paths.create_cluster_directory()
        write_export(paths.new_release, "first")
        paths.install_new_release()
        Report(campaign="dr1", slot_count=1).write_json(paths.report)
        with pytest.raises(InputError, match="another run"), lock_output_directory(directory):
            pass
    return paths


def test_rerun_keeps_the_earlier_release_until_it_has_a_new_one(tmp_path):
    (tmp_path / "notes.txt").touch()
    paths = write_run_results(tmp_path)
    paths.logs.mkdir()
    for name in ("lyra-store-7.log", "link-lyra-northmoor.log", "analysis.log"):
        (paths.logs / name).touch()
    with lock_output_directory(tmp_path):
        assert paths.release.exists() and not paths.report.exists() and not paths.cluster.exists()
        write_export(paths.new_release, "second")
        paths.install_new_release()
        assert "second" in (paths.release / "release.json").read_text()
        assert "first" in (paths.previous_release / "release.json").read_text()
        assert (tmp_path / "notes.txt").exists()
        assert [path.name for path in paths.logs.iterdir()] == ["analysis.log"]


@pytest.mark.parametrize(
    "name",
    [
        "cluster/cluster.toml",
        "release/release.json",
        "new-release/notes.txt",
        "previous-release/release.json",
        "report.json",
        "status.jsonl",
    ],
)
def test_rerun_refuses_what_a_user_created_after_the_first_run(tmp_path, name):
    with lock_output_directory(tmp_path):
        pass
    (path := tmp_path / name).parent.mkdir(exist_ok=True)
    path.write_text('{"root_digest": "production"}')
    with pytest.raises(InputError, match="not from an earlier run"), lock_output_directory(tmp_path):
        pass
    assert path.exists()


def test_release_that_only_the_report_names_is_from_a_run(tmp_path):
    with lock_output_directory(tmp_path) as paths:
        write_export(paths.release, "first")
        Report(campaign="dr1", slot_count=1, release="first").write_json(paths.report)
    for _ in range(2):
        with lock_output_directory(tmp_path):
            assert paths.release.exists() and not paths.report.exists()


def test_output_directory_with_a_users_release_is_refused(tmp_path):
    (tmp_path / "release").mkdir()
    with pytest.raises(InputError, match="not from an earlier run"), lock_output_directory(tmp_path):
        pass
    assert [path.name for path in tmp_path.iterdir()] == ["release"]


@requires_proc
def test_usage_includes_running_descendants(tmp_path):
    script = (
        "import time\ndata = b'x' * (50 << 20)\n"
        "while time.process_time() < 0.25: pass\nprint('ready')\ntime.sleep(100)"
    )

    async def run_process():
        async with open_process_group(tmp_path) as group, asyncio.timeout(30):
            process = group.add_process("parent", ["sh", "-c", '"$0" -c "$1" & wait', sys.executable, script])
            process.start()
            while "ready" not in process.log_path.read_text():
                await asyncio.sleep(0.02)
        return process

    process = asyncio.run(run_process())
    assert process.cpu_s >= 0.2
    assert process.peak_rss_bytes >= 50 << 20


def test_rerun_keeps_an_archived_or_refilled_cluster_directory(tmp_path):
    paths = write_run_results(tmp_path / "output")
    (paths.cluster / "ca.key").touch()
    paths.cluster.symlink_to(archive := paths.cluster.rename(tmp_path / "archive"))
    write_run_results(paths.directory)
    assert (archive / "ca.key").exists()
    for path in paths.cluster.glob("[!.]*"):  # As `rm cluster/*` does.
        path.unlink()
    (paths.cluster / "ca.key").touch()
    with pytest.raises(InputError, match="not from an earlier run"):
        write_run_results(paths.directory)
