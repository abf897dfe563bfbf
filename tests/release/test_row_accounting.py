"""A row that a job returns is published once, or accounted for, or the release is refused (R24)."""

import asyncio
import json
import re

import numpy as np
import pytest
from msgspec.structs import replace

from skyledger.config.campaign import ConeConfig, Policy
from skyledger.formats import position_samples
from skyledger.formats.position_samples import decode_sample, encode_sample
from skyledger.formats.rows_header import MAX_SAMPLED_ROWS
from skyledger.plan.healpix import compute_cells, compute_centers, compute_positions
from skyledger.plan.search import compute_separations
from skyledger.protocol.software import Waivers
from skyledger.release import layout
from skyledger.release.accounting import counting, reading, tasks
from skyledger.release.accounting.descriptions import describe_row_accounts
from skyledger.release.accounting.model import JOB_DTYPE
from skyledger.release.checksums import read_checksums
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from skyledger.release.verify import verify_release
from skyledger.system.errors import ReleaseRefusedError
from tests.release import campaigns
from tests.release.surveys import IMAGE_SIDE_DEG, ORDER, POINTINGS, Job, SurveyCampaign, make_survey_plan

ARCSECOND_DEG = 1 / 3600
CENTRAL_PATCH = compute_cells(*POINTINGS[4], ORDER).item()
# On the images, at least 14 arcseconds apart.
STARS = np.stack(np.meshgrid(np.arange(149.9, 150.37, 0.005), np.arange(1.9, 2.4, 0.005)), -1).reshape(-1, 2)
STARS += np.random.default_rng(0).uniform(0, 0.001, STARS.shape)

for_both_tables = pytest.mark.parametrize("table", ["catalog", "sources"])


@pytest.fixture(scope="module")
def survey_plan(tmp_path_factory):
    return make_survey_plan(tmp_path_factory.mktemp("plan"))


def list_image_sources(errors_arcsec, pointings=POINTINGS, source_count=1000):
    """Return a pipeline that copies its images' sources. `errors_arcsec` has (ra, dec) by exposure."""

    def list_sources(exposure):
        offsets = np.random.default_rng(exposure).uniform(-0.499, 0.499, (source_count, 2)) * IMAGE_SIDE_DEG
        return pointings[exposure] + offsets + np.multiply(errors_arcsec.get(exposure, 0), ARCSECOND_DEG)

    return lambda job: np.concatenate(list(map(list_sources, job.exposures)))


def select_nearby(job, positions, radius_deg=0.1):
    return positions[compute_separations(*positions.T, job.ra, job.dec) < radius_deg]


def check_unconfirmed_rows(campaign, **waivers):
    """Return the account of a campaign that needs `--allow-unconfirmed-rows`, and no wider waiver."""
    with pytest.raises(ReleaseRefusedError, match="--allow-unconfirmed-rows") as refusal:
        campaign.check_account(allows_border_conflicts=True)
    assert refusal.value.is_permanent
    return campaign.check_account(allows_unconfirmed_rows=True, **waivers)


def assert_counts_add_up(account):
    names = ("matched", "excluded", "outside_survey", "unconfirmed", "lost", "unchecked")
    assert sum(getattr(account, f"{name}_count") for name in names) == account.dropped_count > 0


@for_both_tables
def test_whole_images_are_published_once(survey_plan, table):
    account = SurveyCampaign(survey_plan, list_image_sources({}, source_count=300), table).check_account()
    assert (account.row_count, account.matched_count) == (300 * len(POINTINGS), account.dropped_count)
    assert (account.duplicate_count, account.omitted_count, account.border_example) == (0, 0, None)


@for_both_tables
@pytest.mark.parametrize("error_arcsec", [(0, 90), (0, -150), (500, 0)], ids=["two rows", "edge", "large"])
def test_pointing_error_is_refused(survey_plan, table, error_arcsec):
    campaign = SurveyCampaign(survey_plan, list_image_sources(dict.fromkeys(range(9), error_arcsec)), table)
    with pytest.raises(ReleaseRefusedError, match=r"\(patch \d+.*input_margin_arcsec") as refusal:
        asyncio.run(publish_release(campaign))
    assert (refusal.value.is_permanent, campaign.release) == (True, None)


@for_both_tables
def test_rows_outside_the_cone_are_counted(tmp_path, table):
    plan = make_survey_plan(tmp_path, cone=ConeConfig(*POINTINGS[4], 0.05))
    list_sources = list_image_sources({}, source_count=300)

    def list_positions(job):
        return list_sources(job._replace(exposures=plan.exposures.ids[job.exposures].tolist()))

    account = SurveyCampaign(plan, list_positions, table).check_account()
    patches = compute_cells(*list_sources(Job(0, 0, 0, range(len(POINTINGS)))).T, ORDER)
    assert account.row_count == np.isin(patches, plan.patches).sum() < len(patches)
    assert (account.lost_count, account.outside_survey_count > 0) == (0, True)
    assert_counts_add_up(account)


def test_margin_above_the_pointing_error_publishes_every_row(tmp_path):
    pipeline = list_image_sources(dict.fromkeys(range(9), (90, 0)), source_count=300)
    account = SurveyCampaign(make_survey_plan(tmp_path, margin_arcsec=100), pipeline).check_account()
    assert account.row_count == 300 * len(POINTINGS)


@pytest.mark.parametrize("has_overlap_only", [False, True])
def test_one_wrong_pointing_among_overlapping_images_is_refused(survey_plan, has_overlap_only):
    list_sources = list_image_sources({3: (90, 0)})
    radius_deg = 0.1 if has_overlap_only else 1
    campaign = SurveyCampaign(survey_plan, lambda job: select_nearby(job, list_sources(job), radius_deg))
    with pytest.raises(ReleaseRefusedError, match="input_margin_arcsec"):
        campaign.check_account()


def test_pointing_error_of_a_single_image_is_no_list_of_targets(tmp_path):
    plan = make_survey_plan(tmp_path, POINTINGS[:1])
    with pytest.raises(ReleaseRefusedError, match="input_margin_arcsec"):
        SurveyCampaign(plan, list_image_sources({0: (0, -150)})).check_account()


ISOLATED_POINTINGS = [(150, 2), (153, 2), (156, 2)]


@pytest.mark.parametrize(("image_count", "error_arcsec"), [(1, 400), (3, 400), (3, 750)])
def test_large_pointing_error_of_an_isolated_image_is_refused(tmp_path, image_count, error_arcsec):
    plan = make_survey_plan(tmp_path, ISOLATED_POINTINGS[:image_count])
    pipeline = list_image_sources({0: (error_arcsec, 0)}, ISOLATED_POINTINGS, 200)
    with pytest.raises(ReleaseRefusedError, match="input_margin_arcsec"):
        SurveyCampaign(plan, pipeline).check_account()


def test_large_pointing_error_of_measured_positions_is_refused(tmp_path):
    list_sources = list_image_sources({0: (400, 0)}, ISOLATED_POINTINGS)

    def list_positions(job):
        positions = select_nearby(job, list_sources(job), 0.15)
        return positions + np.random.default_rng(job.patch).normal(0, 0.1 * ARCSECOND_DEG, positions.shape)

    with pytest.raises(ReleaseRefusedError, match="input_margin_arcsec"):
        SurveyCampaign(make_survey_plan(tmp_path, ISOLATED_POINTINGS), list_positions).check_account()


def test_large_pointing_error_of_copied_nearby_sources_is_refused(tmp_path):
    list_sources = list_image_sources({0: (400, 0)}, ISOLATED_POINTINGS)
    plan = make_survey_plan(tmp_path, ISOLATED_POINTINGS)
    with pytest.raises(ReleaseRefusedError, match="correct the pointings"):
        SurveyCampaign(plan, lambda job: select_nearby(job, list_sources(job), 0.15)).check_account()


def test_placeholder_rows_of_the_only_pointing_are_refused(tmp_path):
    list_sources = list_image_sources({}, ISOLATED_POINTINGS, 100)
    plan = make_survey_plan(tmp_path, ISOLATED_POINTINGS[:1])
    with pytest.raises(ReleaseRefusedError, match=r"ra = 0\.0, dec = 0\.0.*placeholder"):
        SurveyCampaign(plan, lambda job: np.vstack([list_sources(job), (0, 0)])).check_account()


def test_placeholder_rows_of_isolated_images_are_no_list_of_targets(tmp_path):
    list_sources = list_image_sources({}, ISOLATED_POINTINGS, 100)
    plan = make_survey_plan(tmp_path, ISOLATED_POINTINGS)
    with pytest.raises(ReleaseRefusedError, match=r"ra = 0\.0, dec = 0\.0"):
        SurveyCampaign(plan, lambda job: [*list_sources(job), (0, 0)]).check_account()


@pytest.mark.parametrize("pointings", [POINTINGS[:2], [*POINTINGS[:2], (160, 2), (160.1, 2)]])
def test_each_dithered_field_may_have_its_own_list_of_targets(tmp_path, pointings):
    def list_targets(job):
        return [(round(job.ra, -1), 2), (round(job.ra, -1), 2.3)]

    account = SurveyCampaign(make_survey_plan(tmp_path, pointings), list_targets).check_account()
    assert (account.row_count, account.lost_count) == (len(pointings) // 2, 0)


def test_sources_that_only_the_owner_can_reject_are_unconfirmed(tmp_path):
    """A transient is on one image only. A job lacks some images of its neighbours' stars."""
    pointings = [(150 + 0.1 * column, 2 + 0.1 * row) for row in range(4) for column in range(4)]

    def list_transients(job):
        offsets = np.abs(STARS[::3, None] - np.array(pointings)[job.exposures]).max(axis=2)
        return STARS[::3][np.count_nonzero(offsets < 0.499 * IMAGE_SIDE_DEG, axis=1) == 1]

    expected = list_transients(Job(0, 0, 0, list(range(len(pointings)))))
    campaign = SurveyCampaign(make_survey_plan(tmp_path, pointings), list_transients)
    assert check_unconfirmed_rows(campaign).row_count == len(expected)


def test_allowed_loss_is_counted_in_a_verified_export(survey_plan, tmp_path):
    def list_positions(job):
        return [(job.ra, job.dec), *[(0, 0)] * 3 * (job.patch == CENTRAL_PATCH)]

    campaign = SurveyCampaign(survey_plan, list_positions)
    with pytest.raises(ReleaseRefusedError, match=rf"patch {CENTRAL_PATCH}\).* ra = 0.0, dec = 0.0"):
        campaign.check_account()
    campaign.spec = replace(campaign.spec, policy=Policy(allow_distant_rows=True).build_spec())
    directory = campaign.publish_and_export(tmp_path / "release")
    accounts = verify_release(directory).summary.row_accounts
    assert (accounts["sources"].lost_count, accounts["catalog"].dropped_count) == (3, 0)
    assert re.fullmatch(r"sources: .* 3 LOST.*", "".join(describe_row_accounts(accounts)))

    summary = json.loads((directory / layout.SUMMARY_PATH).read_text())
    summary["row_accounts"]["sources"]["lost_count"] = 0
    (directory / layout.SUMMARY_PATH).write_bytes(contents := layout.encode_json(summary))
    checksums = read_checksums(directory) | {layout.SUMMARY_PATH: campaigns._hash_bytes(contents)}
    (directory / layout.CHECKSUMS_PATH).write_bytes(layout.encode_checksums(checksums.items()))
    assert "row_accounts" in verify_release(directory).problems[0]


@for_both_tables
@pytest.mark.parametrize(
    ("convert_position", "row_count", "cause"),
    [
        (lambda ra, dec: (0, 0), 1, "WCS"),
        (lambda ra, dec: (ra + 0.1, dec), 9, "WCS"),
        (lambda ra, dec: (ra / 15, dec), 1, "ra is in hours"),
        (lambda ra, dec: np.radians((ra, dec)), 1, "in radians"),
    ],
)
def test_patch_with_wrong_positions_is_refused(survey_plan, table, convert_position, row_count, cause):
    def list_positions(job):
        center = job.ra, job.dec
        return [convert_position(*center) if job.patch == CENTRAL_PATCH else center] * row_count

    with pytest.raises(
        ReleaseRefusedError, match=rf"every row of 1 job\(s\) \(patch {CENTRAL_PATCH}\).*{cause}"
    ):
        SurveyCampaign(survey_plan, list_positions, table).check_account()


def test_patch_without_the_rows_that_its_neighbors_find_is_refused_unless_excluded(survey_plan):
    def list_positions(job):
        return [] if job.patch == CENTRAL_PATCH else measure_stars(job)

    with pytest.raises(ReleaseRefusedError, match=rf"in patch {CENTRAL_PATCH}; .* has no row at all"):
        SurveyCampaign(survey_plan, list_positions).check_account()
    account = SurveyCampaign(survey_plan, list_positions, excluded_patches=[CENTRAL_PATCH]).check_account()
    assert account.excluded_count > 100


def measure_stars(job, sigma_arcsec=0.1, detected_fraction=1.0):
    """Each job measures its own positions, and detects its own subset."""
    generator, stars = np.random.default_rng(job.patch), select_nearby(job, STARS)
    stars = stars + generator.normal(0, sigma_arcsec * ARCSECOND_DEG, stars.shape)
    return stars[generator.random(len(stars)) < detected_fraction]


@for_both_tables
@pytest.mark.parametrize("shards_per_task", [1, 16])
def test_border_objects_in_two_patches_or_none_are_refused(survey_plan, table, shards_per_task, monkeypatch):
    monkeypatch.setattr(tasks, "MAX_TASK_SHARDS", shards_per_task)
    kept_positions = []

    def list_positions(job):
        positions = measure_stars(job, 0.15)
        kept_positions.extend(positions[compute_cells(*positions.T, ORDER) == job.patch])
        return positions

    campaign = SurveyCampaign(survey_plan, list_positions, table)
    with pytest.raises(ReleaseRefusedError, match=r"on patch borders twice(.|\n)*--allow-border-conflicts"):
        campaign.check_account(allows_lost_rows=True)
    account = campaign.check_account(allows_border_conflicts=True)
    stars = np.unique(np.floor((np.array(kept_positions) - STARS.min(axis=0)) / 0.005 + 0.4), axis=0)
    assert account.duplicate_count == len(kept_positions) - len(stars) > 0
    assert account.omitted_count == len(STARS) - len(stars) > 0
    assert_counts_add_up(account)
    assert f"{account.duplicate_count} rows are probable duplicates" in " ".join(
        describe_row_accounts({table: account})
    )


def test_close_pair_that_both_jobs_resolve_is_no_duplicate(survey_plan):
    offsets = np.array([0.0005, -0.0005])  # A fifth of an arcsecond to each side of the border.
    pair = np.transpose(compute_positions([CENTRAL_PATCH] * 2, ORDER, offsets, 0.5))
    assert len(set(compute_cells(*pair.T, ORDER))) == 2
    campaign = SurveyCampaign(survey_plan, lambda job: select_nearby(job, pair) + job.patch % 7 * 1e-6)
    account = campaign.check_account()
    assert (account.row_count, account.duplicate_count, account.omitted_count) == (2, 0, 0)


@pytest.mark.parametrize("sigma_arcsec", [0, 0.1])
def test_faint_sources_that_only_a_neighbor_detects_are_unconfirmed(survey_plan, sigma_arcsec):
    campaign = SurveyCampaign(survey_plan, lambda job: measure_stars(job, sigma_arcsec, 0.9))
    account = check_unconfirmed_rows(campaign, allows_border_conflicts=True)
    assert account.unconfirmed_count == pytest.approx(account.dropped_count / 10, rel=0.2)
    assert_counts_add_up(account)


def test_reference_stars_around_each_patch_may_lie_outside_the_survey(survey_plan):
    grid = np.stack(np.meshgrid(np.arange(149.5, 151, 0.02), np.arange(1.5, 3, 0.02)), -1).reshape(-1, 2)
    campaign = SurveyCampaign(survey_plan, lambda job: select_nearby(job, grid))
    with pytest.raises(ReleaseRefusedError, match="allow_rows_outside_survey"):
        campaign.check_account()
    campaign.spec = replace(campaign.spec, policy=Policy(allow_rows_outside_survey=True).build_spec())
    account = campaign.check_account()
    assert account.row_count == np.isin(compute_cells(*grid.T, ORDER), survey_plan.patches).sum()
    assert account.outside_survey_count == account.dropped_count - account.matched_count > 0


@for_both_tables
@pytest.mark.parametrize("nearby_shard_count", [1, 64])
def test_list_of_targets_may_leave_the_survey(tmp_path, table, nearby_shard_count, monkeypatch):
    monkeypatch.setattr(tasks, "MIN_NEARBY_SHARDS", nearby_shard_count)
    targets = [(150, 2), (160, 2), (150.25, 2), (20, -50)]
    plan = make_survey_plan(tmp_path, targets[:2])
    account = SurveyCampaign(plan, lambda _: targets, table).check_account()
    assert (account.row_count, account.outside_survey_count) == (2, 2 * len(plan.patches))
    assert_counts_add_up(account)


def test_list_of_targets_wholly_outside_the_survey_is_refused(survey_plan):
    with pytest.raises(ReleaseRefusedError, match=r"table 'sources' lacks every row.*not ICRS"):
        SurveyCampaign(survey_plan, lambda _: [(247, -39)]).check_account()


def test_one_faint_source_in_an_otherwise_empty_table_is_unconfirmed(survey_plan):
    position = compute_positions(CENTRAL_PATCH, ORDER, 1.01, 0.5)
    campaign = SurveyCampaign(survey_plan, lambda job: [position] * (job.patch == CENTRAL_PATCH))
    assert check_unconfirmed_rows(campaign).unconfirmed_count == 1


def test_large_leaves_and_samples_are_compared_in_full(survey_plan, monkeypatch):
    monkeypatch.setattr(reading, "MAX_WHOLE_LEAF_BYTES", 0)
    account = SurveyCampaign(survey_plan, list_image_sources({}, source_count=3000)).check_account()
    assert account.matched_count == account.dropped_count > 4096 * len(survey_plan.patches)


def test_rows_beyond_the_sample_are_refused(survey_plan, monkeypatch):
    monkeypatch.setattr(position_samples, "MAX_SAMPLED_ROWS", 100)
    account = check_unconfirmed_rows(SurveyCampaign(survey_plan, list_image_sources({}, source_count=100)))
    assert account.unchecked_count == account.dropped_count - account.matched_count > 0


def test_list_that_every_job_returns_may_exceed_the_sample(survey_plan, monkeypatch):
    monkeypatch.setattr(position_samples, "MAX_SAMPLED_ROWS", 100)
    account = SurveyCampaign(survey_plan, lambda _: STARS[::20]).check_account()
    assert (account.row_count, account.unchecked_count > 0) == (len(STARS[::20]), True)


@pytest.mark.parametrize("sigma_arcsec", [0, 0.05])
def test_visit_that_its_patch_lacks_does_not_match_another_visit(survey_plan, sigma_arcsec):
    star = np.array(compute_positions(CENTRAL_PATCH, ORDER, 1.05, 0.5))
    owner = compute_cells(*star, ORDER)

    def list_visits(job, missing_count):
        visit_count = {CENTRAL_PATCH: 5, owner.item(): 5 - missing_count}.get(job.patch, 0)
        offsets = np.random.default_rng(job.patch).normal(0, sigma_arcsec * ARCSECOND_DEG, (visit_count, 2))
        return star + offsets

    assert SurveyCampaign(survey_plan, lambda job: list_visits(job, 0)).check_account().matched_count == 5
    campaign = SurveyCampaign(survey_plan, lambda job: list_visits(job, 1))
    assert campaign.check_account(allows_lost_rows=True).matched_count == 4
    with pytest.raises(ReleaseRefusedError, match="lacks"):
        campaign.check_account()


@pytest.mark.slow
def test_release_records_the_refusals_that_were_waived(survey_plan, tmp_path):
    def list_positions(job):
        return [*measure_stars(job, 0.15, 0.9), *[(0, 0)] * (job.patch == CENTRAL_PATCH)]

    campaign = SurveyCampaign(survey_plan, list_positions)
    with pytest.raises(ReleaseRefusedError, match="--allow-lost-rows"):
        campaign.check_account(allows_unconfirmed_rows=True, allows_border_conflicts=True)
    with pytest.raises(ReleaseRefusedError) as refusal:
        campaign.check_account()
    waivers = Waivers(allows_lost_rows=True, allows_border_conflicts=True)
    asyncio.run(publish_release(campaign, waivers=waivers))
    asyncio.run(export_release(campaign, directory := tmp_path / "release"))
    assert verify_release(directory).problems == []
    problems = json.loads((directory / layout.OPERATIONS_PATH).read_text())["allowed_row_problems"]
    assert len(problems) == 3
    assert problems == [reason for reason in refusal.value.reasons if not reason.startswith("next step")]


def test_sample_has_each_other_patch_and_the_nearest_rows():
    offsets = np.linspace(1.0001, 1.9, 3 * MAX_SAMPLED_ROWS)
    near = compute_cells(*compute_positions(CENTRAL_PATCH, ORDER, offsets, 0.5), 29)
    distant = compute_cells([0, 200], [0, -40], 29)
    sample = decode_sample(encode_sample(np.append(near, distant), CENTRAL_PATCH, ORDER))
    assert len(sample) == MAX_SAMPLED_ROWS
    assert np.isin([*near[: MAX_SAMPLED_ROWS - 3], *distant], sample).all()


# Read as radians, the last is the second. Read as hours, the third is the first.
FIELDS = [(345.0, 20.0), (10.0, -10.0), (23.0, 20.0), (0.17, -0.17)]


@pytest.fixture(scope="module")
def field_plan(tmp_path_factory):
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
    with pytest.raises(ReleaseRefusedError, match=rf"table 'sources' lacks .* in {cause}"):
        SurveyCampaign(field_plan, lambda _: targets).check_account()


@pytest.mark.parametrize(
    "targets", [[FIELDS[2]] * 3, [FIELDS[3], (6, 1)], [FIELDS[2], (4, -40), (200, 40), (250, -50)]]
)
def test_target_list_is_published_if_half_is_kept_or_no_other_unit_is_possible(field_plan, targets):
    assert SurveyCampaign(field_plan, lambda _: targets).check_account().row_count


@for_both_tables
@pytest.mark.parametrize("versions", [(3, 4), (3, 5), (4, 4), (4, 5), (5, 4)])
def test_target_list_is_published_across_an_upgrade(field_plan, table, versions):
    campaign = SurveyCampaign(
        field_plan,
        lambda _: [FIELDS[2]] * 3,
        table,
        get_rows_version=lambda job: versions[int(abs(job.ra - 23) > 8)],
    )
    account = campaign.check_account()
    assert (account.row_count, account.unchecked_patch_count > 0) == (3, True)


@pytest.mark.parametrize("version", [4, 5])
def test_radians_are_refused_across_an_upgrade(field_plan, version):
    campaign = SurveyCampaign(
        field_plan,
        lambda job: [np.radians((job.ra, job.dec)) if job.ra > 300 else (job.ra, job.dec)],
        get_rows_version=lambda job: version if job.ra > 300 else 3,
    )
    with pytest.raises(ReleaseRefusedError, match="in radians"):
        campaign.check_account()


@pytest.mark.parametrize(("table", "version"), [("catalog", 3), ("catalog", 4), ("sources", 4)])
def test_mostly_lost_rows_of_an_earlier_build_are_refused(survey_plan, table, version):
    def list_positions(job):
        return [(job.ra, job.dec)] if job.patch == CENTRAL_PATCH else [(job.ra + 0.2, job.dec)] * 5

    campaign = SurveyCampaign(survey_plan, list_positions, table, get_rows_version=lambda _: version)
    with pytest.raises(ReleaseRefusedError, match=r"has 1 rows.* earlier build.*not ICRS"):
        campaign.check_account()


def test_catalog_rows_of_an_earlier_build_do_not_make_placeholders_a_list(survey_plan):
    campaign = SurveyCampaign(
        survey_plan,
        lambda job: [(0, 0)] * 9 if job.ra > 150.2 else [(job.ra, job.dec)],
        "catalog",
        get_rows_version=lambda job: 5 if job.ra > 150.2 else 3,
    )
    with pytest.raises(ReleaseRefusedError, match="lacks every row"):
        campaign.check_account()


@pytest.mark.parametrize("excluded_fraction", [0.0, 0.02])
@pytest.mark.parametrize("radius_deg", [3.0, 10.0, 200.0])
def test_lost_row_count_equals_brute_force(radius_deg, excluded_fraction):
    generator, order = np.random.default_rng(0), 5
    jobs = np.zeros(1000, JOB_DTYPE)
    jobs["patch"] = generator.choice(12 * 4**order, len(jobs), replace=False)
    jobs["row_count"] = kept = generator.integers(0, 3, len(jobs))
    jobs["dropped_count"] = dropped = generator.integers(0, 10, len(jobs))
    jobs["is_excluded"] = is_excluded = (generator.random(len(jobs)) < excluded_fraction) & (kept == 0)
    ra, dec = compute_centers(jobs["patch"], order)
    is_near = compute_separations(ra[:, None], dec[:, None], ra, dec) <= radius_deg
    is_counted = (kept == 0) & ~is_near[:, is_excluded].any(axis=1)
    expected = (dropped - is_near @ kept).clip(0)[is_counted].sum()
    assert counting.count_lost_rows(jobs, jobs[(kept == 0) & (dropped > 0)], order, radius_deg) == expected


def test_whole_images_of_an_earlier_build_are_unchecked(survey_plan):
    pipeline = list_image_sources({}, source_count=100)
    account = check_unconfirmed_rows(SurveyCampaign(survey_plan, pipeline, get_rows_version=lambda _: 4))
    assert account.unchecked_count == account.dropped_count > 0
    assert account.unchecked_patch_count == len(survey_plan.patches)
