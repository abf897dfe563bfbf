from collections import Counter

import msgspec
import numpy as np
import pytest

from skyledger.client.succession import _pair_blocks
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import assign_blocks
from skyledger.system.errors import InputError
from tests.plan.plans import build_table_plan

SHARES = {"lyra": 40, "westhaven": 35, "northmoor": 25}
ALL_SITES = " ".join(SHARES)
COLUMN_KEY = 'exposures.readable_at.column = "location"\n'
RULE_KEYS = """
exposures.readable_at.values = { "s3://raw/uk/special" = ["westhaven"] }
exposures.readable_at.prefixes = { "s3://raw/" = ["lyra"], "s3://raw/uk/" = ["northmoor", "lyra"] }
"""


def format_strip(locations):
    """Returns a table of overlapping exposures along a parallel."""
    rows = (f"{index},{10 + index / 2},-10,{location}\n" for index, location in enumerate(locations))
    return "id,ra,dec,location\n" + "".join(rows)


def test_each_image_is_in_one_block_with_its_sites_and_inputs_are_unchanged(tmp_path):
    locations = ["lyra", "lyra northmoor", ALL_SITES] * 2
    unrestricted = PlanExpander(build_table_plan(tmp_path, format_strip(locations), "sky.shard_order = 4"))
    plan = build_table_plan(tmp_path, None, COLUMN_KEY + "sky.shard_order = 4")
    graph, expander, images = plan.graph, PlanExpander(plan), []
    for block in range(graph.shard_count, graph.block_count):
        jobs = expander.expand_image_block(block)
        sites = " ".join(site for site in SHARES if graph.can_run(block, site))
        assert {locations[index] for index in jobs.exposure_index} == {sites}
        assert set(expander.find_image_blocks(jobs.exposure_index, jobs.detector)) == {block}
        images += (jobs.exposure_index * 189 + jobs.detector).tolist()
    assert sorted(images) == list(range(6 * 189))
    for shard in range(graph.shard_count):
        assert all(graph.can_run(shard, site) for site in SHARES)
        actual, expected = expander.expand_shard(shard), unrestricted.expand_shard(shard)
        for name in ("patches", "exposure_index", "detector", "offsets", "images"):
            np.testing.assert_array_equal(getattr(actual, name), getattr(expected, name))


@pytest.mark.parametrize(
    ("locations", "expected_shares", "max_remote_fraction"),
    [
        (["lyra westhaven"] * 35 + [ALL_SITES] * 30 + ["lyra westhaven"] * 35, [40, 35, 25], 0.01),
        (["lyra westhaven", ALL_SITES] * 50, [40, 35, 25], 0.3),
        (["lyra westhaven"] * 70 + ["westhaven northmoor"] * 30, [40, 35, 25], 0.01),
        (["lyra", "lyra", "lyra", ALL_SITES] * 25, [75, 14.6, 10.4], 0.6),
    ],
    ids=["one-region", "interleaved", "chain", "infeasible-shares"],
)
def test_first_assignment_is_runnable_and_near_the_shares(
    tmp_path, locations, expected_shares, max_remote_fraction
):
    graph = build_table_plan(tmp_path, format_strip(locations), COLUMN_KEY).graph
    owners = assign_blocks(graph, SHARES)
    fractions = Counter()
    for block in range(graph.shard_count, graph.block_count):
        assert graph.can_run(block, owners[block])
        fraction = graph.job_counts[block] / graph.image_job_count
        fractions[owners[block]] += fraction
        fractions["remote"] += fraction * all(
            owners[reader] != owners[block] for reader in graph.readers[block]
        )
    assert [100 * fractions[site] for site in SHARES] == pytest.approx(expected_shares, abs=3)
    assert fractions["remote"] <= max_remote_fraction


def test_exact_value_precedes_longest_prefix_and_default(tmp_path):
    text = format_strip(["s3://raw/a", "s3://raw/uk/a", "s3://raw/uk/special", "other", ""])
    keys = COLUMN_KEY + RULE_KEYS + 'exposures.readable_at.default = ["northmoor"]'
    exposures = build_table_plan(tmp_path, text, keys).exposures
    sites = [" ".join(exposures.site_sets[code]) for code in exposures.site_codes]
    assert sites == ["lyra", "lyra northmoor", "westhaven", "northmoor", "northmoor"]


@pytest.mark.parametrize("indexes", [[], [1]])
def test_graph_with_invalid_site_set_indexes_is_not_decoded(indexes):
    document = {"shard_centers": [(0, 0, 1)], "job_counts": [1, 1], "readers": [(), (0,)]}
    with pytest.raises(msgspec.ValidationError, match="site_set_indexes"):
        msgspec.convert(document | {"site_sets": [("lyra",)], "site_set_indexes": indexes}, BlockGraph)


def test_list_applies_to_every_exposure(tmp_path):
    graph = build_table_plan(tmp_path, format_strip([""] * 5), 'exposures.readable_at = ["lyra"]').graph
    assert set(assign_blocks(graph, SHARES)[graph.shard_count :]) == {"lyra"}


@pytest.mark.parametrize(
    ("location", "keys", "message"),
    [
        ("", COLUMN_KEY, "line 2: location has no value"),
        ("lira", COLUMN_KEY, "line 2: .* the site 'lira'"),
        ("Lyra", COLUMN_KEY + "shares = { lyra = 0, westhaven = 1 }", "line 2: .* not readable at any site"),
        ("file:///a", COLUMN_KEY + RULE_KEYS, "line 2: .* matches no rule"),
        ("", 'exposures.readable_at.column = "url"', "no column 'url'; set exposures.readable_at.column"),
        ("", 'exposures.readable_at = ["lira"]', "exposures.readable_at: the site 'lira'"),
        ("", "exposures.readable_at = []", "no site with a positive share"),
    ],
)
def test_unreadable_exposure_is_rejected_with_its_cause(tmp_path, location, keys, message):
    with pytest.raises(InputError, match=message):
        build_table_plan(tmp_path, format_strip([location]), keys)


def test_successor_pairs_the_image_blocks_that_gained_a_site(tmp_path):
    source, plan = (
        build_table_plan(tmp_path, format_strip([sites, "northmoor"] * 3), COLUMN_KEY + "sky.shard_order = 4")
        for sites in ("lyra", "lyra westhaven")
    )
    pairs = dict(_pair_blocks(plan, source))
    for block in plan.graph.image_blocks:
        assert plan.graph.can_run(block, "lyra") == source.graph.can_run(pairs[block], "lyra")
        assert plan.graph.image_shards[block] == source.graph.image_shards[pairs[block]]
