"""In a successor, the first instance of a repeated stage decides what the second has. The dry run agrees."""

import dataclasses
from collections import Counter
from typing import Any
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.reuse import RerunConfig
from skyledger.protocol.control import ExcludeJobs, JobSet, UpdatePipeline
from skyledger.specs.reuse import RerunRule
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster, run_cluster
from tests.simulation.graphs import REPEATS, Graph
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.scripting import approve_stages
from tests.simulation.settings import LYRA, NORTHMOOR, Settings
from tests.simulation.successors import submit_plan
from tests.simulation.test_stage_reuse import EXPOSURE, EXPOSURE_COUNT, build_plan

pytestmark = pytest.mark.slow

GRAPH = REPEATS.replace_stage("fit", needs_approval=True).replace_stage(
    "calibrate", unpublished=("image", "mask")
)
WITHOUT_SECOND_INSTANCE = Graph(
    tuple(
        stage
        for stage in GRAPH.replace_stage("coadd", inputs=("calibrate.summary", "fit.zero_points")).stages
        if not stage.repeats
    )
)
IMAGE_COUNT = 2 * EXPOSURE_COUNT
SETTINGS = Settings(
    stage_graph=GRAPH,
    exposure_count=EXPOSURE_COUNT,
    store_count=2,
    worker_count=1,
    slot_count=16,
    pipeline={"job_seconds": 0.02, "stage_seconds": {"calibrate": 1.0}},
)


def run_successor(source_graph=GRAPH, *, change_source=None, change_successor=None, **keys: Any):
    """Return the successor's estimate, and the rows of each instance by image."""
    results = {}

    async def run_campaigns(cluster: SimulatedCluster) -> None:
        for name, graph, change, campaign_keys in (
            ("source", source_graph, change_source, {}),
            (CAMPAIGN, GRAPH, change_successor, {"reuse_from": "source", **keys}),
        ):
            results["estimate"] = await submit_plan(cluster, name, build_plan(graph), **campaign_keys)
            if change:
                await change(cluster)
            await approve_stages(cluster)
            await cluster.wait_for_acceptance()
        results["rows"] = read_accepted_rows(cluster.monitor.files, cluster.campaign)
        await cluster.finish_campaign()
        await cluster.verify_release()

    run_cluster(run_campaigns, SETTINGS)
    first, second = (
        {key[1:]: row for key, row in results["rows"].items() if key[0] == stage}
        for stage in ("calibrate", "pixels")
    )
    return results["estimate"].stages, first, second


def map_digests(rows):
    return {image: row["image_sha256"] for image, row in rows.items()}


def check_estimate(estimate, rows):
    counts = Counter("excluded" if row["exclusion_reason"] else row["reused_from"] for row in rows.values())
    assert [counts[key] for key in ("source", CAMPAIGN, None, "excluded")] == [
        estimate.reused_job_count,
        estimate.adopted_job_count,
        estimate.run_job_count,
        estimate.excluded_job_count,
    ]


@pytest.mark.parametrize(
    ("source_graph", "stage", "selector"),
    [
        (GRAPH, "pixels", {}),
        (GRAPH, "pixels", {"exposure": EXPOSURE}),
        (GRAPH, "calibrate", {"exposure": EXPOSURE}),
        (WITHOUT_SECOND_INSTANCE, "pixels", {"site": NORTHMOOR}),
    ],
)
def test_rule_for_either_instance_rejects_the_results_of_both(source_graph, stage, selector) -> None:
    estimates, first, second = run_successor(source_graph, rerun=RerunConfig(stage=stage, **selector))
    for (exposure, _), row in (*first.items(), *second.items()):
        is_selected = selector.items() <= {"exposure": exposure, "site": row["site"]}.items()
        assert (row["reused_from"] == "source") != is_selected
    assert any(row["reused_from"] == CAMPAIGN for row in second.values())
    assert map_digests(second) == map_digests(first)
    check_estimate(estimates["calibrate"], first)
    check_estimate(estimates["pixels"], second)


def test_second_instance_is_not_reused_if_only_the_first_runs_again() -> None:
    source_graph = GRAPH.replace_stage("calibrate", unpublished=("image",), publish=("mask", "summary"))
    estimates, first, second = run_successor(source_graph)
    assert map_digests(second) == map_digests(first)
    assert estimates["pixels"].adopted_job_count == IMAGE_COUNT
    check_estimate(estimates["pixels"], second)


def test_source_result_with_other_bytes_than_the_first_instance_is_not_reused() -> None:
    async def prevent_adoption(cluster: SimulatedCluster) -> None:
        """`pixels` then runs again, and no two attempts return the same bytes."""
        with mock.patch("skyledger.ledger.repeats.find_adoptable_blocks", return_value=BitMap()):
            await approve_stages(cluster)
            await cluster.wait_for_stage("pixels")

    estimates, first, second = run_successor(change_source=prevent_adoption)
    assert map_digests(second) == map_digests(first)
    assert estimates["pixels"].unverified_job_count == IMAGE_COUNT
    assert estimates["coadd"].reused_job_count == 0


def test_dry_run_inherits_the_exclusions_of_the_first_instance() -> None:
    async def exclude_job(cluster: SimulatedCluster) -> None:
        jobs = JobSet(cluster.plan.graph.stage_blocks["calibrate"][0], BitMap([0]).serialize())
        await cluster.operators[LYRA].commit_action("source", ExcludeJobs([jobs]), "bad")

    estimates, _, second = run_successor(change_source=exclude_job)
    assert estimates["pixels"].excluded_job_count == 1
    check_estimate(estimates["pixels"], second)
    # One coadd job had only the excluded image as its input.
    assert estimates["coadd"].reasons == {"no source has an accepted result": 1}


@pytest.mark.parametrize("changes", [{}, {"variables": ("GAIN",)}])
def test_reused_results_are_not_adopted_after_an_update_of_their_terms(changes) -> None:
    async def update_pipeline(cluster: SimulatedCluster) -> None:
        await cluster.wait_for_stage("fit")
        pipeline = cluster.plan.pipeline
        specs = {name: replace(pipeline.stages[name], **changes) for name in ("calibrate", "pixels")}
        update = UpdatePipeline(replace(pipeline.replace_stages(specs), version="2"))
        await cluster.operators[LYRA].commit_action(CAMPAIGN, update)

    _, _, second = run_successor(WITHOUT_SECOND_INSTANCE, change_successor=update_pipeline)
    assert {row["reused_from"] for row in second.values()} == {None if changes else "source"}


def test_successor_applies_a_rule_that_an_earlier_build_ignored() -> None:
    async def run_campaigns(cluster: SimulatedCluster) -> None:
        await submit_plan(cluster, "source", plan := build_plan(REPEATS))
        await cluster.wait_for_acceptance()
        with mock.patch.object(RerunRule, "matches_stage", return_value=False):
            await submit_plan(cluster, "wrong", plan, reuse_from="source", rerun=RerunConfig(stage="pixels"))
            await cluster.wait_for_acceptance()
        estimate = await submit_plan(cluster, CAMPAIGN, plan, reuse_from="wrong")
        assert estimate.stages["calibrate"].reasons == {"a rerun selector matches": IMAGE_COUNT}
        await cluster.finish_campaign()

    run_cluster(run_campaigns, dataclasses.replace(SETTINGS, stage_graph=REPEATS))
