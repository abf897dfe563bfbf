import asyncio
import dataclasses
import hashlib
import json

import numpy as np
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from prov.model import ProvDocument, ProvElement, ProvRelation, ProvUsage

from skyledger.cli.main import main
from skyledger.plan import overlaps
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.rows import ExposureRows
from skyledger.protocol.files import ExternalFile
from skyledger.release.trace.directory import open_tracer
from skyledger.release.trace.source import Page
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.specs.reuse import Origin
from tests.plan.plans import SPECIAL_POSITIONS, build_plan_around
from tests.release.campaigns import EXCLUDED_DETECTOR


@pytest.fixture
def run_trace(intact_release, capsys):
    def run_main(*arguments):
        with pytest.raises(SystemExit) as raised:
            main(["trace", "--release", str(intact_release), *map(str, arguments)])
        return raised.value.code, "".join(capsys.readouterr())

    return run_main


@pytest.fixture(scope="module")
def last_object(intact_release):
    leaf = max(intact_release.glob("catalog/dataset/*/*/*.parquet"))
    return pq.ParquetFile(leaf).read().to_pylist()[-1]


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
def test_traced_edges_are_those_of_the_expansion(position, monkeypatch):
    monkeypatch.setattr(overlaps, "_CHUNK_EXPOSURES", 3)
    plan = build_plan_around(SPECIAL_POSITIONS[position], 4, patch_order=8)
    edges = []
    for inputs in map(PlanExpander(plan).expand_shard, range(plan.graph.shard_count)):
        patches = inputs.patches.repeat(inputs.offsets[1:] - inputs.offsets[:-1])
        columns = (patches, inputs.exposure_index[inputs.images], inputs.detector[inputs.images])
        edges += zip(*(column.tolist() for column in columns), strict=True)
    for patch in plan.patches[::25].tolist():
        assert list(overlaps.iterate_patch_inputs(plan, patch)) == [
            edge[1:] for edge in edges if edge[0] == patch
        ]
    assert edges == sorted(
        (patch, exposure, detector)
        for exposure in range(4)
        for detector, patches in enumerate(
            overlaps.list_overlapped_patches(plan, np.full(189, exposure), np.arange(189))
        )
        for patch in patches
    )


def test_an_objects_inputs_reproduce_its_input_digest(run_trace, last_object):
    trace = json.loads(run_trace("--object", last_object["object_id"], "--limit", 0, "--json")[1])
    (patch,) = trace["patches"]
    outputs = [image["result"]["outputs"] for image in trace["images"] if image["result"]["outputs"]]
    digests = "".join(output[name]["sha256"] for output in outputs for name in ("image", "mask"))
    assert (patch["patch"], patch["result"]["input_count"]) == (last_object["patch"], len(outputs))
    assert patch["result"]["input_digest"] == hashlib.sha256(bytes.fromhex(digests)).hexdigest()
    assert all(image["exposure"]["raw"] == f"raw/{image['exposure_id']}.fits" for image in trace["images"])


def test_pages_of_an_exposure_add_up_to_its_impact(intact_release):
    tracer = open_tracer(intact_release)
    whole, first, last, empty = (
        asyncio.run(tracer.trace_exposure(11, None, page))
        for page in (Page(), Page(0, 100), Page(100, 89), Page(189, 1))
    )
    assert (first.next_offset, last.next_offset, empty.images) == (100, None, [])
    assert first.images + last.images == whole.images and first.impact == empty.impact == whole.impact
    assert (
        whole.impact.catalog_row_count
        == sum(patch.result["catalog_row_count"] for patch in whole.patches)
        > 0
    )


def test_text_shows_exclusions_and_the_next_page(run_trace):
    assert "excluded (dead amplifier)" in run_trace("--exposure", 11, "--detector", EXCLUDED_DETECTOR)[1]
    assert "--offset 10" in run_trace("--exposure", 11)[1]


def test_prov_reads_a_complete_document(run_trace, last_object):
    arguments = ("--object", last_object["object_id"])
    document = ProvDocument.deserialize(content=run_trace(*arguments, "--format", "prov-json")[1])
    declared = {element.identifier for element in document.get_records(ProvElement)}
    referenced = {
        member for relation in document.get_records(ProvRelation) for member in relation.args if member
    }
    assert referenced == declared
    input_count = json.loads(run_trace(*arguments, "--json")[1])["patches"][0]["result"]["input_count"]
    readers = [str(usage.args[0]) for usage in document.get_records(ProvUsage)]
    assert readers.count(f"campaign:patch/{last_object['patch']}") == 2 * input_count


def test_bad_arguments_exit_with_2(run_trace, last_object, tmp_path):
    for arguments, message in [
        ((), "exactly one"),
        (("--patch", 1, "--detector", 1), "requires --exposure"),
        (("--object", last_object["object_id"] + 1), "is not in the catalog"),
        (("--object", -1), "is not in the catalog"),
        (("--exposure", "absent"), "is not in the plan"),
        (("--exposure", 11, "--release", tmp_path), "is not an exported release"),
    ]:
        exit_code, output = run_trace(*arguments)
        assert exit_code == 2 and message in output


def test_exposure_row_is_declared_and_not_verified(run_trace, monkeypatch):
    monkeypatch.setattr(ExposureRows, "get_row", lambda *_: {"checksum": "ab12"})
    arguments = ("--exposure", 11, "--limit", 1)
    assert "declared by the exposure table, not verified: checksum=ab12" in run_trace(*arguments)[1]
    assert json.loads(run_trace(*arguments, "--json")[1])["images"][0]["is_exposure_verified"] is False
    entities = json.loads(run_trace(*arguments, "--format", "prov-json")[1])["entity"].values()
    assert [entity["skyledger:verified"] for entity in entities if "column:checksum" in entity] == [False]


@pytest.mark.parametrize("did_origin_check", [False, True])
def test_reused_row_is_verified_if_its_own_campaign_compared_it(intact_release, did_origin_check):
    def build_pipeline(column):
        inputs = {"raw": ExternalInputSpec("{row.raw}", sha256_column=column)}
        return replace(pipeline, image=replace(pipeline.image, external_inputs=inputs))

    async def read_reused_rows(selections):
        fields = {"reused_from": "dr0", "external_inputs": {"raw": ExternalFile("/raw", bytes(32), 1)}}
        return [
            replace(rows, records=[replace(record, **fields) for record in rows.records])
            for rows in await tracer.read_rows(selections)
        ]

    tracer = open_tracer(intact_release)
    (pipeline,) = tracer.pipelines
    successor = dataclasses.replace(
        tracer,
        pipelines=[build_pipeline("" if did_origin_check else "sha256")],
        origins=[Origin("dr0", build_pipeline("sha256" if did_origin_check else ""))],
        read_rows=read_reused_rows,
    )
    (image,) = asyncio.run(successor.trace_exposure(11, None, Page(0, 1))).images
    assert image.is_exposure_verified is did_origin_check
