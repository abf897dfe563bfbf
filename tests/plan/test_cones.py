"""`[sky] cone` keeps the patches that overlap it, with exactly the inputs that they have without it."""

import numpy as np
import pytest

from skyledger.client import lookup
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.mapped import read_mapped_plan, write_mapped_plan
from skyledger.plan.search import compute_separations
from skyledger.release.trace.relations import JobRelations
from skyledger.release.verification.job_keys import HASH_MODULUS, describe_stage_keys, hash_block_keys
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError
from tests.plan.plans import build_table_plan
from tests.plan.stage_plans import build_stage_plan
from tests.plan.test_job_inputs import ALL_PAIRS, check_all_edges, list_overlaps

TWO_STAGES = "[pipeline.synthetic]"
SURVEY = """
exposures.synthetic = { count = 14, seed = 3, ra = [352, 8], dec = [-45, -38] }
sky.patch_order = 8
"""


def format_survey(radius_deg, ra=0.0):
    return f"{SURVEY}sky.cone = {{ ra = {ra}, dec = -41.5, radius_deg = {radius_deg} }}"


@pytest.mark.parametrize("radius_deg", [0.001, 0.9, 4.0])
def test_patches_of_the_cone_keep_all_their_inputs(radius_deg):
    whole, plan = (
        build_stage_plan(TWO_STAGES, SURVEY),
        build_stage_plan(TWO_STAGES, format_survey(radius_deg)),
    )
    is_planned = np.isin(whole.patches, plan.patches)
    distances = compute_separations(*compute_centers(whole.patches, 8), 0.0, -41.5) - radius_deg
    assert is_planned[distances <= 0].all() and is_planned.sum() == len(plan.patches)
    assert not is_planned[distances > 2 * compute_cell_radius_deg(8)].any()
    patches = set(plan.patches.tolist())
    expected = {
        tuple(item.values()) for item in list_overlaps(PlanExpander(whole)) if item["patch"] in patches
    }
    assert {tuple(item.values()) for item in list_overlaps(PlanExpander(plan))} == expected
    assert plan.graph.image_job_count == len({item[:2] for item in expected}) < whole.graph.image_job_count


def test_every_pair_of_dimensions_has_its_inputs():
    check_all_edges(
        build_stage_plan(ALL_PAIRS, format_survey(0.9)), build_stage_plan(TWO_STAGES, format_survey(0.9))
    )


def test_lookups_and_audits_skip_the_images_outside(tmp_path):
    with (path := tmp_path / "plan").open("wb") as file:
        write_mapped_plan(build_stage_plan(TWO_STAGES, format_survey(0.9)), file)
    plan = read_mapped_plan(path)
    expander, graph = PlanExpander(plan), plan.graph
    keys = {block: expander.expand_jobs(block) for block in graph.image_blocks}
    located = []
    for index, exposure_id in enumerate(plan.exposures.ids.tolist()):
        jobs = lookup.find_image_jobs(expander, exposure_id)
        assert {keys[block].exposure_index[job] for block, job in jobs} == {index}
        located += [keys[block].encode_keys()[job] for block, job in jobs]
    listed = JobRelations(plan).list_jobs(Dimension.DETECTOR, np.arange(graph.image_job_count))
    assert located == listed.encode_keys().tolist()
    key_hash = sum(hash_block_keys(plan, block, item) for block, item in keys.items()) % HASH_MODULUS
    assert describe_stage_keys(plan, graph.stages[0])[:2] == (graph.image_job_count, key_hash)
    index, detector = np.divmod(plan.exposures.list_omitted_images(189), 189)
    assert (expander.find_image_blocks(index, detector) == -1).all()
    with pytest.raises(InputError, match=r"outside sky\.cone"):
        lookup.find_images(plan, plan.exposures.ids[index[0]], detector.item(0))


def test_kept_exposures_have_their_own_rows(tmp_path):
    table = "expnum,ra,dec,path\n" + "".join(f"{index},{index * 4},0,raw/{index}\n" for index in range(80))
    plan = build_table_plan(tmp_path, table, "sky.cone = { ra = 258, dec = 0, radius_deg = 5 }")
    assert plan.exposures.ids.tolist() == [63, 64, 65, 66]
    assert [plan.rows.get_row(index, 7)["path"] for index in range(4)] == [
        f"raw/{item}" for item in range(63, 67)
    ]


def test_cone_without_an_image_is_refused():
    with pytest.raises(InputError, match=r"sky\.cone contains no image: the nearest pointing is \d+"):
        build_stage_plan(TWO_STAGES, format_survey(1, ra=90))
