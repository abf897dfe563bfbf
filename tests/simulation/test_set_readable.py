"""Raw images' locations change during a campaign."""

import asyncio

import pytest

from skyledger.client.readability import list_image_groups, set_readable_sites
from skyledger.protocol.control import FenceSite, SetReadable
from skyledger.protocol.records import MoveReason
from skyledger.system.errors import InputError
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.invariants.files import get_site
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, SITES, WESTHAVEN

pytestmark = pytest.mark.slow


def list_image_owners(cluster) -> set[str]:
    return {cluster.campaign.records[block].owner for block in cluster.plan.graph.image_blocks}


async def has_problem(cluster, text: str) -> bool:
    return any(text in problem for problem in (await cluster.operators[LYRA].get_status()).problems)


@simulate_cluster(site_sets=((NORTHMOOR,), SITES, SITES))
async def test_images_of_a_lost_site_run_where_they_were_copied(cluster):
    operator = cluster.operators[LYRA]
    await cluster.submit_campaign()
    cluster.destroy_site(NORTHMOOR)
    await asyncio.sleep(10)
    assert await has_problem(cluster, "campaign set-readable")
    for planned_sites in (None, [LYRA]):
        with pytest.raises(InputError, match="--planned-at: expected "):
            await set_readable_sites(operator, CAMPAIGN, [WESTHAVEN], planned_sites, "")
    for action, message in (
        (SetReadable((LYRA,), (LYRA,)), "the plan has no raw images at exactly"),
        (SetReadable((NORTHMOOR,), ()), "sites is empty"),
        (SetReadable((NORTHMOOR,), ("elsewhere",)), "'elsewhere' is not one of"),
    ):
        with pytest.raises(InputError, match=message):
            await operator.commit_action(CAMPAIGN, action)
    await set_readable_sites(operator, CAMPAIGN, [WESTHAVEN], [NORTHMOOR], "copied")
    await cluster.finish_campaign()
    graph, groups = cluster.plan.graph, list_image_groups(await operator.get_records(CAMPAIGN))
    assert {group.planned_sites: group.sites for group in groups} == {
        (NORTHMOOR,): (WESTHAVEN,),
        SITES: SITES,
    }
    blocks = [block for block in graph.image_blocks if not graph.can_run(block, LYRA)]
    assert {cluster.campaign.records[block].owner for block in blocks} == {WESTHAVEN}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_site_that_loses_its_images_revokes_done_jobs_only_after_a_failure(is_deleted):
    @simulate_cluster(shares=ONLY_LYRA, worker_count=1, slot_count=2, pipeline={"job_seconds": 0.3})
    async def run_script(cluster):
        def open_image(key):
            if len(key) == 2 and get_site(get_current_process().name) == LYRA:
                raise FileNotFoundError("the raw image was deleted")

        for site in (WESTHAVEN, NORTHMOOR):  # Otherwise rebalancing moves the blocks too.
            await cluster.operators[site].set_site_pause(is_paused=True, reason="")
        await start_campaign(cluster, 1)
        await set_readable_sites(cluster.operators[LYRA], CAMPAIGN, [WESTHAVEN], None, "")
        if is_deleted:
            cluster.pipeline.machine_checks.append(open_image)
        await cluster.operators[WESTHAVEN].set_site_pause(is_paused=False, reason="")
        await cluster.finish_campaign()
        assert (MoveReason.STALL in list_move_reasons(cluster)) == is_deleted
        assert list_image_owners(cluster) - {LYRA} == {WESTHAVEN}
        assert is_deleted or LYRA in list_image_owners(cluster)

    run_script()


@simulate_cluster(shares=ONLY_LYRA, worker_count=0)
async def test_blocks_wait_while_no_site_in_service_can_read_them(cluster):
    operator = cluster.operators[LYRA]
    await cluster.submit_campaign()
    await operator.commit_action(None, FenceSite(NORTHMOOR))
    await set_readable_sites(operator, CAMPAIGN, [NORTHMOOR], None, "")
    await asyncio.sleep(1)
    cluster.add_worker(LYRA, 8)
    await asyncio.sleep(5)
    assert not cluster.pipeline.start_counts
    assert await has_problem(cluster, "no site in service can read the raw images")
    await set_readable_sites(operator, CAMPAIGN, [LYRA], None, "")
    await cluster.finish_campaign()
