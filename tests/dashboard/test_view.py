import copy
from types import SimpleNamespace

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from skyledger.dashboard.links import LinkHistory
from skyledger.dashboard.metrics import encode_metrics
from skyledger.dashboard.rates import MAX_SAMPLES, RateHistory
from skyledger.dashboard.skymap import build_sky_map
from skyledger.plan.builder import _compute_shard_centers
from skyledger.plan.graph import BlockGraph
from skyledger.plan.healpix import compute_cells
from skyledger.plan.search import find_cone_cells
from skyledger.plan.shards import Shards


def build_patch_map(patches, order, shard_order):
    cells, job_counts = np.unique(patches >> 2 * (order - shard_order), return_counts=True)
    shards = Shards(cells, np.full(len(cells), shard_order))
    graph = BlockGraph(_compute_shard_centers(shards), job_counts.tolist(), [])
    return build_sky_map(
        "dr1", SimpleNamespace(graph=graph, shards=shards, patches=patches, patch_order=order), ""
    )


def parse_polygons(path_data):
    """Return x and y, each with the shape (points, polygons)."""
    polygons = path_data.strip("MZ").split("ZM")
    return np.array([[point.split(",") for point in polygon.split()] for polygon in polygons], float).T


def compute_area(x, y):
    return (x * np.roll(y, 1, axis=0) - y * np.roll(x, 1, axis=0)).sum() / 2


@pytest.mark.parametrize("cone", [(0, -26, 4), (0, -90, 30), (0, -90, 97), (0, 0, 180)])
def test_shard_area_is_proportional_to_its_patches_across_ra_zero_and_the_poles(cone):
    patches = find_cone_cells(*cone, 5)
    areas = [compute_area(*parse_polygons(outline)) for outline in build_patch_map(patches, 5, 2).outlines]
    patch_areas = areas / np.unique(patches >> 6, return_counts=True)[1]
    assert patch_areas == pytest.approx(np.median(patch_areas), rel=0.15)


def test_map_has_east_left_and_north_up():
    sky_map = build_patch_map(find_cone_cells(150, 2, 5, 5), 5, 5)
    (ra, dec), (x, y) = np.transpose(sky_map.centers), parse_polygons("".join(sky_map.outlines))
    assert x[:, ra.argmax()].mean() < x[:, ra.argmin()].mean()
    assert y[:, dec.argmax()].mean() < y[:, dec.argmin()].mean()


def test_shard_position_is_in_an_observed_patch():
    patches = find_cone_cells(150, 2, 3, 6)
    cells = compute_cells(*np.transpose(build_patch_map(patches, 6, 1).centers), 6)
    assert np.isin(cells, patches).all()
    assert (cells >> 10).tolist() == np.unique(patches >> 10).tolist()


def test_rate_falls_to_zero_soon_after_a_long_run():
    history = RateHistory()
    for second in range(20_040):
        history.record_counts(second, {"lyra": 100 * min(second, 20_000)})
    assert history.compute_recent_rate("lyra") == 0


def test_cancelled_campaign_has_no_remaining_jobs(snapshots):
    assert snapshots["cancelled"].view.status.remaining_job_counts == {"image": 0, "patch": 0}


def test_rates_ignore_a_fence_and_the_return_of_a_stale_site():
    history = RateHistory()
    for index, count in enumerate([1000, 1100, None, 9000, 50, 250]):
        history.record_counts(10.0 * index, {} if count is None else {"lyra": count})
    assert history.compute_rates("lyra") == [10, 0, 0, 0, 20]


def test_history_is_bounded_and_keeps_its_start():
    history = RateHistory()
    for second in range(20_000):
        history.record_counts(second, {"lyra": 3 * second})
    assert MAX_SAMPLES // 2 <= len(history.samples) <= MAX_SAMPLES
    assert (history.samples[0].time, history.compute_recent_rate("lyra")) == (0, 3)


def test_link_rates_average_bursts_and_separate_relayed_bytes(snapshots):
    status, history = copy.deepcopy(snapshots["idle"].view.status), LinkHistory()
    for second in range(100):
        burst_count = second // 10
        status.sites["westhaven"].inbound_links["lyra"] = {"input_bytes": 1000 * burst_count}
        status.sites["westhaven"].relayed_bytes["lyra"] = 900 * burst_count
        link = history.update_links(status, second)[0]
        assert second < 30 or (link.direct_bytes_per_s, link.relayed_bytes_per_s) == (10, 90)


def test_impaired_links_are_listed_first(snapshots):
    assert [link.route == "direct" for link in snapshots["stale"].view.links] == [False] * 4 + [True] * 2


def test_only_a_published_release_meets_every_check(snapshots):
    checklists = {name: snapshot.view.checklist for name, snapshot in snapshots.items() if name != "idle"}
    assert [name for name, checks in checklists.items() if all(item.is_met for item in checks)] == [
        "published"
    ]


def read_metrics(snapshot):
    families = text_string_to_metric_families(encode_metrics(snapshot.view).decode())
    return {
        " ".join([sample.name.removeprefix("skyledger_"), *sample.labels.values()]): sample.value
        for family in families
        for sample in family.samples
    }


def test_metrics_follow_an_outage(snapshots):
    metrics, status = read_metrics(snapshots["fenced"]), snapshots["fenced"].view.status
    assert (metrics["site_stale northmoor"], metrics["site_fenced northmoor"]) == (1, 1)
    assert (metrics["site_stale lyra"], metrics["view_stale"]) == (0, 0)
    assert metrics["done_jobs"] == status.done_job_count > 0
    assert read_metrics(snapshots["cut off"])["view_stale"] == 1
    assert "remaining_seconds" not in read_metrics(snapshots["cut off"])


def test_metrics_omit_old_counts_without_a_registry_leader(snapshots):
    assert read_metrics(snapshots["leaderless"]) == {
        "registry_up": 0,
        "registry_node_up northmoor-registry-0": 1,
        "registry_node_up northmoor-registry-1": 0,
        "registry_node_up northmoor-registry-2": 0,
    }
