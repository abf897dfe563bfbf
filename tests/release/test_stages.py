"""A release of a graph with stages of every dimension."""

import asyncio
import contextlib
import dataclasses
import hashlib
import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
import requests
from msgspec.structs import replace

from skyledger.formats.manifest import HEADER_KEY
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import decode_plan
from skyledger.protocol.release import CandidateSelection, LeafIndex, SchemaSample, trim_records
from skyledger.protocol.software import Waivers
from skyledger.release import building
from skyledger.release.environments import scan_uses
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from skyledger.release.trace.directory import open_tracer
from skyledger.release.trace.source import Page
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.system.errors import ReleaseRefusedError
from tests.plan.stage_plans import SMALL_SURVEY, build_stage_plan
from tests.release import stage_pipeline
from tests.release.servers import serve_release
from tests.release.stage_campaigns import STAGES, StageCampaign, run_stages
from tests.release.test_verify import assert_tampering_detected, find_largest_file

STAGE_NAMES = [
    "calibrate",
    "calibrate_tables",
    "summarize",
    "fit",
    "reprocess",
    "coadd",
    "coadd_tables",
    "measure",
    "force",
]
FILE_PATTERNS = [
    *(f"provenance/{stage}/*.parquet" for stage in STAGE_NAMES),
    "outputs/calibrate/summary/exposure_id=*/detector=*.bin",
    "outputs/fit/zero_points.json",
    "outputs/coadd/image/band=*/*/*/*.bin",
    "tables/sources/dataset/*/*/*.parquet",
    "tables/forced_source/dataset/*/*/*.parquet",
    "tables/visit/*.parquet",
    "tables/sources_unlocated/*.parquet",
    "leaves/visit/*.bin",
    "index/visit.leaves.parquet",
]


def read_rows(release, table):
    directory = release / ("catalog" if table == "catalog" else f"tables/{table}")
    paths = list(map(str, directory.rglob("*.parquet")))
    paths = [path for path in paths if "per_partition" not in path]
    return ds.dataset(paths).to_table().to_pylist() if paths else []


def test_release_verifies_offline_and_on_the_stores(stage_campaign, stage_release):
    report = verify_release(stage_release)
    assert report.problems == []
    assert report.summary.job_counts == stage_campaign.plan.graph.stage_job_counts
    assert sorted(report.summary.job_counts) == sorted(STAGE_NAMES)
    assert asyncio.run(verify_stored_release(stage_campaign))[0] == report


@pytest.mark.parametrize(
    "table", ["catalog", "sources", "visit", "solution", "peaks", "shapes", "forced_source"]
)
def test_every_returned_row_is_published_once(stage_release, table):
    located, unlocated = read_rows(stage_release, table), read_rows(stage_release, f"{table}_unlocated")
    assert sorted(row["label"] for row in located + unlocated) == sorted(
        stage_pipeline.returned_labels[table]
    )
    account = json.loads((stage_release / "release.json").read_text())["row_accounts"].get(table)
    if table in ("visit", "solution"):
        assert (account, unlocated) == (None, [])
    else:
        assert (account["row_count"], account["unlocated_count"]) == (len(located), len(unlocated))
        assert located and unlocated and account["dropped_count"] == 0


def test_rows_have_the_keys_of_their_jobs(stage_release):
    for table, columns in {
        "sources": ["exposure_id", "detector"],
        "sources_unlocated": ["exposure_id", "detector"],
        "visit": ["exposure_id"],
        "peaks": ["patch", "band"],
        "peaks_unlocated": ["patch", "band"],
        "catalog_unlocated": ["patch"],
    }.items():
        for row in read_rows(stage_release, table):
            assert row["label"].split("/")[:-1] == [str(row[column]) for column in columns]


def test_flat_table_has_exactly_the_units_of_its_jobs(stage_release):
    schema = pq.read_table(stage_release / "tables/visit").schema
    assert (schema.field("seeing").metadata, schema.field("dec").metadata) == ({b"unit": b"arcsec"}, None)


def test_dependent_rows_follow_their_objects(stage_release):
    objects = {row["object_id"]: row for row in read_rows(stage_release, "catalog")}
    for row in read_rows(stage_release, "shapes"):
        assert objects[row["object_id"]]["label"] == row["label"]
    labels = {
        (row["patch"], row["catalog_row"]): row["label"]
        for row in read_rows(stage_release, "catalog_unlocated")
    }
    shapes = [row for row in read_rows(stage_release, "shapes_unlocated") if row["catalog_row"] is not None]
    assert {(row["patch"], row["catalog_row"]): row["label"] for row in shapes} == labels != {}
    rows = read_rows(stage_release, "forced_source")
    for row in rows:
        source = row if row["object_id"] is None else objects[row["object_id"]]
        assert (row["object_ra"], row["object_dec"]) == (source["ra"], source["dec"])
        assert row["object_label"] == (row["object_id"] and source["label"])
    assert sum(row["object_id"] is None for row in rows) == len(objects) // 3


@pytest.mark.slow
@pytest.mark.filterwarnings("ignore")
def test_lsdb_joins_the_tables(stage_release):
    import lsdb

    def open_table(name):
        return lsdb.open_catalog(
            stage_release / "tables" / name, margin_cache=stage_release / "margins" / name
        )

    objects, visits = (
        lsdb.open_catalog(stage_release),
        pq.read_table(stage_release / "tables/visit").to_pandas(),
    )
    joined = objects.join(open_table("forced_source"), left_on="object_id", right_on="object_id").compute()
    assert len(joined) == len(read_rows(stage_release, "catalog"))
    assert list(joined["label_dr1"]) == list(joined["object_label_dr1_forced_source"])
    sources = open_table("sources").compute().merge(visits[["exposure_id", "seeing"]], on="exposure_id")
    assert len(sources) == len(read_rows(stage_release, "sources"))
    assert list(sources["seeing"]) == [value / 10 for value in sources["exposure_id"]]
    assert len(objects.crossmatch(open_table("peaks"), radius_arcsec=1).compute()) == 2 * len(joined) // 3


def test_exclusions_name_their_stage(stage_release):
    lines = map(json.loads, (stage_release / "exclusions.jsonl").read_text().splitlines())
    reasons = {line["stage"]: line["reason"] for line in lines if line.get("exposure_id") == 3}
    assert reasons == {"calibrate": "clouds", "summarize": "every input from stage calibrate is excluded"}


@pytest.mark.parametrize("pattern", FILE_PATTERNS)
def test_changed_or_missing_file_fails(stage_release, tmp_path, pattern):
    path = find_largest_file(directory := shutil.copytree(stage_release, tmp_path / "copy"), pattern)
    contents = path.read_bytes()
    path.write_bytes(contents[:4] + bytes([contents[4] ^ 1]) + contents[5:])
    assert_tampering_detected(directory)
    path.unlink()
    assert_tampering_detected(directory)


@pytest.mark.slow
def test_many_small_outputs_are_archived(stage_campaign, tmp_path, monkeypatch):
    monkeypatch.setattr(building, "MIN_ARCHIVED_JOBS", 1)
    monkeypatch.setattr("skyledger.release.archives.BATCH_BYTES", 25)
    directory = (campaign := stage_campaign.copy_campaign()).publish_and_export(tmp_path / "release")
    assert (
        verify_release(directory).problems == asyncio.run(verify_stored_release(campaign))[0].problems == []
    )
    path = find_largest_file(directory, "outputs/calibrate/summary/block-*.bin")
    rows = pq.read_table(directory / "provenance/calibrate" / f"{path.stem}.parquet").to_pylist()
    contents = "".join(f"summary {row['exposure_id']}" for row in rows if row["outcome"] == "succeeded")
    assert path.read_text() == contents
    for changed in (contents[:-1], contents + "0", "S" + contents[1:]):
        path.write_text(changed)
        assert_tampering_detected(directory)


@pytest.mark.slow
def test_outputs_whose_names_would_be_too_long_are_archived(stage_campaign, tmp_path, monkeypatch):
    """An earlier release accepted such a plan."""
    monkeypatch.setattr("skyledger.plan.output_paths.MAX_FILE_NAME_BYTES", len("band="))
    monkeypatch.setattr(building, "decode_plan", lambda contents: name_exposures(decode_plan(contents)))
    directory = (campaign := stage_campaign.copy_campaign()).publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    assert asyncio.run(verify_stored_release(campaign))[0].problems == []
    for output in ("calibrate/summary", "coadd/image"):
        assert {path.name[:6] for path in (directory / "outputs" / output).iterdir()} == {"block-"}


def name_exposures(plan):
    exposures = dataclasses.replace(plan.exposures, ids=plan.exposures.ids.astype(str))
    return dataclasses.replace(plan, exposures=exposures)


def rewrite_manifest(campaign, block, column, change):
    """Change a column of a block that no other block reads, and accept the result."""
    record, sink = campaign.blocks[block], pa.BufferOutputStream()
    file = pq.ParquetFile(pa.BufferReader(campaign.stores.files[record.seal.manifest]))
    table = file.read()
    values = pa.array(change(table[column].to_pylist()), table[column].type)
    table = table.set_column(table.schema.get_field_index(column), column, values)
    pq.write_table(table.replace_schema_metadata({HEADER_KEY: file.metadata.metadata[HEADER_KEY]}), sink)
    contents = bytes(sink.getvalue())
    manifest = replace(record.seal.manifest, digest=hashlib.sha256(contents).digest(), size=len(contents))
    campaign.stores.add_files([(manifest, contents)], record.holders)
    campaign.blocks[block] = replace(record, seal=replace(record.seal, manifest=manifest))


@pytest.mark.parametrize(
    ("column", "change"),
    [
        ("input_digest", lambda values: [bytes(32), *values[1:]]),
        ("input_count", lambda values: [values[0] + 1, *values[1:]]),
        ("forced_source_unlocated_row_count", lambda values: [values[0] + 1, *values[1:]]),
    ],
)
def test_wrong_accepted_row_fails(stage_campaign, tmp_path, column, change):
    campaign = stage_campaign.copy_campaign()
    rewrite_manifest(campaign, campaign.plan.graph.stage_blocks["force"][0], column, change)
    report = verify_release(campaign.publish_and_export(tmp_path / "release"))
    assert column[-9:].replace("row_", "row ") in report.problems[0]
    assert asyncio.run(verify_stored_release(campaign))[0] == report


def test_reader_of_another_fit_fails(stage_campaign, tmp_path):
    campaign = stage_campaign.copy_campaign()
    rewrite_manifest(campaign, campaign.plan.graph.stage_blocks["fit"][0], "attempt", lambda _: [2])
    problems = verify_release(campaign.publish_and_export(tmp_path / "release")).problems
    assert all(item.startswith("provenance/reprocess/") and "input manifest" in item for item in problems)
    assert problems


def add_returned_source(campaign):
    """Make a seal count one more row of `sources` than its manifest has."""
    record = campaign.blocks[block := campaign.plan.graph.stage_blocks["calibrate"][0]]
    counts = (record.seal.table_row_counts[0] + 1, *record.seal.table_row_counts[1:])
    campaign.blocks[block] = replace(record, seal=replace(record.seal, table_row_counts=counts))


def test_ungathered_source_refuses_the_release(stage_campaign, tmp_path):
    add_returned_source(campaign := stage_campaign.copy_campaign())
    # A patch whose images are all excluded explains no missing row.
    record = campaign.blocks[block := campaign.plan.graph.stage_blocks["calibrate_tables"][0]]
    campaign.blocks[block] = replace(record, seal=replace(record.seal, excluded_job_count=1))
    with pytest.raises(ReleaseRefusedError, match=r"table 'sources' has 115 rows, .* returned 116"):
        campaign.publish_and_export(tmp_path / "release")


def test_verification_recounts_the_returned_sources(stage_campaign, tmp_path):
    add_returned_source(campaign := stage_campaign.copy_campaign())
    campaign.spec = replace(campaign.spec, policy=replace(campaign.spec.policy, allow_distant_rows=True))
    report = verify_release(campaign.publish_and_export(tmp_path / "release"))
    assert report.problems == ["index/row_accounts.json: dropped_count of sources is 1; expected 0"]


def test_candidate_has_the_shards_whose_stages_are_all_accepted(stage_campaign, tmp_path):
    campaign, graph = stage_campaign.copy_campaign(), stage_campaign.plan.graph
    campaign.blocks[block] = replace(campaign.blocks[block := graph.stage_blocks["force"][0]], seal=None)
    summary = asyncio.run(export_release(campaign, tmp_path / "candidate", candidate=CandidateSelection()))
    assert (summary.accepted_shard_count, summary.unaccepted_shard_count) == (graph.shard_count - 1, 1)
    assert summary.job_counts["calibrate"] == graph.stage_job_counts["calibrate"]  # The fit reads them all.
    assert verify_release(tmp_path / "candidate").summary == summary
    assert asyncio.run(verify_stored_release(campaign, candidate=CandidateSelection()))[0].summary == summary
    assert {row["patch"] for row in read_rows(tmp_path / "candidate", "sources")} <= {
        row["patch"] for row in read_rows(tmp_path / "candidate", "catalog")
    }


@pytest.mark.parametrize("is_exported", [False, True])
def test_server_has_every_stages_tables_and_outputs(stage_campaign, stage_release, is_exported):
    paths = [find_largest_file(stage_release, pattern) for pattern in FILE_PATTERNS[-8:-2]]
    object_id = read_rows(stage_release, "catalog")[0]["object_id"]
    with serve_release(stage_release if is_exported else stage_campaign) as url:
        for path in paths:
            assert requests.get(f"{url}/{path.relative_to(stage_release)}").content == path.read_bytes()
        assert requests.get(f"{url}/tables/visit/block-0000000.parquet").status_code == 404
        release_page = requests.get(url, headers={"Accept": "text/html"}).text
        object_page = requests.get(f"{url}/object", {"id": object_id}).text
    assert all(
        name in release_page for name in (*STAGE_NAMES, "sources_unlocated", "stage calibrate, exposure 3")
    )
    assert "all of its 24 jobs, through stage fit" in object_page
    assert 'href="outputs/fit/zero_points.json"' in object_page


def test_uses_in_seals_equal_those_in_manifests(stage_campaign, monkeypatch):
    monkeypatch.setattr("skyledger.protocol.release.MAX_REQUEST_USES", 5)
    records = asyncio.run(stage_campaign.get_records())
    trimmed = asyncio.run(trim_records(records))
    assert sum(len(item.seal.software_uses or ()) for item in trimmed.blocks) == 5
    assert all(item.seal.software_uses is not None for item in records.blocks)
    expected = asyncio.run(scan_uses(None, records, []))  # It reads no store.
    assert expected and asyncio.run(scan_uses(stage_campaign.stores, trimmed, [])) == expected


def test_stores_read_only_the_digests_of_other_shards_inputs(stage_campaign, stage_release, monkeypatch):
    monkeypatch.setattr("skyledger.release.sparse_copy.FIRST_READ_BYTES", 8)
    assert asyncio.run(verify_stored_release(stage_campaign))[0] == verify_release(stage_release)


def test_search_ignores_an_exclusion_in_a_stage_that_only_the_fit_reads(stage_campaign, stage_release):
    """Exposure 3 is excluded in `calibrate`, but the coadds read it from `reprocess`."""
    plan = stage_campaign.plan
    image = PlanExpander(plan).describe_images(np.array([3]), np.array([0]))
    with serve_release(stage_release) as url:
        page = requests.get(f"{url}/search", {"ra": image.ra[0], "dec": image.dec[0], "radius": 900}).text
    assert "objects" in page and "clouds" not in page


def test_sources_outside_the_cone_are_counted(tmp_path, monkeypatch):
    monkeypatch.setattr(stage_pipeline, "returned_labels", {})
    survey = SMALL_SURVEY.replace("sky = {", "sky = { cone = { ra = 10.1, dec = -20.3, radius_deg = 0.05 },")
    directory = StageCampaign(run_stages(plan := build_stage_plan(STAGES, survey))).publish_and_export(
        tmp_path / "dr1"
    )
    account = verify_release(directory).summary.row_accounts["sources"]
    assert account.dropped_count == account.outside_survey_count > 0
    assert account.row_count + account.unlocated_count + account.dropped_count == len(
        stage_pipeline.returned_labels["sources"]
    )
    for exposure_id in plan.exposures.ids.tolist():
        trace = asyncio.run(open_tracer(directory).trace_exposure(exposure_id, None, Page()))
        assert {job.state for job in trace.list_jobs()} == {"accepted"}


@pytest.mark.parametrize("code_digest_version", [5, 6])
def test_ids_that_an_earlier_build_did_not_check_are_not_widened(
    stage_campaign, monkeypatch, code_digest_version
):
    async def add_id_columns(*arguments):
        indexes = await index_tables(*arguments)
        schemas = (pa.schema({"object_id": name}).serialize().to_pybytes() for name in ("int64", "float64"))
        indexes["visit"] = [LeafIndex(b"", [SchemaSample(schema, 0) for schema in schemas], False)]
        return indexes

    index_tables, campaign = building.index_tables, stage_campaign.copy_campaign()
    monkeypatch.setattr(building, "index_tables", add_id_columns)
    pipeline = replace(campaign.spec.pipeline, code_digest_version=code_digest_version)
    campaign.spec = replace(campaign.spec, pipeline=pipeline)
    refusal = pytest.raises(ReleaseRefusedError, match=r"object_id: double.*integers beyond")
    with refusal if code_digest_version == 5 else contextlib.nullcontext():
        asyncio.run(publish_release(campaign, waivers=Waivers(allows_unobserved=True)))
