"""Each input of a corpus of jobs changes, after an attempt and under one, on the worker and in containers.

If a job's output depends on the input, its result must run again, and no release may have both outputs.
"""

import itertools
import shutil
import sys

import pytest

from tests.software.attempts import (
    PAUSE,
    SHELL,
    UNSHARE,
    Site,
    list_conflicts,
    requires_namespaces,
    requires_tracing,
)
from tests.software.cases import CHANGES, IRRELEVANT_CHANGES
from tests.software.test_facts import create_wal_database

pytestmark = requires_tracing

# Each runs "$@". The last two give it another path for ROOT, and a root that is no mount point.
CONTAINERS = {
    "same_path": "true",
    "other_path": "mount --bind $ROOT $IMAGE; ROOT=$IMAGE",
    "chroot": "mkdir $IMAGE/host; mount --rbind / $IMAGE/host; ROOT=/host$ROOT\n"
    "for path in /*; do ln -s host$path $IMAGE$path; done; rm $IMAGE/proc; mkdir $IMAGE/proc\n"
    "mount --rbind /proc $IMAGE/proc; "
    'set -- $(PATH=/usr/sbin:/sbin:$PATH; command -v chroot) $IMAGE env -C $PWD "$@"',
}
FILES = {
    "v1/flat": "1",
    "v1/dark": "1",
    "v2/flat": "333",
    "current": "->v1",
    "v1/tool": SHELL + "echo 1",
    "v1/fit.py": "print(1)",
    "qa/earlier": "",
}
# Input: the changes of it.
INPUT_CHANGES = {
    "contents": {"v1/flat": "22"},
    "removal": {"v1/flat": None},
    "new_entry": {"v1/bias": "1"},
    "link": {"current": "->v2"},
    "program": {"v1/tool": SHELL + "echo 22"},
    "module": {"v1/fit.py": "print(22)"},
    "lock": {"lock/owner": ""},
    "configuration": {"home/.astropy/config/astropy.cfg": "2"},
}
# Job: its source, and the inputs on which its output depends.
JOBS = {
    "read": ("cat $ROOT/current/flat", {"contents", "removal", "link"}),
    "update_mode": ("[ -e $ROOT/v1/flat ] && cat 0<> $ROOT/v1/flat", {"contents", "removal"}),
    "hard_link": ("ln -f $ROOT/v1/flat $ROOT/qa/flat && cat $ROOT/qa/flat", {"contents", "removal"}),
    "list": ("ls $ROOT/current/", {"removal", "new_entry", "link"}),
    "probe": ("cd $ROOT/current; stat -c %s flat bias", {"contents", "removal", "new_entry", "link"}),
    "execute": ("$ROOT/current/tool", {"program", "link"}),
    "import": (f"PYTHONPATH=$ROOT/v1 {sys.executable} -c 'import fit'", {"module"}),
    "mkdir_lock": ("mkdir $ROOT/lock && rmdir $ROOT/lock && echo free", {"lock"}),
    "file_lock": ("(set -C; : > $ROOT/lock) && rm $ROOT/lock && echo free", {"lock"}),
    "library": ("[ -d ~/.astropy/config ] && cat ~/.astropy/config/astropy.cfg", {"configuration"}),
}
parametrize_containers = pytest.mark.parametrize(
    "container",
    [None, *(pytest.param(name, marks=[requires_namespaces, pytest.mark.slow]) for name in CONTAINERS)],
)


def create_site(directory, container, files):
    (directory / "root").mkdir(parents=True)
    site = Site(directory / "root")
    site.write_files(files)
    site.variables["HOME"] = f"{site.root}/home"
    if container:
        site.environment = "sha256:1"
        script = f'IMAGE=$(mktemp -d); {CONTAINERS[container]}; exec "$@"'
        site.launcher = [*UNSHARE.split(), "sh", "-ec", script, "sh"]
    return site


@parametrize_containers
@pytest.mark.parametrize("job", JOBS)
def test_result_is_run_again_or_refused_after_each_change(tmp_path, job, container):
    source, expected_inputs = f"exec 2> /dev/null; {JOBS[job][0]}", JOBS[job][1]
    for name, change in INPUT_CHANGES.items():
        site = create_site(tmp_path / name, container, FILES)
        first = site.run_job(source)
        assert not first.discard_reasons and bool(site.list_stale_names(first)) == (job == "hard_link")
        site.write_files(change)
        is_stale, second = bool(site.list_stale_names(first)), site.run_job(source)
        assert (second.output != first.output) == (name in expected_inputs), name
        if name in expected_inputs:
            assert is_stale and list_conflicts(first.record, second.record), name


@parametrize_containers
@pytest.mark.parametrize("job", JOBS)
def test_change_under_an_attempt_discards_it(tmp_path, job, container):
    source, inputs = JOBS[job]
    for name in sorted(inputs):
        site = create_site(tmp_path / name, container, FILES)
        attempt = site.run_job(
            f"exec 2> /dev/null; ({source}); {PAUSE}; ({source})",
            lambda _, site=site, name=name: site.write_files(INPUT_CHANGES[name]),
        )
        assert attempt.discard_reasons, name


@pytest.mark.slow
@requires_namespaces
def test_each_case_has_its_outcome_in_a_container(tmp_path):
    for identifier, (source, files, change) in itertools.chain(CHANGES.items(), IRRELEVANT_CHANGES.items()):
        site = create_site(tmp_path / identifier, "other_path", files)
        create_wal_database(site.root / "g.db")
        first = site.run_job(source)
        assert (first.exit_code, first.discard_reasons, site.list_stale_names(first)) == (0, [], []), (
            identifier
        )
        site.write_files(change)
        assert bool(site.list_stale_names(first)) == (identifier in CHANGES), identifier
        shutil.rmtree(site.root)
