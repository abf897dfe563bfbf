"""A cluster that a release stopped in mid-campaign continues on this build's real processes."""

import contextlib
import hashlib
import itertools
import json
import subprocess
from pathlib import Path

import pyarrow.parquet as pq
import pytest
import requests
from msgspec.structs import replace

from skyledger.config.cluster import load_cluster, write_cluster
from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.net.certificates import create_certificates
from skyledger.plan.plan import decode_plan
from skyledger.system.version import get_max_cluster_version
from skyledger.testbed.ports import reserve_address
from tests.end_to_end.commands import runs_cluster
from tests.golden.files import RELEASE_DIRECTORIES, extract_cluster, format_test_id, link_cluster

# What the changelog gives for results from before cluster version 5.
ACCEPTED_IMAGE_STAGE = (
    '[pipeline]\nreuse_environments = ["unobserved"]\n[pipeline.image]\nreuse_versions = ["1"]'
)


@pytest.fixture
def run_json(run_command):
    def run_and_decode(*arguments, expected_exit_code=0):
        result = run_command(*arguments, "--json")
        assert result.exit_code == expected_exit_code, result
        return json.loads(result.stdout)

    return run_and_decode


@pytest.fixture(params=[each / "function.tar.xz" for each in RELEASE_DIRECTORIES], ids=format_test_id)
def directory(request, tmp_path, monkeypatch, run_json):
    monkeypatch.chdir(extract_cluster(request.param, tmp_path))
    cluster = load_cluster(tmp_path / "cluster.toml")
    with link_cluster(tmp_path), contextlib.ExitStack() as stack:

        def replace_addresses(addresses):
            return tuple(stack.enter_context(reserve_address()) for _ in addresses)

        sites = {
            name: replace(
                site,
                registry=replace_addresses(site.registry),
                stores=replace_addresses(site.stores),
                workers=(replace(site.workers[0], slots=4),),
            )
            for name, site in cluster.sites.items()
        }
        write_cluster(replace(cluster, sites=sites), tmp_path / "cluster.toml")
        create_certificates(cluster, tmp_path)
        stack.callback(run_json, "cluster", "down", "--timeout=0")
        yield tmp_path


@pytest.mark.slow
@runs_cluster
def test_stopped_cluster_upgrades_and_loses_nothing(directory, run_json):
    is_first_release = not (directory / "dr0.toml").exists()
    error = run_json("cluster", "upgrade", "--data-directory=elsewhere", expected_exit_code=2)["error"]
    assert "pass --data-directory" in error
    assert len(run_json("cluster", "upgrade")["stamped"]) == (15 if is_first_release else 0)
    assert run_json("cluster", "upgrade") == {"stamped": [], "cluster_version": None}
    run_json("cluster", "up")
    run_json("cluster", "check", "--wait-seconds=120", "--samples=0")
    assert run_json("cluster", "upgrade") == {"stamped": [], "cluster_version": get_max_cluster_version()}

    check_release_is_unchanged(directory, run_json)
    check_release_is_served(directory / "export")
    if is_first_release:  # Its built-in camera was mirrored, so the same file now describes another campaign.
        error = run_json("submit", "dr2.toml", expected_exit_code=2)["error"]
        assert "differs from campaign dr2 in [camera]," in error
    else:
        run_json("submit", "dr2.toml")
        check_failed_jobs_can_be_excluded(run_json)
    assert run_json("pipeline", "update", "dr2.toml", "--pipeline-only")["version"] == "1"
    check_campaign_keeps_its_done_jobs(directory, run_json)
    if is_first_release:
        check_successor_reuses_the_release(directory, run_json)
    else:
        check_successor_keeps_its_provenance(directory, run_json)
        check_new_successor_outlives_its_sources(directory, run_json)


def check_release_is_unchanged(directory, run_json):
    root_digest = json.loads((directory / "export/release.json").read_text())["root_digest"]
    assert run_json("release", "publish", "--campaign=dr1")["root_digest"] == root_digest
    run_json("release", "verify", "--campaign=dr1", f"--root-digest={root_digest}")
    run_json("release", "export", "--campaign=dr1", "--output=dr1")
    assert read_files(directory / "dr1") == read_files(directory / "export")


def check_release_is_served(export):
    command = [*SKYLEDGER_COMMAND, "release", "serve", "--port=0", "--processes=1", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            url = json.loads(process.stdout.readline())["releases"][0]["url"]
            for path in (export / "release.json", *filter(Path.is_file, export.glob("catalog/**/*"))):
                assert requests.get(f"{url}/{path.relative_to(export)}").content == path.read_bytes()
            object_id = pq.read_table(export / "catalog/dataset")["object_id"][0]
            for page_url in (url, f"{url}/object?id={object_id}"):
                assert "Exposures" in requests.get(page_url, headers={"Accept": "text/html"}).text
        finally:
            process.kill()


def check_failed_jobs_can_be_excluded(run_json):
    (cause,) = run_json("jobs", "failed")["causes"]
    assert cause["cause"] == "ValueError: truncated raw file"
    exposures = [f"--exposure={each}" for each in range(4, 8)]
    run_json("jobs", "exclude", *exposures, "--detector=11", "--reason=truncated")


def check_campaign_keeps_its_done_jobs(directory, run_json):
    for site in run_json("status")["sites"]:
        run_json("resume", "--local", f"--site={site}")
    # The records of the done jobs describe the machine that wrote the golden files.
    has_records = bool(list_record_digests(directory / "export"))
    run_json("release", "publish", "--wait", "--timeout=240", *["--allow-mixed-software"] * has_records)
    run_json("release", "export", "--output=dr2")
    assert run_json("verify", "dr2", "--processes=1")["summary"]["format"] == "skyledger.release.v6"
    rows = read_manifest_rows(directory / "dr2")
    assert ("count as unobserved" in (directory / "dr2/software.json").read_text()) != has_records
    done_jobs = json.loads((directory / "done-jobs.json").read_text())
    assert not all(job["is_accepted"] for job in done_jobs)
    for job in done_jobs:
        row = rows[job["block"]][job["job"]]
        assert (None if row.get("reused_from") else row["finished_at"]) == job["finished_at"], job


def check_successor_keeps_its_provenance(directory, run_json):
    """dr1 reran exposure 2 and carried an exclusion over. dr2 added exposures 5 to 7."""
    earlier, images = (
        read_image_origins(directory / "export", "dr1"),
        read_image_origins(directory / "dr2", "dr2"),
    )
    assert {campaign for campaign, _ in earlier.values()} == {"dr0", "dr1"}
    reused = {key: origin for key, origin in images.items() if origin[0] != "dr2"}
    if list_record_digests(directory / "export"):  # No further record holds on this machine.
        assert reused and reused.items() <= earlier.items()
    else:
        assert reused == earlier
    excluded = set(itertools.product(range(1, 8), range(189))) - images.keys()
    assert excluded == {(each, 7) for each in range(1, 8)} | {(each, 11) for each in range(3, 8)}
    assert (directory / "dr2/exclusions.jsonl").read_text().count("bad readout") == 1
    flat_digest = hashlib.sha256((directory / "function_flat.txt").read_bytes()).hexdigest()
    for exposure_id in (1, 7):
        trace = run_json("trace", "--release=dr2", f"--exposure={exposure_id}", "--detector=0")
        assert flat_digest in json.dumps(trace["images"])


def list_record_digests(export):
    path = export / "software.json"
    environments = json.loads(path.read_text())["environments"] if path.exists() else []
    return sorted({item["environment_digest"] for item in environments if item["record_size"]})


def check_new_successor_outlives_its_sources(directory, run_json):
    accepted_stage = ACCEPTED_IMAGE_STAGE
    if list_record_digests(directory / "export"):
        digests = json.dumps(list_record_digests(directory / "dr2"))
        accepted_stage = f"[pipeline]\nreuse_environments = {digests}\n[pipeline.image]"
    (directory / "dr3.toml").write_text(
        (directory / "dr2.toml")
        .read_text()
        .replace('"dr2"', '"dr3"')
        .replace('"dr1"', '"dr2"')
        .replace("[pipeline.image]", accepted_stage)
    )
    run_json("submit", "dr3.toml")
    run_json("release", "publish", "--wait", "--timeout=120")
    run_json("release", "export", "--output=dr3")
    assert read_image_origins(directory / "dr3", "dr3") == read_image_origins(directory / "dr2", "dr2")
    for campaign in ("dr0", "dr1", "dr2"):
        run_json("campaign", "prune", campaign)
    for campaign in ("dr1", "dr2", "dr3"):
        run_json("release", "verify", f"--campaign={campaign}")


def check_successor_reuses_the_release(directory, run_json):
    """The successor has the release's camera as a corner table, and vetoes its last exposure."""
    camera = decode_plan((directory / "export/plan.bin").read_bytes()).camera
    corners = zip(camera.detector_names, camera.corners.tolist(), strict=True)
    lines = [f"{name},{x!r},{y!r}" for name, points in corners for x, y in points]
    (directory / "camera.csv").write_text("\n".join(["detector,x,y", *lines]))
    visits = directory / "function_visits.csv"
    visits.write_text("\n".join(visits.read_text().splitlines()[:-1]))
    (directory / "dr3.toml").write_text(
        (directory / "dr1.toml")
        .read_text()
        .replace('name = "dr1"', 'name = "dr3"\nreuse_from = "dr1"')
        .replace("[pipeline.image]", ACCEPTED_IMAGE_STAGE)
        .replace("[pipeline.patch]", '[pipeline.patch]\nreuse_versions = ["1"]')
        .replace(
            'camera.name = "lsstcam"',
            'camera = { path = "camera.csv", angle_unit = "rad", parity = "x_east" }',
        )
    )
    assert run_json("submit", "dr3.toml", "--dry-run")["stages"]["image"]["reused_job_count"] == 3 * 188
    assert run_json("submit", "dr3.toml") == run_json("submit", "dr3.toml", "--supersede")
    assert "is a source of" in run_json("campaign", "prune", "dr1", expected_exit_code=2)["error"]
    run_json("release", "publish", "--wait", "--timeout=120")
    run_json("campaign", "prune", "dr1")
    # The pipeline excludes one detector of each exposure, and an excluded job runs again.
    expected = {"stage": "image", "version": "1", "reused_from": "dr1", "job_count": 3 * 188}
    assert expected in run_json("release", "check")["versions"]
    run_json("release", "export", "--output=dr3")
    summary = run_json("verify", "dr3", "--processes=1")["summary"]
    first, _, third = run_json("campaign", "list")["campaigns"]
    assert (first["is_pruned"], third["sources"]) == (True, ["dr1"])
    assert summary["reused_job_count"] == third["reused_job_count"] > 3 * 188
    trace = run_json("trace", "--release=dr3", "--exposure=1", "--detector=0")
    assert trace["images"][0]["result"]["reused_from"] == "dr1"
    assert trace["reused_code_digests"] == {"dr1": trace["code_digests"]}
    run_json("release", "verify", "--campaign=dr1")


def read_manifest_rows(export):
    paths = export.glob("provenance/*/*.parquet")
    return {int(path.stem.removeprefix("block-")): pq.read_table(path).to_pylist() for path in paths}


def read_image_origins(export, campaign):
    """Map each image job that succeeded to the campaign that ran it and the time at which it finished."""
    return {
        (row["exposure_id"], row["detector"]): (row["reused_from"] or campaign, row["finished_at"])
        for rows in read_manifest_rows(export).values()
        for row in rows
        if "detector" in row and row["outcome"] == "succeeded"
    }


def read_files(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}
