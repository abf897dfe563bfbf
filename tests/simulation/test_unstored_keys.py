"""A repeated `submit` compares the keys that an earlier build's successor does not store."""

import dataclasses

import pytest
from msgspec.structs import replace

from skyledger.client.ancestors import read_ancestor
from skyledger.client.unstored_keys import list_contradicted_keys
from skyledger.config.campaign import RerunConfig
from skyledger.protocol.control import Cancel
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_successors import FAST, describe_exclusion, list_patch_inputs

pytestmark = pytest.mark.slow


async def compare_keys(cluster, name, **keys):
    client, config = cluster.operators[LYRA], replace(cluster.settings.build_campaign_config(name), **keys)
    return await list_contradicted_keys(client, config, await read_ancestor(client, name))


@pytest.mark.parametrize("reuse_from", ["a", None])
@pytest.mark.parametrize(
    ("submitted_value", "expected_values"), [(False, [False]), (None, [None, True, "unchanged"])]
)
def test_keep_exclusions_is_compared_by_its_effect(submitted_value, expected_values, reuse_from):
    @simulate_cluster(**FAST)
    async def run(cluster):
        client, plan = cluster.operators[LYRA], build_variant_plan(cluster)
        first, second, *_ = max(list_patch_inputs(plan).values(), key=len)
        await submit_plan(cluster, "a", plan)
        await client.commit_action("a", describe_exclusion(plan, [first]), "clouds")
        await submit_plan(cluster, "b", plan, reuse_from=reuse_from, keep_exclusions=submitted_value)
        await client.commit_action("b", describe_exclusion(plan, [second]), "clouds")
        for value in (None, True, "unchanged", False):
            keys = await compare_keys(cluster, "b", reuse_from=reuse_from, keep_exclusions=value)
            assert keys == ([] if value in expected_values else ["keep_exclusions"])

    run()


@pytest.mark.parametrize("submitted_names", [(), ("b",)])
def test_ignore_reruns_of_is_compared_by_its_effect(submitted_names):
    @simulate_cluster(**FAST)
    async def run(cluster):
        client, plan = cluster.operators[LYRA], build_variant_plan(cluster)
        plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, code_digest_version=3))
        await submit_plan(cluster, "a", plan)
        await submit_plan(cluster, "b", plan, reuse_from="a", rerun=RerunConfig(stage="patch"))
        await client.commit_action("b", Cancel())
        await submit_plan(cluster, "c", plan, reuse_from="a", ignore_reruns_of=submitted_names)
        for names in ((), ("b",)):
            keys = await compare_keys(cluster, "c", reuse_from="a", ignore_reruns_of=names)
            assert keys == ([] if names == submitted_names else ["ignore_reruns_of"])

    run()
