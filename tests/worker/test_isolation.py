"""R19: an attempt has its own directory and processes, unchanged code, and no storage credential."""

import asyncio
import contextlib
import os
import select
import signal
import tempfile
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uvloop

from skyledger.protocol.resources import Resources
from skyledger.worker.processes import runner
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, wait_until

parametrize_definitions = pytest.mark.parametrize("definition", ["def", "async def", "shared async def"])


def build_command_keys(script):
    return {"function": None, "command": ("sh", "-ec", f"{script}; touch image mask")}


def run_jobs(site, job_count, block=IMAGE_BLOCK, slot_count=2, **fields):
    async def run_lease():
        async with site.start_worker(slot_count, resources=Resources(2, 1000)):
            if block == PATCH_BLOCK:
                await site.run_block(IMAGE_BLOCK)
            site.grant_lease(block, range(job_count), **fields)
            await site.wait_until_idle()

    uvloop.run(run_lease())


def assert_jobs_succeed(site, job_count):
    run_jobs(site, job_count)
    assert not site.failures, site.failures[0].message
    assert site.list_done_jobs() == list(range(job_count))


@pytest.mark.slow
def test_shared_child_has_its_own_process_group_in_the_session_of_its_worker(install_function):
    assert_jobs_succeed(
        install_function(
            f"assert (os.getsid(0), os.getpgrp()) == ({os.getsid(0)}, os.getpid())", "shared async def"
        ),
        1,
    )


@pytest.mark.slow
@parametrize_definitions
def test_each_job_has_its_own_directory_and_parameters(install_function, definition):
    body = f"""
        assert not os.listdir() and os.path.samefile(".", tempfile.gettempdir())
        assert job.parameters.pop("gain") == 2
        pathlib.Path("image.tmp").write_text(str(job.detector))
        {"await asyncio.sleep(0.002)" if definition != "def" else ""}
        assert pathlib.Path("image.tmp").read_text() == str(job.detector)
        os.chdir(DIRECTORY)"""
    assert_jobs_succeed(install_function(body, definition), 100)


@pytest.mark.slow
@parametrize_definitions
def test_directory_is_emptied_although_a_job_restores_its_modification_time(install_function, definition):
    body = "assert not os.listdir(); pathlib.Path('image.dat').touch(); os.utime('.', (0, 0))"
    assert_jobs_succeed(install_function(body, definition), 6)


@pytest.mark.slow
@pytest.mark.parametrize("statement", ["os.umask(0o777)", "os.chmod('.', 0o500)"])
def test_job_inherits_no_permissions_from_the_previous_job(install_function, statement):
    body = f"assert os.umask(0) != 0o777 and os.stat('.').st_mode & 0o200; {statement}"
    assert_jobs_succeed(install_function(body), 4)


@pytest.mark.slow
def test_memory_limits_the_children_of_a_function_that_cannot_share_one(
    install_function, tmp_path, monkeypatch
):
    monkeypatch.setattr(runner, "CHILD_MEMORY_MIB", 500)
    body = "pathlib.Path('tmp').touch(); (DIRECTORY / f'{os.getpgrp()}.pid').touch()"
    site = install_function(body, "shared async def", unchecked_inputs=("{pipeline}/*.pid",))
    run_jobs(site, 20, slot_count=20)
    assert len(site.list_done_jobs()) == 20 and len(list(tmp_path.glob("*.pid"))) == 1 + 2


@pytest.mark.slow
@parametrize_definitions
def test_job_leaves_no_process(install_function, tmp_path, definition):
    async def run_lease():
        async with site.start_worker(2):
            site.grant_lease(IMAGE_BLOCK, range(4))
            await site.wait_until_idle()
            pids = (tmp_path / "pids").read_text().split()
            await wait_until(lambda: not any(Path("/proc", pid).exists() for pid in pids), 10)

    site = install_function('os.system(f"setsid sleep 100 & echo $! >> {DIRECTORY}/pids")', definition)
    uvloop.run(run_lease())
    assert site.list_done_jobs() == [0, 1, 2, 3]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("statement", "process_count"),
    [
        ("pass", 1),
        ("asyncio.create_task(asyncio.sleep(100))", 3),
        ("threading.Thread(target=time.sleep, args=[100]).start()", 3),
        ("await asyncio.to_thread(time.sleep, 0)", 1),
        ("asyncio.get_running_loop().run_in_executor(None, time.sleep, 100)", 3),
    ],
)
def test_child_is_reused_unless_a_job_leaves_work_running(
    install_function, tmp_path, statement, process_count
):
    body = f"(DIRECTORY / f'{{os.getppid()}}.pid').touch(); {statement}"
    run_jobs(install_function(body, "async def", "import threading"), 3, slot_count=1)
    assert len(list(tmp_path.glob("*.pid"))) == process_count


@pytest.mark.slow
def test_child_of_an_async_patch_function_is_reused(install_function, tmp_path):
    site = install_function(
        "(DIRECTORY / f'{os.getppid()}.pid').touch()", "async def", "import pandas", "patch"
    )
    run_jobs(site, 3, PATCH_BLOCK, slot_count=1)
    assert len(list(tmp_path.glob("*.pid"))) == 1


@pytest.mark.slow
@parametrize_definitions
def test_files_beside_an_input_belong_to_one_job(install_function, tmp_path, definition):
    body = f"""
        path = job.inputs[0].get_path("image").with_name("weights")
        path.touch(exist_ok=False)
        {"await asyncio.sleep(0.01)" if definition != "def" else "assert not any(map(os.path.exists, PATHS))"}
        PATHS.append(path)"""
    run_jobs(site := install_function(body, definition, "PATHS = []", "patch"), 6, PATCH_BLOCK)
    assert not site.failures, site.failures[0].message
    assert len(site.list_done_jobs(PATCH_BLOCK)) == 6


@pytest.mark.slow
@parametrize_definitions
def test_table_keeps_its_values_when_the_next_job_reuses_its_array(install_function, definition):
    body = """
        VALUES[0] = job.detector
        return {"image": pa.table({"detector": VALUES}), "mask": b"%d" % job.detector}"""
    site = install_function(body, definition, "import numpy; VALUES = numpy.zeros(1)")
    assert_jobs_succeed(site, site.plan.graph.job_counts[IMAGE_BLOCK])
    site.seal_block(IMAGE_BLOCK)
    files, masks = (site.read_outputs(IMAGE_BLOCK, name) for name in ("image", "mask"))
    detectors = [pq.ParquetFile(pa.BufferReader(file)).read()["detector"][0].as_py() for file in files]
    assert detectors == list(map(int, masks))


@pytest.mark.slow
def test_multiprocessing_works_in_every_job_under_a_long_tmpdir(install_function, tmp_path, monkeypatch):
    (directory := tmp_path / ("t" * 100)).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    body = """
        with multiprocessing.get_context("forkserver" if job.detector % 2 else "fork").Manager() as manager:
            assert sum(manager.list([1, 2])) == 3"""
    assert_jobs_succeed(install_function(body), 6)


@pytest.mark.slow
def test_worker_needs_no_memfd_create_of_python(install_function, monkeypatch):
    """conda-forge builds Python without it."""
    monkeypatch.delattr(os, "memfd_create", raising=False)
    run_jobs(site := install_function("pass", shares_module_state=True), 1, PATCH_BLOCK)
    assert len(site.list_done_jobs(PATCH_BLOCK)) == 1


@pytest.mark.slow
def test_job_keeps_the_files_of_its_import(install_function):
    header = "FILE = tempfile.NamedTemporaryFile()"
    assert_jobs_succeed(install_function("assert os.path.exists(FILE.name)", header=header), 5)


@pytest.mark.slow
@parametrize_definitions
def test_job_gets_only_its_own_credentials(install_function, monkeypatch, definition):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "site-secret")
    monkeypatch.setenv("SKYLEDGER_JOB_AWS_PROFILE", "raw")
    body = """
        assert b"site-secret" not in pathlib.Path("/proc/self/environ").read_bytes()
        assert (os.environ["AWS_PROFILE"], os.environ["AWS_SHARED_CREDENTIALS_FILE"]) == ("raw", os.devnull)
    """
    assert_jobs_succeed(install_function(body, definition), 1)


@pytest.mark.slow
def test_job_that_only_hard_links_its_code_counts(install_function):
    assert_jobs_succeed(install_function("os.link(__file__, DIRECTORY / 'link')"), 1)


@pytest.mark.slow
@pytest.mark.parametrize(
    "change",
    [
        "link.unlink()",  # The link count no longer explains the ctime.
        "link.write_text(link.read_text() + '#')",
        "link.write_text(link.read_text()[:-1] + '#'); os.utime(link, ns=(0, mtime_ns))",
    ],
    ids=["removed link", "appended byte", "same size and mtime"],
)
def test_worker_reports_a_job_that_may_have_changed_its_code_through_a_link(install_function, change):
    body = f"""
        mtime_ns = os.stat(__file__).st_mtime_ns
        os.link(__file__, link := DIRECTORY / 'link')
        {change}"""
    run_jobs(site := install_function(body), 1)
    assert not site.completions and any("hard-linked" in (poll.problem or "") for poll in site.polls)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("body", "keys"),
    [
        ("pathlib.Path('/dev/full').write_text('x')", {}),
        ("raise skyledger.ExcludeJob(os.strerror(errno.EDQUOT))", {}),
        ("pass", build_command_keys("head -c 1 /dev/zero > /dev/full")),
    ],
)
def test_full_disk_uses_no_attempt(install_function, caplog, body, keys):
    run_jobs(site := install_function(body, **keys), 1)
    assert "TMPDIR" in caplog.text and not site.completions and not site.failures


@pytest.mark.slow
def test_job_that_ignores_a_failed_copy_does_not_count(install_function, caplog):
    body = """
        job.inputs.copies._directory = "absent/inputs"
        try: job.inputs[0].get_path("image")
        except OSError: pass"""
    run_jobs(site := install_function(body, stage="patch"), 1, PATCH_BLOCK)
    assert (
        "cannot copy an input" in caplog.text and not site.list_done_jobs(PATCH_BLOCK) and not site.failures
    )


@pytest.mark.slow
@pytest.mark.parametrize("handler", ["raise", "pass", "raise skyledger.ExcludeJob('unreadable')"])
def test_input_above_max_file_bytes_fails_the_attempt(install_function, caplog, handler):
    body = f"""
        try: job.inputs[0].get_path("image")
        except OSError: {handler}"""
    run_jobs(site := install_function(body, stage="patch", max_file_bytes=1), 1, PATCH_BLOCK)
    assert not site.list_done_jobs(PATCH_BLOCK) and "TMPDIR" not in caplog.text
    assert "an input exceeds max_file_bytes = 1" in site.get_failure_messages()[0]


@pytest.mark.slow
@pytest.mark.parametrize("is_drained", [True, False])
@pytest.mark.parametrize("observe", [True, False])
def test_sigterm_uses_an_attempt_only_if_its_sender_is_unknown(
    install_function, tmp_path_factory, is_drained, observe
):
    async def signal_job():
        async with site.start_worker(1, drain := asyncio.Event()) as worker:
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(lambda: path.exists() and path.read_text())
            os.kill(int(path.read_text()), signal.SIGTERM)
            await asyncio.sleep(0.05)
            if is_drained:
                drain.set()
            await (worker if is_drained else site.wait_until_idle())

    path = tmp_path_factory.mktemp("markers") / "pid"
    keys = build_command_keys(f"echo $$ > {path}; sleep 100")
    site = install_function("pass", observe=observe, checks_exit_codes=True, **keys)
    uvloop.run(signal_job())
    assert not site.completions and bool(site.failures) != (is_drained or observe)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("body", "keys"),
    [
        ("pass", build_command_keys("sh -c 'kill -KILL $$'")),
        ("subprocess.run('kill -KILL $$', shell=True, check=True)", {}),
        ("memory = mmap.mmap(-1, 128 << 20); memory[::4096] = bytes(32768); time.sleep(60)", {}),
    ],
)
def test_wrapped_kill_and_shared_pages_get_more_memory(install_function, body, keys):
    site = install_function(body, max_memory_gb=1, **keys)
    run_jobs(site, 1, resources=Resources(0, 100))
    assert [item.memory_mib for poll in site.polls for item in poll.memory_requests] == [200]
    assert not site.failures


@pytest.mark.slow
@pytest.mark.parametrize(
    ("state", "is_shared"),
    [
        ("1", True),
        ("random.Random()", False),
        ("numpy.random.default_rng()", False),
        ("type('Generator', (), {})()", False),
        ("open(__file__)", False),
        ("os.environ.get('TMPDIR')", False),
        ("{'paths': (os.environ['TMPDIR'] + '/work',)}", False),
        ("type('Defaults', (), {'directory': os.getcwdb()})", False),
        ("lambda directory=os.path.abspath('work'): None", False),
        ("os.environ.update(OPTICS_CACHE=os.environ['TMPDIR'])", False),
        ("numpy.random.seed(1)", False),
        ("__import__('tempfile').mkdtemp(dir=os.path.dirname(__file__))", False),
    ],
)
def test_children_share_a_library_unless_it_has_state(
    install_function, tmp_path, monkeypatch, state, is_shared
):
    (library_directory := tmp_path / "site-packages").mkdir()
    source = f"import os, random, numpy.random\nIMPORTER_PID, STATE = os.getpid(), {state}"
    (library_directory / "optics.py").write_text(source)
    monkeypatch.syspath_prepend(library_directory)
    body = f"assert (optics.IMPORTER_PID != os.getpgrp()) == {is_shared}"
    assert_jobs_succeed(install_function(body, imports="import optics"), 2)


@pytest.mark.slow
@pytest.mark.parametrize(
    "statement",
    [
        "os.environ['GAIN'] = '2'",
        "GAIN = os.environ.setdefault('GAIN', '2')",
        "sensor.GAIN = '2'",
        "if True: setattr(sensor, 'GAIN', '2')",
        "result = sensor.configure()",
        "from sensor import configure\n@configure\ndef hook(): pass",
        "import sensor_settings",
        "import sensor.wrapper",
        "if None: import sensor.model\nsensor.GAIN = '2'",
        "try:\n    import absent\nexcept ImportError:\n    sensor.GAIN = '2'",
    ],
)
def test_library_is_imported_after_the_statement_that_configures_it(
    install_function, tmp_path, monkeypatch, statement
):
    (package := tmp_path / "site-packages/sensor").mkdir(parents=True)
    (package / "__init__.py").write_text(
        "import os\nGAIN, IMPORTER_PID = '1', os.getpid()\ndef configure(*_): os.environ['GAIN'] = '2'"
    )
    (package / "wrapper.py").write_text("import sensor\nsensor.configure()\nimport sensor.model")
    (tmp_path / "sensor_settings.py").write_text("import os\nresult = os.environ.update(GAIN='2')")
    (package / "model.py").write_text("import os, sensor\nGAIN = os.environ.pop('GAIN', sensor.GAIN)")
    monkeypatch.syspath_prepend(package.parent)
    body = "assert sensor.model.GAIN == '2' and sensor.IMPORTER_PID != os.getpgrp()"
    assert_jobs_succeed(install_function(body, imports=f"import sensor\n{statement}\nimport sensor.model"), 1)


@pytest.mark.slow
@pytest.mark.parametrize("statement", ["from lens import GAIN", "import lens\nGAIN = lens.GAIN"])
def test_value_is_read_before_a_later_library_replaces_it(install_function, tmp_path, monkeypatch, statement):
    (library_directory := tmp_path / "site-packages").mkdir()
    (library_directory / "lens.py").write_text("GAIN = 1")
    (library_directory / "lens_plugin.py").write_text("import lens\nlens.GAIN = 2")
    monkeypatch.syspath_prepend(library_directory)
    assert_jobs_succeed(install_function("assert GAIN == 1", imports=f"{statement}\nimport lens_plugin"), 1)


@pytest.mark.slow
@pytest.mark.parametrize(
    "statement",
    ["{}", "try:\n    len('')\nexcept:\n    pass\n{}", "try:\n    len('')\nfinally:\n    {}"],
    ids=["plain", "bare_except", "finally"],
)
def test_worker_imports_a_library_once_and_runs_no_own_code_in_the_server(
    install_function, tmp_path_factory, monkeypatch, statement
):
    (directory := tmp_path_factory.mktemp("prefix") / "site-packages").mkdir()
    log_path = directory.with_name("imports")
    append = f"with open({str(log_path)!r}, 'a') as log: print({{}}, file=log)"
    (directory / "optics.py").write_text(append.format("'library'"))
    monkeypatch.syspath_prepend(directory)
    imports = "import optics\n" + statement.format(append.format("os.getpgrp() == os.getpid()"))
    run_jobs(site := install_function("pass", imports=imports), 2, slot_count=1)
    assert site.list_done_jobs() == [0, 1]
    assert log_path.read_text().split() == ["library", "True", "True"]  # An inspection, and the slot's child.


@pytest.mark.slow
def test_own_module_that_a_library_imports_is_not_shared(install_function, tmp_path, monkeypatch):
    (library_directory := tmp_path / "site-packages").mkdir()
    (library_directory / "optics.py").write_text("import optics_settings")
    (tmp_path / "optics_settings.py").write_text("import os\nIMPORTER_PID = os.getpid()")
    monkeypatch.syspath_prepend(library_directory)
    body = "assert optics.optics_settings.IMPORTER_PID == os.getpgrp()"
    assert_jobs_succeed(install_function(body, imports="import optics"), 1)


def assert_program_is_killed_with_its_supervisor(install_function, tmp_path, wrapper, delay_s):
    script = f"{wrapper} sleep 60 & echo $! >> {tmp_path}/pids; sleep {delay_s}; kill -9 $PPID; wait"
    run_jobs(install_function("pass", observe=False, checks_exit_codes=True, **build_command_keys(script)), 1)
    for pid in map(int, (tmp_path / "pids").read_text().split()):
        with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as process:
            assert select.select([process], [], [], 10)[0], f"process {pid} still runs"


@pytest.mark.slow
def test_process_group_of_a_job_is_killed_with_its_supervisor(install_function, tmp_path):
    assert_program_is_killed_with_its_supervisor(install_function, tmp_path, "", 0.2)


@pytest.mark.slow
@pytest.mark.parametrize("wrapper", ["timeout 100", "setsid"])
def test_other_process_groups_of_a_job_are_killed_with_its_supervisor(install_function, tmp_path, wrapper):
    assert_program_is_killed_with_its_supervisor(install_function, tmp_path, wrapper, 3)


@pytest.mark.slow
def test_job_survives_the_end_of_its_other_process_groups(install_function):
    script = "for step in 1 2 3 4 5; do timeout 9 sleep 0.1 & setsid -w sleep 0.2; wait $!; done"
    assert_jobs_succeed(install_function("pass", **build_command_keys(script)), 2)
