"""The environment digest changes with the software that a stage uses, and with nothing else (R18.1)."""

import base64
import hashlib
import os
import shutil
import subprocess
import sys
import venv

import msgspec
import numpy as np
import pytest

from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline, resolve_pipeline
from skyledger.pipeline.environment.digests import measure_environments
from skyledger.pipeline.versions import CODE_DIGEST_VERSION, pin_pipeline
from skyledger.system.errors import InputError

SHELL = "#!/bin/sh\n"
FUNCTION = {"function": "stage:run"}
SCRIPT = {"command": ["{python}", "{pipeline}/stage.py"]}
WRAPPER = {"command": ["./wrapper.sh"]}
LIBRARY = "lib/gains/values.py"
COMMON_FILES = {
    "pipeline/stage.py": "",
    "pipeline/stacking.py": "import unused",
    "lib/gains/__init__.py": "",
    LIBRARY: "GAIN = 1",
    "lib/gains/data/table.txt": "1",
    "lib/unused.py": "",
    "bin/tool": SHELL,
    "bin/console": f"#!{sys.executable}\nimport gains\n",
}


class Installation:
    def __init__(self, root, monkeypatch):
        self.root = root
        self.code_digest_version = CODE_DIGEST_VERSION
        self.write_files(COMMON_FILES)
        monkeypatch.setenv("HOME", str(root))
        monkeypatch.setenv("PYTHONPATH", str(root / "lib"))
        monkeypatch.setenv("PATH", f"{root}/bin:{os.path.dirname(sys.executable)}:{os.defpath}")
        monkeypatch.setattr(sys, "path", [str(root / "lib"), *sys.path, str(root / "pipeline")])

    def write_files(self, files):
        for name, text in files.items():
            (path := self.root / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_text(text.replace("ROOT", str(self.root)))
            path.chmod(0o755 if text.startswith("#!") else 0o644)

    def edit_file(self, name):
        with (self.root / name).open("a") as file:
            file.write("\n# A test of the time and date.\n")

    def install_distribution(self, name, files, metadata=""):
        rows = []
        for path, text in files.items():
            self.write_files({f"lib/{path}": text})
            checksum = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")
            rows.append(f"{path},sha256={checksum},{len(text)}\n")
        directory = f"lib/{name}-1.0.dist-info"
        self.write_files({f"{directory}/METADATA": metadata, f"{directory}/RECORD": "".join(rows)})

    def pin_stage(self, stage, **keys):
        patch = {"function": "stacking:run", "inputs": ["image"], "outputs": ["coadd"]}
        config = msgspec.convert(
            {"image": {"outputs": ["image"], **stage}, "patch": patch, **keys}, PipelineConfig
        )
        return pin_pipeline(resolve_pipeline(config), self.root / "pipeline", self.code_digest_version)

    def measure_stage(self, stage, **keys):
        return measure_environments(self.pin_stage(stage, **keys), self.root / "pipeline")[0]

    def check_coverage(self, stage, name):
        environment = self.measure_stage(stage)
        assert (self.measure_stage(stage).digest, environment.detect_change()) == (environment.digest, False)
        self.edit_file(name)
        assert self.measure_stage(stage).digest not in (environment.digest, "")
        return environment


@pytest.fixture
def installation(tmp_path, monkeypatch):
    return Installation(tmp_path, monkeypatch)


def build_stage_file(text):
    return {"pipeline/stage.py": text}


def build_wrapper_file(text):
    return {"pipeline/wrapper.sh": SHELL + text}


CASES = {
    "lazy import": (FUNCTION, build_stage_file("def run(job):\n    from gains import values"), LIBRARY),
    "star import": (FUNCTION, build_stage_file("from gains import *"), LIBRARY),
    "library's program": (
        FUNCTION,
        build_stage_file("import gains")
        | {"lib/gains/__init__.py": "from .values import *", LIBRARY: "os.system('tool')"},
        "bin/tool",
    ),
    "command with a tab": (FUNCTION, build_stage_file("os.system('tool | cut -d\\t')"), "bin/tool"),
    "spawned program": (FUNCTION, build_stage_file("os.spawnlp(os.P_WAIT, 'tool', 'tool')"), "bin/tool"),
    "data file": (FUNCTION, build_stage_file("import gains"), "lib/gains/data/table.txt"),
    "new file": (FUNCTION, build_stage_file("import gains"), "lib/gains/data/more.txt"),
    "resource": (
        FUNCTION,
        build_stage_file("importlib.resources.files('gains')"),
        "lib/gains/data/table.txt",
    ),
    "indirect import": (
        FUNCTION,
        build_stage_file("import outer") | {"lib/outer.py": "import gains"},
        LIBRARY,
    ),
    "computed import": (FUNCTION, build_stage_file("importlib.import_module('ga' + 'ins')"), LIBRARY),
    "namespace package": (
        FUNCTION,
        build_stage_file("from ns import a") | {"lib/ns/a.py": ""},
        "lib/ns/a.py",
    ),
    "module's data file": (
        FUNCTION,
        build_stage_file("import one")
        | {"lib/one.py": "Path(__file__).with_name('one.txt')", "lib/one.txt": ""},
        "lib/one.txt",
    ),
    "own package's data file": (
        {"function": "own.stage:run"},
        {"pipeline/own/__init__.py": "", "pipeline/own/stage.py": "", "pipeline/own/gain.txt": ""},
        "pipeline/own/gain.txt",
    ),
    "changed sys.path": (
        FUNCTION,
        build_stage_file("sys.path.insert(0, 'ROOT/opt')\nimport extra") | {"opt/extra.py": ""},
        "opt/extra.py",
    ),
    "run_path": (FUNCTION, build_stage_file("runpy.run_path('ROOT/lib/unused.py')"), "lib/unused.py"),
    "subprocess": (FUNCTION, build_stage_file("subprocess.run(['tool', '-v'])"), "bin/tool"),
    "computed program": (
        FUNCTION,
        build_stage_file("subprocess.run([f'fit-{job.band}'])") | {"bin/fit-r": SHELL},
        "bin/fit-r",
    ),
    "joined path": (
        FUNCTION,
        build_stage_file("subprocess.run([Path('ROOT/opt') / 'bin' / 'fit'])") | {"opt/bin/fit": SHELL},
        "opt/bin/fit",
    ),
    "home directory": (WRAPPER, build_wrapper_file("~/opt/fit") | {"opt/fit": SHELL}, "opt/fit"),
    "program in a settings file": (
        FUNCTION | {"files": ["settings.ini"]},
        build_stage_file("subprocess.run(settings.program)") | {"pipeline/settings.ini": "program = tool"},
        "bin/tool",
    ),
    "module in a parameter": (
        FUNCTION | {"parameters": {"task": "gains.values:GAIN"}},
        build_stage_file("pkgutil.resolve_name(job.parameters['task'])"),
        LIBRARY,
    ),
    "subprocess module": (
        FUNCTION,
        build_stage_file("subprocess.run([sys.executable, '-m', 'gains'])"),
        LIBRARY,
    ),
    "script": (SCRIPT, build_stage_file("import helper") | {"pipeline/helper.py": "import gains"}, LIBRARY),
    "python -m": ({"command": ["{python}", "-m", "gains.values"]}, {}, LIBRARY),
    "python -m with files": (
        {"command": ["env", "PYTHONPATH={pipeline}", "{python}", "-m", "own"], "files": ["own"]},
        {"pipeline/own/__init__.py": "", "pipeline/own/__main__.py": "import gains"},
        LIBRARY,
    ),
    "python -c": ({"command": ["python3", "-c", "import sys, gains; print(1)"]}, {}, LIBRARY),
    "program": ({"command": ["tool"]}, {}, "bin/tool"),
    "console script": ({"command": ["console"]}, {}, LIBRARY),
    "sh -c": ({"command": ["sh", "-c", 'nice tool "$1"']}, {}, "bin/tool"),
    "program in a parameter": (
        WRAPPER | {"parameters": {"name": "tool"}},
        build_wrapper_file('"$1"'),
        "bin/tool",
    ),
    "wrapped program": (WRAPPER, build_wrapper_file('exec "${PROGRAM:-tool}" "$@"'), "bin/tool"),
    "wrapped module": (WRAPPER, build_wrapper_file("python3 -um gains"), LIBRARY),
    "path in a variable": (
        WRAPPER,
        build_wrapper_file("TOP=ROOT/opt\n$TOP/run") | {"opt/run": SHELL},
        "opt/run",
    ),
    "changed PATH": (WRAPPER, build_wrapper_file("PATH=ROOT/opt:$PATH\nrun") | {"opt/run": SHELL}, "opt/run"),
    "sourced file": (
        WRAPPER,
        build_wrapper_file('. "$(dirname "$0")/settings"') | {"pipeline/settings": ""},
        "pipeline/settings",
    ),
    "wrapped script": (
        WRAPPER,
        build_wrapper_file('python3 "$(dirname "$0")/stage.py"') | build_stage_file("import stacking"),
        "pipeline/stacking.py",
    ),
}


@pytest.mark.slow
@pytest.mark.parametrize(("stage", "files", "edited_name"), CASES.values(), ids=CASES)
def test_digest_covers_what_the_stage_uses(installation, stage, files, edited_name):
    if edited_name in ("pipeline/settings", "pipeline/stacking.py"):
        installation.code_digest_version = 3  # Later code digests cover these files themselves.
    installation.write_files(files)
    installation.check_coverage(stage, edited_name)


@pytest.mark.parametrize("case", ["sourced file", "wrapped script"])
def test_current_code_digest_covers_what_a_wrapper_loads(installation, case):
    stage, files, edited_name = CASES[case]
    installation.write_files(files)
    digest = installation.pin_stage(stage).image.files_digest
    installation.edit_file(edited_name)
    assert installation.pin_stage(stage).image.files_digest != digest


@pytest.mark.slow
@pytest.mark.parametrize("edited_name", ["first/table.txt", "first/added.py", "required.py", "optional.py"])
def test_installed_distribution_is_edited_without_a_new_version(installation, edited_name):
    files = {"first/__init__.py": "def load():\n    import optional", "first/table.txt": ""}
    installation.install_distribution("first", files, "Requires-Dist: Required-Library>=1\n")
    installation.install_distribution("required_library", {"required.py": ""})
    installation.install_distribution("optional", {"optional.py": ""})
    installation.write_files(build_stage_file("import first"))
    installation.check_coverage(FUNCTION, f"lib/{edited_name}")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("source", "edited_name"),
    [
        ("subprocess.run(['tool'])", "bin/tool"),
        ("os.system(f'{PROGRAM} -v')", "bin/console"),
        ("import_module('gains')", LIBRARY),
        ("entry_points(group='survey.steps')", "lib/plugin.py"),
    ],
)
def test_digest_covers_what_an_installed_distribution_loads(installation, source, edited_name):
    installation.install_distribution(
        "host", {"host/__init__.py": source, "host/defaults.py": "PROGRAM = 'console'"}
    )
    installation.install_distribution("plugin", {"plugin.py": ""})
    installation.write_files(
        build_stage_file("import host")
        | {"lib/plugin-1.0.dist-info/entry_points.txt": "[survey.steps]\nstep = plugin:run\n"}
    )
    installation.check_coverage(FUNCTION, edited_name)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("variable", "source", "edited_name"),
    [
        ("SKYLEDGER_JOB_PATH", "os.system('tool')", "opt/tool"),
        ("SKYLEDGER_JOB_PYTHONPATH", "import gains", "opt/gains.py"),
        ("LD_LIBRARY_PATH", "ctypes.CDLL('libfit.so.1')", "opt/libfit.so.1"),
        ("LD_LIBRARY_PATH", "ctypes.util.find_library('fit')", "opt/libfit.so.1"),
    ],
)
def test_names_are_resolved_with_the_variables_of_a_job(
    installation, monkeypatch, variable, source, edited_name
):
    installation.write_files(build_stage_file(source) | {edited_name: SHELL})
    monkeypatch.setenv(variable, str(installation.root / "opt"))
    installation.check_coverage(SCRIPT, edited_name)


@pytest.mark.slow
def test_edit_of_a_large_source_library_is_detected_by_the_next_completion(installation, monkeypatch):
    monkeypatch.setattr("skyledger.pipeline.environment.digests.MAX_SMALL_LIBRARY_FILES", 1)
    assert installation.check_coverage({"command": ["console"]}, LIBRARY).detect_change()


@pytest.mark.slow
def test_other_interpreter_locates_its_own_editable_library(installation):
    venv.create(installation.root / "venv", symlinks=True)
    (site_directory,) = installation.root.glob("venv/lib/*/site-packages")
    installation.write_files({site_directory / "editable.pth": "ROOT/checkout", "checkout/editable.py": ""})
    stage = {"command": [f"{installation.root}/venv/bin/python", "-m", "editable"]}
    installation.check_coverage(stage, "checkout/editable.py")


@pytest.mark.skipif(not shutil.which("ldd"), reason="ldd is not installed")
def test_digest_covers_the_shared_libraries_of_a_program(installation, monkeypatch):
    listing = subprocess.check_output(["ldd", shutil.which("cat")], text=True)
    copy = shutil.copy(listing.partition("=> ")[2].split()[0], installation.root / "lib")
    monkeypatch.setenv("LD_LIBRARY_PATH", os.path.dirname(copy))
    installation.check_coverage({"command": ["cat"]}, copy)


@pytest.mark.parametrize("stage", [FUNCTION, SCRIPT, WRAPPER])
def test_digest_ignores_location_times_bytecode_and_what_the_fingerprint_covers(tmp_path, monkeypatch, stage):
    digests = set()
    for name in ("first", "second"):
        with monkeypatch.context() as patches:
            installation = Installation(tmp_path / name, patches)
            (tmp_path / name / "bin/python").symlink_to(sys.executable)
            installation.write_files(
                build_stage_file("import gains, helper, skyledger\nSTEP = 'stacking'")
                | build_wrapper_file("console >> ROOT/calls.log")
                | {"bin/console": "#!ROOT/bin/python\nimport gains"}
                | dict.fromkeys(("calls.log", "pipeline/helper.py", "lib/gains/__pycache__/a.pyc"), name)
            )
            if name == "second":
                for path in ("lib/unused.py", "bin/tool", *(tmp_path / name).glob("pipeline/*")):
                    installation.edit_file(path)
            digests.add(installation.measure_stage(stage).digest)
    assert [len(digest) for digest in digests] == [64]


def test_interpreter_in_a_directory_from_a_parameter_is_not_run(installation):
    installation.write_files(build_wrapper_file('"$1"/python') | {"opt/python": f"{SHELL}touch ROOT/started"})
    stage = WRAPPER | {"parameters": {"prefix": f"{installation.root}/opt"}}
    assert installation.measure_stage(stage).digest == ""
    assert not (installation.root / "started").exists()


def test_example_in_a_library_does_not_cover_the_other_stage(installation):
    installation.install_distribution("host", {"host.py": '"""\nimport stacking\n"""'})
    installation.write_files(build_stage_file("import host"))
    digest = installation.measure_stage(FUNCTION).digest
    installation.edit_file("pipeline/stacking.py")
    assert installation.measure_stage(FUNCTION).digest == digest != ""


def test_pipe_on_the_path_is_not_read(installation):
    os.mkfifo(installation.root / "bin/queue", 0o755)
    assert len(installation.measure_stage({"command": ["tool", "queue"]}).digest) == 64


def test_directory_of_outputs_is_not_taken_for_a_package(installation):
    installation.write_files(build_stage_file("import gains, logs") | {"pipeline/logs/job.log": ""})
    digest = installation.measure_stage(FUNCTION).digest
    installation.edit_file("pipeline/logs/job.log")
    assert installation.measure_stage(FUNCTION).digest == digest != ""


def test_oversized_package_gives_no_digest(installation, monkeypatch):
    monkeypatch.setattr("skyledger.pipeline.environment.libraries.MAX_LIBRARY_FILES", 1)
    assert installation.measure_stage({"command": ["console"]}).digest == ""


def test_new_program_earlier_on_the_path_is_a_change(installation):
    environment = installation.measure_stage({"command": ["cat"]})
    installation.write_files({"bin/cat": SHELL})
    assert environment.detect_change()


def test_change_is_detected_although_it_was_reverted(installation):
    environment = installation.measure_stage({"command": ["console"]})
    installation.write_files({LIBRARY: COMMON_FILES[LIBRARY]})
    assert environment.detect_change()


@pytest.mark.parametrize(
    "text",
    [
        "module load swarp",
        "exec apptainer exec image.sif tool",
        ". /opt/venv/bin/activate",
        "python3 -m absent",
        "ml swarp",
        "Rscript fit.R",
    ],
)
def test_software_that_only_running_would_reveal_gives_no_digest(installation, text):
    installation.write_files(build_wrapper_file(text) | {"bin/Rscript": SHELL})
    assert installation.measure_stage(WRAPPER).digest == ""
    assert len(installation.measure_stage(WRAPPER, environment="image@sha256:0a").digest) == 64


@pytest.mark.slow
def test_declaration_does_not_hide_a_changed_library(installation):
    installation.write_files(build_stage_file("import gains") | {"pipeline/conda.lock": "gains=1"})
    stage = FUNCTION | {"environment": "conda.lock"}
    digest = installation.measure_stage(stage).digest
    assert installation.measure_stage(stage, environment="sha256:0a").digest == digest
    installation.check_coverage(stage, LIBRARY)
    installation.check_coverage(FUNCTION | {"environment": "sha256:0a"}, LIBRARY)
    assert installation.check_coverage(stage, "pipeline/conda.lock").detect_change()
    with pytest.raises(InputError, match="cannot read the lock file"):
        installation.measure_stage(FUNCTION, environment=f"{installation.root}/absent.lock")
    with pytest.raises(InputError, match=r"cannot read the pipeline's file .*absent\.lock"):
        installation.measure_stage(FUNCTION, environment="absent.lock")
    with pytest.raises(msgspec.ValidationError, match="a tag may name another image"):
        installation.measure_stage(FUNCTION, environment="image:latest")
    with pytest.raises(msgspec.ValidationError, match="must be an absolute path"):
        installation.measure_stage(FUNCTION, environment="../conda.lock")


@pytest.mark.slow
@pytest.mark.parametrize(
    ("stage", "files"),
    [
        (FUNCTION, build_stage_file("[os.environ.get(name) for name in 'NAMES'.split()]")),
        (FUNCTION, build_stage_file("import gains") | {LIBRARY: "os.path.expandvars('NAMES')"}),
        (FUNCTION | {"files": ["fit.ini"]}, {"pipeline/fit.ini": "NAMES"}),
        (WRAPPER, build_wrapper_file("echo NAMES")),
        (WRAPPER, build_wrapper_file("tool") | {"bin/tool": "#!\0NAMES\0"}),
    ],
)
def test_digest_covers_named_variables_except_those_of_a_pilot(installation, monkeypatch, stage, files):
    ignored_names = ["SLURM_JOB_ID", "SLURMD_NODENAME", "LOCAL_SCRATCH", "HOSTNAME", "ARCHIVE_PASSWORD"]
    names = " $".join(["CALIB_DIR", *ignored_names])
    installation.write_files({name: text.replace("NAMES", names) for name, text in files.items()})
    monkeypatch.setenv("CALIB_DIR", "/calibration/1")
    digest = installation.measure_stage(stage).digest
    for name in (*ignored_names, "UNREAD_SETTING"):
        monkeypatch.setenv(name, "node-17")
    assert installation.measure_stage(stage).digest == digest
    monkeypatch.setenv("SKYLEDGER_JOB_CALIB_DIR", "/calibration/2")
    assert installation.measure_stage(stage).digest not in (digest, "")


@pytest.mark.slow
@pytest.mark.parametrize("edited_name", ["bin/inner", "lib/fitting.py"])
def test_digest_covers_what_the_script_of_a_library_runs(installation, edited_name):
    scripts = {"bin/tool": f"{SHELL}inner", "bin/inner": f"{SHELL}python -m fitting", "lib/fitting.py": ""}
    installation.write_files(build_stage_file("import runner") | scripts)
    installation.install_distribution("runner", {"runner/__init__.py": "subprocess.run(['tool'])"})
    installation.check_coverage(FUNCTION, edited_name)


def test_declaration_stands_for_system_software(installation):
    stage = {"command": ["cat"], "environment": "sha256:0a"}
    assert installation.measure_stage(stage).digest == hashlib.sha256(b"sha256:0a").hexdigest()


@pytest.mark.slow
def test_digest_covers_distribution_data_outside_the_package(installation):
    installation.install_distribution("first", {"first.py": "", "../share/first/table.txt": "1"})
    installation.write_files(build_stage_file("import first"))
    installation.check_coverage(FUNCTION, "share/first/table.txt")


def test_large_library_file_with_an_old_modification_time_is_hashed(installation, monkeypatch):
    monkeypatch.setattr("skyledger.pipeline.environment.libraries.MAX_REHASHED_BYTES", 0)
    installation.install_distribution("first", {"first/__init__.py": "", "first/table.txt": "1"})
    installation.write_files(build_stage_file("import first"))
    digest = installation.measure_stage(FUNCTION).digest
    (path := installation.root / "lib/first/table.txt").write_text("2")
    os.utime(path, (0, 0))
    assert installation.measure_stage(FUNCTION).digest not in (digest, "")


def test_program_from_a_row_gives_no_digest(installation):
    installation.write_files(build_stage_file("subprocess.run([job.row['program'], '-v'])"))
    assert installation.measure_stage(FUNCTION).digest == ""


@pytest.mark.parametrize(
    ("name", "is_library", "is_covered"),
    [
        ("COLOR_TERM", True, True),
        ("MASS_PROXY", True, True),
        *((name, True, True) for name in ("CALIBRATION_CACHE", "DETECTOR_TMP", "FLAT_SCRATCH")),
        ("NUMBA_CACHE_DIR", True, False),
        ("https_proxy", False, False),
        *((name, True, False) for name in ("LANG", "LC_ALL", "EDITOR", "COLUMNS")),
        *((name, False, True) for name in ("LANG", "ENVIRONMENT", "COLUMNS")),
    ],
)
def test_login_variable_counts_only_in_the_stage(installation, monkeypatch, name, is_library, is_covered):
    code = f"os.environ['{name}']"
    installation.write_files(build_stage_file("import gains" if is_library else code) | {LIBRARY: code})
    digest = installation.measure_stage(FUNCTION).digest
    monkeypatch.setenv(name, "17")
    assert (installation.measure_stage(FUNCTION).digest != digest) == is_covered


@pytest.mark.slow
def test_synthetic_pipeline_covers_its_libraries(tmp_path):
    spec = pin_pipeline(resolve_pipeline(PipelineConfig(synthetic=SyntheticPipeline())), tmp_path)
    for environment in measure_environments(spec, tmp_path):
        assert environment.digest and np.__file__ in environment.snapshot.versions


@pytest.mark.parametrize(
    ("stage", "files"),
    [
        (FUNCTION, build_stage_file("subprocess.run(['echo', os.environ['SLURM_JOB_PARTITION']])")),
        (WRAPPER, build_wrapper_file('echo "$SLURM_JOB_PARTITION">/dev/null')),
        (WRAPPER, build_wrapper_file("export PATH=/opt/survey/bin:$PATH\nsed")),
    ],
)
def test_digest_ignores_a_pilots_partition_and_shadowed_programs(installation, monkeypatch, stage, files):
    installation.write_files(files | {"opt/sed": SHELL})
    digest = installation.measure_stage(stage).digest
    monkeypatch.setenv("SLURM_JOB_PARTITION", "tool")
    monkeypatch.setenv("PATH", f"{os.environ['PATH']}:{installation.root}/opt")
    assert installation.measure_stage(stage).digest == digest != ""


@pytest.mark.parametrize("text", ["$HOME/opt/fit", "ROOT/${USER}/fit", "$SCRATCH"])
def test_pilots_variable_may_locate_a_program(installation, monkeypatch, text):
    installation.write_files(build_wrapper_file(text) | {"opt/fit": SHELL})
    monkeypatch.setenv("USER", "opt")
    monkeypatch.setenv("SCRATCH", f"{installation.root}/opt/fit")
    installation.check_coverage(WRAPPER, "opt/fit")
