"""Workers whose variable selects other copies of a file conflict only if the copies differ."""

import sys

import pytest

from skyledger.software.conflicts import ConflictDetector
from tests.software.attempts import SHELL, list_conflicts, requires_tracing

pytestmark = requires_tracing

COPIES = {"v1/fit.sh": "echo 1", "v2/fit.sh": "echo 1", "v3/fit.sh": "echo 3", "v3/override": ""}
COPIES |= {"1/gain": "1", "2/gain": "1", "3/gain": "3"}


def list_file_conflicts(*records):
    """Omit only the variable that these tests vary, which is a conflict of its own."""
    return [name for name in list_conflicts(*records) if name != "env.SELECTION"]


def record_job(site, source, value, job_number=1):
    site.variables["SELECTION"] = value.replace("ROOT/", f"{site.root}/")
    return site.run_job(source, job_number=job_number).record


@pytest.mark.parametrize(
    ("source", "template"),
    [
        ("sh $SELECTION/fit.sh", "ROOT/v{}"),
        ("cat $SELECTION", "ROOT/v{}/fit.sh"),
        ("cd $SELECTION; cat fit.sh", "ROOT/link{}/"),
        ("cat $ROOT/$SELECTION/fit.sh", "v{}"),
        ("cat $ROOT/$SELECTION/gain", "{}"),
        ("cat ${SELECTION#*:}/fit.sh", "/missing:ROOT/v{}"),
        ("[ -e $SELECTION/override ]", "ROOT/v{}"),
        ("echo $SELECTION/*", "ROOT/v{}"),
        ("cat ${SELECTION#*=}", "--config=ROOT/v{}/fit.sh"),
        ("cat $(dirname $SELECTION)/fit.sh", "ROOT/v{}/bin"),
    ],
)
def test_variable_that_selects_another_file_is_a_conflict(site, source, template):
    site.write_files(COPIES | {f"link{number}": f"->v{number}" for number in (1, 2, 3)})
    first, equal, other = (record_job(site, source, template.format(number)) for number in (1, 2, 3))
    assert list_file_conflicts(first, equal) == []
    name, *_ = list_file_conflicts(first, equal, other)
    assert name.startswith((f"{site.root}/v3", f"{site.root}/3")) and name.endswith(
        "(selected by a variable)"
    )


def test_variable_that_overrides_a_default_on_some_workers_is_a_conflict(site):
    site.write_files(COPIES)
    source = "sh ${SELECTION:-$ROOT/v1}/fit.sh"
    default = site.run_job(source).record
    equal, other = (record_job(site, source, f"ROOT/v{number}") for number in (2, 3))
    assert list_file_conflicts(default, equal) == []
    assert list_file_conflicts(default, other) == [f"{site.root}/v3/fit.sh (selected by a variable)"]
    assert list_file_conflicts(other, default) == [f"{site.root}/v1/fit.sh (selected by a variable)"]


@pytest.mark.parametrize(
    "values", [("pilot-a", "pilot-b"), ("ROOT/scratch-a", "ROOT/scratch-b"), ("", "pilot-b")]
)
def test_pilots_with_variables_of_their_own_may_read_different_files_of_one_name(site, values):
    site.write_files(COPIES)
    records = []
    for number, value in zip((1, 3), values, strict=True):
        source = "cat $ROOT/$1/gain"
        records.append(record_job(site, source, value, number) if value else site.run_job(source).record)
    assert list_file_conflicts(*records) == []


def test_unchecked_variable_selects_no_file(site):
    site.write_files(COPIES)
    detector = ConflictDetector(["env.SELECTION"])
    for value in ("ROOT/v1", "ROOT/v3"):
        detector.add_record(record_job(site, "sh $SELECTION/fit.sh", value), value)
    assert detector.conflicts == []


def test_jobs_may_use_different_entries_of_one_search_path(site):
    site.write_files(COPIES)
    records = [record_job(site, "sh $ROOT/v$1/fit.sh", "ROOT/v1:ROOT/v3", number) for number in (1, 3)]
    assert list_file_conflicts(*records) == []


def test_record_does_not_disclose_which_part_of_a_path_is_a_variable(site):
    site.write_files({"survey/flat": "1"})
    entries = record_job(site, "cat $ROOT/survey/flat", "survey").facts["alias", f"{site.root}/survey/flat"]
    assert set(entries) <= set("0123456789abcdef: ")


FITTERS = {
    "1/fit.py": "",
    "1/fit": SHELL,
    "2/fit/__init__.py": "",
    "3/other": "",
    "4/fit.py": "",
    "4/fit": SHELL,
}
FITTERS |= {
    "fit-1": SHELL,
    "fit-2": SHELL + "echo 2",
    "fit-4": SHELL,
    "data1/v1.txt": "1",
    "data1/v2.txt": "2",
    "data1/v4.txt": "1",
}
OPTIONAL_IMPORT = f"PYTHONPATH=$SELECTION {sys.executable} -c 'import fit' 2> /dev/null"


@pytest.mark.parametrize(
    ("source", "template", "other_number", "expected"),
    [
        ("$SELECTION", "ROOT/fit-{}", 2, "fit-2 (selected by a variable)"),
        ("cat $ROOT/data1/v$SELECTION.txt", "{}", 2, "v2.txt (selected by a variable)"),
        (OPTIONAL_IMPORT, "ROOT/{}", 2, "module fit"),
        (OPTIONAL_IMPORT, "ROOT/{}", 3, "module fit"),
        ("PATH=$SELECTION:$PATH; command -v fit && fit", "/missing:ROOT/{}", 3, "program fit"),
    ],
)
def test_variable_that_selects_other_software_is_a_conflict(site, source, template, other_number, expected):
    site.write_files(FITTERS)
    first, equal, other = (record_job(site, source, template.format(item)) for item in (1, 4, other_number))
    assert list_file_conflicts(first, equal) == []
    assert any(name.endswith(expected) for name in list_file_conflicts(first, equal, other))
    assert list_file_conflicts(other, first)


@pytest.mark.parametrize("source", [OPTIONAL_IMPORT.replace("$SELECTION", "$ROOT/$1"), "$ROOT/$1/fit"])
@pytest.mark.parametrize("template", ["equal", "pilot-{}", "ROOT/scratch-{}"])
def test_software_that_only_some_jobs_find_in_their_own_directory_is_no_conflict(site, source, template):
    site.write_files(FITTERS)
    records = (record_job(site, source, template.format(number), number) for number in (1, 3))
    assert list_file_conflicts(*records) == []


def test_missing_module_does_not_conflict_with_a_submodule_of_its_name(site):
    site.write_files({"lib/gains/__init__.py": "", "lib/gains/fit.py": ""})
    source = (
        "py:from importlib.util import find_spec; find_spec('fit' if sys.argv[1] == '1' else 'gains.fit')"
    )
    assert (
        list_file_conflicts(*(record_job(site, source, f"pilot-{number}", number) for number in (1, 2))) == []
    )


def test_data_files_with_execute_permission_are_no_programs(site):
    site.write_files({"1/flat": SHELL})
    records = (record_job(site, "cat $ROOT/$1/flat", f"pilot-{number}", number) for number in (1, 2))
    assert list_file_conflicts(*records) == []
