"""An exclusion whose job has another key in a successor carries over, or `submit` refuses (R18.5)."""

from types import SimpleNamespace

import numpy as np
import pytest
from pyroaring import BitMap

from skyledger.client.carried_exclusions import DistantPredecessor, carry_exclusions
from skyledger.client.selection import JobFilter, select_jobs
from skyledger.config.campaign import load_campaign
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.control import AuditRecord, ExcludeJobs, JobSet
from skyledger.system.errors import InputError

CHANGE, AMBIGUITY = "have a changed row", "may have these excluded jobs"


@pytest.fixture
def build_campaign(tmp_path):
    def write_and_plan(
        rows=("1,20", "2,21"), header="id,ra", detectors=(), patch_order=8, keys="", columns="", sky=""
    ):
        (tmp_path / "visits.csv").write_text(
            f"{header},dec,rotation\n" + "".join(f"{row},-25,10\n" for row in rows)
        )
        corners = [(0, 0), (0.1, 0), (0.1, 0.1), (0, 0.1)]
        lines = [f"{name},{x + index / 4},{y}\n" for index, name in enumerate(detectors) for x, y in corners]
        (tmp_path / "corners.csv").write_text("".join(["detector,x,y\n", *lines]))
        camera = 'path = "corners.csv", parity = "x_east", angle_unit = "deg"'
        (tmp_path / "campaign.toml").write_text(f"""
            name = "dr1"
            {keys}
            exposures = {{ path = "visits.csv", angle_unit = "deg", columns = {{ {columns} }} }}
            camera = {{ {camera if detectors else "detector_size_deg = [0.2, 0.2]"} }}
            sky = {{ patch_order = {patch_order}, shard_order = 4{sky} }}
            pipeline.synthetic = {{}}
        """)
        config = load_campaign(tmp_path / "campaign.toml")
        return SimpleNamespace(config=config, plan=build_plan(config))

    return write_and_plan


def carry_jobs(earlier, job_filter, successor, intermediate=None, *, other_filters=()):
    actions = []
    for item in (job_filter, *other_filters):
        job_sets = [
            JobSet(block, jobs.serialize()) for block, jobs in select_jobs(earlier.plan, item, None).items()
        ]
        actions.append(AuditRecord(0.0, "lyra", "operator", "clouds", ExcludeJobs(job_sets)))
    records = SimpleNamespace(actions=actions, spec=earlier.config)
    predecessors, distant = [(records, PlanExpander(earlier.plan))], []
    if intermediate:
        distant = [DistantPredecessor(*predecessors.pop(), [PlanExpander(intermediate.plan)])]
    carried = carry_exclusions(predecessors, PlanExpander(successor.plan), successor.config, distant)
    return {item.block: BitMap.deserialize(item.jobs) for record in carried for item in record.action.jobs}


@pytest.mark.parametrize(
    ("earlier_keys", "earlier_image", "successor_keys", "image"),
    [
        ({"detectors": ["n1", "n2"]}, ("1", "n2"), {"detectors": ["N1", "N2"]}, ("1", "N2")),
        ({"detectors": ["n1", "n2"]}, ("1", None), {"detectors": ["east", "west"]}, ("1", None)),
        ({}, ("1", None), {"detectors": ["n1", "n2"]}, ("1", None)),
        ({}, ("1", None), {"detectors": ["0", "1"]}, ("1", None)),
        ({"detectors": ["n1", "n2"]}, ("1", None), {"detectors": ["n1", "n2", "n3"]}, ("1", None)),
        ({"rows": ["001,20", "002,21"]}, ("1", None), {"rows": ["001,20", "002,21", "x,22"]}, ("001", None)),
        (
            {"rows": ["500/3,20", "500/4,21"]},
            ("500/3", None),
            {"header": "expid,detector,ra", "rows": ["500,3,20", "500,4,21"]},
            ("500", "3"),
        ),
    ],
    ids=["letter case", "names", "camera", "numbered camera", "added detector", "text ids", "plan format 2"],
)
def test_exclusion_follows_a_renamed_image(
    build_campaign, earlier_keys, earlier_image, successor_keys, image
):
    earlier, successor = (
        build_campaign(**earlier_keys),
        build_campaign(**successor_keys, keys="keep_exclusions = true"),
    )
    expected = select_jobs(successor.plan, JobFilter([image]), None)
    assert carry_jobs(earlier, JobFilter([earlier_image]), successor) == expected


def test_equal_row_identifies_an_image_after_a_change_of_the_id_column(build_campaign):
    keys = {"header": "image,visit,detector,ra", "rows": ["5003,500,3,20", "5004,500,4,21"]}
    earlier, successor = (build_campaign(**keys, columns=f'id = "{name}"') for name in ("image", "visit"))
    expected = select_jobs(successor.plan, JobFilter([("500", "3")]), None)
    assert carry_jobs(earlier, JobFilter([("5003", None)]), successor) == expected


@pytest.mark.parametrize(
    ("detector", "keys", "message"),
    [
        (None, {"detectors": ["east", "west"]}, CHANGE),
        ("n1", {"detectors": ["east", "west"], "keys": "keep_exclusions = true"}, AMBIGUITY),
        (None, {"rows": ["2,20", "3,21"]}, AMBIGUITY),
        (None, {"rows": ["101,20.001", "102,21"], "keys": "keep_exclusions = true"}, AMBIGUITY),
    ],
)
def test_uncertain_replacement_is_refused_until_the_file_decides(build_campaign, detector, keys, message):
    earlier, job_filter = build_campaign(detectors=["n1", "n2"]), JobFilter([("1", detector)])
    with pytest.raises(InputError, match=f"(?s){message}.*exposure 1.*'clouds'"):
        carry_jobs(earlier, job_filter, build_campaign(**keys))
    assert (
        carry_jobs(earlier, job_filter, build_campaign(**keys | {"keys": 'keep_exclusions = "unchanged"'}))
        == {}
    )


@pytest.mark.parametrize("keys", [{"rows": ["2,21"]}, {"detectors": ["n1", "n2"]}])
def test_removed_image_needs_no_decision(build_campaign, keys):
    earlier = build_campaign(detectors=["n1", "n2", "n3"])
    assert carry_jobs(earlier, JobFilter([("1", "n3")]), build_campaign(**keys)) == {}


def test_excluded_patch_follows_its_area_to_another_order(build_campaign):
    coarse, fine = (build_campaign(patch_order=order, keys="keep_exclusions = true") for order in (7, 9))
    parents = fine.plan.patches >> 4
    parent = max(parents.tolist(), key=parents.tolist().count)
    large, small = (
        JobFilter(patches=[parent]),
        JobFilter(patches=fine.plan.patches[parents == parent].tolist()),
    )
    assert carry_jobs(coarse, large, fine) == select_jobs(fine.plan, small, None)
    assert carry_jobs(fine, small, coarse) == select_jobs(coarse.plan, large, None)
    with pytest.raises(InputError, match=CHANGE):
        carry_jobs(coarse, large, build_campaign(patch_order=9))
    with pytest.raises(InputError, match=AMBIGUITY):
        carry_jobs(fine, JobFilter(patches=small.patches[:1]), coarse)


def test_distant_exclusion_applies_only_to_jobs_that_the_later_campaign_lacked(build_campaign):
    campaign, job_filter = build_campaign(), JobFilter([("1", None)])
    assert carry_jobs(campaign, job_filter, campaign, campaign) == {}
    reduced = build_campaign(rows=["2,21"])
    assert carry_jobs(campaign, job_filter, campaign, reduced) == select_jobs(campaign.plan, job_filter, None)
    with pytest.raises(InputError, match=CHANGE):
        carry_jobs(campaign, job_filter, build_campaign(rows=["1,20.01", "2,21"]), reduced)


@pytest.mark.parametrize(
    ("header", "earlier_rows", "rows"),
    [
        ("id,mjd,ra", ["1,60000,20", "2,60001,21"], ["101,60000.0004,20.05", "2,60001,21"]),
        (
            "id,mjd,path,ra",
            ["1,60000,a.fits,20", "2,60001,b.fits,21"],
            ["101,60002,a.fits,20.05", "2,60001,b.fits,21"],
        ),
        ("id,mjd,ra", ["1,60000,20", "2,60001,21"], ["101,60000.01,20.05", "102,60001,21"]),
        ("id,ra", ["1,20", "2,21"], ["101,22", "2,21"]),
    ],
    ids=["time", "text", "other renumbered exposure", "no evidence"],
)
def test_renumbered_exposure_with_another_pointing_is_refused(build_campaign, header, earlier_rows, rows):
    earlier, job_filter = build_campaign(earlier_rows, header), JobFilter([("1", None)])
    with pytest.raises(InputError, match=f"(?s){AMBIGUITY}.*exposure 1"):
        carry_jobs(earlier, job_filter, build_campaign(rows, header))
    assert carry_jobs(earlier, job_filter, build_campaign(rows[1:], header)) == {}


def test_added_exposure_with_a_common_text_replaces_no_removed_one(build_campaign):
    header, common_row = "id,mjd,program,path,ra", "2,60001,wide,b.fits,21"
    earlier = build_campaign(["1,60000,wide,a.fits,20", common_row], header)
    successor = build_campaign([common_row, "3,60000.002,wide,c.fits,20.05"], header)
    assert carry_jobs(earlier, JobFilter([("1", None)]), successor) == {}


DETECTORS = [f"n{index}" for index in range(8)]
CONE = ", cone = { ra = 20, dec = -25, radius_deg = 0.05 }"
IMAGE_TABLE = {"header": "id,detector,ra", "rows": ["1,0,20", "1,1,22", "2,0,20"]}


@pytest.mark.parametrize(
    "keys", [{"detectors": DETECTORS}, IMAGE_TABLE], ids=["camera", "row for each image"]
)
def test_exclusion_of_an_exposure_in_a_cone_may_mean_all_of_it(build_campaign, keys):
    trial, job_filter = build_campaign(**keys, sky=CONE), JobFilter([("1", None)])
    with pytest.raises(InputError, match=f"(?s){CHANGE}.*cone.*exposure 1"):
        carry_jobs(trial, job_filter, build_campaign(**keys))
    successor = build_campaign(**keys, keys="keep_exclusions = true")
    assert carry_jobs(trial, job_filter, successor) == select_jobs(successor.plan, job_filter, None)
    trial_count = sum(map(len, select_jobs(trial.plan, job_filter, None).values()))
    successor = build_campaign(**keys, keys='keep_exclusions = "unchanged"')
    assert sum(map(len, carry_jobs(trial, job_filter, successor).values())) == trial_count
    assert carry_jobs(successor, job_filter, trial) == select_jobs(trial.plan, job_filter, None)


def test_exclusions_of_single_detectors_add_up_to_an_exposure(build_campaign):
    trial, successor = build_campaign(detectors=DETECTORS, sky=CONE), build_campaign(detectors=DETECTORS)
    _, detectors = trial.plan.exposures.list_images(np.array([0]), len(DETECTORS))
    first, *others = (JobFilter([("1", DETECTORS[detector])]) for detector in detectors)
    assert carry_jobs(trial, first, successor) == select_jobs(successor.plan, first, None)
    with pytest.raises(InputError, match=CHANGE):
        carry_jobs(trial, first, successor, other_filters=others)


@pytest.mark.parametrize("keys", ["", "keep_exclusions = true"])
@pytest.mark.parametrize("trial_rows", [["1,20", "2,25"], ["101,20", "102,25"]], ids=["old ids", "new ids"])
def test_renumbered_exposure_outside_an_intermediate_cone_is_refused(build_campaign, trial_rows, keys):
    earlier, job_filter, rows = (
        build_campaign(["1,20", "2,25"]),
        JobFilter([("1", None)]),
        ["101,20", "102,25"],
    )
    trial = build_campaign(trial_rows, sky=", cone = { ra = 25, dec = -25, radius_deg = 0.05 }")
    with pytest.raises(InputError, match=f"(?s){AMBIGUITY}.*exposure 1 of dr1"):
        carry_jobs(earlier, job_filter, build_campaign(rows, keys=keys), trial)
    successor = build_campaign(rows, keys='keep_exclusions = "unchanged"')
    assert carry_jobs(earlier, job_filter, successor, trial) == {}


def test_renumbered_exposure_of_an_intermediate_campaign_needs_no_second_decision(build_campaign):
    earlier, renumbered = build_campaign(), build_campaign(["101,20", "102,21"])
    for intermediate in (earlier, renumbered):
        assert carry_jobs(earlier, JobFilter([("1", None)]), renumbered, intermediate) == {}
