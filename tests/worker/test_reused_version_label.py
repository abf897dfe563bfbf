"""After a restore from a backup, one `version` can name two pipelines."""

from msgspec.structs import replace

from skyledger.protocol.work import hash_pipeline
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK, wait_until


def test_worker_loads_and_reports_another_pipeline_with_the_same_version(create_site):
    site, reported_digests, expected_digests = create_site(), [], []
    answer_report = site._answer_report

    def record_report(request):
        reported_digests.append(request.pipeline_digest)
        return answer_report(request)

    async def run_leases():
        async with site.start_worker(1):
            for job in range(2):
                site.pipeline = replace(
                    site.pipeline, image=replace(site.pipeline.image, timeout_s=99.0 + job)
                )
                expected_digests.append(hash_pipeline(site.plan_file, site.pipeline))
                await wait_until(lambda: is_loaded(expected_digests[-1]))
                site.grant_lease(IMAGE_BLOCK, [job])
                await site.wait_until_idle()

    def is_loaded(digest):
        return site.polls and site.polls[-1].announced == digest and site.polls[-1].pipeline_version

    site._answer_report = record_report
    run_simulation(run_leases())
    assert reported_digests == expected_digests and len(set(expected_digests)) == 2
    assert hash_pipeline(replace(site.plan_file, digest=bytes(32)), site.pipeline) not in expected_digests
