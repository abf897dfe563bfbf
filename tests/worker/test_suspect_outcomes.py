"""R20: an outcome does not count if a fault of the machine may have truncated the job's work."""

import os
import shutil
import tempfile
import time

import pytest

from skyledger.worker.failures import InfrastructureError
from skyledger.worker.processes.space import check_free_space
from tests.worker.site import IMAGE_BLOCK
from tests.worker.test_isolation import assert_jobs_succeed, build_command_keys, run_jobs

# In the child only, the disk is full for as long as the job's file exists.
FULL_DISK_HEADER = """
import shutil, types
shutil.disk_usage = lambda _: types.SimpleNamespace(total=1 << 40, free=0 if os.listdir() else 1 << 40)
"""


def assert_job_is_returned(site, caplog, problem):
    run_jobs(site, 1)
    assert not site.completions and not site.failures and problem in caplog.text


@pytest.mark.slow
@pytest.mark.parametrize(
    "statement", ["pass", "raise OSError('9 requested and 4 written')", "raise skyledger.ExcludeJob('empty')"]
)
def test_free_space_is_checked_before_the_files_of_a_job_are_removed(install_function, caplog, statement):
    site = install_function(f"pathlib.Path('psf').touch(); {statement}", header=FULL_DISK_HEADER)
    assert_job_is_returned(site, caplog, "is full")


@pytest.mark.slow
@pytest.mark.parametrize("is_command", [False, True])
def test_success_does_not_count_if_tmpdir_was_full_meanwhile(
    install_function, caplog, monkeypatch, tmp_path_factory, is_command
):
    def measure_disk(path):
        if not marker.exists():
            return usage
        samples.append(path)
        if len(samples) > 1:  # The first sample has been counted by now.
            marker.unlink()
        return usage._replace(free=0)

    usage, samples = shutil.disk_usage(tempfile.gettempdir()), []
    marker = tmp_path_factory.mktemp("markers") / "full"
    monkeypatch.setattr(shutil, "disk_usage", measure_disk)
    script = f"touch {marker}; timeout 5 sh -c 'while [ -e {marker} ]; do sleep 0.01; done' || rm {marker}"
    site = install_function(f"os.system({script!r})", **(build_command_keys(script) if is_command else {}))
    assert_job_is_returned(site, caplog, "is full")


def test_tmpdir_without_free_inodes_is_full(tmp_path, monkeypatch):
    def set_inodes(total_count, free_count):
        fields = (4096, 4096, 1 << 30, 1 << 30, 1 << 30, total_count, free_count, free_count, 0, 255)
        monkeypatch.setattr(os, "statvfs", lambda _: os.statvfs_result(fields))

    set_inodes(0, 0)  # As on btrfs, which has no limit.
    check_free_space(str(tmp_path))
    set_inodes(300, 1)
    with pytest.raises(InfrastructureError, match="is full"):
        check_free_space(str(tmp_path))


@pytest.mark.slow
def test_space_that_numpy_cannot_reserve_uses_no_attempt(install_function, caplog):
    site = install_function("raise OSError('Not enough free space to write 16777216 bytes')")
    assert_job_is_returned(site, caplog, "TMPDIR")


@pytest.mark.slow
def test_output_that_max_file_bytes_truncated_fails_the_attempt(install_function):
    body = """
        os.system("head -c 9000 /dev/zero > psf")
        return {"image": pathlib.Path("psf"), "mask": b""}"""
    run_jobs(site := install_function(body, max_file_bytes=5000), 1)
    assert "exceeds max_file_bytes = 5000" in site.get_failure_messages()[0]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("body", "keys"),
    [
        (
            "os.system(f'kill {SUPERVISOR_PID}; sleep 0.5; kill $$')",
            {"header": "SUPERVISOR_PID = os.getppid()"},
        ),
        ("pass", build_command_keys("trap : TERM; kill $PPID $$; sh -c 'kill $$' || true")),
    ],
)
def test_success_does_not_count_if_a_signal_ended_a_subprocess(install_function, caplog, body, keys):
    assert_job_is_returned(install_function(body, **keys), caplog, "termination signal")


@pytest.mark.slow
@pytest.mark.parametrize("definition", ["def", "async def"])
@pytest.mark.parametrize(
    "call", ["['bash', '-c', script], start_new_session=True", "['setsid', '-w', 'bash', '-c', script]"]
)
def test_function_whose_script_signals_a_separate_process_group_succeeds(
    install_function, tmp_path_factory, definition, call
):
    log_path = tmp_path_factory.mktemp("logs") / "runs"
    script = f"trap exit TERM; trap 'kill 0' EXIT; sleep 60 & echo run >> {log_path}"
    site = install_function(f"script = {script!r}; subprocess.run({call}, check=True)", definition)
    run_jobs(site, 3, slot_count=1)
    assert site.list_done_jobs() == [0, 1, 2] and len(log_path.read_text().split()) == 3


@pytest.mark.slow
def test_signalled_function_without_subprocesses_finishes(install_function):
    assert_jobs_succeed(
        install_function(
            "os.kill(SUPERVISOR_PID, 15); os.kill(os.getpid(), 15)", header="SUPERVISOR_PID = os.getppid()"
        ),
        1,
    )


@pytest.mark.slow
def test_background_writer_of_a_command_finishes_its_output(install_function):
    script = "touch mask; exec 3> image; echo pixels > >(sleep 0.5; cat >&3)"
    assert_jobs_succeed(site := install_function("pass", function=None, command=("bash", "-c", script)), 1)
    assert any(b"pixels\n" in contents for file, contents in site.files.items() if file.block == IMAGE_BLOCK)


@pytest.mark.slow
def test_background_writer_that_does_not_finish_fails_the_attempt(install_function):
    started_at = time.monotonic()
    keys = build_command_keys("exec 3> image; ( (sleep 100; echo pixels >&3) &)")
    run_jobs(site := install_function("pass", **keys), 1)
    assert (
        "was still writing 'image'" in site.get_failure_messages()[0] and time.monotonic() < started_at + 90
    )


@pytest.mark.slow
def test_sleep_that_inherited_an_output_is_no_writer(install_function):
    assert_jobs_succeed(install_function("pass", **build_command_keys("exec 3> image; (sleep 100 &)")), 1)


@pytest.mark.slow
def test_function_has_no_child_process_that_it_did_not_start(install_function):
    body = """
        subprocess.Popen(["true"])
        try:
            while True: os.wait()
        except ChildProcessError: pass"""
    assert_jobs_succeed(install_function(body, timeout_s=30), 2)
