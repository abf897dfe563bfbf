"""R17 for graphs of stages: which jobs a successor runs. `GraphChecker` finds results of stale inputs."""

import dataclasses
from collections import Counter
from typing import Any
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.reuse_estimate import ReuseEstimate
from skyledger.config.reuse import RerunConfig
from skyledger.plan.builder import assemble_plan
from skyledger.plan.plan import Plan
from skyledger.protocol.control import ExcludeJobs, JobSet
from skyledger.system.errors import InputError
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster, run_cluster
from tests.simulation.graphs import CHAIN, GRAPHS, PATCH, RELEASE, TABLES, Graph, GraphStage
from tests.simulation.scripting import approve_stages
from tests.simulation.settings import LYRA, SITES, SKY, Settings, build_small_plan, list_overlaps
from tests.simulation.successors import submit_plan

pytestmark = pytest.mark.slow

EXPOSURE_COUNT = 8
EXPOSURE = 5


def build_plan(graph: Graph, changed_stage: str = "") -> Plan:
    plan = build_small_plan(0, EXPOSURE_COUNT, graph)
    specs = {name: replace(spec, code_digest="a") for name, spec in plan.pipeline.stages.items()}
    if spec := specs.get(changed_stage):
        specs[changed_stage] = replace(spec, parameters=spec.parameters | {"threshold": 5})
    return dataclasses.replace(plan, pipeline=plan.pipeline.replace_stages(specs))


def run_successor(
    graph: Graph,
    plan: Plan,
    earlier_plan: Plan | None = None,
    *,
    is_deterministic: bool = False,
    excluded_stage: str = "",
    **keys: Any,
) -> tuple[set[tuple[Any, ...]], ReuseEstimate]:
    """Return the jobs that `plan` ran, and the prediction. The source excludes a job of `excluded_stage`."""
    estimates = []

    async def run_campaigns(cluster: SimulatedCluster) -> None:
        await submit_plan(cluster, "source", earlier_plan or build_plan(graph))
        if excluded_stage:
            jobs = JobSet(cluster.plan.graph.stage_blocks[excluded_stage][0], BitMap([0]).serialize())
            await cluster.operators[LYRA].commit_action("source", ExcludeJobs([jobs]), "bad")
        await approve_stages(cluster)
        await cluster.wait_for_acceptance()
        cluster.pipeline.start_counts.clear()
        estimates.append(await submit_plan(cluster, CAMPAIGN, plan, reuse_from="source", **keys))
        await approve_stages(cluster)
        await cluster.finish_campaign()
        await cluster.verify_release()

    behavior = {"job_seconds": 0.02, "is_deterministic": is_deterministic}
    settings = Settings(
        stage_graph=graph,
        exposure_count=EXPOSURE_COUNT,
        store_count=2,
        worker_count=1,
        slot_count=16,
        pipeline=behavior,
    )
    return set(run_cluster(run_campaigns, settings).pipeline.start_counts), estimates[0]


def count_by_stage(jobs: set[tuple[Any, ...]]) -> dict[str, int]:
    return dict(Counter(key[0] for key in jobs))


def count_predicted_runs(estimate: ReuseEstimate) -> dict[str, int]:
    return {name: item.run_job_count for name, item in estimate.stages.items() if item.run_job_count}


def select_job_counts(plan: Plan, *names: str) -> dict[str, int]:
    return {name: plan.graph.stage_job_counts[name] for name in names}


@pytest.mark.parametrize("name", ["templates", "repeats", "approval", "tables"])
def test_unchanged_successor_runs_nothing(name: str) -> None:
    jobs, estimate = run_successor(GRAPHS[name], build_plan(GRAPHS[name]))
    assert (jobs, estimate.reused_job_count) == (set(), estimate.total_job_count)


@pytest.mark.parametrize(
    ("name", "changed_stage", "readers"),
    [
        ("release", "measure", ["force"]),
        ("release", "fit", ["reprocess", "coadd", "measure", "force"]),
        ("repeats", "fit", ["coadd", "measure"]),
    ],
)
def test_changed_stage_runs_with_its_readers_alone(name: str, changed_stage: str, readers: list[str]) -> None:
    plan = build_plan(GRAPHS[name], changed_stage)
    jobs, estimate = run_successor(GRAPHS[name], plan)
    expected = select_job_counts(plan, changed_stage, *readers)
    assert count_by_stage(jobs) == count_predicted_runs(estimate) == expected
    assert estimate.stages[changed_stage].reasons == {
        "the stage differs in parameters": expected[changed_stage]
    }


@pytest.mark.parametrize("is_omitted", [True, False])
def test_site_keeps_its_results_unless_its_share_is_zero(is_omitted: bool) -> None:
    shares = {LYRA: 1.0} if is_omitted else dict.fromkeys(SITES, 0.0) | {LYRA: 1.0}
    jobs, _ = run_successor(CHAIN, build_plan(CHAIN), shares=shares)
    assert (jobs == set()) == is_omitted


def test_readers_of_equal_bytes_are_reused() -> None:
    jobs, _ = run_successor(RELEASE, build_plan(RELEASE, "fit"), is_deterministic=True)
    assert jobs == {("fit",)}


def test_added_reader_reruns_no_earlier_stage() -> None:
    graph = Graph((*CHAIN.stages, GraphStage("shapes", PATCH, ("coadd.image",), publish=("moments",))))
    jobs, _ = run_successor(graph, plan := build_plan(graph), build_plan(CHAIN))
    assert count_by_stage(jobs) == select_job_counts(plan, "shapes")


def build_current_plan(graph: Graph) -> Plan:
    plan = build_plan(graph)
    return dataclasses.replace(plan, pipeline=replace(plan.pipeline, code_digest_version=5))


@pytest.mark.parametrize("publish", [(), ("stars",)])
@pytest.mark.parametrize("is_reader_added", [True, False])
@mock.patch.multiple("skyledger.reuse.values", MAX_BATCH_JOBS=2, MAX_REPLY_BATCHES=1)
@mock.patch("skyledger.pipeline.loader.verify_code", lambda *_: None)
def test_first_or_last_reader_of_an_output_reruns_only_itself(
    is_reader_added: bool, publish: tuple[str, ...]
) -> None:
    earlier = CHAIN.replace_stage("calibrate", publish=publish)
    graph = earlier.replace_stage("force", inputs=("calibrate.mask", "measure.catalog"))
    earlier, graph = (earlier, graph) if is_reader_added else (graph, earlier)
    jobs, estimate = run_successor(graph, plan := build_current_plan(graph), build_current_plan(earlier))
    assert count_by_stage(jobs) == count_predicted_runs(estimate) == select_job_counts(plan, "force")


def test_first_reader_reruns_the_stage_in_a_campaign_of_an_earlier_build() -> None:
    graph = CHAIN.replace_stage("force", inputs=("calibrate.mask", "measure.catalog"))
    jobs, estimate = run_successor(graph, plan := build_plan(graph), build_plan(CHAIN))
    assert count_by_stage(jobs) == plan.graph.stage_job_counts
    assert list(estimate.stages["calibrate"].reasons) == ["the stage differs in the outputs that are read"]


def test_rerun_of_a_stage_and_band_runs_those_jobs_and_their_readers() -> None:
    plan = build_plan(RELEASE)
    jobs, estimate = run_successor(RELEASE, plan, rerun=RerunConfig(stage="coadd", band="g"))
    patches = {item["patch"] for item in list_overlaps(plan) if item["band"] == "g"}
    assert 0 < len(patches) < len(plan.patches)
    keys = (("coadd", "g"), ("measure",), ("force",))
    assert jobs == {(stage, patch, *band) for patch in patches for stage, *band in keys}
    assert count_predicted_runs(estimate) == count_by_stage(jobs)


@pytest.mark.parametrize(("name", "second_stage"), [("release", "reprocess")])
def test_rerun_of_an_exposure_runs_every_stage_that_reads_its_raw_images(
    name: str, second_stage: str
) -> None:
    graph = GRAPHS[name]
    jobs, _ = run_successor(
        graph, build_plan(graph), is_deterministic=True, rerun=RerunConfig(exposure=EXPOSURE)
    )
    assert jobs == {
        (stage, EXPOSURE, detector) for stage in ("calibrate", second_stage) for detector in (0, 1)
    }


def test_added_exposure_reruns_the_fit_and_all_after_it() -> None:
    plan = build_plan(TABLES)
    exposures = plan.exposures.select_rows(np.delete(np.arange(plan.exposure_count), EXPOSURE))
    jobs, _ = run_successor(
        TABLES, plan, assemble_plan(exposures, plan.camera, SKY, plan.pipeline, plan.shards)
    )
    later_counts = select_job_counts(plan, "fit", "reprocess", "coadd", "measure", "force")
    assert count_by_stage(jobs) == {"calibrate": 2, "summarize": 1, **later_counts}


def test_exposure_job_runs_when_only_its_time_changes() -> None:
    plan = build_plan(RELEASE)
    mjd = plan.exposures.mjd + (np.arange(plan.exposure_count) == EXPOSURE)
    earlier = dataclasses.replace(plan, exposures=dataclasses.replace(plan.exposures, mjd=mjd))
    jobs, _ = run_successor(RELEASE, plan, earlier, is_deterministic=True)
    assert count_by_stage(jobs) == {"calibrate": 2, "summarize": 1, "reprocess": 2}


@pytest.mark.parametrize("stage", ["summarize", "coadd"])
def test_carried_exclusion_keeps_the_readers_results(stage: str) -> None:
    jobs, estimate = run_successor(RELEASE, build_plan(RELEASE), excluded_stage=stage)
    assert (jobs, estimate.stages[stage].excluded_job_count) == (set(), 1)


def test_restored_exposure_job_reruns_the_fit() -> None:
    jobs, _ = run_successor(RELEASE, build_plan(RELEASE), excluded_stage="summarize", keep_exclusions=False)
    assert ("fit",) in jobs
    assert (count_by_stage(jobs)["summarize"], count_by_stage(jobs).get("calibrate")) == (1, None)


def test_exclusion_in_a_renamed_stage_is_refused() -> None:
    renamed = Graph((*CHAIN.stages[:-1], dataclasses.replace(CHAIN.stages[-1], name="photometry")))
    with pytest.raises(InputError, match=r"(?s)in another stage.*stage force of source"):
        run_successor(CHAIN, build_plan(renamed), excluded_stage="force")


@mock.patch("skyledger.client.reuse_estimate.MAX_EXAMINED_JOBS", 2 * EXPOSURE_COUNT)
def test_sampled_estimate_does_not_promise_to_reuse_the_fit() -> None:
    jobs, estimate = run_successor(RELEASE, build_plan(RELEASE))
    assert (jobs, estimate.sampled_fraction, count_predicted_runs(estimate)) == (set(), 0.5, {})
    reused = [name for name, item in estimate.stages.items() if item.reused_job_count == item.job_count]
    assert (reused, estimate.stages["fit"].unverified_job_count) == (["calibrate", "summarize"], 1)
