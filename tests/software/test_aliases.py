"""Workers whose variable selects other copies of a file conflict only if the copies differ."""

import pytest

from skyledger.software.conflicts import ConflictDetector
from tests.software.attempts import list_conflicts, requires_tracing

pytestmark = requires_tracing

COPIES = {"v1/fit.sh": "echo 1", "v2/fit.sh": "echo 1", "v3/fit.sh": "echo 3", "v3/override": ""}
COPIES |= {"1/gain": "1", "2/gain": "1", "3/gain": "3"}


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
    ],
)
def test_variable_that_selects_another_file_is_a_conflict(site, source, template):
    site.write_files(COPIES | {f"link{number}": f"->v{number}" for number in (1, 2, 3)})
    first, equal, other = (record_job(site, source, template.format(number)) for number in (1, 2, 3))
    assert list_conflicts(first, equal) == []
    name, *_ = list_conflicts(first, equal, other)
    assert name.startswith((f"{site.root}/v3", f"{site.root}/3")) and name.endswith(
        "(selected by a variable)"
    )


def test_unchecked_variable_selects_no_file(site):
    site.write_files(COPIES)
    detector = ConflictDetector(["env.SELECTION"])
    for value in ("ROOT/v1", "ROOT/v3"):
        detector.add_record(record_job(site, "sh $SELECTION/fit.sh", value), value)
    assert detector.conflicts == []


def test_jobs_may_use_different_entries_of_one_search_path(site):
    site.write_files(COPIES)
    records = [record_job(site, "sh $ROOT/v$1/fit.sh", "ROOT/v1:ROOT/v3", number) for number in (1, 3)]
    assert list_conflicts(*records) == []


def test_record_does_not_disclose_which_part_of_a_path_is_a_variable(site):
    site.write_files({"survey/flat": "1"})
    entries = record_job(site, "cat $ROOT/survey/flat", "survey").facts["alias", f"{site.root}/survey/flat"]
    assert set(entries) <= set("0123456789abcdef: ")
