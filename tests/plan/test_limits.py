import pytest

from skyledger.plan import limits, projection
from skyledger.plan.builder import build_plan
from skyledger.plan.camera import build_single_detector_camera
from skyledger.plan.plan import encode_plan
from skyledger.system.errors import InputError
from tests.plan.digests import compute_expansion_digest
from tests.plan.plans import build_plan_around
from tests.plan.stage_plans import parse_campaign

LIMITS = {name: value for name, value in vars(limits).items() if isinstance(value, limits.Limit)}


@pytest.mark.parametrize("name", LIMITS)
def test_each_limit_names_the_key_to_change(monkeypatch, name):
    monkeypatch.setattr(limits, name, LIMITS[name]._replace(maximum=2))
    with pytest.raises(InputError, match=rf"limit of 2 {LIMITS[name].subject}; .*(sky\.|\[exposures\])"):
        if name in ("BLOCK_INPUTS", "PATCH_BANDS"):
            build_plan(parse_campaign())
        else:
            build_plan_around((10, 10), 1)


def test_one_shard_per_smallest_patch_is_refused():
    with pytest.raises(InputError, match=r"shards; lower sky\.shard_order"):
        build_plan_around((10, 10), 3, patch_order=13, shard_order=13)


@pytest.mark.slow
def test_long_detectors_on_a_pole_are_projected_in_bounded_chunks(monkeypatch):
    options = {"camera": build_single_detector_camera("strip", 5, 0.5), "spread_deg": 0.1, "patch_order": 5}
    expected = build_plan_around((0, 90), 30, **options)
    expected_digest = compute_expansion_digest(expected)
    quad_counts, project_quads = [], projection._project_quads

    def count_quads(image, *arguments):
        quad_counts.append(len(image))
        return project_quads(image, *arguments)

    monkeypatch.setattr(projection, "_project_quads", count_quads)
    build_plan_around((0, 90), 30, **options)
    max_quad_count = max(quad_counts) // 4
    quad_counts.clear()
    monkeypatch.setattr(projection, "MAX_QUAD_COUNT", max_quad_count)
    assert encode_plan(build_plan_around((0, 90), 30, **options)) == encode_plan(expected)
    assert compute_expansion_digest(expected) == expected_digest
    assert max(quad_counts) <= max_quad_count
