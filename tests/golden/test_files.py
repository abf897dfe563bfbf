"""Released Raft logs, store files, plans, exports and wire frames open whole, with the same meaning."""

import html
import json
from pathlib import Path

import msgspec
import pyarrow.parquet as pq
import pytest
import requests

from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.net.frames import VERSION, FrameDecoder, FrameError
from skyledger.pipeline.versions import is_same_pipeline, verify_code
from skyledger.plan.plan import decode_plan
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.recovery import recover_log
from skyledger.store.container import open_container
from skyledger.store.layout import FILES_DIRECTORY, parse_name
from skyledger.system.disk import LocalDisk
from tests.golden.files import CLUSTER_ARCHIVES, RELEASE_DIRECTORIES, extract_cluster, format_test_id
from tests.release.servers import serve_release


@pytest.fixture(scope="module", params=CLUSTER_ARCHIVES, ids=format_test_id)
def directory(request, tmp_path_factory):
    return extract_cluster(request.param, tmp_path_factory.mktemp("golden"))


@pytest.mark.slow
def test_raft_logs_are_recovered_without_truncation(directory):
    segments = {path: path.read_bytes() for path in directory.glob("data/*/*/*.segment")}
    assert len(segments) == 18
    for path, contents in segments.items():
        group = GroupDirectory(LocalDisk(path.parents[1]), path.parent.name)
        log = recover_log(group)
        assert log.entries and log.last_frame.end_offset == len(contents)
        assert not group.is_blank() and path.read_bytes() == contents


def test_store_files_have_their_digests(directory):
    paths = [path for path in directory.glob(f"**/{FILES_DIRECTORY}/**/[!.]*") if path.is_file()]
    assert all(any(site in str(path) for path in paths) for site in ("lyra", "westhaven", "northmoor"))
    for path in paths:
        with open_container(LocalDisk(path.parent), path.name, file := parse_name(path.name)) as container:
            container.verify_header()
            assert container.compute_digest() == file.digest


def test_plan_has_its_exposures_and_pipeline(directory):
    plan = decode_plan((directory / "export/plan.bin").read_bytes())
    assert (plan.exposure_count, plan.graph.image_job_count, plan.patch_order) == (4, 4 * 189, 6)
    assert (plan.pipeline.patch.inputs, plan.pipeline.patch.publish) == (("image",), ("catalog",))


@pytest.mark.slow
def test_released_pipeline_version_still_matches_its_campaign_file(directory):
    """Otherwise an upgrade stops running campaigns."""
    pipeline = decode_plan((directory / "export/plan.bin").read_bytes()).pipeline
    assert pipeline.code_digest
    verify_code(pipeline, directory)
    config = load_campaign(directory / "dr1.toml")
    # Unlike the ledger, a plan stores the pipeline's tables with sorted keys.
    fields = msgspec.to_builtins(resolve_pipeline(config.pipeline), order="deterministic")
    assert is_same_pipeline(msgspec.convert(fields, type(pipeline)), directory, pipeline)


@pytest.mark.slow
def test_export_verifies(directory, run_command):
    """`verify` expands the plan again, so this also pins the plan's geometry."""
    root_digest = json.loads((directory / "export/release.json").read_text())["root_digest"]
    result = run_command("verify", directory / "export", "--root-digest", root_digest, "--processes=1")
    assert result.exit_code == 0, result


def test_export_gives_the_released_traces(directory, run_command):
    expected = json.loads((directory / "traces.json").read_text())
    selections = {
        "image": ["--exposure=1", "--detector=94"],
        "patch": [f"--patch={expected['patch']['patches'][0]['patch']}"],
    }
    for kind, selection in selections.items():
        result = run_command("trace", *selection, "--release", directory / "export", "--json")
        assert remove_new_keys(json.loads(result.stdout), expected[kind]) == expected[kind]


def test_export_is_served(directory):
    export = directory / "export"
    row = pq.read_table(export / "catalog/dataset").to_pylist()[0]
    with serve_release(export) as url:
        for path in filter(Path.is_file, export.glob("catalog/**/*")):
            assert requests.get(f"{url}/{path.relative_to(export)}").content == path.read_bytes()
        assert requests.get(url).json()["row_count"] == pq.read_table(export / "catalog/dataset").num_rows
        hats_url = url if (export / "collection.properties").exists() else f"{url}/catalog"
        assert f'open_catalog("{hats_url}")' in html.unescape(
            requests.get(url, headers={"Accept": "text/html"}).text
        )
        assert (
            f"<TD>{row['object_id']}<"
            in requests.get(f"{url}/cone?RA={row['ra']}&DEC={row['dec']}&SR=1e-3").text
        )
        assert str(row["dec"]) in requests.get(f"{url}/object?id={row['object_id']}").text


def remove_new_keys(value, expected):
    if isinstance(expected, dict):
        return {key: remove_new_keys(value[key], item) for key, item in expected.items()}
    if isinstance(expected, list):
        return [remove_new_keys(*pair) for pair in zip(value, expected, strict=True)]
    return value


@pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=format_test_id)
def test_wire_frames_decode(monkeypatch, release_directory):
    """Builds share the frame header, so that each can tell the other why it refuses a connection."""
    data = (release_directory / "wire-frames.bin").read_bytes()
    if (version := data[2]) != VERSION:  # The header is unchanged, but the messages differ.
        with pytest.raises(FrameError, match=f"wire format version {version}"):
            FrameDecoder().decode_frames([data])
        monkeypatch.setattr("skyledger.net.frames.VERSION", version)
    frames = FrameDecoder().decode_frames([data])
    assert frames[:7] == [(kind, kind << 32, b"name", b"body") for kind in range(1, 8)]
