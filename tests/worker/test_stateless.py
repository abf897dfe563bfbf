"""R19: without `shares_module_state`, only the calls of a stateless function share a process."""

import pytest
import uvloop

from skyledger.worker.processes.stateless import is_stateless
from tests.worker.site import IMAGE_BLOCK, PIPELINE_MODULE, list_detectors
from tests.worker.test_isolation import assert_jobs_succeed, run_jobs
from tests.worker.test_observation import list_records

IMPORTS = "import asyncio, functools, hashlib, os, random, numpy as np, pyarrow as pa, skyledger"


def build_function(header, body):
    namespace = {"__name__": PIPELINE_MODULE}
    exec(f"{IMPORTS}\n{header}\nasync def image(job):\n    {body}", namespace)
    return namespace["image"]


@pytest.mark.parametrize(
    ("header", "body"),
    [
        ("", "await asyncio.sleep(random.uniform(0, 1)); return {'image': os.urandom(8)}"),
        (
            "UNUSED = []",
            "return pa.table({'sha256': [hashlib.sha256(x.read()).digest() for x in job.inputs]})",
        ),
        ("GAINS = (1, 2)\ndef scale(x, gain=GAINS[0]): return x * gain", "a = np.ones(4); a[0] = scale(2)"),
        (
            "from asyncio import sleep\nfrom skyledger import ExcludeJob",
            "await sleep(0); raise ExcludeJob('')",
        ),
        ("from numpy import ones\nfrom pyarrow import table", "table({'a': np.linalg.inv(ones((1, 1)))[0]})"),
        ("", "import json; open(os.environ['LOG'], 'a').write(json.dumps(1))"),
    ],
)
def test_function_with_constants_and_known_libraries_is_stateless(header, body):
    assert is_stateless(build_function(header, body))


@pytest.mark.parametrize(
    ("header", "body"),
    [
        ("FLATS = []", "FLATS.append(1)"),
        ("FLATS = (np.ones(4),)", "FLATS[0][0] = 2"),
        ("FLATS = {}", "return [lambda: FLATS.clear() for _ in job]"),
        ("count = 0", "global count; count += 1"),
        ("@functools.cache\ndef load_flat(): return np.ones(4)", "load_flat().fill(2)"),
        ("def load_flat(cache={}): return cache", "load_flat()"),
        ("def load_flat(*, cache={}): return cache", "load_flat()"),
        ("def build(cache): return lambda: cache\nload_flat = build({})", "load_flat()"),
        ("def load_flat(): ...\nload_flat.cache = {}", "load_flat.cache.clear()"),
        ("class Flat: cache = {}", "Flat.cache.clear()"),
        ("add_flat = [].append", "add_flat(1)"),
        ("draw = random.Random(1).random", "draw()"),
        ("import contextlib\n@contextlib.contextmanager\ndef hold(cache=[]): yield cache", "hold()"),
        ("import logging", "logging.getLogger()"),
        ("", "import astropy"),
        ("", "from . import settings"),
        ("", "np.ctypeslib.load_library('libm', '/').rand()"),
        ("", "alias = np; alias.ctypeslib.load_library('libm', '/')"),
        ("", "from numpy import ctypeslib"),
        ("from numpy.ctypeslib import load_library", "load_library('libm', '/')"),
        ("import numpy.ctypeslib as bindings", "bindings.load_library('libm', '/')"),
        ("", "np.load('model.npy', allow_pickle=True)"),
        ("", "np.flat = 1"),
        ("", "random.seed(job.detector)"),
        ("from numpy.random import seed as restart", "restart(1)"),
        ("", "np.seterr(all='raise')"),
        ("", "os.environ['GAIN'] = '2'"),
        ("", "os.environ.update(GAIN='2')"),
        ("from os import environ", "environ.clear()"),
        ("", "os.chdir('/')"),
        ("", "globals().update(count=1)"),
    ],
)
def test_function_that_can_reach_state_is_not_stateless(header, body):
    assert not is_stateless(build_function(header, body))


@pytest.mark.slow
def test_jobs_keep_no_fork_if_the_import_sets_a_seed(install_function):
    body = "assert random.random() == 0.13436424411240122"
    assert_jobs_succeed(install_function(body, imports="import random; random.seed(1)"), 12)


@pytest.mark.slow
def test_stateless_async_calls_on_many_slots_share_a_child(install_function, caplog):
    body = "assert os.getpid() == os.getpgrp()"  # An isolated call is a fork.
    run_jobs(site := install_function(body, "async def", imports="import os"), 3, slot_count=65)
    assert len(site.list_done_jobs()) == 3 and "shares_module_state" not in caplog.text


@pytest.mark.slow
def test_fork_is_kept_only_while_stateless_jobs_read_the_same(install_function, tmp_path_factory):
    directory = tmp_path_factory.mktemp("data")
    (directory / "flat").write_text("1")
    body = f"""
        import json.tool
        with open("{directory}/pids", "a") as file:
            print(os.getpid(), file=file)
        if job.detector == 7:
            open("{directory}/flat").read()"""
    site = install_function(body, imports="import os", unchecked_inputs=(f"{directory}/pids",))
    jobs = [list_detectors(site).index(detector) for detector in range(10)]

    async def run_leases():
        async with site.start_worker(1):
            for job in jobs:
                site.grant_lease(IMAGE_BLOCK, [job])
                await site.wait_until_idle()

    uvloop.run(run_leases())
    pids = (directory / "pids").read_text().split()
    assert [pids.index(pid) for pid in pids] == [0, 1, 2, 3, 4, 4, 4, 4, 8, 9]
    names = [record.list_files() for record in list_records(site)]
    assert [f"{directory}/flat" in items for items in names] == [index == 7 for index in range(10)]
    assert all(any(name.endswith("/json/tool.py") for name in items) for items in names)


@pytest.mark.slow
def test_crash_of_a_kept_fork_fails_only_its_job(install_function):
    site = install_function("if job.detector == 94: os.abort()", imports="import os")
    job_count = list_detectors(site).index(94) + 3
    assert job_count > 10
    run_jobs(site, job_count, slot_count=1)
    assert len(site.list_done_jobs()) == job_count - 1
    assert "killed by signal 6" in site.get_failure_messages()[job_count - 3]
