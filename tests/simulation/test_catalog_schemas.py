"""Patches with different catalog schemas end in one release, without `catalog_columns`."""

import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.client import triage
from skyledger.client.jobs import JobsClient
from skyledger.config.campaign import Policy
from skyledger.pipeline import PatchJob
from skyledger.protocol.control import RaiseExclusionLimit, UpdatePipeline
from skyledger.protocol.records import CatalogSchema, MoveReason
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.schemas import ProvisionalSchemas
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign, wait_until_blocked
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, WESTHAVEN


def get_site_campaign(cluster: SimulatedCluster, site: str) -> SiteCampaign:
    leader = cluster.find_leader(site)
    assert leader
    return cluster.monitor.machines[leader.name].campaigns[CAMPAIGN]


async def update_pipeline(cluster: SimulatedCluster) -> None:
    action = UpdatePipeline(replace(cluster.plan.pipeline, version="corrected"))
    await cluster.operators[LYRA].commit_action(None, action, "")


async def list_causes(cluster: SimulatedCluster) -> list[str]:
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    return [item.cause for item in triage.summarize_failures(await client.list_failures())]


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.5, "failure_rate": 0.1, "exclusion_rate": 0.1})
async def test_later_catalogs_are_converted_or_fail_until_an_update(cluster: SimulatedCluster) -> None:
    def build_convertible_columns(job: PatchJob) -> dict[str, object]:
        return {"flag": [None if job.patch % 2 else True], "flux": [job.patch]}

    cluster.pipeline.build_columns = lambda job: {"flux": [1.5], "flag": [True]}
    await cluster.submit_campaign()
    await cluster.operators[NORTHMOOR].set_site_pause(is_paused=True)
    await cluster.wait_until(
        lambda: get_site_campaign(cluster, LYRA).ledger.catalog_schema, "a schema is fixed"
    )
    cluster.pipeline.build_columns = lambda job: {"flux": ["high"]}
    await cluster.operators[NORTHMOOR].set_site_pause(is_paused=False)
    await wait_until_blocked(cluster)
    assert await list_causes(cluster) == [
        "OutputError: the catalog of patch <n> differs from earlier patches: "
        "column 'flux' has type string, expected double; column 'flag' is missing; "
        "return one schema, or declare it in catalog_columns"
    ]
    cluster.pipeline.build_columns = build_convertible_columns
    await update_pipeline(cluster)
    # Each attempt may exclude its job, and the failing patches have had several.
    await cluster.operators[LYRA].commit_action(None, RaiseExclusionLimit(1.0), "a small stage")
    await cluster.finish_campaign()
    rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
    assert {row["exclusion_reason"] for row in rows.values()} == {None, "saturated"}
    patch_rows = [row for key, row in rows.items() if len(key) == 1 and row["outcome"] == "succeeded"]
    assert any(row["pipeline_version"] == "corrected" for row in patch_rows)


async def run_isolated_site(cluster: SimulatedCluster, isolated_columns, columns) -> None:
    """Northmoor seals a shard with `isolated_columns`, and then the other sites fix the ledger's schema."""

    async def set_site_pauses(*sites: str, is_paused: bool) -> None:
        for site in sites:
            await cluster.operators[site].set_site_pause(is_paused=is_paused)

    cluster.pipeline.build_columns = lambda job: isolated_columns
    await start_campaign(cluster, done_job_count=1)
    await set_site_pauses(LYRA, WESTHAVEN, is_paused=True)
    await cluster.wait_until(lambda: get_site_campaign(cluster, NORTHMOOR).state.has_plan, "it has the plan")
    cluster.isolate_site(NORTHMOOR)
    await cluster.wait_until(get_site_campaign(cluster, NORTHMOOR).find_sealed_schema, "a shard is sealed")
    await set_site_pauses(NORTHMOOR, is_paused=True)
    cluster.pipeline.build_columns = lambda job: columns
    await set_site_pauses(LYRA, WESTHAVEN, is_paused=False)
    await cluster.wait_until(
        lambda: get_site_campaign(cluster, LYRA).ledger.catalog_schema, "a schema is fixed"
    )
    cluster.heal_site(NORTHMOOR)
    await set_site_pauses(NORTHMOOR, is_paused=False)
    await cluster.finish_campaign()


simulate_isolation = simulate_cluster(
    policy=Policy(fence_after_s=3600), shares=(25, 25, 50), pipeline={"job_seconds": 0.1}
)


@pytest.mark.slow
@simulate_isolation
async def test_isolated_site_works_on_and_redoes_blocks_of_another_schema(cluster: SimulatedCluster) -> None:
    cluster.monitor.allowed_moves.add(MoveReason.SCHEMA)
    await run_isolated_site(cluster, {"flux": ["high"]}, {"flux": [1.5]})
    assert MoveReason.SCHEMA in list_move_reasons(cluster)


@pytest.mark.slow
@simulate_isolation
async def test_another_order_or_numeric_type_revokes_no_block(cluster: SimulatedCluster) -> None:
    await run_isolated_site(cluster, {"flux": [1], "band": ["r"]}, {"band": ["r"], "flux": [1.5]})
    assert MoveReason.SCHEMA not in list_move_reasons(cluster)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_later_fractions_widen_the_first_shards_integers(cluster: SimulatedCluster) -> None:
    cluster.pipeline.build_columns = lambda job: {"flux": [1]}
    await cluster.submit_campaign()
    await cluster.operators[NORTHMOOR].set_site_pause(is_paused=True)
    await cluster.wait_until(
        lambda: get_site_campaign(cluster, LYRA).ledger.catalog_schema, "a schema is fixed"
    )
    cluster.pipeline.build_columns = lambda job: {"flux": [1.5]}
    await cluster.operators[NORTHMOOR].set_site_pause(is_paused=False)
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_update_replaces_schemas_on_which_no_shard_agreed(cluster: SimulatedCluster) -> None:
    cluster.monitor.allowed_moves.add(MoveReason.SCHEMA)
    cluster.pipeline.build_columns = lambda job: {f"flux_{job.patch}": [1.5]}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    assert all(get_site_campaign(cluster, site).ledger.catalog_schema is None for site in SITES)
    cluster.pipeline.build_columns = lambda job: {"flux": [1.5]}
    await update_pipeline(cluster)
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1, "exclusion_rate": 0.1})
async def test_types_that_are_equal_in_parquet_revoke_no_block(cluster: SimulatedCluster) -> None:
    cluster.pipeline.build_columns = lambda job: {
        "fluxes": pa.FixedSizeListArray.from_arrays(pa.repeat(1.5, job.patch % 97 + 1), job.patch % 97 + 1)
    }
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    assert MoveReason.SCHEMA not in list_move_reasons(cluster)


@pytest.mark.slow
@pytest.mark.parametrize(("rule", "schema"), [("P3", CatalogSchema(0, b"", b"")), ("R5", None)])
def test_invariants_detect_a_registry_that_expects_a_wrong_schema_or_none(monkeypatch, rule, schema):
    @simulate_cluster()
    async def run_campaign(cluster: SimulatedCluster) -> None:
        cluster.pipeline.build_columns = lambda job: {f"flux_{job.patch}": [1.5]}
        await cluster.submit_campaign()
        await cluster.finish_campaign()

    admit_completion = ProvisionalSchemas.admit_completion
    monkeypatch.setattr(
        ProvisionalSchemas,
        "admit_completion",
        lambda schemas, completion, _: schema and admit_completion(schemas, completion, schema),
    )
    with pytest.raises(ViolationError, match=rule):
        run_campaign()
