"""`trace` shows external inputs, and finds their readers."""

import dataclasses
import hashlib
import tempfile
from pathlib import Path
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.release.trace.prov import build_prov_document
from skyledger.release.trace.source import Page
from skyledger.release.trace.tracer import connect_tracer
from skyledger.specs.pipeline import ExternalInputSpec
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import NORTHMOOR, SITES


@pytest.mark.slow
@mock.patch("skyledger.formats.sealing.ROW_GROUP_JOBS", 2)
@mock.patch("skyledger.release.sparse_copy.FIRST_READ_BYTES", 8)
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_stores_find_the_readers_of_a_file_by_path_or_digest(cluster: SimulatedCluster) -> None:
    with tempfile.TemporaryDirectory() as directory:
        for name in ("flat-0", "flat-1", *SITES):
            Path(directory, name).write_text("stars" if name in SITES else name)
        flat = ExternalInputSpec(f"{directory}/flat-{{detector}}")
        stars = ExternalInputSpec({site: f"{directory}/{site}" for site in SITES})
        pipeline = cluster.plan.pipeline
        image = replace(pipeline.image, external_inputs={"flat": flat})
        patch = replace(pipeline.patch, external_inputs={"stars": stars})
        cluster.plan = dataclasses.replace(cluster.plan, pipeline=replace(pipeline, image=image, patch=patch))
        await cluster.submit_campaign()
        await cluster.finish_campaign()
    tracer = await connect_tracer(cluster.operators[NORTHMOOR])

    trace = await tracer.trace_file(f"{directory}/flat-1", Page())
    expected = [(exposure_id, 1) for exposure_id in cluster.plan.exposures.ids.tolist()]
    assert sorted((image.exposure_id, image.detector) for image in trace.images) == expected
    assert (
        trace.images[0].result["external_inputs"]["flat"]["sha256"] == hashlib.sha256(b"flat-1").hexdigest()
    )
    usages = build_prov_document(trace, tracer.pipelines[0])["used"].values()
    assert sum(usage.get("prov:role") == "flat" for usage in usages) == len(expected)

    trace = await tracer.trace_file(hashlib.sha256(b"stars").hexdigest(), Page(limit=3))
    assert (trace.readers.image_job_count, trace.readers.patch_job_count) == (0, len(cluster.plan.patches))
    assert (len(trace.patches), trace.next_offset) == (3, 3)
