"""R26: how one site's real workers divide their slots among campaigns."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.plan.builder import assemble_plan
from skyledger.protocol.control import Cancel, Pause, SetShare
from skyledger.protocol.resources import Resources
from skyledger.worker.service import run_worker
from skyledger.worker.slots import SlotPool
from tests.simulation.cluster import CAMPAIGN, run_cluster
from tests.simulation.settings import LYRA, SKY, Settings

pytestmark = pytest.mark.slow

SAMPLE_INTERVAL_S = 0.1


class Site:
    def __init__(self, cluster, pools):
        self.cluster, self.client, self._pools = cluster, cluster.operators[LYRA], pools
        cluster.has_one_plan = False

    async def submit_campaign(self, name, share, **stage_keys):
        plan, config = self.cluster.plan, self.cluster.settings.build_campaign_config(name)
        stages = {key: replace(stage, **stage_keys) for key, stage in plan.pipeline.stages.items()}
        plan = assemble_plan(
            plan.exposures, plan.camera, SKY, plan.pipeline.replace_stages(stages), plan.shards
        )
        await self.client.submit_campaign(replace(config, share=share), plan)

    async def measure_running_jobs(self, delay_s, duration_s):
        """Return each campaign's mean."""
        await asyncio.sleep(delay_s)
        totals, sample_count = Counter(), round(duration_s / SAMPLE_INTERVAL_S)
        for _ in range(sample_count):
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            for pool in self._pools:
                totals[pool._outbox._campaign] += len(pool._calls) / sample_count
        return totals


@pytest.fixture
def run_site(monkeypatch):
    def record_pool(pool, *arguments):
        initialize_pool(pool, *arguments)
        pools.append(pool)

    def run_script(script, worker_count, slot_count, job_seconds, exposure_count=600):
        async def run_checked_script(cluster):
            def check_slots(_key):
                assert cluster.pipeline.running_job_count < worker_count * slot_count

            cluster.pipeline.crash_hooks.append(check_slots)
            await script(Site(cluster, pools))

        options = {"worker_count": worker_count, "slot_count": slot_count, "exposure_count": exposure_count}
        run_cluster(
            run_checked_script, Settings(shares=(1,), pipeline={"job_seconds": job_seconds}, **options)
        )

    pools, initialize_pool = [], SlotPool.__init__
    monkeypatch.setattr(SlotPool, "__init__", record_pool)
    return run_script


@pytest.mark.parametrize(
    ("worker_count", "slot_count", "job_seconds"), [(1, 12, 1.0), (12, 1, 1.0), (6, 2, 5.0)]
)
def test_slots_follow_the_shares_within_two_job_durations(run_site, worker_count, slot_count, job_seconds):
    async def change_shares(site):
        async def check_slots(expected):
            counts = await site.measure_running_jobs(2 * job_seconds + 1, 4 * job_seconds)
            assert +counts == pytest.approx(expected, rel=0.2)

        await site.submit_campaign(CAMPAIGN, 3.0)
        await check_slots({CAMPAIGN: 12})
        await site.submit_campaign("trial", 1.0)
        await check_slots({CAMPAIGN: 9, "trial": 3})
        await site.client.commit_action("trial", SetShare(6.0))
        await check_slots({CAMPAIGN: 4, "trial": 8})
        status = await site.client.get_status(CAMPAIGN)
        assert [(item.name, item.share) for item in status.open_campaigns] == [
            (CAMPAIGN, 3.0),
            ("trial", 6.0),
        ]
        assert status.sites[LYRA].slot_seconds.speculative < 0.001  # No running job was cancelled.
        await site.client.commit_action(CAMPAIGN, Pause())
        await check_slots({"trial": 12})

    run_site(change_shares, worker_count, slot_count, job_seconds)


def test_more_campaigns_than_slots_take_turns(run_site):
    async def submit_campaigns(site):
        for name in (CAMPAIGN, "second", "third"):
            await site.submit_campaign(name, 1.0)
        counts = await site.measure_running_jobs(5.0, 60.0)
        assert list(counts.values()) == pytest.approx([2 / 3] * 3, rel=0.25)

    run_site(submit_campaigns, 2, 1, 1.0, exposure_count=100)


def test_campaign_that_workers_cannot_load_holds_no_slot(run_site):
    async def submit_broken_campaign(site):
        await site.submit_campaign(CAMPAIGN, 1.0)
        await site.submit_campaign("trial", 100.0, function="absent_module:run_job")
        assert +await site.measure_running_jobs(3.0, 10.0) == pytest.approx({CAMPAIGN: 8}, rel=0.1)
        assert (await site.client.get_status("trial")).sites[LYRA].refused_workers
        assert not (await site.client.get_status(CAMPAIGN)).problems
        await site.client.commit_action("trial", Cancel())
        assert +await site.measure_running_jobs(1.0, 5.0) == pytest.approx({CAMPAIGN: 8}, rel=0.1)

    run_site(submit_broken_campaign, 2, 4, 1.0)


def test_waiting_for_the_long_jobs_of_another_campaign_is_no_stall(run_site):
    async def submit_trial(site):
        await site.submit_campaign(CAMPAIGN, 1.0)
        await asyncio.sleep(3)
        await site.submit_campaign("trial", 1.0)
        await asyncio.sleep(20)
        assert not (await site.client.get_status("trial")).problems
        assert await site.measure_running_jobs(30.0, 5.0) == pytest.approx({CAMPAIGN: 1, "trial": 1})

    run_site(submit_trial, 2, 1, 40.0, exposure_count=24)


def test_job_that_needs_a_whole_worker_gets_its_share_beside_small_jobs(run_site):
    async def submit_large_jobs(site):
        await site.submit_campaign(CAMPAIGN, 1.0)
        await site.submit_campaign("trial", 1.0, cores=4)
        counts = await site.measure_running_jobs(5.0, 20.0)
        assert counts == pytest.approx({CAMPAIGN: 8, "trial": 2}, rel=0.2)

    def run_sized_worker(*arguments, **options):
        return run_worker(*arguments, **options | {"resources": Resources(cores=4)})

    with mock.patch("tests.simulation.hosts.run_worker", run_sized_worker):
        run_site(submit_large_jobs, 4, 4, 1.0)
