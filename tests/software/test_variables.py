"""A difference between workers' variables or staged copies refuses a release, unless it is harmless."""

import pytest

from skyledger.software.conflicts import ConflictDetector
from skyledger.software.context import Context
from skyledger.software.records import VERSION_KEY, Record
from tests.software.attempts import list_conflicts, requires_tracing


def create_record(assignments, facts=(), *, has_version=True):
    variables = {"PATH": "/usr/bin"} | dict(item.split("=") for item in assignments.split())
    declared_facts = dict(Context({}, variables, b"key").declared_facts)
    if not has_version:
        del declared_facts[VERSION_KEY]
    return Record(declared_facts | dict(facts))


def list_refusals(*records, unchecked=()):
    detector = ConflictDetector(unchecked)
    for record in records:
        detector.add_record(record, None)
    return [item.name for item in detector.conflicts if not item.is_warning]


@pytest.mark.parametrize(
    ("first", "second", "name"),
    [
        ("GAIN=1", "GAIN=2", "GAIN"),
        ("", "GAIN=2", "GAIN"),
        ("GAIN=2 SLURM_JOB_ID=2", "GAIN=3 SLURM_JOB_ID=3", "GAIN"),
        ("FLAT=/data/v1", "FLAT=/data/v2", "FLAT"),
        ("FLAT=/a/v1 SLURM_TMPDIR=/a", "FLAT=/b/v2 SLURM_TMPDIR=/b", "FLAT"),
        ("FLAT=/a/v1 SLURM_TMPDIR=/a", "SLURM_TMPDIR=/b", "FLAT"),
        ("TZ=UTC", "TZ=Chile/Continental", "TZ"),
        ("KDE_BANDWIDTH=1", "KDE_BANDWIDTH=2", "KDE_BANDWIDTH"),
    ],
)
def test_setting_refuses_the_release_unless_it_is_unchecked(first, second, name):
    records = create_record(first), create_record(second)
    assert list_refusals(*records) == list_refusals(*reversed(records)) == [f"env.{name}"]
    assert list_refusals(*records, unchecked=[f"env.{name}"]) == []


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("SSH_TTY=/dev/pts/1 LANG=de_DE.UTF-8 MOTD_SHOWN=pam SHELL=/bin/zsh", "TMUX=a TERM_PROGRAM=tmux"),
        ("CONDA_SHLVL=2 CONDA_PREFIX_1=/opt/conda PATH=/opt/conda/bin", "CONDA_SHLVL=1"),
        ("_CONDOR_SCRATCH_DIR=/a GOMAXPROCS=2 APPTAINER_CACHEDIR=/a", "_CONDOR_SCRATCH_DIR=/b GOMAXPROCS=4"),
        ("SLURM_JOB_ID=7 LOCAL_SCRATCH=/scratch/7", "SLURM_JOB_ID=8 LOCAL_SCRATCH=/scratch/8"),
        ("SLURM_JOB_ID=7 LOCAL_SCRATCH=/scratch/7", ""),
        ("SLURM_JOB_ID=4100 PILOT_ID=4100", "SLURM_JOB_ID=4101 PILOT_ID=4101"),
        ("SLURM_TMPDIR=/a FLAT=/a/flat", "SLURM_TMPDIR=/b FLAT=/b/flat"),
        ("TMPDIR=/data FLAT=/data/flat", "TMPDIR=/tmp FLAT=/data/flat"),
    ],
)
def test_variables_of_a_login_or_a_batch_system_refuse_nothing(first, second):
    records = create_record(first), create_record(second)
    assert list_refusals(*records) == list_refusals(*reversed(records)) == []


@pytest.mark.parametrize(("locale", "expected"), [("de_DE.utf8", ["env.LANG"]), ("C.utf8", [])])
def test_locale_counts_if_a_job_has_loaded_its_number_format(locale, expected):
    facts = {("content", f"/usr/lib/locale/{locale}/LC_NUMERIC"): "digest"}
    assert list_refusals(create_record(""), create_record(f"LANG={locale}", facts)) == expected


def test_records_of_an_earlier_build_only_warn_and_hide_no_later_difference():
    earlier = [create_record(f"GAIN={gain}", has_version=False) for gain in (1, 2)]
    assert list_refusals(*earlier, create_record("GAIN=3")) == []
    assert list_refusals(*earlier, create_record("GAIN=3"), create_record("GAIN=1")) == ["env.GAIN"]


@requires_tracing
@pytest.mark.parametrize(
    ("variable", "template", "source"),
    [
        ("SLURM_TMPDIR", "ROOT/scratch/{}", "cat $SLURM_TMPDIR/flat"),
        ("_CONDOR_SCRATCH_DIR", "ROOT/scratch/{}/", "cd $_CONDOR_SCRATCH_DIR; cat flat"),
        ("SLURM_JOB_ID", "{}", "cat $ROOT/scratch/$SLURM_JOB_ID/flat"),
    ],
)
def test_pilots_must_have_equal_staged_copies(site, variable, template, source):
    site.write_files({"scratch/1/flat": "old", "scratch/2/flat": "old", "scratch/3/flat": "corrected"})
    attempts, stale_names = [], []
    for number in (1, 2, 3):
        site.variables[variable] = template.format(number).replace("ROOT", str(site.root))
        attempts.append(site.run_job(source))
        stale_names.append(site.list_stale_names(attempts[0]))
    first, equal, other = (attempt.record for attempt in attempts)
    assert list_conflicts(first, equal) == []
    (name,) = list_conflicts(first, equal, other)
    assert name.endswith(f"/{{env.{variable}}}/flat") and stale_names == [[], [], [name]]
    assert list_refusals(first, other, unchecked=[name]) == []


@requires_tracing
def test_files_of_the_batch_system_may_differ(site):
    records = []
    for pilot in "ab":
        site.write_files({f"{pilot}/.job.ad": pilot})
        directory = f"{site.root}/{pilot}"
        site.variables |= {"_CONDOR_SCRATCH_DIR": directory, "_CONDOR_JOB_AD": f"{directory}/.job.ad"}
        records.append(site.run_job("cat $_CONDOR_JOB_AD").record)
    assert list_refusals(*records) == []


@requires_tracing
@pytest.mark.parametrize(("text", "is_conflict"), [("old", False), ("corrected", True)])
def test_staged_copy_must_equal_the_file_of_a_worker_without_a_batch_system(site, text, is_conflict):
    site.write_files({"shared/flat": text, "scratch/flat": "old"})
    source = "cat ${SLURM_TMPDIR:-$ROOT/shared}/flat"
    record = site.run_job(source).record
    site.variables["SLURM_TMPDIR"] = f"{site.root}/scratch"
    assert bool(list_refusals(record, site.run_job(source).record)) == is_conflict
