"""Dropped rows refuse a release only if the patches that share their images do not keep them."""

import asyncio
import dataclasses

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.formats.columns import build_binary_array
from skyledger.pipeline import PatchBatch
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.search import compute_separations
from skyledger.release import dropped_rows
from skyledger.release.collection.partitions import find_neighbors
from skyledger.release.publish import publish_release
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.results import ResultConverter
from tests.release import campaigns
from tests.release.campaigns import PATCH_ORDER

RADIUS_DEG = 3 * compute_cell_radius_deg(PATCH_ORDER)
EQUATOR_INDEX = 6  # A patch near ra = 355, dec = 0.


@pytest.fixture
def build_campaign(plan, monkeypatch):
    monkeypatch.setattr(campaigns, "_add_outside_row", lambda table: table)

    def build_center_campaign(select_patches):
        """Each job returns the centres of `select_patches(patch)`."""

        class CenterCampaign(campaigns.FakeCampaign):
            def make_catalog(self, patch):
                centers = compute_centers(np.array(select_patches(patch), np.int64), PATCH_ORDER)
                return pa.table(list(centers), ["ra", "dec"])

        return CenterCampaign(plan)

    return build_center_campaign


def test_rows_that_only_one_distant_patch_keeps_are_refused_unless_allowed(build_campaign, plan):
    campaign = build_campaign(lambda _: plan.patches[:1])
    with pytest.raises(ReleaseRefusedError, match=r"catalog has 1 rows.*radians") as refusal:
        asyncio.run(publish_release(campaign))
    assert (refusal.value.is_permanent, campaign.release) == (True, None)
    campaign.spec = replace(campaign.spec, policy=Policy(allow_distant_rows=True).build_spec())
    asyncio.run(publish_release(campaign))
    assert campaign.release


def test_sparse_catalog_whose_jobs_return_their_neighbors_rows_is_published(build_campaign, plan):
    def select_patches(patch):
        return np.intersect1d([patch, *find_neighbors(np.array([patch]), PATCH_ORDER)[0]], plan.patches[:1])

    campaign = build_campaign(select_patches)
    asyncio.run(publish_release(campaign))
    seals = [record.seal for record in campaign.blocks.values()]
    assert sum(seal.catalog_row_count for seal in seals) == 1
    assert sum(seal.dropped_rows.emptied_patch_count for seal in seals) > 1


def test_rows_of_an_excluded_patch_are_not_lost(build_campaign, plan):
    excluded_patch = plan.patches[plan.patches % 11 == 5][0]  # See `FakeCampaign.make_patch_outcomes`.
    neighbors = find_neighbors(np.array([excluded_patch]), PATCH_ORDER)[0]
    campaign = build_campaign(lambda patch: [excluded_patch] * 1000 if patch in neighbors else [patch])
    asyncio.run(publish_release(campaign))
    assert sum(record.seal.dropped_rows.row_count for record in campaign.blocks.values()) >= 1000


@pytest.mark.parametrize("excluded_fraction", [0.0, 0.02])
@pytest.mark.parametrize("radius_deg", [3.0, 10.0, 200.0])
def test_lost_rows_equal_brute_force(radius_deg, excluded_fraction):
    generator, order = np.random.default_rng(0), 5
    counts = np.zeros(1000, dropped_rows.COUNTS_DTYPE)
    counts["patch"] = generator.choice(12 * 4**order, len(counts), replace=False)
    counts["row_count"] = kept = generator.integers(0, 3, len(counts))
    counts["dropped_count"] = generator.integers(0, 10, len(counts))
    ra, dec = compute_centers(counts["patch"], order)
    counts["is_excluded"] = is_excluded = (generator.random(len(counts)) < excluded_fraction) & (kept == 0)
    is_near = compute_separations(ra[:, None], dec[:, None], ra, dec) <= radius_deg
    is_counted = (kept == 0) & ~is_near[:, is_excluded].any(axis=1)
    expected = (counts["dropped_count"] - is_near @ kept).clip(0)[is_counted].sum()
    assert dropped_rows.count_lost_rows(counts, order, radius_deg) == expected


@pytest.fixture(scope="module")
def table_plan(tmp_path_factory):
    return campaigns.make_plan(tmp_path_factory.mktemp("plan"), tables=("sources",))


def build_table_campaign(plan, list_positions, has_summaries=lambda ra: True):
    """Each job returns `list_positions(ra, dec)` of its centre as `sources`, through a worker's converter.

    A job for which `has_summaries(ra)` is false has the rows of 8131c54.
    """

    class SourceCampaign(campaigns.FakeCampaign):
        def make_patch_outcomes(self, shard):
            outcomes = super().make_patch_outcomes(shard)
            patches = np.array(outcomes.provenance.patch)
            ra, dec = compute_centers(patches, PATCH_ORDER)
            batch = PatchBatch(patches, ra, dec, [], PATCH_ORDER, "", 1, {}, input_radius_deg=RADIUS_DEG)
            returned = [
                {"coadd": b"", "catalog": self.make_catalog(patch), "sources": build_sources(*center)}
                for patch, *center in zip(patches.tolist(), ra, dec, strict=True)
            ]
            converter = ResultConverter(batch, plan.pipeline.patch)
            results = converter.convert_job_results(np.arange(len(patches)), returned)
            assert not results.failures
            data, sizes = results.outputs["sources"]
            outcomes.outputs["sources"] = build_binary_array(
                data, np.append(0, np.frombuffer(sizes, "i8").cumsum())
            )
            provenance = dataclasses.replace(
                outcomes.provenance,
                table_leaves=np.array([leaf.table_leaves for leaf in results.leaves.values()]),
                table_summaries=np.fromiter(
                    (
                        leaf.table_summaries if has_summaries(ra[row]) else ()
                        for row, leaf in results.leaves.items()
                    ),
                    object,
                ),
            )
            return dataclasses.replace(outcomes, provenance=provenance)

    def build_sources(ra, dec):
        return pa.table(list(np.array(list_positions(ra, dec), float).reshape(-1, 2).T), ["ra", "dec"])

    return SourceCampaign(plan)


def get_center(plan, index):
    return np.ravel(compute_centers(plan.patches[plan.patches % 11 != 5][[index]], PATCH_ORDER))


@pytest.mark.slow
def test_additional_table_in_another_frame_is_refused(table_plan):
    campaign = build_table_campaign(table_plan, lambda ra, dec: [((ra + 97) % 360, dec / 3 - 40)])
    with pytest.raises(ReleaseRefusedError, match=r"table 'sources' has 0 rows.*not ICRS"):
        asyncio.run(publish_release(campaign))


def test_one_job_in_hours_is_refused(table_plan):
    wrong_center = tuple(get_center(table_plan, EQUATOR_INDEX))
    campaign = build_table_campaign(
        table_plan, lambda ra, dec: [(ra / 15 if (ra, dec) == wrong_center else ra, dec)]
    )
    with pytest.raises(ReleaseRefusedError, match=r"table 'sources'.* 1 job\(s\).*ra is in hours"):
        asyncio.run(publish_release(campaign))


def test_target_list_is_published_although_it_resembles_hours(table_plan):
    ra, dec = get_center(table_plan, EQUATOR_INDEX)
    targets = [get_center(table_plan, 0), *[(ra / 15, dec)] * 20]
    campaign = build_table_campaign(table_plan, lambda *_: targets)
    asyncio.run(publish_release(campaign))
    assert campaign.release


def test_additional_table_that_loses_one_border_row_is_published(table_plan):
    center = get_center(table_plan, 0)
    neighbor = find_neighbors(table_plan.patches[table_plan.patches % 11 != 5][:1], PATCH_ORDER).max(axis=1)
    row = np.ravel(compute_centers(neighbor, PATCH_ORDER))
    campaign = build_table_campaign(table_plan, lambda *job: [row] if job == tuple(center) else [])
    asyncio.run(publish_release(campaign))
    assert campaign.release


FIELDS = [(345.0, 20.0), (10.0, -10.0), (23.0, 20.0), (0.17, -0.17)]


@pytest.fixture(scope="module")
def field_plan(tmp_path_factory):
    """Read as radians, the last of `FIELDS` is the second. Read as hours, the third is the first."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(campaigns, "POINTINGS", FIELDS)
        return campaigns.make_plan(tmp_path_factory.mktemp("plan"), tables=("sources",))


@pytest.mark.parametrize(
    ("targets", "cause"),
    [
        (np.radians([FIELDS[0]] * 9 + [FIELDS[1]]), "radians"),
        (np.radians([FIELDS[0], FIELDS[1], (340, 40), (345, -50), (350, 60)]), "radians"),
        ([FIELDS[2], (4, -40), (14, 40), (20, -50)], "hours"),
    ],
)
def test_target_list_in_another_unit_is_refused_although_a_row_is_kept(field_plan, targets, cause):
    with pytest.raises(ReleaseRefusedError, match=rf"table 'sources' has 1 rows.* in {cause}"):
        asyncio.run(publish_release(build_table_campaign(field_plan, lambda *_: targets)))


@pytest.mark.parametrize(
    "targets", [[FIELDS[2]] * 3, [FIELDS[3], (6, 1)], [FIELDS[2], (4, -40), (200, 40), (250, -50)]]
)
def test_target_list_is_published_if_half_is_kept_or_no_other_unit_is_possible(field_plan, targets):
    campaign = build_table_campaign(field_plan, lambda *_: targets)
    asyncio.run(publish_release(campaign))
    assert campaign.release


def test_target_list_that_jobs_without_summaries_keep_is_published(field_plan):
    campaign = build_table_campaign(field_plan, lambda *_: [FIELDS[2]] * 3, lambda ra: abs(ra - 23) > 8)
    asyncio.run(publish_release(campaign))
    assert campaign.release


def test_radians_are_refused_although_jobs_without_summaries_keep_rows(field_plan):
    campaign = build_table_campaign(
        field_plan, lambda ra, dec: [np.radians((ra, dec)) if ra > 300 else (ra, dec)], lambda ra: ra > 300
    )
    with pytest.raises(ReleaseRefusedError, match="in radians"):
        asyncio.run(publish_release(campaign))


@pytest.mark.parametrize(
    ("digests", "kept_count", "is_refused"),
    [((7, 7), 3, False), ((7, 8), 3, True), ((7, 7), 2, True), ((0, 7), 3, True)],
)
def test_catalog_jobs_without_summaries_join_the_only_list_of_their_size(digests, kept_count, is_refused):
    counts = np.zeros(4, dropped_rows.COUNTS_DTYPE)
    counts["patch"] = [0, 1000, 2000, 3000]
    counts["row_count"], counts["dropped_count"] = [kept_count, 0, 0, 0], [0, 3, 3, 3]
    counts["position_digest"] = [0, 0, *digests]
    assert bool(dropped_rows._find_cause("catalog", counts, PATCH_ORDER, 1.0)) == is_refused
