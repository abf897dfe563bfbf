"""Traces through a graph with stages of every dimension."""

import asyncio
import dataclasses
import itertools
import json

import numpy as np
import pytest
from msgspec.structs import replace
from prov.model import ProvDocument

from skyledger.cli.main import main
from skyledger.cli.trace_text import format_trace
from skyledger.plan.expansion import PlanExpander
from skyledger.release.trace import lineage
from skyledger.release.trace.directory import open_tracer
from skyledger.release.trace.relations import JobRelations
from skyledger.release.trace.source import Page
from skyledger.specs.stages import Dimension
from tests.plan.stage_plans import build_stage_plan
from tests.release.stage_campaigns import STAGES
from tests.release.test_stages import read_rows

DIMENSIONS = [dimension for dimension in Dimension if dimension is not Dimension.SURVEY]


@pytest.fixture
def run_trace(stage_release, capsys):
    def run_command(*arguments, exit_code=0):
        with pytest.raises(SystemExit) as raised:
            main(["trace", "--release", str(stage_release), *map(str, arguments)])
        assert (raised.value.code or 0) == exit_code
        output = capsys.readouterr()
        return output.err if exit_code else output.out

    return run_command


def index_stages(text):
    return {stage["name"]: stage for stage in json.loads(text)["stages"]}


@pytest.mark.parametrize(("reader", "source"), list(itertools.product(DIMENSIONS, repeat=2)))
def test_relations_equal_the_inputs_that_workers_read(reader, source):
    plan = build_stage_plan(
        f"""[pipeline.synthetic.stages]
        first = {{ dimension = "detector", output_bytes = {{ a = 1 }}, publish = ["a"] }}
        source = {{ dimension = "{source}", inputs = ["first.a"], output_bytes.a = 1, publish = ["a"] }}
        reader = {{ dimension = "{reader}", inputs = ["source.a"], output_bytes = {{ a = 1 }} }}
        last = {{ dimension = "patch", inputs = ["first.a"], publish = ["catalog"] }}""",
        "exposures.synthetic = { count = 3, seed = 1, ra = [10, 12], dec = [-21, -19] }\nsky.patch_order = 6",
    )
    expander, relations = PlanExpander(plan), JobRelations(plan)
    for block in plan.graph.stage_blocks["reader"]:
        inputs = expander.expand_inputs(block, "source")
        jobs = np.repeat(np.arange(plan.graph.job_counts[block]), np.diff(inputs.offsets))
        rows, keys = relations.pair_jobs(expander.expand_jobs(block), source)
        expected = set(zip(jobs, inputs.keys.encode_keys()[inputs.rows], strict=True))
        assert set(zip(rows, keys.encode_keys(), strict=True)) == expected


def test_forced_source_leads_through_the_fit_to_raw_images(stage_release, run_trace):
    row = next(row for row in read_rows(stage_release, "forced_source") if row["object_id"])
    stages = index_stages(
        run_trace("--table", "forced_source", "--object", row["object_id"], "--json", "--limit", 0)
    )
    assert list(stages) == ["force", "measure", "coadd", "reprocess", "fit", "summarize", "calibrate"]
    (force,) = stages["force"]["jobs"]
    assert (force["patch"], force["result"]["table_row_counts"]["forced_source"]) == (row["patch"], 4)
    for name in ("force", "measure", "coadd", "reprocess"):
        assert stages[name]["survey_stage"] is None
        for job in stages[name]["jobs"]:
            assert sum(map(len, job["inputs"].values())) == job["result"]["input_count"]
    assert stages["fit"]["jobs"][0]["result"]["input_count"] == 23
    for name in ("summarize", "calibrate"):
        assert (stages[name]["survey_stage"], stages[name]["stage_job_count"]) == ("fit", 24)
        assert [job["exposure_id"] for job in stages[name]["jobs"]] == [
            job["exposure_id"] for job in stages["reprocess"]["jobs"]
        ]


def test_source_leads_to_its_image(stage_release, run_trace):
    row = read_rows(stage_release, "sources")[0]
    stages = index_stages(run_trace("--table", "sources", "--object", row["row_id"], "--json", "--limit", 0))
    assert list(stages) == ["calibrate_tables", "calibrate"]
    assert row["exposure_id"] in [job["exposure_id"] for job in stages["calibrate"]["jobs"]]


def test_pages_of_a_survey_job_list_every_input(run_trace):
    pages = [json.loads(run_trace("--stage", "fit", "--json", "--offset", offset)) for offset in (0, 10, 20)]
    assert [page["next_offset"] for page in pages] == [10, 20, None]
    ids = [job["exposure_id"] for page in pages for job in page["stages"][-1]["jobs"]]
    assert ids == sorted(set(ids)) and len(ids) == 24
    assert all(len(page["stages"][0]["jobs"]) == 1 for page in pages)


def test_exposure_affects_its_own_patches_and_everything_after_the_fit(run_trace):
    stages = index_stages(run_trace("--exposure", 4, "--json"))
    assert [job["exposure_id"] for job in stages["summarize"]["jobs"]] == [4]
    assert (stages["calibrate_tables"]["survey_stage"], stages["force"]["survey_stage"]) == (None, "fit")
    assert (
        stages["force"]["job_count"]
        == stages["calibrate_tables"]["job_count"]
        < stages["force"]["stage_job_count"]
    )
    text = run_trace("--exposure", 3)
    assert "stage reprocess: all of its 24 jobs, through stage fit" in text and "excluded (clouds)" in text


def test_search_that_stops_early_says_so(run_trace, monkeypatch, stage_release):
    monkeypatch.setitem(lineage.MAX_FOLLOWED_JOBS, Dimension.PATCH_BAND, 1)
    patch = max(patches := [row["patch"] for row in read_rows(stage_release, "peaks")], key=patches.count)
    assert "stage reprocess: at least " in run_trace("--patch", patch)


def test_prov_document_connects_a_row_to_raw_images(stage_release, run_trace):
    object_id = read_rows(stage_release, "catalog")[0]["object_id"]
    document = json.loads(text := run_trace("--object", object_id, "--format", "prov-json"))
    ProvDocument.deserialize(content=text)
    edges = [(item["prov:activity"], item["prov:entity"]) for item in document["used"].values()]
    edges += [(item["prov:entity"], item["prov:activity"]) for item in document["wasGeneratedBy"].values()]
    reached = {f"campaign:object/{object_id}"}
    while added := {target for source, target in edges if source in reached} - reached:
        reached |= added
    assert set(document["activity"]) - reached <= {"campaign:summarize/3", "campaign:calibrate/3/0"}
    assert "campaign:fit/zero_points" in reached and any(item.startswith("campaign:raw/") for item in reached)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["--stage", "stack"], "stage 'stack' is not one of calibrate,"),
        (["--stage", "coadd"], "pass --patch and optionally --band"),
        (["--stage", "fit", "--exposure", 4], "pass no key"),
        (["--table", "visit", "--object", 1], "pass --stage summarize"),
        (["--table", "sources", "--object", 1], "table sources has no row 1"),
        (["--table", "stars", "--object", 1], "table 'stars' is not one of catalog,"),
    ],
)
def test_unknown_key_is_refused(run_trace, arguments, message):
    assert message in run_trace(*arguments, exit_code=2)


def test_row_beyond_its_leaf_is_refused(stage_release, run_trace):
    last_id = max(row["row_id"] for row in read_rows(stage_release, "sources"))
    assert "has no row with index" in run_trace("--table", "sources", "--object", last_id + 1, exit_code=2)


def test_file_leads_to_its_readers_in_every_stage(stage_release):
    tracer, graph = open_tracer(stage_release), build_stage_plan(STAGES).graph
    reading_blocks = [graph.stage_blocks[name][0] for name in ("fit", "coadd")]

    async def read_rows(selections):
        """The first job of each of `reading_blocks` has read the file."""
        replies = await tracer.read_rows([replace(item, external_file=None) for item in selections])
        return [
            replace(rows, file_readers=[0]) if item.external_file and item.block in reading_blocks else rows
            for item, rows in zip(selections, replies, strict=True)
        ]

    trace = asyncio.run(
        dataclasses.replace(tracer, read_rows=read_rows).trace_file("/flat.fits", Page(0, 10))
    )
    assert {name: count for name, count in trace.readers.job_counts.items() if count} == {
        "fit": 1,
        "coadd": 1,
    }
    assert [(stage.name, stage.jobs[0].block, stage.jobs[0].state) for stage in trace.stages] == [
        (graph.get_stage_name(block), block, "accepted") for block in reading_blocks
    ]
    assert "1 fit jobs" in "\n".join(format_trace(trace))
