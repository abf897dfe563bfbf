"""R18, R19: each attempt gives the record of what it read, and counts only if none of that changed."""

import asyncio
import contextlib
import hashlib
import os
import shutil
import sqlite3
from pathlib import Path

import pytest
import uvloop

from skyledger.protocol.software import derive_record_key
from skyledger.software.records import OTHER_INPUTS_NAME, Record, conceal_digest
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.worker import faults, observers
from tests.software.attempts import write_files
from tests.software.test_facts import create_wal_database
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE, list_detectors, wait_until
from tests.worker.test_isolation import assert_jobs_succeed, build_command_keys, run_jobs

pytestmark = pytest.mark.slow

BATCH_SOURCE = """
import numpy, pathlib, skyledger
{definition} image(batch):
    outputs = dict.fromkeys(["image", "mask"], [pathlib.Path("{path}").read_bytes()] * len(batch))
    {keyword} skyledger.BatchResult(outputs, indexes=numpy.arange(len(batch)))
def patch(job): ...
"""
KILL_TRACER = """
import os
tracer_pid = int(open("/proc/self/status").read().split("TracerPid:")[1].split()[0])  # 0 in the inspection.
if tracer_pid and not os.path.exists("{marker}"):
    os.mkdir("{marker}")
    os.kill(tracer_pid, 9)
"""


@pytest.fixture
def data_directory(tmp_path_factory):
    (directory := tmp_path_factory.mktemp("data")).joinpath("gain").write_text("1")
    return directory


@pytest.fixture(autouse=True)
def shorten_suspension(monkeypatch):
    monkeypatch.setattr(faults, "SUSPENSION_S", 1.0)


def list_records(site, block=IMAGE_BLOCK):
    uses = [use for item in site.completions if item.block == block for use in item.software]
    return [Record.decode(bytes(site.files[use.record])) for use in uses]


def list_problems(site):
    return [poll.problem for poll in site.polls if poll.problem]


def assert_file_is_recorded(site, path):
    assert list_records(site)
    for record in list_records(site):
        digests = record.list_files()[str(path)], hashlib.sha256(path.read_bytes()).hexdigest()
        assert len({conceal_digest(digest, derive_record_key("test-cluster")) for digest in digests}) == 1
        assert not record.unobserved_cause and not record.list_opaque_facts()


async def run_job(site, job):
    await wait_until(lambda: site.polls and site.polls[-1].pipeline_version and not site.polls[-1].problem)
    site.grant_lease(IMAGE_BLOCK, [job])
    await site.wait_until_idle()


@pytest.mark.parametrize(
    ("definition", "slot_count", "keys"),
    [
        ("def", 1, {}),
        ("def", 2, {}),
        ("async def", 1, {}),
        ("shared async def", 2, {}),
        ("def", 1, {"command": True}),
    ],
)
def test_record_has_the_file_that_a_job_reads(install_function, data_directory, definition, slot_count, keys):
    path = data_directory / "gain"
    keys = keys and build_command_keys(f"cat {path}")
    site = install_function(f"open('{path}').close()", definition, **keys)
    run_jobs(site, 3, slot_count=slot_count)
    assert site.list_done_jobs() == [0, 1, 2] and len(set(list_records(site))) == 1
    assert_file_is_recorded(site, path)
    if not keys:  # The fork server has imported numpy, and the child the pipeline.
        names = list_records(site)[0].list_files()
        assert f"{{pipeline}}/{PIPELINE_MODULE}.py" in names
        assert any(name.endswith("/numpy/__init__.py") for name in names)


@pytest.mark.parametrize(("definition", "keyword"), [("def", "return"), ("async def", "yield")])
def test_record_has_the_file_that_a_batch_reads(install_pipeline, data_directory, definition, keyword):
    source = BATCH_SOURCE.format(definition=definition, keyword=keyword, path=data_directory / "gain")
    site = install_pipeline(source, image={"function": None, "batch_function": f"{PIPELINE_MODULE}:image"})
    assert_jobs_succeed(site, 4)
    assert_file_is_recorded(site, data_directory / "gain")


def test_record_has_a_preloaded_library(install_function, tmp_path_factory, monkeypatch):
    (directory := tmp_path_factory.mktemp("prefix") / "site-packages").mkdir()
    (directory / "optics.py").write_text("import os\nIMPORTER_PID = os.getpid()")
    monkeypatch.syspath_prepend(directory)
    site = install_function("assert optics.IMPORTER_PID != os.getpgrp()", imports="import optics")
    assert_jobs_succeed(site, 2)
    assert_file_is_recorded(site, directory / "optics.py")


@pytest.mark.parametrize("shares_module_state", [False, True])
def test_record_has_an_earlier_jobs_file_only_if_they_share_state(
    install_function, data_directory, shares_module_state
):
    async def run_leases():
        async with site.start_worker(1):
            for job in (0, 1):
                await run_job(site, job)

    body = f"pathlib.Path(f'{data_directory}/flat{{job.detector}}').exists()"
    site = install_function(body, shares_module_state=shares_module_state)
    uvloop.run(run_leases())
    first, second = (("type", f"{data_directory}/flat{detector}") for detector in list_detectors(site)[:2])
    facts = list_records(site)[1].facts
    assert second in facts and (first in facts) == shares_module_state


@pytest.mark.parametrize("is_command", [False, True])
def test_record_omits_a_jobs_own_files(install_function, data_directory, is_command):
    for detector in range(64):
        (data_directory / f"raw{detector}").write_text(str(detector))
    keys = {"external_inputs": {"raw": ExternalInputSpec(f"{data_directory}/raw{{detector}}")}}
    if is_command:
        keys |= build_command_keys("cp {external_inputs.raw} copy; cat copy {job_file}")
    body = "shutil.copy(job.external_inputs['raw'], 'copy'); pathlib.Path('copy').resolve().read_text()"
    assert_jobs_succeed(site := install_function(body, header="import shutil", **keys), 4)
    (record,) = set(list_records(site))
    assert not [name for _, name in record.facts if "/raw" in name or "skyledger-job" in name]


@pytest.mark.parametrize(
    ("path", "keys", "expected_aspects"),
    [
        ("raw{detector}", {"shares_module_state": True}, {"opaque"}),
        (
            "raw{detector}",
            {"shares_module_state": True, "unchecked_inputs": (OTHER_INPUTS_NAME,)},
            {"unchecked"},
        ),
        ("raw0", {"shares_module_state": True}, set()),
        ("raw{detector}", {}, set()),
    ],
)
def test_job_that_can_use_another_jobs_external_input_is_not_reused(
    install_function, data_directory, path, keys, expected_aspects
):
    async def run_leases():
        async with site.start_worker(1):
            for job in range(2):
                await run_job(site, job)

    for detector in range(64):
        (data_directory / f"raw{detector}").write_text(str(detector))
    inputs = {"raw": ExternalInputSpec(f"{data_directory}/{path}")}
    site = install_function("open(job.external_inputs['raw']).read()", external_inputs=inputs, **keys)
    uvloop.run(run_leases())
    assert {
        aspect for aspect, name in list_records(site)[1].facts if name == OTHER_INPUTS_NAME
    } == expected_aspects


@pytest.mark.parametrize(
    ("definition", "keys"),
    [
        ("def", {"shares_module_state": True}),
        ("def", {"shares_module_state": True, "observe": False}),
        ("async def", {"in_worker": True}),
    ],
    ids=["observed", "unobserved", "in_worker"],
)
def test_job_does_not_get_a_cached_state_of_its_external_input(
    install_function, data_directory, definition, keys
):
    async def replace_input():
        async with site.start_worker(1):
            await run_job(site, 0)
            (data_directory / "gain").write_text("corrected")
            await run_job(site, 1)

    site = install_function(
        "return {'image': read_file(pathlib.Path(job.external_inputs['gain'])), 'mask': b''}",
        definition,
        "import functools; read_file = functools.cache(pathlib.Path.read_bytes)",
        external_inputs={"gain": ExternalInputSpec(f"{data_directory}/gain")},
        **keys,
    )
    uvloop.run(replace_input())
    assert b"corrected" in [site.files[pack] for pack in site.completions[-1].packs]


@pytest.mark.parametrize("observe", [True, False])
@pytest.mark.parametrize(
    ("script", "is_restored"),
    [
        ("ln {0}/current/flat link; cat link; rm link; touch {0}/other", False),
        ("cd {0}/v1; mv flat backup; echo 2 > flat; cat flat; mv backup flat", True),
    ],
    ids=["hard_link", "restored"],
)
def test_restored_external_input_discards_the_attempt(
    install_function, data_directory, script, is_restored, observe
):
    write_files(data_directory, {"v1/flat": "1", "current": "->v1"})
    os.utime(data_directory / "v1", (0, 0))
    inputs = {"flat": ExternalInputSpec(f"{data_directory}/current/flat")}
    keys = {"external_inputs": inputs, "observe": observe, "unchecked_inputs": (str(data_directory),)}
    run_jobs(site := install_function(f"os.system({script.format(data_directory)!r})", **keys), 1)
    assert not site.failures and site.list_done_jobs() == ([] if is_restored else [0])
    assert any("external_inputs.flat" in problem for problem in list_problems(site)) == is_restored


def test_new_rows_in_a_database_that_the_import_has_opened_discard_the_attempt(
    install_function, data_directory
):
    async def add_row():
        async with site.start_worker(1):
            await run_job(site, 0)
            with contextlib.closing(sqlite3.connect(path)) as connection:
                connection.executescript("insert into g values (2)")
            await run_job(site, 1)

    create_wal_database(path := data_directory / "g.db")
    body = "DATABASE.execute('select * from g').fetchall()"
    header = f"import sqlite3; DATABASE = sqlite3.connect('{path}'); {body}"
    site = install_function(body, header=header, shares_module_state=True)
    uvloop.run(add_row())
    assert site.list_done_jobs() == [0] and f"{path}-wal" in list_problems(site)[0]


def test_record_has_a_file_that_an_earlier_job_left_in_the_imports_directory(install_function, request):
    async def run_leases():
        async with site.start_worker(1):
            for job in range(2):
                await run_job(site, job)

    prefix = f"cache-{os.getpid()}-"
    request.addfinalizer(lambda: list(map(shutil.rmtree, Path("/dev/shm").glob(f"{prefix}*"))))
    header = f"import tempfile; PATH = pathlib.Path(tempfile.mkdtemp('', '{prefix}', '/dev/shm'), 'flat')"
    site = install_function("PATH.exists() or PATH.write_text('1'); PATH.read_text()", header=header)
    uvloop.run(run_leases())
    assert any(prefix in name for name in list_records(site)[1].list_files())


def test_job_that_updates_a_file_in_the_imports_directory_is_accepted(install_function, request):
    async def run_lease():
        async with site.start_worker(1):
            await run_job(site, 0)

    prefix = f"scratch-{os.getpid()}-"
    request.addfinalizer(lambda: list(map(shutil.rmtree, Path("/dev/shm").glob(f"{prefix}*"))))
    header = (
        f"import tempfile; PATH = pathlib.Path(tempfile.mkdtemp('', '{prefix}', '/dev/shm'), 'sources')\n"
        "PATH.write_text('1')"
    )
    site = install_function("with open(PATH, 'r+') as file: file.write(file.read())", header=header)
    uvloop.run(run_lease())
    assert site.list_done_jobs() == [0] and list_records(site)[0].list_opaque_facts()


def test_patch_jobs_with_different_inputs_have_one_record(install_function):
    body = "[item.get_path('image').read_bytes() for item in job.inputs]"
    run_jobs(site := install_function(body, header="import pandas", stage="patch"), 6, PATCH_BLOCK)
    assert len(site.list_done_jobs(PATCH_BLOCK)) == 6 and len(set(list_records(site, PATCH_BLOCK))) == 1


@pytest.mark.parametrize("kind", ["def", "async def", "command"])
@pytest.mark.parametrize("last_step", ["true", "false"])
def test_reverted_change_discards_the_attempt(install_function, data_directory, kind, last_step):
    async def revert_change():
        async with site.start_worker(2):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until((markers / "started").exists)
            path.write_text("2")
            path.write_text("1")
            (markers / "changed").touch()
            await site.wait_until_idle()
            assert not site.completions and not site.failures and site.cancelled_slot_seconds
            assert any(str(path) in problem for problem in list_problems(site))
            await run_job(site, 0)

    path, markers = data_directory / "gain", data_directory / "markers"
    markers.mkdir()
    script = f"cat {path}; cd {markers}; touch started; until [ -e changed ]; do sleep 0.02; done"
    script = f"({script}); {last_step}"
    keys = build_command_keys(script) if kind == "command" else {}
    definition = kind.replace("command", "def")
    site = install_function(
        f"assert not os.system({script!r})", definition, unchecked_inputs=(str(markers),), **keys
    )
    uvloop.run(revert_change())
    assert (site.list_done_jobs(), len(site.failures)) == (([0], 0) if last_step == "true" else ([], 1))


@pytest.mark.parametrize("definition", ["def", "shared async def"])
def test_job_that_has_waited_for_a_file_runs_again_at_once(install_function, data_directory, definition):
    async def create_file():
        async with site.start_worker(2):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(log_path.exists)
            (data_directory / "staged").write_text("1")
            (data_directory / "staged").rename(data_directory / "ready")
            await site.wait_until_idle()

    log_path = data_directory / "log"
    body = f"""
        while not os.path.exists('{data_directory}/ready'):
            pathlib.Path('{log_path}').touch()
    """
    site = install_function(body, definition, unchecked_inputs=(str(log_path),))
    uvloop.run(create_file())
    assert (site.list_done_jobs(), list_problems(site)) == ([0], []) and site.cancelled_slot_seconds
    assert list_records(site)[0].facts["type", f"{data_directory}/ready"] == "file"


@pytest.mark.parametrize(
    ("definition", "hit_count", "is_marker"),
    [("def", 1, True), ("def", 2, False), ("shared async def", 2, True)],
)
def test_record_names_a_marker_that_a_discarded_attempt_waited_for(
    install_function, data_directory, definition, hit_count, is_marker
):
    async def create_file():
        async with site.start_worker(2):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(log_path.exists)
            path.touch()
            await site.wait_until_idle()

    path, log_path = data_directory / "ready", data_directory / "log"
    body = f"""
        results = []
        while sum(results) < {hit_count}:
            results.append(os.path.exists('{path}'))
            if len(results) == 3:
                pathlib.Path('{log_path}').touch()
    """
    site = install_function(body, definition, unchecked_inputs=(str(log_path),))
    uvloop.run(create_file())
    assert (("polled", str(path)) in list_records(site)[0].facts) == is_marker


def test_job_that_sees_two_states_again_is_returned_with_a_problem(install_function, data_directory):
    async def toggle_file():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            for toggle in (path.mkdir, path.rmdir):
                await wait_until(log_path.exists)
                log_path.unlink()
                toggle()
            await site.wait_until_idle()

    path, log_path = data_directory / "flag", data_directory / "log"
    body = f"""
        exists = os.path.exists('{path}')
        pathlib.Path('{log_path}').touch()
        while os.path.exists('{path}') == exists:
            pass
    """
    site = install_function(body, unchecked_inputs=(str(log_path),))
    uvloop.run(toggle_file())
    assert site.list_done_jobs() == [] and any(str(path) in problem for problem in list_problems(site))


@pytest.mark.parametrize("slot_count", [1, 2])
def test_changed_library_is_imported_again(install_function, tmp_path_factory, monkeypatch, slot_count):
    async def upgrade_library():
        async with site.start_worker(slot_count):
            await run_job(site, 0)
            (directory / "optics.py").write_text("GAIN = b'new gain'")
            await asyncio.sleep(1.1)  # A file that the import has closed is checked once a second.
            await run_job(site, 1)
            assert site.list_done_jobs() == [0] and not site.failures
            await run_job(site, 1)

    (directory := tmp_path_factory.mktemp("prefix") / "site-packages").mkdir()
    (directory / "optics.py").write_text("GAIN = b'old'")
    monkeypatch.syspath_prepend(directory)
    site = install_function("return {'image': optics.GAIN, 'mask': b''}", imports="import optics")
    uvloop.run(upgrade_library())
    assert b"new gain" in [site.files[pack] for pack in site.completions[-1].packs]
    assert len(set(list_records(site))) == 2


@pytest.mark.parametrize("observe", [True, False])
def test_worker_with_another_helper_than_the_submitter_takes_no_jobs(install_function, tmp_path, observe):
    async def repair_helper():
        async with site.start_worker(1):
            if observe:
                await run_job(site, 0)
            await asyncio.sleep(5)  # Longer than a suspension and a reload.
            await wait_until(lambda: site.polls[-1].problem)
            assert not site.completions and not site.failures
            assert site.polls[-1].pipeline_version is None and "helper.sh" in site.polls[-1].problem
            (tmp_path / "helper.sh").write_text("echo submitted")
            await run_job(site, 0)

    (tmp_path / "helper.sh").write_text("echo submitted")
    site = install_function("os.system(f'sh {DIRECTORY}/' + 'hs.repleh'[::-1])", observe=observe)
    (tmp_path / "helper.sh").write_text("echo outdated")
    uvloop.run(repair_helper())
    assert site.list_done_jobs() == [0]


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"observe": False}, "observe = false"),
        ({"in_worker": True}, "in_worker = true"),
        ({}, "not permitted"),
    ],
)
def test_unobserved_stage_is_announced_and_recorded(install_function, monkeypatch, caplog, keys, cause):
    if not keys:
        monkeypatch.setattr(observers, "find_tracing_problem", lambda: "not permitted")
    site = install_function(
        "assert 'TracerPid:\\t0' in open('/proc/self/status').read()",
        "async def",
        checks_exit_codes=True,
        **keys,
    )
    assert_jobs_succeed(site, 1)
    assert list_records(site)[0].unobserved_cause == cause
    assert f"run unobserved ({cause})" in caplog.text and "pipeline.image.environment" in caplog.text


@pytest.mark.parametrize("kind", ["def", "async def", "command"])
def test_job_gets_only_the_declared_variables(install_function, monkeypatch, kind):
    monkeypatch.setenv("GAIN", "2")
    monkeypatch.setenv("PILOT_ID", "17")
    script = '[ "$GAIN" = 2 -a -z "$PILOT_ID" -a -n "$PATH" ]'
    keys = {"command": build_command_keys(script), "async def": {"in_worker": True}}.get(kind, {})
    body = f"assert 'PILOT_ID' not in os.environ and not os.system({script!r})"
    assert_jobs_succeed(
        site := install_function(body, kind.replace("command", "def"), variables=("GAIN",), **keys), 1
    )
    names = {name for _, name in list_records(site)[0].facts}
    assert "env.GAIN" in names and "env.PILOT_ID" not in names


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create another user's setuid program")
@pytest.mark.parametrize("is_command", [False, True])
def test_setuid_program_fails_and_names_the_remedy(install_function, data_directory, is_command):
    shutil.chown(program := shutil.copy(shutil.which("id"), data_directory), 65534)
    os.chmod(program, 0o4755)
    script = f"{program} -u > image"  # It exits with code 0 either way.
    keys = build_command_keys(script) if is_command else {}
    body = f"os.system({script!r}); return {{'image': pathlib.Path('image'), 'mask': b''}}"
    for observe in (True, False):
        run_jobs(site := install_function(body, observe=observe, **keys), 1)
        cause = site.get_failure_messages()[0].partition("\n")[0]
        assert "set observe = false and checks_exit_codes = true" in cause
    assert_jobs_succeed(site := install_function(body, observe=False, checks_exit_codes=True, **keys), 1)
    assert b"65534\n" in site.files.values()


def test_record_has_the_directories_of_path_that_lack_the_program(
    install_function, data_directory, monkeypatch
):
    monkeypatch.setenv("PATH", f"{data_directory}:{os.environ['PATH']}")
    site = install_function("pass", function=None, command=("touch", "image", "mask"))
    assert_jobs_succeed(site, 1)
    assert list_records(site)[0].facts["type", f"{data_directory}/touch"] == "absent"


def test_function_with_declared_variables_records_its_module_path(
    install_function, data_directory, monkeypatch
):
    monkeypatch.setenv("PYTHONPATH", str(data_directory))
    assert_jobs_succeed(site := install_function("pass", variables=()), 1)
    assert ("variable", "env.PYTHONPATH") in list_records(site)[0].facts


def test_changed_lock_file_discards_the_attempt(install_function, data_directory):
    path = data_directory / "gain"
    site = install_function(f"open('{path}', 'a').write('2')", observe=False, environment=str(path))
    run_jobs(site, 1)
    assert not site.completions and any("lock file" in problem for problem in list_problems(site))


def test_killed_tracer_of_a_fork_server_uses_no_attempt(install_function, tmp_path_factory, monkeypatch):
    async def run_leases():
        async with site.start_worker(2):
            await run_job(site, 0)
            assert marker.exists() and not site.completions
            await run_job(site, 0)

    (directory := tmp_path_factory.mktemp("prefix") / "site-packages").mkdir()
    marker = directory.with_name("killed")
    (directory / "optics.py").write_text(KILL_TRACER.format(marker=marker))
    monkeypatch.syspath_prepend(directory)
    site = install_function("pass", imports="import optics", unchecked_inputs=(str(marker),))
    uvloop.run(run_leases())
    assert not site.failures
    assert_file_is_recorded(site, directory / "optics.py")


@pytest.mark.parametrize(
    "script",
    [
        "yes | head -c 3000000 | sort | uniq -c | grep -q 1500000",
        "timeout 0.2 sleep 30 || [ $? = 124 ]",
        "timeout -s KILL 0.2 sleep 30 || [ $? = 137 ]",
        "sleep 30 & kill -9 $!; wait $! || [ $? = 137 ]",
        "sleep 0.3 & kill -STOP $!; sleep 0.6; grep -q '^State:.[Tt]' /proc/$!/status; kill -CONT $!; wait",
        "(setsid sh -c 'while :; do cat /etc/os-release; done' > /dev/null &)",
        "seq 200 | xargs -P 16 -n 1 cat /dev/null 2> /dev/null || [ $? = 123 ]",
        "trap 'touch handled' USR1; kill -USR1 $$; [ -e handled ]",
    ],
)
def test_command_behaves_as_without_a_tracer(install_function, script):
    assert_jobs_succeed(install_function("pass", **build_command_keys(script)), 2)


def test_threads_and_pools_behave_as_without_a_tracer(install_function, data_directory):
    body = f"""
        with concurrent.futures.ThreadPoolExecutor(8) as threads:
            assert set(threads.map(os.path.getsize, [__file__] * 200)) == {{os.path.getsize(__file__)}}
        for method in ("fork", "spawn"):
            with multiprocessing.get_context(method).Pool(2) as pool:
                assert pool.map(pathlib.Path.read_text, [pathlib.Path("{data_directory}/gain")]) == ["1"]"""
    assert_jobs_succeed(site := install_function(body, header="import concurrent.futures"), 2)
    assert_file_is_recorded(site, data_directory / "gain")


def test_record_has_the_target_of_an_output_that_is_a_symbolic_link(install_function, data_directory):
    path = data_directory / "gain"
    site = install_function("pass", command=("sh", "-c", f"ln -s {path} image; echo > mask"), function=None)
    assert_jobs_succeed(site, 1)
    assert_file_is_recorded(site, path)
