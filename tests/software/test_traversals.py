"""A directory above a root is a fact, unless a job only passes it on its way to a root."""

import pytest

from tests.software.attempts import list_conflicts, requires_tracing

pytestmark = requires_tracing


@pytest.fixture(autouse=True)
def create_roots(site):
    site.write_files(
        {"users/survey/flat": "1", "users/shared/flat": "1", "users/fit/run": "", "l": "->users"}
    )
    site.variables["HOME"] = f"{site.root}/users/survey"
    site.pipeline_directory = site.root / "users/fit"


def move_roots(site):
    (site.root / "users").rename(site.root / "moved")
    (site.root / "users").symlink_to(site.root / "moved")
    site.variables["HOME"] = f"{site.root}/moved/survey"
    site.pipeline_directory = site.root / "moved/fit"


@pytest.mark.parametrize(
    "source",
    [
        "stat -c %F $ROOT/users",
        "realpath ~; [ -L $ROOT/users ]; echo $?; realpath ~",
        "realpath $ROOT/users/shared/flat",
        "cd -P $ROOT/users; pwd",
        "py:print((ROOT / 'users').is_symlink())",
    ],
)
@pytest.mark.parametrize("has_new_home", [False, True])
def test_result_is_stale_once_a_directory_above_a_root_becomes_a_link(site, source, has_new_home):
    attempt, home = site.run_job(source), site.variables["HOME"]
    assert site.list_stale_names(attempt) == []
    move_roots(site)
    if not has_new_home:
        site.variables["HOME"] = home
    assert f"{site.root}/users" in site.list_stale_names(attempt)
    assert f"{site.root}/users" in list_conflicts(attempt.record, site.run_job(source).record)


def test_identity_of_a_directory_above_a_root_is_a_fact(site):
    attempt = site.run_job("[ $ROOT/l -ef $ROOT/users ]")
    site.write_files({"l": "->lib"})
    assert site.list_stale_names(attempt) == [f"{site.root}/users"]


@pytest.mark.parametrize(
    "source",
    [
        "cat $(realpath ~/flat); cd ~; cd $(dirname $0); mkdir -p ~/qa",
        "py:print(Path(__file__).resolve().read_text(), (Path.home() / 'flat').resolve().read_text())",
    ],
)
def test_resolving_a_path_under_a_root_does_not_pin_its_location(site, source):
    attempt = site.run_job(source)
    assert attempt.exit_code == 0 and not any("/users" in name for _, name in attempt.record.facts)
    move_roots(site)
    assert site.list_stale_names(attempt) == []


@pytest.mark.parametrize("home", ["users", "users/survey"])
def test_home_that_is_a_link_can_be_resolved(site, home):
    site.write_files({"home": f"->{home}"})
    site.variables["HOME"] = f"{site.root}/home"
    attempt = site.run_job("realpath ~")
    assert (attempt.discard_reasons, site.list_stale_names(attempt)) == ([], [])
