"""Builds the batch of one job outside a worker. An operator's client supplies a patch job's inputs."""

import tempfile

import numpy as np

from skyledger.client.lookup import JobRef
from skyledger.client.operator import OperatorClient
from skyledger.client.outputs import JobOutput, copy_output, read_job_records
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.pipeline import ImageBatch, PatchBatch
from skyledger.pipeline.columns import InputColumn, PackedColumn, Spool
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.trace import JobRecord, OutputRecord
from skyledger.protocol.work import Lease
from skyledger.specs.pipeline import PipelineSpec
from skyledger.worker.leases import LeaseState, encode_jobs
from skyledger.worker.preparation import LeasePreparer

_NO_OUTPUT = OutputRecord(bytes(32), 0, None, 0)  # Of an excluded image.


async def prepare_job(
    expander: PlanExpander,
    pipeline: PipelineSpec,
    job: JobRef,
    site: str,
    source: tuple[OperatorClient, str] | None = None,
) -> ImageBatch | PatchBatch:
    """A patch job needs `source`, a client and a campaign. Its inputs may be at any site, and unaccepted."""
    columns: dict[str, InputColumn] = {}

    async def fetch_inputs(_lease: LeaseState, blocks: IntArray, jobs: IntArray) -> OutputLocations:
        assert source is not None
        client, campaign = source
        records = await read_job_records(client, campaign, list(map(JobRef, blocks.tolist(), jobs.tolist())))
        locations = OutputLocations([], np.array([not record.outputs for record in records]), {})
        for name in pipeline.patch.inputs:
            locations.outputs[name], columns[name] = await _download_column(client, records, name)
        return locations

    grant = Lease(
        lease_id=0,
        block=job.block,
        epoch=1,
        jobs=encode_jobs(np.array([job.job])),
        attempt=1,
        inputs=[],
        is_urgent=False,
    )
    preparer = LeasePreparer(expander.plan, expander, site, fetch_inputs)
    batch, inputs = await preparer.prepare_batch(LeaseState(grant, pipeline, 0.0))
    if inputs:
        inputs.columns.update(columns)
    return batch


async def _download_column(
    client: OperatorClient, records: list[JobRecord], name: str
) -> tuple[OutputColumns, InputColumn]:
    """Copy the output `name` of each image into one temporary file, and return its locations there."""
    outputs = [record.outputs.get(name, _NO_OUTPUT) for record in records]
    offsets = np.cumsum([0, *(output.size for output in outputs)])
    with tempfile.TemporaryFile() as file:
        for record, output in zip(records, outputs, strict=True):
            if output.size:
                await copy_output(client, JobOutput(output, record.site, "provisional"), file)
        file.flush()
        data = Spool(file.fileno(), stays_mapped=False) if file.tell() else bytearray()
    digests = np.frombuffer(b"".join(output.sha256 for output in outputs), DIGEST_DTYPE)
    locations = OutputColumns(np.zeros(len(outputs), np.int32), offsets[:-1], np.diff(offsets), digests)
    return locations, PackedColumn(data, offsets, np.arange(len(outputs)))
