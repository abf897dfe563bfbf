"""A candidate has the accepted shards of a campaign, verifies, and cannot pass for a release."""

import asyncio
import hashlib
import json
import shutil
from pathlib import Path

import pyarrow.parquet as pq
import pytest

from skyledger.client.lookup import find_job
from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import Role
from skyledger.plan.healpix import compute_centers
from skyledger.protocol.release import CandidateSelection, SkyCone
from skyledger.release import layout
from skyledger.release.candidate import load_release_root
from skyledger.release.checksums import read_checksums
from skyledger.release.export import export_release
from skyledger.release.serve.candidate import StoredCandidate
from skyledger.release.trace.directory import open_tracer
from skyledger.release.trace.source import Page
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.system.errors import SkyledgerError
from tests.release.test_verify import regenerate_checksums
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster, run_cluster
from tests.simulation.scripting import simulate_cluster, wait_until_blocked
from tests.simulation.settings import LYRA, Settings, build_shared_expander, build_small_plan

PLAN = build_small_plan(0)
FIRST_PATCH, LAST_PATCH = PLAN.patches[[0, -1]].tolist()
WHOLE_SKY = CandidateSelection()


def select_patch(patch: int) -> CandidateSelection:
    return CandidateSelection(SkyCone(*map(float, compute_centers(patch, PLAN.patch_order)), 0.01))


@pytest.fixture(scope="module")
def exports(tmp_path_factory) -> Path:
    """Candidates of a campaign in which every shard but the first is accepted."""

    async def export_candidates(cluster: SimulatedCluster) -> None:
        client, cluster.pipeline.failing_jobs = cluster.operators[LYRA], {(FIRST_PATCH,): "no PSF"}
        await cluster.submit_campaign()
        with pytest.raises(SkyledgerError, match="none is accepted"):
            await export_release(client, directory / "none", candidate=WHOLE_SKY)
        await wait_until_blocked(cluster)
        for name, selection in {"sky": WHOLE_SKY, "cone": select_patch(LAST_PATCH)}.items():
            summary = await export_release(client, directory / name, candidate=selection)
            assert (await verify_stored_release(client, candidate=selection))[0].summary == summary
        assert (await client.get_status()).release is None

    directory = tmp_path_factory.mktemp("candidates")
    run_cluster(export_candidates, Settings(pipeline={"job_seconds": 0.1, "exclusion_rate": 0.1}))
    return directory


def test_a_partial_candidate_verifies_and_has_whole_shards(exports):
    expander, patches = build_shared_expander(PLAN), {}
    for name in ("sky", "cone"):
        report = verify_release(exports / name)
        assert report.problems == [] and report.summary.is_candidate
        assert (
            f"obs_collection={CAMPAIGN}~candidate" in (exports / name / "catalog/hats.properties").read_text()
        )
        patches[name] = set(pq.read_table(exports / name / "provenance/patches")["patch"].to_pylist())
    assert patches["sky"] == {patch for patch in PLAN.patches.tolist() if find_job(expander, patch).block}
    assert LAST_PATCH in patches["cone"] < patches["sky"]
    trace = asyncio.run(open_tracer(exports / "sky").trace_patch(FIRST_PATCH, Page()))
    assert (trace.root_digest, trace.patches[0].state) == (None, "unaccepted")


def test_a_candidate_without_its_mark_does_not_verify(exports, tmp_path):
    directory = shutil.copytree(exports / "sky", tmp_path / "copy")
    (directory / "candidate.json").unlink()
    regenerate_checksums(directory)
    assert verify_release(directory).problems
    change_format(directory, "skyledger.release.v6")
    assert "provenance/" in verify_release(directory).problems[0]


def test_a_candidate_of_the_previous_format_verifies(exports, tmp_path):
    directory = shutil.copytree(exports / "sky", tmp_path / "copy")
    assert verify_release(directory).summary.format == "skyledger.candidate.v6"
    summary = json.loads((directory / "release.json").read_text())
    del summary["accepted_shard_count"], summary["unaccepted_shard_count"]
    (directory / "release.json").write_bytes(layout.encode_json(summary))
    regenerate_checksums(directory)
    assert "accepted_shard_count" in verify_release(directory).problems[0]
    del summary["job_counts"], summary["rerun_job_counts"], summary["required_site_count"]
    (directory / "release.json").write_bytes(layout.encode_json(summary))
    (directory / "software.json").unlink()
    shutil.rmtree(directory / "software")
    regenerate_checksums(directory)
    change_format(directory, "skyledger.candidate.v2")
    assert verify_release(directory).summary.is_candidate


def change_format(directory: Path, release_format: str) -> None:
    summary = json.loads((directory / "release.json").read_text())
    root_digest = layout.compute_root_digest(read_checksums(directory), release_format).hex()
    (directory / "release.json").write_bytes(
        layout.encode_json(summary | {"format": release_format, "root_digest": root_digest})
    )
    regenerate_checksums(directory)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_reader_serves_a_complete_candidate_under_another_name_and_digest(
    cluster: SimulatedCluster,
) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(1)
    client = OperatorClient(cluster.connect_client(LYRA, Role.READER), cluster.config)
    async with asyncio.TaskGroup() as tasks:
        files = StoredCandidate(client, await load_release_root(client, None, WHOLE_SKY), tasks)
        collection = await files.load_collection()
        properties = await files.open_public_file(collection, "catalog/hats.properties")
        assert (
            files.campaign == f"{CAMPAIGN}~candidate"
            and files.campaign.encode() in await properties.read_contents()
        )
        leaf = await files.open_leaf(collection, LAST_PATCH)
        assert hashlib.sha256(await leaf.read_contents()).digest() == leaf.digest
        assert (await files.read_summary()).catalog_row_count == len(PLAN.patches)
    assert (await cluster.publish_release()).root_digest.hex() != files.root_digest
