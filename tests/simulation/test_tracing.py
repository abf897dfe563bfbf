"""`trace` and `jobs get` against a cluster."""

import asyncio
import hashlib
import io
import itertools
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.client.operator import OperatorClient
from skyledger.client.outputs import copy_output, find_output
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.release.export import export_release
from skyledger.release.trace.source import Page
from skyledger.release.trace.tracer import connect_tracer, find_object_campaign
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError, SkyledgerError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN


@pytest.mark.slow
@mock.patch("skyledger.formats.sealing.ROW_GROUP_JOBS", 2)
@mock.patch("skyledger.release.sparse_copy.FIRST_READ_BYTES", 8)
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_trace_reads_parts_of_manifests_at_any_live_site(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    cluster.isolate_site(WESTHAVEN)
    tracer, patches = await connect_tracer(cluster.operators[NORTHMOOR]), cluster.plan.patches.tolist()
    for patch in patches:
        trace = await tracer.trace_patch(patch, Page())
        digests = "".join(image.result["outputs"]["image"]["sha256"] for image in trace.images)
        assert trace.patches[0].result["input_digest"] == hashlib.sha256(bytes.fromhex(digests)).hexdigest()
    trace = await tracer.trace_exposure(3, None, Page())
    assert trace.impact.catalog_row_count == sum(patch.result["catalog_row_count"] for patch in trace.patches)
    for host in cluster.list_hosts(role=Role.STORE):
        host.kill()
    trace = await tracer.trace_exposure(3, None, Page())
    assert {job.state for job in (*trace.images, *trace.patches)} == {"unreachable"}
    assert trace.impact.uncounted_patch_count == trace.impact.patch_count


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1, "failing_jobs": {(1, 0): "no flat", (7, 1): "no flat"}})
async def test_every_done_jobs_output_is_readable_in_a_blocked_campaign(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    client, states = cluster.operators[LYRA], set()
    while (await client.get_status()).state != "blocked":
        await asyncio.sleep(1)
    for key in itertools.product(cluster.plan.exposures.ids.tolist(), range(2)):
        if key in cluster.pipeline.failing_jobs:
            with pytest.raises(SkyledgerError, match="not done"):
                await find_output(client, None, key, "image")
        else:
            output, file = await find_output(client, None, key, "image"), io.BytesIO()
            await copy_output(client, output, file)
            assert len(file.getvalue()) == output.record.size > 0
            states.add(output.state)
    assert states == {"accepted", "provisional"}
    with pytest.raises(SkyledgerError, match="no campaign unknown") as raised:
        await find_output(client, "unknown", key, "image")
    assert raised.value.exit_code == 2
    with pytest.raises(SkyledgerError, match="SHA-256"):
        await copy_output(client, output._replace(record=replace(output.record, sha256=bytes(32))), file)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1}, policy=Policy())  # A fence would copy the files.
async def test_commands_do_not_wait_for_the_stores_of_a_stale_site(cluster: SimulatedCluster) -> None:
    async def download_catalogs(client: OperatorClient) -> None:
        outputs = [find_output(client, None, patch, "catalog") for patch in cluster.plan.patches.tolist()]
        await asyncio.gather(
            *(copy_output(client, item, io.BytesIO()) for item in await asyncio.gather(*outputs))
        )

    async def export_files(client: OperatorClient) -> None:
        with tempfile.TemporaryDirectory() as directory:
            await export_release(client, Path(directory, "release"))

    await cluster.submit_campaign()
    await cluster.finish_campaign()
    holders = cluster.campaign.records[0].holders
    (client,) = (client for site, client in cluster.operators.items() if site not in holders)
    cluster.isolate_site(holders[0])
    await asyncio.sleep(2 * STALE_AFTER_S)
    for run_command in (download_catalogs, export_files):
        vars(client).pop("stores", None)  # A new command knows of no failed store.
        started_at = get_time()
        await run_command(client)
        assert get_time() - started_at < 1


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_object_id_refers_to_the_only_release(cluster: SimulatedCluster) -> None:
    operator = cluster.operators[LYRA]
    await cluster.submit_campaign("dr1")
    assert await find_object_campaign(operator) == "dr1"
    await cluster.finish_campaign()
    await cluster.submit_campaign("dr2")
    assert await find_object_campaign(operator) == "dr1"
    cluster.isolate_site(NORTHMOOR)
    await asyncio.sleep(5)
    with pytest.raises(InputError, match="may not know every release"):
        await find_object_campaign(cluster.operators[NORTHMOOR])
    cluster.heal_site(NORTHMOOR)
    await cluster.finish_campaign()
    with pytest.raises(InputError, match="--campaign with one of dr1, dr2"):
        await find_object_campaign(operator)
