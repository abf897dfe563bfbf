"""Software records through the real commands, tracers and workers (R18)."""

import hashlib
import json
import shutil
import zlib

import pytest

from tests.end_to_end.commands import run_command, runs_cluster
from tests.successors.chain import run_json, start_cluster, write_toml

pytestmark = [pytest.mark.slow, runs_cluster]

SECRET = "correct-horse-battery-staple"
IMAGE_SOURCE = """
from pathlib import Path
from image_helper import OFFSET

def run(job):
    root = Path(__file__).parents[1]
    return {"image": (root / f"raw/raw-{job.exposure_id}").read_bytes() + OFFSET}
"""
PATCH_SOURCE = """
from pathlib import Path

def run(job):
    return {"coadd": Path(__file__).with_name("zero_point.txt").read_bytes()}
"""


def write_files(root):
    files = {
        "pipeline/image_stage.py": IMAGE_SOURCE,
        "pipeline/image_helper.py": 'OFFSET = b"0"',
        "pipeline/patch_stage.py": PATCH_SOURCE,
        "pipeline/zero_point.txt": "28.0",
        "pipeline/visits.csv": "visit,ra,dec,band\n1,150,2,g\n2,151,2,r\n",
        "raw/raw-1": "first",
        "raw/raw-2": "second",
    }
    for name, text in files.items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_text(text)


@pytest.fixture
def root(public_directory, monkeypatch):
    monkeypatch.setenv("ARCHIVE_PASSWORD", SECRET)
    with start_cluster(public_directory, ["lyra"]):
        write_files(public_directory)
        yield public_directory


def write_campaign(root, name, reuse_from=None, image=(), **pipeline_keys):
    pipeline = {
        "image": {"function": "image_stage:run", "outputs": ["image"], **dict(image)},
        "patch": {
            "function": "patch_stage:run",
            "inputs": ["image"],
            "outputs": ["coadd"],
            "publish": ["coadd"],
        },
    }
    document = {
        "name": name,
        "exposures": {"path": "visits.csv"},
        "camera": {"detector_size_deg": [0.03, 0.03]},
        "shares": {"lyra": 1, "westhaven": 0, "northmoor": 0},
        "pipeline": pipeline | pipeline_keys,
        **({"reuse_from": reuse_from} if reuse_from else {}),
    }
    write_toml(path := root / f"pipeline/{name}.toml", document)
    return path


def publish_campaign(path):
    """Return the number of reused image jobs, which the dry run must have predicted."""
    estimate = run_json("submit", path, "--dry-run")
    run_json("submit", path)
    run_json("release", "publish", "--wait", "--timeout=120")
    versions = run_json("release", "check")["versions"]
    reused_count = sum(
        item["job_count"] for item in versions if item["stage"] == "image" and item["reused_from"]
    )
    assert reused_count == estimate["stages"]["image"]["reused_job_count"]
    return reused_count


def test_records_are_exported_verified_and_traced(root):
    publish_campaign(write_campaign(root, "first"))
    run_json("release", "verify")
    run_json("release", "export", "--output", export := root / "export")
    run_json("verify", export)
    patch_job_count = json.loads((export / "release.json").read_text())["patch_job_count"]
    records = sorted((export / "software").iterdir())
    assert len(records) == 3  # One for each raw file, and one for all patch jobs.
    for path in records:
        text = zlib.decompress(path.read_bytes()).decode()
        assert "env.ARCHIVE_PASSWORD" in text and SECRET not in text

    for source in ((), ("--release", export)):
        for key, expected in (
            (root / "pipeline/zero_point.txt", (0, patch_job_count)),
            (hashlib.sha256(b"second").hexdigest(), (1, 0)),
            (root / "pipeline/visits.csv", (0, 0)),
        ):
            readers = run_json("trace", "--file", key, *source)["readers"]
            assert (readers["image_job_count"], readers["patch_job_count"]) == expected
            assert readers["unobserved_job_count"] == 0

    for index, change_record in enumerate((lambda path: path.unlink(), lambda path: path.write_bytes(b"x"))):
        copy = shutil.copytree(export, root / f"copy-{index}")
        change_record(copy / "software" / records[0].name)
        files = (path for path in copy.rglob("*") if path.is_file() and path.name != "SHA256SUMS")
        lines = [
            f"{hashlib.sha256(path.read_bytes()).hexdigest()}  {path.relative_to(copy)}\n" for path in files
        ]
        (copy / "SHA256SUMS").write_text("".join(lines))
        assert records[0].name in run_command("verify", copy, expected_exit_code=1).stdout


def test_successor_reruns_only_the_readers_of_a_changed_file(root):
    publish_campaign(write_campaign(root, "first"))
    assert publish_campaign(write_campaign(root, "same", "first")) == 2

    (root / "raw/raw-2").write_text("redelivered")
    path = write_campaign(root, "raw", "same")
    assert (
        f"1 run because {root}/raw/raw-2 has other contents"
        in run_command("submit", path, "--dry-run").stdout
    )
    assert publish_campaign(path) == 1

    # The version is the only change, so the operator must decide. After an edit, it is not.
    path = write_campaign(root, "helper", "raw", version="2")
    assert "its only known change" in run_command("submit", path, expected_exit_code=2).stderr
    (root / "pipeline/image_helper.py").write_text('OFFSET = b"10"')
    assert run_json("submit", path, "--dry-run")["reused_job_count"] == 0

    # An accepted environment does not waive the pipeline's own files.
    digests = [
        image["result"]["environment_digest"]
        for visit in (1, 2)
        for image in run_json("trace", "--exposure", visit)["images"]
    ]
    path = write_campaign(root, "helper", "raw", reuse_environments=digests)
    assert (
        "2 run because {pipeline}/image_helper.py differs" in run_command("submit", path, "--dry-run").stdout
    )

    path = write_campaign(root, "waived", "raw", {"reuse_versions": ["1"]})
    assert publish_campaign(path) == 2
    assert publish_campaign(write_campaign(root, "helper", "waived")) == 0


def test_unobserved_stage_needs_an_environment(root):
    path = write_campaign(root, "first", image={"observe": False})
    assert "`environment`" in run_command("submit", path).stderr
    assert "`environment`" in run_command("release", "publish", "--wait", expected_exit_code=3).stderr
    assert "it is unknown whether" in run_command("trace", "--file", root / "raw/raw-1").stdout
    run_json("release", "publish", "--allow-unobserved")
    run_json("release", "export", "--output", root / "export")
    assert "unobserved" in json.loads((root / "export/software.json").read_text())["notes"][0]

    declared = {"observe": False, "environment": "stack@sha256:3b1f"}
    assert publish_campaign(write_campaign(root, "declared", "first", declared)) == 0
    assert publish_campaign(write_campaign(root, "same", "declared", declared)) == 2
    (root / "pipeline/image_helper.py").write_text('OFFSET = b"10"')
    assert publish_campaign(write_campaign(root, "edited", "same", declared)) == 0


def test_results_that_shared_module_state_are_not_reused_without_the_key(root):
    publish_campaign(write_campaign(root, "first", image={"shares_module_state": True}))
    path = write_campaign(root, "isolated", "first")
    assert (
        "2 run because the stage differs in shares_module_state"
        in run_command("submit", path, "--dry-run").stdout
    )
    assert publish_campaign(path) == 0


def test_run_publishes_unobserved_results_with_a_warning(tmp_path):
    write_files(tmp_path)
    path = write_campaign(tmp_path, "first", observe=False)
    assert "`environment`" in run_command("run", path, "--output", tmp_path / "output").stderr
    assert (
        "observe = false" in json.loads((tmp_path / "output/release/software.json").read_text())["notes"][0]
    )
