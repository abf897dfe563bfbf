"""Commands, and functions with a timeout, in real child processes."""

import asyncio
import dataclasses
import json
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest
import uvloop
from msgspec.structs import replace

from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig
from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline
from skyledger.formats.rows_header import decode_rows
from skyledger.plan.builder import build_plan
from skyledger.protocol.work import BLOCKED_PROCESS_MESSAGE
from skyledger.registry.failures import names_infrastructure_fault
from tests.worker.inline import import_inline_function
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE, FakeSite, list_detectors, wait_until

# Starts a process that leaves its session and its parent, and records that process's id.
START_DAEMON = '(setsid sleep 100 & echo $! >> "${0%/*}/pids"); mkdir data; touch data/file; chmod 0 data\n'
FUNCTIONS = """
import ctypes, os
import skyledger
from tests.worker.pipelines import calibrate_image, concatenate_inputs as patch, wrap_batch

def image(job):
    print("detector", job.detector)
    assert not os.listdir()
    open("temporary", "w").close()
    match job.detector:
        case 1: ctypes.string_at(0)
        case 3: os._exit(0)
        case 5: os.execlp("sleep", "sleep", "100")
        case 6: raise ValueError("bad bias")
        case 7: raise skyledger.ExcludeJob("cloud")
    return calibrate_image(job)

image_batch = wrap_batch(image)
"""
ROW_FUNCTIONS = """
def image(job): return {"image": job.row["path"].encode(), "mask": b""}
def image_batch(batch): return {"image": [row["path"].encode() for row in batch.row], "mask": batch.detector}
def patch(job): ...
"""


@pytest.fixture(autouse=True)
def temporary_directory(tmp_path, monkeypatch):
    """Every test also checks that no file and no recorded process is left."""
    directory = tmp_path / "temporary"
    directory.mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    yield directory
    assert not list(directory.iterdir()) and not list_daemons(tmp_path)


@pytest.fixture
def install_script(install_pipeline, tmp_path):
    def install(script, *arguments, stage="image", **keys):
        (tmp_path / "job.sh").write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / "job.sh").chmod(0o755)
        source = "from tests.worker.pipelines import calibrate_image as image, concatenate_inputs as patch"
        return install_pipeline(
            source, **{stage: {"function": None, "command": ("./job.sh", *arguments), **keys}}
        )

    return install


def list_daemons(directory):
    pids = (directory / "pids").read_text().split() if (directory / "pids").exists() else []
    return [pid for pid in pids if Path("/proc", pid).exists()]


def run_images(site, detectors, slot_count=2):
    async def run_lease():
        async with site.start_worker(slot_count):
            site.grant_lease(IMAGE_BLOCK, map(list_detectors(site).index, detectors))
            await site.wait_until_idle()

    uvloop.run(run_lease())


def run_patch(site):
    """Return the packs of one patch job."""

    async def run_campaign():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK, [20])
            await site.wait_until_idle()

    uvloop.run(run_campaign())
    return [site.files[pack] for item in site.completions if item.block == PATCH_BLOCK for pack in item.packs]


def list_causes(site):
    return {
        list_detectors(site)[job]: message.partition("\n")[0]
        for job, message in site.get_failure_messages().items()
    }


def list_done_detectors(site):
    return sorted(list_detectors(site)[job] for job in site.list_done_jobs())


def list_exclusions(site):
    return [
        item for completion in site.completions for item in decode_rows(completion.rows).exclusions.values()
    ]


def read_log(site, cause):
    (failure,) = [failure for failure in site.failures if cause in failure.message]
    return site.files[failure.log].decode()


@pytest.mark.slow
def test_placeholders_stay_text_and_the_log_is_an_output(install_script):
    text = "$(touch x); 'a b' {site} *"
    site = install_script(
        'cp "$1" "$2"; shift 2; printf "%s|" "$@" >&2',
        *("{job_file}", "{output.image}", "{parameters.text}", "{parameters.offset}", "{{{detector}}}"),
        outputs=("image", "log"),
    )
    site.pipeline = replace(site.pipeline, parameters={"text": text, "offset": -1.5, "limit": float("inf")})
    run_images(site, [4])
    (contents,) = (site.files[pack] for pack in site.completions[0].packs)
    log = f"{text}|-1.5|{{4}}|".encode()
    description = contents.removesuffix(log)
    assert contents.endswith(log)
    assert json.loads(description)["exposure_id"] == site.plan.exposures.ids[0]
    assert json.loads(description)["parameters"]["limit"] == "Infinity"


@pytest.mark.slow
@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("{parameters.empty}{parameters.option}", "'--help' would be read as an option"),
        ("{row.missing}", "{row.missing} has no value"),
    ],
)
def test_unusable_value_fails_the_attempt(install_script, argument, expected):
    site = install_script("touch image mask", argument)
    site.pipeline = replace(site.pipeline, parameters={"empty": "", "option": "--help"})
    run_images(site, [0])
    assert expected in list_causes(site)[0]


@pytest.mark.slow
def test_each_kind_of_bad_command_fails_only_its_own_job(install_script):
    script = """case $1 in
        1) echo "cannot open $PWD/flat"; exit 2;;
        2) kill -SEGV $$;;
        3) echo start; yes;;
        4) kill -KILL 0;;
        5) echo "shutter stuck"; exit 9;;
        6) mkfifo image; exit 0;;
        7) exec yes > image;;
    esac
    touch image mask"""
    site = install_script(
        START_DAEMON + script, "{detector}", timeout_s=2, exclude_exit_code=9, max_file_bytes=1000
    )
    run_images(site, range(9))
    assert list_causes(site) == {
        1: "job.sh exited with code 2: cannot open scratch/flat",
        2: "job.sh was killed by signal 11 (Segmentation fault)",
        3: f"job.sh exceeded timeout_s = 2 {BLOCKED_PROCESS_MESSAGE}",
        4: "job.sh was killed by signal 9 (Killed)",
        6: "OutputError: output 'image': the command exited with code 0, but wrote no file 'image'",
        7: "job.sh was killed by signal 25 (File size limit exceeded)",
    }
    assert list_done_detectors(site) == [0, 5, 8] and list_exclusions(site) == ["shutter stuck"]
    log = read_log(site, "timeout_s")
    assert log.startswith("start\ny\n") and "bytes omitted]" in log and len(log) < 1.1e6
    assert {(item.worker, item.pipeline_version) for item in site.failures} == {(site.polls[0].worker, "1.0")}


@pytest.mark.slow
def test_cancelled_lease_kills_its_processes(install_script, tmp_path, temporary_directory):
    async def cancel_job():
        async with site.start_worker(1):
            lease_id = site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(lambda: list_daemons(tmp_path))
            site.cancel_lease(lease_id)
            await wait_until(lambda: not list(temporary_directory.iterdir()), 30)

    site = install_script(START_DAEMON + "sleep 100")
    uvloop.run(cancel_job())
    assert not site.failures and not site.completions


@pytest.mark.slow
def test_killed_worker_leaves_no_process_and_no_file(tmp_path, temporary_directory):
    program = """if True:
        import asyncio, sys
        from skyledger.protocol.resources import NO_RESOURCES
        from skyledger.worker.processes.child import ForkServer
        async def run_job():
            async with ForkServer().open_child("job", NO_RESOURCES) as child:
                child.start_program(sys.argv[1:], 1000)
                await child.wait_for_exit()
        asyncio.run(run_job())"""
    command = [sys.executable, "-c", program, "/bin/sh", "-c", START_DAEMON + "sleep 100", tmp_path / "job"]
    environment = os.environ | {"TMPDIR": str(temporary_directory)}
    with subprocess.Popen(command, env=environment, start_new_session=True) as worker:
        try:
            asyncio.run(wait_until(lambda: list_daemons(tmp_path)))
        finally:
            os.killpg(worker.pid, signal.SIGKILL)
    asyncio.run(wait_until(lambda: not list(temporary_directory.iterdir()), 30))


@pytest.mark.slow
def test_result_of_a_script_that_changed_is_not_recorded(install_script):
    site = install_script('touch image mask; echo "# edited" >> "$0"')
    run_images(site, [0, 1, 2])
    assert not site.completions and not site.failures
    assert site.polls[-1].pipeline_version is None


@pytest.mark.slow
def test_unusable_temporary_directory_uses_no_attempt(install_script, monkeypatch, tmp_path, caplog):
    monkeypatch.setattr("skyledger.worker.processes.inspection.inspect_function", import_inline_function)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    site = install_script("touch image mask")
    run_images(site, [0])
    assert not site.completions and not site.failures and "cannot create a job directory" in caplog.text
    assert site.polls[-1].slot_count == 0 and "TMPDIR" in site.polls[-1].problem


@pytest.mark.slow
def test_child_processes_read_the_same_inputs_as_a_plain_function(install_script, install_pipeline):
    source = "from tests.worker.pipelines import calibrate_image as image, concatenate_inputs as patch"
    script = 'printf "RA,DEC\\n$1,$2\\n" > catalog; xargs cat < "$3" > coadd; shift 3; cat "$@" | cmp - coadd'
    packs = []
    for create_site in (
        lambda: install_pipeline(source),
        lambda: install_pipeline(source, patch={"timeout_s": 60}),
        lambda: install_script(
            script, "{ra}", "{dec}", "{input_list.image}", "{inputs.image}", stage="patch"
        ),
    ):
        packs.append(run_patch(create_site()))
    coadd, catalog = packs[0]
    assert coadd.count(b"<") > 1 and catalog.startswith(b"PAR1")
    assert packs[0] == packs[1] == packs[2]


UNINTERRUPTIBLE_FUNCTION = """
def image(job):  # The parent of a vfork sleeps uninterruptibly until the child has opened the FIFO.
    os.mkfifo("fifo")
    os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "fifo", os.O_RDONLY, 0)])
"""


@pytest.mark.slow
def test_timeout_in_uninterruptible_sleep_is_a_fault_of_the_infrastructure(install_pipeline):
    site = install_pipeline(FUNCTIONS + UNINTERRUPTIBLE_FUNCTION, image={"timeout_s": 1})
    run_images(site, range(1), slot_count=1)
    assert names_infrastructure_fault(list_causes(site)[0])


@pytest.mark.slow
@pytest.mark.parametrize(("script", "expected"), [("sleep 100", True), ("while :; do :; done", False)])
def test_timeout_counts_against_a_job_only_while_it_computes(install_script, script, expected):
    site = install_script(script, timeout_s=1)
    run_images(site, range(1), slot_count=1)
    assert names_infrastructure_fault(site.failures[0].message) == expected


@pytest.mark.slow
@pytest.mark.parametrize("is_command", [False, True])
def test_timeout_disregards_a_suspension(install_script, install_function, tmp_path_factory, is_command):
    async def suspend_worker():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until((directory / "started").exists)
            time.sleep(4)  # Like SIGSTOP, this stops the event loop and no clock.
            await asyncio.sleep(0.2)
            (directory / "resumed").touch()
            await site.wait_until_idle()

    directory = tmp_path_factory.mktemp("markers")
    script = f"touch image mask {directory}/started; until [ -e {directory}/resumed ]; do sleep 0.05; done"
    if is_command:
        site = install_script(script, timeout_s=3, unchecked_inputs=(str(directory),))
    else:
        site = install_function(f"os.system({script!r})", timeout_s=3, unchecked_inputs=(str(directory),))
    uvloop.run(suspend_worker())
    assert site.list_done_jobs() == [0] and not site.failures


@pytest.mark.slow
def test_job_writes_no_core_file_but_keeps_the_hard_limit(install_function):
    expected = (0, resource.getrlimit(resource.RLIMIT_CORE)[1])
    body = f"import resource; assert resource.getrlimit(resource.RLIMIT_CORE) == {expected}"
    run_images(site := install_function(body), [0])
    assert list_done_detectors(site) == [0] and not site.failures


@pytest.mark.slow
def test_function_that_crashes_exits_or_hangs_fails_only_its_own_job(install_pipeline):
    site = install_pipeline(FUNCTIONS, image={"timeout_s": 2})
    run_images(site, range(9), slot_count=1)
    assert list_causes(site) == {
        1: f"{PIPELINE_MODULE}:image was killed by signal 11 (Segmentation fault)",
        3: f"{PIPELINE_MODULE}:image exited with code 0",
        5: f"{PIPELINE_MODULE}:image exceeded timeout_s = 2 {BLOCKED_PROCESS_MESSAGE}",
        6: "ValueError: bad bias",
    }
    assert list_done_detectors(site) == [0, 2, 4, 7, 8] and list_exclusions(site) == ["cloud"]
    assert read_log(site, "signal 11").startswith("detector 1\nFatal Python error")
    assert read_log(site, "bad bias").startswith("detector 6\nTraceback")


@pytest.mark.slow
def test_batch_that_crashes_is_bisected(install_pipeline):
    keys = {"function": None, "batch_function": f"{PIPELINE_MODULE}:image_batch", "timeout_s": 60}
    site = install_pipeline(FUNCTIONS, image=keys)
    run_images(site, [1, 2], slot_count=1)
    assert "signal 11" in list_causes(site)[1] and list_done_detectors(site) == [2]


@pytest.mark.slow
@pytest.mark.parametrize(
    "keys",
    [
        {},
        {"function": None, "batch_function": f"{PIPELINE_MODULE}:image_batch"},
        {"function": None, "batch_function": f"{PIPELINE_MODULE}:image_batch", "timeout_s": 60},
        {"function": None, "command": ("sh", "-c", 'printf %s "$0" > image; touch mask', "{row.path}")},
    ],
)
def test_job_reads_its_row_of_the_exposure_table(install_pipeline, tmp_path, keys):
    async def run_block():
        async with site.start_worker(1):
            return await site.run_block(IMAGE_BLOCK)

    pipeline = install_pipeline(ROW_FUNCTIONS, image=keys).pipeline
    (tmp_path / "table.csv").write_text("id,ra,dec,path\n9,10,10,raw/9 a.fits\n2,10,10,raw/2 a.fits\n")
    config = CampaignConfig(
        "test",
        ExposuresConfig(str(tmp_path / "table.csv")),
        PipelineConfig(synthetic=SyntheticPipeline()),
        CameraConfig(detector_size_deg=(0.001, 0.001)),
    )
    site = FakeSite(dataclasses.replace(build_plan(config), pipeline=pipeline), tmp_path)
    exposure_ids = uvloop.run(run_block())["exposure_id"].to_pylist()
    assert site.read_outputs(IMAGE_BLOCK, "image") == [b"raw/%d a.fits" % value for value in exposure_ids]
