"""Naming and selecting the jobs of a pipeline of seven stages."""

import itertools

import pytest

from skyledger.cli.jobs_output import format_retry
from skyledger.client.ids_file import read_ids_file
from skyledger.client.listing import list_jobs
from skyledger.client.lookup import JobName, find_job
from skyledger.client.selection import JobFilter, select_jobs
from skyledger.plan.expansion import PlanExpander
from skyledger.system.errors import InputError
from tests.plan.stage_plans import build_stage_plan

PLAN = build_stage_plan()
EXPANDER = PlanExpander(PLAN)


def describe_jobs():
    """Return each job's stage and keys, by block and job."""
    jobs = {}
    for block, job_count in enumerate(PLAN.graph.job_counts):
        columns, stage = EXPANDER.expand_jobs(block).describe_keys(PLAN), PLAN.graph.get_stage_name(block)
        for job in range(job_count):
            jobs[block, job] = {"stage": stage} | {name: column.item(job) for name, column in columns.items()}
    return jobs


JOBS = describe_jobs()
COADD = next(keys for keys in JOBS.values() if keys["stage"] == "coadd")
PATCH, BAND, EXPOSURE = COADD["patch"], COADD["band"], PLAN.exposures.ids.item(3)


def test_every_job_is_found_by_its_name():
    for job, keys in JOBS.items():
        columns = PLAN.graph.get_dimension(job[0]).key_columns
        assert find_job(EXPANDER, JobName(keys["stage"], **{name: keys[name] for name in columns})) == job


@pytest.mark.parametrize(
    ("name", "message"),
    [
        (JobName(patch=PATCH), "pass --stage, since measure and force have such a job"),
        (JobName("coadd", patch=PATCH), "a job of coadd takes --patch and --band"),
        (JobName("fit", EXPOSURE), "a job of fit takes no further option"),
        (JobName("stack", patch=PATCH), "stage 'stack' is not in the plan"),
        (JobName(patch=PATCH, band="K"), "band 'K' is not in the plan"),
    ],
)
def test_name_that_means_no_job_or_several_is_refused(name, message):
    with pytest.raises(InputError, match=message):
        find_job(EXPANDER, name)


@pytest.mark.parametrize(
    ("job_filter", "keys"),
    [
        (JobFilter([(str(EXPOSURE), None)]), {"exposure_id": EXPOSURE}),
        (
            JobFilter([(str(EXPOSURE), None)], stages=["reprocess"]),
            {"exposure_id": EXPOSURE, "stage": "reprocess"},
        ),
        (JobFilter(bands=[BAND]), {"band": BAND}),
        (JobFilter(patches=[PATCH]), {"patch": PATCH}),
        (JobFilter(patches=[PATCH], bands=[BAND], stages=["coadd"]), COADD),
        (JobFilter(stages=["fit"]), {"stage": "fit"}),
    ],
)
def test_selection_has_the_jobs_with_the_given_keys(job_filter, keys):
    selected = {(block, job) for block, jobs in select_jobs(PLAN, job_filter, None).items() for job in jobs}
    assert selected and selected == {job for job, item in JOBS.items() if keys.items() <= item.items()}


def test_stage_that_the_options_cannot_select_from_is_refused():
    with pytest.raises(InputError, match="select no job of stage measure"):
        select_jobs(PLAN, JobFilter(bands=[BAND], stages=["measure"]), None)


def select_keys(job_filter):
    jobs = select_jobs(PLAN, job_filter.resolve_ids_file(PLAN, {}), None)
    return {(block, job) for block, numbers in jobs.items() for job in numbers}


def write_ids_file(directory, *rows):
    (directory / "ids.csv").write_text("".join(f"{','.join(map(str, row))}\n" for row in rows))
    return read_ids_file(directory / "ids.csv")


def build_filter(keys, ids_file=None):
    values = {name: [keys[name]] if name in keys else [] for name in ("detector", "band", "patch", "stage")}
    exposures = [(str(keys["exposure_id"]), None)] if "exposure_id" in keys else []
    return JobFilter(
        exposures, values["detector"], values["band"], values["patch"], ids_file, values["stage"]
    )


@pytest.mark.parametrize("stage", [None, "reprocess", "summarize", "coadd", "measure", "fit"])
def test_every_option_and_column_restricts_the_selection(tmp_path, stage):
    """Each key is absent, an option or a column. A refusal is right only if no job has all the keys."""
    image = next(keys for keys in JOBS.values() if "detector" in keys and keys["band"] == BAND)
    values = {"exposure_id": image["exposure_id"], "detector": 0, "patch": PATCH, "band": BAND}
    values |= {"stage": stage} if stage else {}
    for sources in itertools.product(["absent", "option", "column"], repeat=len(values)):
        options, columns = (
            {name: values[name] for name, item in zip(values, sources, strict=True) if item == source}
            for source in ("option", "column")
        )
        if not (keys := options | columns) or (columns and not columns.keys() & {"exposure_id", "patch"}):
            continue
        job_filter = build_filter(
            options, write_ids_file(tmp_path, columns, columns.values()) if columns else None
        )
        if expected := {job for job, item in JOBS.items() if keys.items() <= item.items()}:
            assert select_keys(job_filter) == expected, (options, columns)
        else:
            with pytest.raises(InputError):
                select_keys(job_filter)


def test_each_row_has_its_own_stage_and_band(tmp_path):
    other = PLAN.exposures.ids.item(4)
    rows = [("calibrate", EXPOSURE, "", ""), ("reprocess", other, "", ""), ("coadd", "", PATCH, BAND)]
    ids_file = write_ids_file(tmp_path, ("stage", "visit", "patch", "band"), *rows)
    listed = [{"stage": name, "exposure_id": exposure} for name, exposure, _, _ in rows[:2]] + [COADD]
    expected = {job for job, item in JOBS.items() if any(keys.items() <= item.items() for keys in listed)}
    for stages in ([], ["calibrate", "reprocess", "coadd"]):
        job_filter = JobFilter(ids_file=ids_file, stages=stages)
        assert select_keys(job_filter) == expected and job_filter.resolve_ids_file(PLAN, {}).names_stages
    with pytest.raises(InputError, match="line 4: the options select no job of stage coadd"):
        select_keys(JobFilter(ids_file=ids_file, stages=["calibrate", "reprocess"]))


def test_row_with_the_wrong_band_is_refused(tmp_path):
    image = next(keys for keys in JOBS.values() if "detector" in keys and keys["band"] != BAND)
    ids_file = write_ids_file(tmp_path, ("visit", "filter"), (image["exposure_id"], BAND))
    with pytest.raises(InputError, match=f"line 2: exposure .* does not have band '{BAND}'"):
        select_keys(JobFilter(ids_file=ids_file))


def test_listing_names_each_stage():
    filters = [
        JobFilter([(str(EXPOSURE), None)], stages=["summarize", "reprocess"]),
        JobFilter(stages=["fit"]),
        JobFilter(patches=[PATCH], bands=[BAND]),
        JobFilter(patches=[PATCH], stages=["force"]),
    ]
    jobs = {
        block: item for job_filter in filters for block, item in select_jobs(PLAN, job_filter, None).items()
    }
    *lines, _ = format_retry({"selection": list_jobs(PLAN, jobs), "dry_run": True, "retried_job_count": 5})
    assert lines == [
        f"summarize exposure {EXPOSURE}",
        "fit survey",
        f"reprocess exposure {EXPOSURE} detector 0",
        f"coadd patch {PATCH} band {BAND}",
        f"force patch {PATCH}",
    ]
