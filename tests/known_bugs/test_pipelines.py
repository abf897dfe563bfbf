"""Open bugs by which a pipeline's wrong result counts."""

import pytest
from skyledger.pipeline.environment.digests import measure_environments
from skyledger.pipeline.versions import CodeMismatchError
from tests.pipeline.test_environment import (
    FUNCTION,
    WRAPPER,
    Installation,
    build_stage_file,
    build_wrapper_file,
)
from tests.pipeline.test_reachable_scripts import READER, pin_stage, verify_code

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="3.6: commands are parsed, not watched")
@pytest.mark.parametrize(
    "source",
    [
        'run-steps --list "$STEP_LIST"',
        "sh LINK",
        'tr -d "\\r" < "$(cat "$STEP_LIST")" > step; sh step',
    ],
)
def test_outdated_script_is_refused_however_data_selects_it(tmp_path, tmp_path_factory, source):
    for name in ("patch.sh", "flat.sh"):
        (tmp_path / name).touch()
    (link := tmp_path_factory.mktemp("site") / "current").symlink_to(tmp_path / "flat.sh")
    spec = pin_stage(tmp_path, source.replace("LINK", str(link)))
    (tmp_path / "flat.sh").write_text("echo outdated")
    with pytest.raises(CodeMismatchError):
        verify_code(spec, tmp_path)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="computed paths are parsed, not watched")
@pytest.mark.parametrize(
    "source",
    [
        "def read(directory):\n directory / f'{band}.fits'\nread(Path(__file__).parent)",
        "Path(__file__).parent / Path('selection').read_text()",
    ],
)
def test_digest_covers_a_file_beside_the_code_however_its_path_is_computed(tmp_path, monkeypatch, source):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files(build_stage_file(source) | {"pipeline/g.fits": "1"})
    installation.check_coverage(FUNCTION, "pipeline/g.fits")


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a pattern matches only in the code's directory"
)
def test_digest_covers_a_recursive_pattern_beside_the_code(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files(
        build_stage_file("Path(__file__).parent.rglob('*.fits')") | {"pipeline/a/g.fits": "1"}
    )
    installation.check_coverage(FUNCTION, "pipeline/a/g.fits")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a formatted name may be the code's `name`")
def test_digest_omits_a_table_with_the_suffix_of_a_relative_output(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files(build_stage_file("Path(__file__).parent / name, open(f'{key}.csv', 'w')"))
    digest = installation.measure_stage(FUNCTION).digest
    installation.write_files({"pipeline/exposures.csv": "1"})
    assert installation.measure_stage(FUNCTION).digest == digest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a paused installer resembles a finished one")
def test_half_installed_library_gives_no_other_digest(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files(build_stage_file("import gains") | {"lib/gains/table.py": ""})
    digest = installation.measure_stage(FUNCTION).digest
    (tmp_path / "lib/gains/table.py").unlink()
    environment = installation.measure_stage(FUNCTION)
    assert environment.changed_path or environment.digest == digest


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a directory in a settings file may be for outputs"
)
def test_digest_covers_a_directory_in_an_undeclared_settings_file(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files({"settings/default.sex": "FLAG_DIR ROOT/flags", "flags/1.fits": "1"})
    stage = FUNCTION | {"parameters": {"settings": f"{tmp_path}/settings/default.sex"}}
    installation.check_coverage(stage, "flags/1.fits")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a name or a space decides what an input is")
@pytest.mark.parametrize("name", ["flats/obs_log.txt", "run 7/g.txt"])
def test_digest_covers_any_path_in_a_listed_settings_file(tmp_path, monkeypatch, name):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files({"pipeline/settings.yaml": f"table: ROOT/{name}", name: "1"})
    installation.check_coverage({"command": ["tool", "{pipeline}/settings.yaml"]}, name)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a credential is recognized by its name")
def test_digest_covers_a_setting_with_the_name_of_a_credential(tmp_path, monkeypatch):
    installation, digests = Installation(tmp_path, monkeypatch), set()
    installation.write_files(build_stage_file("os.environ['BLINDING_SECRET']"))
    for value in ("preliminary", "definitive"):
        monkeypatch.setenv("BLINDING_SECRET", value)
        digests.add(installation.measure_stage(FUNCTION).digest)
    assert len(digests) == 2


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the script is taken for an operator's")
def test_digest_covers_the_data_of_a_selected_script_that_submits_a_campaign(tmp_path):
    (directory := tmp_path / "pipeline").mkdir()
    (directory / "patch.sh").touch()
    (directory / "flat.sh").write_text(f"cat {(path := tmp_path / 'flat.txt')}\nskyledger submit next.toml")
    spec, digests = pin_stage(directory, READER), set()
    for text in ("1", "22"):
        path.write_text(text)
        digests.add(measure_environments(spec, directory)[0].digest)
    assert len(digests) == 2


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a script's working directory is not tracked")
def test_digest_omits_a_directory_with_the_name_of_a_jobs_own(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    source = 'HERE=$(dirname "$0"); TOP="$HERE/.."; mkdir data; tool "$TOP/gain.txt" > data/$1.txt'
    installation.write_files(build_wrapper_file(source) | {"data/ledger": "1"})
    digest = installation.measure_stage(WRAPPER).digest
    installation.write_files({"data/ledger": "22"})
    assert installation.measure_stage(WRAPPER).digest == digest


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a shell script needs neither suffix nor header"
)
def test_executable_log_without_a_suffix_is_no_software(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    source = "import subprocess; open('ROOT/run/history', 'a')"
    installation.write_files(build_stage_file(source) | {"run/history": ""})
    (tmp_path / "run/history").chmod(0o755)
    environment = installation.measure_stage(FUNCTION)
    installation.edit_file("run/history")
    assert not environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="one step's output may be another's input")
@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("tool > ROOT/output/qa$1.png", "output/qa1.png"),
        ("tool >> ROOT/run_log.csv", "run_log.csv"),
        ('tool --settings "$1"', "timings.csv"),
    ],
)
def test_digest_omits_an_output_with_an_absolute_path(tmp_path, monkeypatch, source, name):
    installation = Installation(tmp_path, monkeypatch)
    settings = '{"output_file": "ROOT/timings.csv"}'
    installation.write_files(build_wrapper_file(source) | {"etc/settings.json": settings, name: "1"})
    stage = {"command": ["./wrapper.sh", f"{tmp_path}/etc/settings.json"]}
    digest = installation.measure_stage(stage).digest
    installation.edit_file(name)
    assert installation.measure_stage(stage).digest == digest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a message is recognized only in `raise`")
def test_digest_omits_a_file_that_only_a_log_message_names(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files(build_stage_file("print('see README.md')") | {"pipeline/README.md": "1"})
    digest = installation.measure_stage(FUNCTION).digest
    installation.edit_file("pipeline/README.md")
    assert installation.measure_stage(FUNCTION).digest == digest


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a process substitution may print any script")
def test_script_with_a_generated_header_selects_no_other_script(tmp_path):
    for name in ("patch.sh", "flat.sh"):
        (tmp_path / name).touch()
    assert not pin_stage(tmp_path, "cat <(env) template > step; sh step").image.reachable_scripts


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a file that only code names is not parsed")
def test_digest_covers_a_path_in_a_settings_file_that_code_names(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files(build_stage_file("open('ROOT/settings/default.sex')"))
    installation.write_files({"settings/default.sex": "FLAG_IMAGE ROOT/flags.fits", "flags.fits": "1"})
    installation.check_coverage(FUNCTION, "flags.fits")


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a final underscore marks a name's prefix")
def test_digest_omits_a_parent_directory_whose_name_ends_with_an_underscore(tmp_path, monkeypatch):
    (root := tmp_path / "survey_").mkdir()
    installation = Installation(root, monkeypatch)
    installation.write_files(build_stage_file(f"root = '{root}'") | {"data/ledger": "1"})
    digest = installation.measure_stage(FUNCTION).digest
    installation.write_files({"data/ledger": "22"})
    assert installation.measure_stage(FUNCTION).digest == digest
