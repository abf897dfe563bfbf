"""A worker runs the jobs of all five dimensions, as functions, batch functions and commands."""

import itertools
import json
import operator
import sys
from dataclasses import replace
from importlib.machinery import ModuleSpec
from types import SimpleNamespace
from unittest import mock

import pyarrow as pa
import pytest
import uvloop

import skyledger
from skyledger.formats.catalog import decode_table
from skyledger.pipeline.synthetic import graph_stages
from skyledger.pipeline.versions import pin_pipeline
from skyledger.protocol.files import FileKind
from skyledger.protocol.store import READ_LOCATIONS
from skyledger.worker import fetching, locations
from tests.plan.stage_plans import SEVEN_STAGES, SMALL_SURVEY, build_stage_plan
from tests.simulation.loop import run_simulation
from tests.worker.site import PIPELINE_MODULE, FakeSite, wait_until

KEY_NAMES = ("exposure_id", "detector", "band", "patch")
# Each stage's dimension and inputs. `difference` has a shared source and a staged one.
STAGES = {
    "calibrate": ("detector", []),
    "summarize": ("exposure", ["calibrate.keys"]),
    "fit": ("survey", ["summarize.keys"]),
    "reprocess": ("detector", ["fit.keys"]),
    "coadd": ("patch_band", ["reprocess.keys", "reprocess.description", "fit.keys"]),
    "measure": ("patch", ["coadd.keys", "reprocess.keys"]),
    "difference": ("detector", ["coadd.keys", "fit.keys"]),
}
EXPECTED_KEYS = {
    "detector": {"exposure_id", "detector", "band"},
    "exposure": {"exposure_id", "band"},
    "survey": set(),
    "patch_band": {"patch", "band"},
    "patch": {"patch"},
}
TINY_SURVEY = SMALL_SURVEY.replace("count = 24", "count = 2").replace("= 7, shard_order = 6", "= 5")
COMMAND_SCRIPT = """
import json, pathlib, sys
job_path, stage, *list_paths = sys.argv[1:]
job = json.loads(pathlib.Path(job_path).read_text())
get_keys = lambda item: {name: item[name] for name in KEY_NAMES if name in item}
listed = [pathlib.Path(path).read_text().split() for path in list_paths]
assert listed == [[item["path"] for item in items] for items in job["inputs"].values()]
inputs = {
    name: [[get_keys(item), pathlib.Path(item["path"]).read_text()] for item in items]
    for name, items in job["inputs"].items()
}
pathlib.Path("keys").write_text(json.dumps(get_keys(job)))
pathlib.Path("description").write_text(json.dumps({"stage": stage, "inputs": inputs}))
pathlib.Path("catalog.csv").write_text(f"ra,dec\\n{job.get('ra')},{job.get('dec')}\\n")
""".replace("KEY_NAMES", repr(KEY_NAMES))


def format_stages(format_code):
    tables = []
    for name, (dimension, inputs) in STAGES.items():
        outputs = json.dumps(["keys", "description", *["catalog"] * (name == "measure")])
        tables.append(
            f'[pipeline.stages.{name}]\ndimension = "{dimension}"\ninputs = {json.dumps(inputs)}\n'
            f"outputs = {outputs}\npublish = {outputs}\n{format_code(name, inputs)}\n"
        )
    return "".join(tables)


def get_keys(item):
    return {name: value for name in KEY_NAMES if (value := getattr(item, name, None)) is not None}


def describe_job(job):
    inputs = {
        name: [[get_keys(item), item.read().decode()] for item in items] for name, items in job.inputs.items()
    }
    outputs = {"keys": get_keys(job), "description": {"stage": job.stage, "inputs": inputs}}
    outputs = {name: json.dumps(value).encode() for name, value in outputs.items()}
    if job.stage == "measure":
        outputs["catalog"] = pa.table({"ra": [job.ra], "dec": [job.dec]})
    return outputs


def describe_batch(batch):
    rows = list(map(describe_job, batch))
    return {name: [row[name] for row in rows] for name in rows[0]}


@pytest.fixture
def create_stage_site(monkeypatch):
    def create(function=describe_job, key="function"):
        module = SimpleNamespace(run=function, __spec__=ModuleSpec(PIPELINE_MODULE, None))
        monkeypatch.setitem(sys.modules, PIPELINE_MODULE, module)
        return FakeSite(build_stage_plan(format_stages(lambda *_: f'{key} = "{PIPELINE_MODULE}:run"')))

    return create


async def run_stages(site, names=STAGES):
    """Return each stage's manifest rows."""
    blocks = site.plan.graph.stage_blocks
    async with site.start_worker(2):
        return {
            name: [row for block in blocks[name] for row in (await site.run_block(block)).to_pylist()]
            for name in names
        }


def read_stage_outputs(site, stage, output):
    blocks = site.plan.graph.stage_blocks[stage]
    return [value for block in blocks for value in site.read_outputs(block, output)]


def list_pack_reads(site):
    return [read for read in site.reads if read.file.kind is FileKind.PUBLISHED]


def check_descriptions(site, manifests):
    keys = {name: list(map(json.loads, read_stage_outputs(site, name, "keys"))) for name in STAGES}
    for stage, (dimension, input_names) in STAGES.items():
        descriptions = map(json.loads, read_stage_outputs(site, stage, "description"))
        for job, description, row in zip(keys[stage], descriptions, manifests[stage], strict=True):
            assert (job.keys(), description["stage"]) == (EXPECTED_KEYS[dimension], stage)
            assert all(row[name] == value for name, value in job.items() if name in row)
            assert sorted(description["inputs"]) == sorted(input_names)
            counts = {name.partition(".")[0]: len(items) for name, items in description["inputs"].items()}
            assert row.get("input_count", 0) == sum(counts.values())
            for name in (name for name in input_names if name.endswith(".keys")):
                items, source = description["inputs"][name], name.partition(".")[0]
                assert items and all(item == json.loads(contents) for item, contents in items)
                matches = [
                    item
                    for item in keys[source]
                    if all(item[key] == job[key] for key in item.keys() & job.keys())
                ]
                assert all(item in matches for item, _ in items)
                if "survey" in (dimension, STAGES[source][0]) or ("patch" in job) == ("patch" in matches[0]):
                    assert len(items) == len(matches)


@pytest.mark.parametrize(
    ("function", "key"), [(describe_job, "function"), (describe_batch, "batch_function")]
)
def test_each_job_has_its_keys_and_reads_the_matching_jobs(create_stage_site, function, key):
    site = create_stage_site(function, key)
    check_descriptions(site, run_simulation(run_stages(site)))


@pytest.mark.slow
def test_commands_of_every_dimension_get_their_inputs_as_files(tmp_path):
    def format_code(stage, inputs):
        lists = [f"{{input_list.{name}}}" for name in inputs]
        command = ["{python}", "{pipeline}/describe.py", "{job_file}", "{stage}", *lists]
        file_names = 'file_names.catalog = "catalog.csv"' if stage == "measure" else ""
        return f"command = {json.dumps(command)}\n{file_names}"

    (tmp_path / "describe.py").write_text(COMMAND_SCRIPT)
    plan = build_stage_plan(format_stages(format_code), TINY_SURVEY)
    site = FakeSite(replace(plan, pipeline=pin_pipeline(plan.pipeline, tmp_path)), tmp_path)
    check_descriptions(site, uvloop.run(run_stages(site)))


def test_worker_fetches_a_survey_output_once_for_all_leases(create_stage_site):
    site = create_stage_site()
    run_simulation(run_stages(site, ["calibrate", "summarize", "fit", "reprocess"]))
    blocks = site.plan.graph.stage_blocks
    assert len(blocks["reprocess"]) > 1
    assert sum(read.file.block in blocks["fit"] for read in list_pack_reads(site)) == 1


def test_survey_job_gets_its_inputs_in_bounded_requests(create_stage_site, monkeypatch):
    async def run_campaign():
        await run_stages(site, ["calibrate", "summarize"])
        site.reads.clear()
        site.call_counts.clear()
        monkeypatch.setattr(locations, "MAX_REQUEST_LOCATIONS", 2)
        monkeypatch.setattr(fetching, "MAX_CHUNK_BYTES", 64)
        await run_stages(site, ["fit"])

    site = create_stage_site()
    run_simulation(run_campaign())
    (description,) = map(json.loads, read_stage_outputs(site, "fit", "description"))
    exposure_ids = [
        json.loads(contents)["exposure_id"] for _, contents in description["inputs"]["summarize.keys"]
    ]
    assert exposure_ids == site.plan.exposures.ids.tolist()
    assert site.call_counts[READ_LOCATIONS.name] >= len(exposure_ids) / 2
    assert max(sum(read.sizes) for read in list_pack_reads(site)) <= 2 * 64


@pytest.mark.parametrize("kind", [FileKind.MANIFEST, FileKind.PUBLISHED])
def test_failed_call_for_several_blocks_reports_only_the_unreadable_one(create_stage_site, kind):
    async def run_campaign():
        await run_stages(site, ["calibrate", "summarize"])
        for file in [file for file in site.files if (file.block, file.kind) == (lost_block, kind)]:
            del site.files[file]
        async with site.start_worker(1):
            site.grant_lease(blocks["fit"][0])
            await site.wait_until_idle()

    site = create_stage_site()
    blocks = site.plan.graph.stage_blocks
    lost_block = blocks["summarize"][-1]
    run_simulation(run_campaign())
    assert [block for poll in site.polls for block in poll.unreadable_blocks] == [lost_block]


def test_job_without_a_remaining_input_is_excluded_and_never_runs(create_stage_site):
    def exclude_first_exposure(job):
        if job.stage == "calibrate" and job.exposure_id == first_id:
            raise skyledger.ExcludeJob("clouds")
        assert all(job.inputs.values())
        return describe_job(job)

    site = create_stage_site(exclude_first_exposure)
    first_id = site.plan.exposures.ids.item(0)
    manifests = run_simulation(run_stages(site, ["calibrate", "summarize", "fit"]))
    reasons = {row["exposure_id"]: row["exclusion_reason"] for row in manifests["summarize"]}
    assert reasons.pop(first_id) == "every input from stage calibrate is excluded"
    assert set(reasons.values()) == {None}
    assert manifests["fit"][0]["input_count"] == len(reasons)


@pytest.mark.parametrize(
    ("stage", "reason"),
    [("fit", "no solution"), ("summarize", "every input from stage summarize is excluded")],
)
def test_exclusion_of_a_survey_job_is_a_failure(create_stage_site, stage, reason):
    def exclude_stage(job):
        if job.stage == stage:
            raise skyledger.ExcludeJob("no solution")
        return describe_job(job)

    async def run_campaign():
        await run_stages(site, ["calibrate", "summarize"])
        async with site.start_worker(1):
            site.grant_lease(site.plan.graph.stage_blocks["fit"].start)
            await wait_until(lambda: site.failures)

    site = create_stage_site(exclude_stage)
    run_simulation(run_campaign())
    (failure,) = site.failures
    assert (failure.message, failure.job_labels) == (f"a survey job cannot be excluded: {reason}", ["fit"])


def test_synthetic_outputs_have_their_sizes_and_depend_on_every_input():
    def run_campaign(draw_function):
        site = FakeSite(build_stage_plan(f"[pipeline.synthetic]\ndeterministic = true\n{SEVEN_STAGES}"))
        with mock.patch.object(graph_stages, "_draw_bytes", draw_function):
            run_simulation(run_stages(site, names))
        return {name: read_stage_outputs(site, name, output) for name, output in names.items()}

    def flip_one_bit(seeds, byte_count):
        data = draw_bytes(seeds, byte_count)
        data[0, -1:] ^= not next(call_numbers)
        return data

    names = {
        "calibrate": "summary",
        "summarize": "visit",
        "fit": "zero_points",
        "reprocess": "mask",
        "coadd": "image",
        "measure": "catalog",
        "force": "forced_source",
    }
    draw_bytes, call_numbers = graph_stages._draw_bytes, itertools.count()
    original, repeated, changed = map(run_campaign, (draw_bytes, draw_bytes, flip_one_bit))
    assert original == repeated
    assert [set(map(len, original[name])) for name in list(names)[:5]] == [{16}, {32}, {64}, {16}, {32}]
    assert {len(decode_table(leaf)) for leaf in original["measure"]} == {4}
    assert {len(decode_table(leaf)) for leaf in original["force"]} == {6}
    for name in names:
        change_count = sum(map(operator.ne, original[name], changed[name]))
        assert change_count == (1 if name in ("calibrate", "summarize") else len(original[name])), name
