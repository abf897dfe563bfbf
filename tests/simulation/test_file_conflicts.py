"""R18.3: two digests of one external file are found, whichever inputs, sites and builds recorded them."""

import dataclasses
import hashlib
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.release.export import export_release
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.external_inputs import FileHasher
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, SITES
from tests.simulation.test_successors import FAST

pytestmark = pytest.mark.slow
CONFLICT = "different contents of one file"


def check_campaign(directory, build_paths, rewrite_record, has_conflict=True):
    """Each stage in `build_paths(plan)` reads one file, and records it as `rewrite_record(batch, record)`."""
    hash_job_files = FileHasher.hash_job_files

    def hash_and_rewrite(hasher, batch, index):
        for path in batch[index].external_inputs.values():
            if not (directory / path).exists():
                (directory / path).write_text("contents")
        files = hash_job_files(hasher, batch, index)
        return {
            name: file._replace(record=rewrite_record(batch, file.record)) for name, file in files.items()
        }

    @simulate_cluster(**FAST)
    async def run_script(cluster):
        pipeline = cluster.plan.pipeline
        stages = {
            name: replace(pipeline.stages[name], external_inputs={f"{name}_file": ExternalInputSpec(path)})
            for name, path in build_paths(cluster.plan).items()
        }
        cluster.plan = dataclasses.replace(cluster.plan, pipeline=replace(pipeline, **stages))
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        if has_conflict:
            with pytest.raises(ReleaseRefusedError, match=CONFLICT):
                await cluster.publish_release()
        else:
            await cluster.publish_release()
        with mock.patch("skyledger.release.building._check_external_inputs"):  # As an earlier build did.
            await cluster.publish_release()
        reports.append((await verify_stored_release(cluster.operators[LYRA]))[0])
        await export_release(cluster.operators[LYRA], directory / "export")

    reports = []
    with mock.patch.object(FileHasher, "hash_job_files", hash_and_rewrite):
        run_script()
    for report in (*reports, verify_release(directory / "export")):
        assert [CONFLICT in problem for problem in report.problems] == [True] * has_conflict


def replace_digest(record, contents):
    return replace(record, sha256=hashlib.sha256(contents.encode()).digest())


def test_raw_file_of_a_large_plan_is_compared_with_another_input(tmp_path, monkeypatch):
    monkeypatch.setattr("skyledger.release.external_inputs.MAX_PASS_ENTRIES", 8)
    monkeypatch.setattr("skyledger.release.external_inputs.MAX_MESSAGE_ENTRIES", 2)
    check_campaign(
        tmp_path,
        lambda plan: {
            "image": f"{tmp_path}/{{exposure_id}}-{{detector}}",
            "patch": f"{tmp_path}/{plan.exposures.ids[0]}-1",
        },
        lambda batch, record: replace_digest(record, batch.stage_name),
    )


@pytest.mark.parametrize(("stage_name", "has_conflict"), [("image", True), ("patch", True), ("image", False)])
def test_row_without_a_key_is_compared_with_other_sites_copies(tmp_path, stage_name, has_conflict):
    def rewrite_record(batch, record):
        is_old = batch.site == LYRA
        record = replace_digest(record, "outdated" if is_old and has_conflict else record.path[-1])
        return replace(record, key=None) if is_old else record

    paths = {
        "image": f"{tmp_path}/{{site}}-{{detector}}",
        "patch": {site: f"{tmp_path}/{site}-stars" for site in SITES},
    }
    check_campaign(tmp_path, lambda _: {stage_name: paths[stage_name]}, rewrite_record, has_conflict)


def test_one_path_at_one_site_is_compared_under_different_lists_of_copies(tmp_path):
    check_campaign(
        tmp_path,
        lambda _: {"image": f"{tmp_path}/{{site}}", "patch": {site: f"{tmp_path}/{site}" for site in SITES}},
        lambda batch, record: replace_digest(record, batch.stage_name),
    )


@pytest.mark.parametrize("spelling", ["/./flat", "link/flat", "link/../data/flat"])
@pytest.mark.parametrize("has_copies", [False, True])
def test_two_spellings_of_one_path_are_compared(tmp_path, spelling, has_copies):
    (directory := tmp_path / "data").mkdir()
    (directory / "link").symlink_to(directory)
    path = f"{directory}/{spelling}"
    check_campaign(
        tmp_path,
        lambda _: {
            "image": {site: f"{path}-{site}" for site in SITES} if has_copies else path,
            "patch": f"{directory}/flat-{{site}}" if has_copies else f"{directory}/flat",
        },
        lambda batch, record: replace_digest(record, batch.stage_name),
    )


def test_earlier_key_of_an_unnormalized_path_is_compared(tmp_path):
    def rewrite_record(batch, record):
        key = hashlib.sha256(record.path.encode()).digest()[:16]
        return replace(replace_digest(record, batch.stage_name), key=key)

    check_campaign(
        tmp_path, lambda _: {"image": f"{tmp_path}//flat", "patch": f"{tmp_path}/flat"}, rewrite_record
    )


def test_one_path_may_name_different_files_at_two_sites(tmp_path):
    check_campaign(
        tmp_path,
        lambda _: {
            stage_name: {site: f"{tmp_path}/{index}" for index, site in enumerate(SITES, start)}
            for start, stage_name in enumerate(("image", "patch"))
        },
        lambda batch, record: replace_digest(record, batch.stage_name),
        has_conflict=False,
    )


def test_one_link_target_may_name_different_files_at_two_sites(tmp_path):
    def rewrite_record(batch, record):
        index = (SITES.index(batch.site) + (batch.stage_name == "patch")) % len(SITES)
        return replace(replace_digest(record, batch.stage_name), target=f"/objects/{index}")

    check_campaign(
        tmp_path,
        lambda _: {stage_name: f"{tmp_path}/{stage_name}" for stage_name in ("image", "patch")},
        rewrite_record,
        has_conflict=False,
    )
