"""Plain functions run in reusable child processes."""

import asyncio
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
import uvloop

from skyledger.worker.processes import functions
from tests.worker.site import IMAGE_BLOCK, wait_until

SOURCE = """
import ctypes, os, random, sys, time
import numpy as np

RECORDS_PATH = os.path.dirname(__file__) + "/records"
SUPERVISOR_PID = os.getppid()
generator, leaked = np.random.default_rng(), []

def record(*values):
    with open(RECORDS_PATH, "a") as file:
        print(os.getpid(), *values, file=file)

def wait_for_records(count):
    while len(open(RECORDS_PATH).readlines()) < count:
        time.sleep(0.01)

def image(job):
    {statement}
    return {{"image": b"", "mask": b""}}

def patch(job): ...
"""


@pytest.fixture
def install_statement(install_pipeline, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("records").touch()
    default_keys = {"unchecked_inputs": ("{pipeline}/records",)}
    return lambda statement, **keys: install_pipeline(
        SOURCE.format(statement=statement), image=default_keys | keys
    )


def read_records():
    return [line.split() for line in Path("records").read_text().splitlines()]


def run_jobs(site, job_count, slot_count):
    async def run_lease():
        async with site.start_worker(slot_count):
            site.grant_lease(IMAGE_BLOCK, range(job_count))
            await site.wait_until_idle()

    uvloop.run(run_lease())
    assert site.list_done_jobs() == list(range(job_count))


@pytest.mark.slow
def test_each_slot_reuses_one_process_with_its_own_random_state(install_statement, capsys):
    statement = (
        "record(random.random(), np.random.random(), generator.random()); wait_for_records(3); print('done')"
    )
    run_jobs(install_statement(statement, shares_module_state=True), 100, 3)
    pids, *draws = map(set, zip(*read_records(), strict=True))
    assert len(pids) == 3 and str(os.getpid()) not in pids
    assert list(map(len, draws)) == [100] * 3
    assert not any(Path("/proc", pid).exists() for pid in pids)
    assert capsys.readouterr().err.count("done") == 100


@pytest.mark.slow
def test_process_that_leaks_is_replaced(install_statement, monkeypatch):
    monkeypatch.setattr(functions, "MAX_LEAKED_BYTES", 0)
    run_jobs(
        install_statement(
            "leaked.append(b'x' * 50_000_000); record(len(leaked)); time.sleep(0.05)",
            shares_module_state=True,
        ),
        8,
        1,
    )
    assert 2 < max(int(leak_count) for _, leak_count in read_records()) < 7


@pytest.mark.slow
def test_job_that_holds_the_interpreter_lock_can_be_cancelled(install_statement):
    async def run_leases():
        async with site.start_worker(1):
            lease_id = site.grant_lease(IMAGE_BLOCK, [0, 1])
            await wait_until(read_records)
            site.cancel_lease(lease_id)
            site.grant_lease(IMAGE_BLOCK, [9], attempt=2)
            await wait_until(lambda: site.completions and not Path("/proc", read_records()[0][0]).exists())

    site = install_statement("record(); ctypes.PyDLL(None).sleep(300 * (job.attempt == 1))")
    uvloop.run(run_leases())
    assert site.list_done_jobs() == [9] and not site.failures


@pytest.mark.slow
def test_running_job_finishes_when_every_process_gets_sigterm(install_statement):
    async def drain_worker():
        drain = asyncio.Event()
        async with site.start_worker(1, drain) as worker:
            site.grant_lease(IMAGE_BLOCK, [0, 1])
            await wait_until(read_records)
            drain.set()
            for pid in read_records()[0]:
                os.kill(int(pid), signal.SIGTERM)
            Path("records").write_text("\n\n")
            await worker

    site = install_statement("record(os.getppid(), SUPERVISOR_PID); wait_for_records(2)")
    uvloop.run(drain_worker())
    assert site.list_done_jobs() == [0] and not site.failures


@pytest.mark.slow
def test_job_has_the_settings_of_a_plain_interpreter(install_statement):
    settings = (
        "gc.get_threshold()[0], sys.getswitchinterval(), signal.getsignal(2) is signal.default_int_handler"
    )
    run_jobs(install_statement(f"import gc, signal; record({settings})"), 1, 1)
    script = f"import gc, signal, sys; signal.signal(2, signal.default_int_handler); print({settings})"
    assert read_records()[0][1:] == subprocess.check_output([sys.executable, "-c", script], text=True).split()


@pytest.mark.slow
def test_sigterm_ends_a_fork_that_has_not_yet_run(install_statement):
    """The signal is sent before the at-fork handlers that the function server has registered."""
    statement = """import signal
    libc = ctypes.CDLL(None)
    terminate = ctypes.CFUNCTYPE(None)(lambda: os.kill(os.getpid(), signal.SIGTERM))
    libc.__register_atfork(None, None, terminate, None)
    record(os.waitpid(os.fork() or os._exit(0), 0)[1])"""
    run_jobs(install_statement(statement), 1, 1)
    assert read_records()[0][1] == str(signal.SIGTERM.value)
