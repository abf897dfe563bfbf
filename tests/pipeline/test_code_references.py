"""The code digest covers what a stage can load from the pipeline's directory, and any brief change counts."""

import contextlib
import os
import sqlite3
import time

import pytest

from skyledger.pipeline.loader import verify_pipeline
from skyledger.pipeline.versions import CodeMismatchError, pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec

FUNCTION = {"function": "referring_stage:run"}
SCRIPT = {"command": ("{python}", "{pipeline}/referring_stage.py")}
SHELL = {"command": ("./bin/stage.sh",)}
FILES = {
    "band_r.py": "",
    "profile.py": "",
    "corrections/__init__.py": "__all__ = ['gain']",
    "corrections/gain.py": "",
    "lib/flat.py": "",
    "lib/reducer/__init__.py": "",
    "lib/reducer/__main__.py": "from . import bias",
    "lib/reducer/bias.py": "",
    "lib/common.sh": '. "${BASH_SOURCE%/*}/nested.sh"',
    "lib/nested.sh": "",
    "bin/band_r.sh": "",
    "bin/r.conf": "",
    "bin/measure": "#!/usr/bin/env python3\nimport weights",
    "bin/weights.py": "",
    "venv/pyvenv.cfg": "",
    "venv/bin/activate": "",
    "exposures.csv": "",
}
CORRECTIONS = {"corrections/__init__.py", "corrections/gain.py"}
COMMON = {"lib/common.sh", "lib/nested.sh"}
REDUCER = {"lib/reducer/__init__.py", "lib/reducer/__main__.py", "lib/reducer/bias.py"}


def pin_stage(directory, keys, source, digest_version=4):
    for name, text in (
        FILES | {"bin/stage.sh" if SHELL.items() <= keys.items() else "referring_stage.py": source}
    ).items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    spec = PipelineSpec("1", StageSpec(("image",), **keys), StageSpec(("coadd",), command=("true",)))
    return pin_pipeline(spec, directory, digest_version)


def verify_code(spec, directory):
    return verify_pipeline(spec, spec.list_permissions(), directory).code


def list_covered_names(spec, directory):
    return {str(path.relative_to(directory)) for path in verify_code(spec, directory).files.values()} & set(
        FILES
    )


@pytest.mark.parametrize(
    ("keys", "source", "expected"),
    [
        (SCRIPT, "import profile", {"profile.py"}),
        (FUNCTION, "import profile", set()),
        (SCRIPT, "from corrections import *", CORRECTIONS),
        (FUNCTION, "from corrections import *\nfrom numpy import *", CORRECTIONS),
        (FUNCTION, "importlib.import_module(f'band_{band}')", {"band_r.py"}),
        (FUNCTION, "importlib.import_module(name)", set()),
        (SCRIPT, "importlib.import_module(name)", {"band_r.py", "profile.py", *CORRECTIONS}),
        (SCRIPT, "__import__('band_' + band)", {"band_r.py"}),
        (SCRIPT, "import_module('.%s' % name, package='corrections')", CORRECTIONS),
        (SCRIPT, "sys.path.append(str(HERE / 'lib'))\nimport flat", {"lib/flat.py"}),
        (SCRIPT, "exec(open('{}/band_{}.py'.format(HERE, band)).read())", {"band_r.py"}),
        (FUNCTION, "subprocess.run([HERE / 'bin' / 'measure'])", {"bin/measure", "bin/weights.py"}),
        (SCRIPT, "'''See band_r.py'''\nopen(HERE / 'exposures.csv')  # profile.py", set()),
        (SHELL, '. "$(dirname "$0")/band_$1.sh"', {"bin/band_r.sh"}),
        (SCRIPT, "print(f'{visit}_{band}', f'b{visit}', f'{scratch}/{visit}_{band}')", set()),
        (SHELL, 'cd $1; echo "reading from $2"; mkdir -m $MODE ${1}_$2', set()),
        (SHELL, 'CAMERA=$ROOT/$1; . "$CAMERA/common.sh"', COMMON),
        (SHELL, 'source "$HERE/$1"', {"bin/band_r.sh"}),
        (SHELL, 'FILE=${OVERRIDE:-$HERE/$1.conf}\n[ -e "$FILE" ] && source "$FILE"', {"bin/r.conf"}),
        (SHELL, "LIB=`dirname $0`/../lib\n. ${LIB}/common.sh", COMMON),
        (SHELL, 'for file in $ROOT/lib/*.sh; do . "$file"; done', COMMON),
        (SHELL, 'FLUX=$("$HERE/measure" image)', {"bin/measure", "bin/weights.py"}),
        (SHELL, "PYTHONPATH=$ROOT python -m corrections.gain", CORRECTIONS),
        (
            SHELL,
            '. $ROOT/venv/bin/activate; . "$SITE_SETUP"; cat $ROOT/exposures.csv $1/* # band_r.sh',
            set(),
        ),
        ({"command": ("sh", "-c", "cd {pipeline} && sh lib/common.sh")}, "", COMMON),
        (FUNCTION | {"files": ("lib/common.sh",)}, "", COMMON),
        (SHELL | {"environment": "lib/common.sh"}, "", {"lib/common.sh"}),
        (SHELL, 'echo true > "$2.sh"\nbash "$2.sh" > "$1"', set()),
        (SHELL, 'cat >"$WORK"/${2}.sh <<EOF\ntrue\nEOF\n. "$WORK/$2.sh"', set()),
        (SHELL, 'NAME="$2.py"; generate | tee "$NAME"; python ./$NAME', set()),
        (SHELL, 'cp "$HERE/band_$1.sh" $2.sh; ./$2.sh', {"bin/band_r.sh"}),
        (SHELL, 'NAME=$2.sh; sed s/a/b/ "$HERE/$NAME" > $NAME', {"bin/band_r.sh"}),
        (SHELL, 'echo "step -> $HERE/$2.sh"; . $HERE/$2.sh', {"bin/band_r.sh"}),
        (SHELL, "[ -e $HERE/$2.sh ] || echo > $HERE/$2.sh; . $HERE/$2.sh", {"bin/band_r.sh"}),
        (SHELL, "echo > $2.sh; cd $HERE; . $2.sh", {"bin/band_r.sh"}),
        (SHELL, "echo >> $HERE/$2.sh; . $HERE/$2.sh", {"bin/band_r.sh"}),
        (SHELL, "NAME=$2.sh; echo > $NAME; cd $HERE; . $NAME", {"bin/band_r.sh"}),
        (SHELL, "cp $HERE/$2.sh \\\n  job; sh job", {"bin/band_r.sh"}),
        (SHELL, "echo > $(mktemp); . $(dirname $0)/r.conf", {"bin/r.conf"}),
        (SHELL, "if a; then echo > $HERE/r.conf; exit; fi; . $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, "if a; then echo > $HERE/$2.sh; else . $HERE/$2.sh; fi", {"bin/band_r.sh"}),
        (SHELL, "if a; then :; elif b; then echo > $HERE/$2.sh; fi; . $HERE/$2.sh", {"bin/band_r.sh"}),
        (SHELL, "case $1 in a) echo > $HERE/$2.sh;; b) . $HERE/$2.sh;; esac", {"bin/band_r.sh"}),
        (SHELL, "F=$HERE/r.conf; configure() { echo > $F; }; . $F", {"bin/r.conf"}),
        (SHELL, "function configure {\n echo > $HERE/r.conf\n}\n. $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, "a &&\n b 2>&1 > $HERE/r.conf\n. $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, "for a in $@; do echo > $HERE/r.conf; done; . $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, ". $HERE/r.conf; echo > $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, "if a; then echo > $2.sh; if b; then :; fi; sh $2.sh; fi", set()),
        (SHELL, "cp -n $HERE/a $HERE/r.conf; . $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, "cp $HERE/a --update $HERE/r.conf; . $HERE/r.conf", {"bin/r.conf"}),
        (SHELL, "cp -t . $HERE/band_$1.sh", {"bin/band_r.sh"}),
        (SHELL, "cp -f template $2.sh; sh $2.sh", set()),
        (SHELL, 'echo "run # 2"; . $HERE/r.conf', {"bin/r.conf"}),
        (SHELL | {"parameters": {"steps": {"lib/common.sh": True}}}, "", COMMON),
        (SHELL | {"parameters": {"directory": "lib", "step": "common.sh"}}, "", COMMON),
        (SHELL | {"parameters": {"output": "/data/measure", "model": "m*"}}, "", set()),
        (SHELL, "a && echo > $2.sh && sh $2.sh", set()),
        (SHELL | {"parameters": {"steps": [{"run": "band_r.sh -v"}]}}, '"$HERE/$1"', {"bin/band_r.sh"}),
        (SHELL | {"parameters": {"step": "./lib/common.sh"}}, 'sh "$1"', COMMON),
        (SHELL | {"parameters": {"step": "nested.sh"}}, 'cd $ROOT/lib; sh "$1"', {"lib/nested.sh"}),
        (SHELL | {"parameters": {"table": "exposures.csv", "glob": "*.py", "name": "lib"}}, "", set()),
        (FUNCTION | {"parameters": {"step": "band_r.py"}}, "", set()),
        (SHELL, "PYTHONPATH=$ROOT/lib python -m reducer", REDUCER),
        (SHELL, "cd $ROOT/lib; $PYTHON -um reducer", REDUCER),
        (SHELL, "python $ROOT/lib/reducer", REDUCER),
        (SCRIPT, "run([sys.executable, '-m', 'reducer'], cwd=HERE / 'lib')", REDUCER),
        (SCRIPT, "os.system(f'PYTHONPATH={HERE}/lib python -m reducer')", REDUCER),
        (SCRIPT, "runpy.run_module('lib.reducer')", REDUCER),
        (SCRIPT, "import lib.reducer", {"lib/reducer/__init__.py"}),
        pytest.param(SCRIPT, "x + " * 1500 + "'/band_r.py'", {"band_r.py"}, id="long_sum"),
        pytest.param(SCRIPT, "import profile\n" + "x + " * 20000 + "x", {"profile.py"}, id="unparsable_sum"),
    ],
)
def test_digest_covers_exactly_the_code_that_a_stage_can_load(tmp_path, keys, source, expected):
    assert list_covered_names(pin_stage(tmp_path, keys, source), tmp_path) == expected


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ("{directory}/lib/common.sh", COMMON),
        ("{directory}/link/lib/common.sh", COMMON),
        ('{{"steps": ["lib/*.sh", "band_r.sh"]}}', {*COMMON, "bin/band_r.sh"}),
        ("gain = 2e5  # From band_r.py", set()),
        ("\0band_r.py", set()),
        ("$PIPELINE/lib/common.sh", COMMON),
        ("/opt/software/band_r.sh", set()),
        ("{{root}}/pipeline/lib/common.sh", COMMON),
        ("step = %(root)s/lib/common.sh", COMMON),
        ("$PIPELINE/bin/measure", {"bin/measure", "bin/weights.py"}),
        ('{{"title": "run # 2", "step": "band_r.sh"}}', {"bin/band_r.sh"}),
        ("run #2,band_r.sh", {"bin/band_r.sh"}),
        ("band*.sh", {"bin/band_r.sh"}),
        pytest.param("1.5 2.5\n" * 9000 + "measure", {"bin/measure", "bin/weights.py"}, id="large_no_suffix"),
        ("step = measure", {"bin/measure", "bin/weights.py"}),
        pytest.param("1.5 2.5\n" * 9000 + "band_r.sh", {"bin/band_r.sh"}, id="large_table"),
    ],
)
def test_digest_covers_the_scripts_that_settings_name(tmp_path, settings, expected):
    (tmp_path / "link").symlink_to(".")
    (tmp_path / "steps.txt").write_text(settings.format(directory=tmp_path))
    spec = pin_stage(tmp_path, SHELL | {"files": ("steps.txt",)}, 'xargs sh < "$1"')
    assert list_covered_names(spec, tmp_path) == expected


def test_digest_version_3_keeps_its_rules(tmp_path):
    spec = pin_stage(tmp_path, SCRIPT, "import profile\nfrom corrections import *\n__import__(name)", 3)
    assert list_covered_names(spec, tmp_path) == {"corrections/__init__.py"}


def test_stage_that_declares_its_files_keeps_its_digests(tmp_path):
    keys, source = FUNCTION | {"files": ("band_r.py",)}, "import_module(f'band_{band}')"
    assert pin_stage(tmp_path, keys, source).image == pin_stage(tmp_path, keys, source, 3).image


def test_script_that_a_variable_names_must_be_declared(tmp_path, monkeypatch):
    source = 'echo $SLURM_JOB_NAME; sh "$STEP"'
    for name in ("SLURM_JOB_NAME", "UNUSED"):
        monkeypatch.setenv(name, "band_r.sh")
    verify_code(spec := pin_stage(tmp_path, SHELL, source), tmp_path)
    monkeypatch.setenv("STEP", str(tmp_path / "lib/nested.sh"))
    with pytest.raises(CodeMismatchError, match=r"can load .*lib/nested\.sh"):
        verify_code(spec, tmp_path)
    verify_code(pin_stage(tmp_path, SHELL | {"files": ("lib/nested.sh",)}, source), tmp_path)


def test_script_that_a_variable_names_through_a_link_must_be_declared(
    tmp_path, tmp_path_factory, monkeypatch
):
    spec = pin_stage(tmp_path, SHELL, source := 'sh "$STEP"; ls "$PIPELINE"')
    (site_directory := tmp_path_factory.mktemp("site")).joinpath("pipeline").symlink_to(tmp_path)
    monkeypatch.setenv("PIPELINE", str(site_directory / "pipeline"))
    verify_code(spec, tmp_path)
    (link := site_directory / "current").symlink_to(tmp_path / "lib/nested.sh")
    monkeypatch.setenv("STEP", str(link))
    with pytest.raises(CodeMismatchError, match=r"can load .*lib/nested\.sh"):
        verify_code(spec, tmp_path)
    verify_code(pin_stage(tmp_path, SHELL | {"files": ("lib/nested.sh",)}, source), tmp_path)


def test_script_that_only_a_site_has_is_refused(tmp_path):
    spec = pin_stage(tmp_path, SHELL, ". $HERE/band_$1.sh")
    (tmp_path / "bin/band_g.sh").touch()
    with pytest.raises(CodeMismatchError, match=r"can load .*bin/band_g\.sh"):
        verify_code(spec, tmp_path)


@pytest.mark.parametrize(
    ("script", "is_change"),
    [
        ("mv lib old; mv old lib", True),
        ("mv bin old; mv old bin", True),
        ("mv $PWD $PWD.old; mv $PWD.old $PWD", True),
        ("touch lib/override.sh; rm lib/override.sh", True),
        ("ln -sfn lib current; ln -sfn bin current", True),
        ("mkdir lib/__pycache__; touch lib/__pycache__/flat.pyc", False),
        ("touch notes bin/notes", False),
    ],
)
def test_reverted_change_of_a_directory_or_link_is_detected(tmp_path, script, is_change):
    (tmp_path / "current").symlink_to("bin")
    code = verify_code(pin_stage(tmp_path, SCRIPT | {"files": ("lib", "current/r.conf")}, ""), tmp_path)
    time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
    assert os.system(f"cd {tmp_path} && {script}") == 0
    if is_change:
        with pytest.raises(CodeMismatchError, match="directory or link"):
            code.verify_digest()
    else:
        code.verify_digest()
        assert code.is_unchanged()


@pytest.mark.parametrize("is_open", [False, True])
def test_change_by_a_sqlite_reader_under_digest_version_3_names_remedies_that_work(tmp_path, is_open):
    def verify_after_read(files, query=""):
        code = verify_code(pin_stage(tmp_path, SCRIPT | {"files": files}, "", 3), tmp_path)
        time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
        with contextlib.closing(sqlite3.connect(f"file:{path}{query}", uri=True)) as reader:
            assert reader.execute("select * from gains").fetchall() == [(2,)]
            if not is_open:
                reader.close()
            code.verify_digest()

    (path := tmp_path / "config/gains.db").parent.mkdir()
    with contextlib.closing(sqlite3.connect(path)) as writer:
        writer.executescript("pragma journal_mode=wal; create table gains as select 2")
    with pytest.raises(CodeMismatchError, match=r"gains\.db is a SQLite database in WAL mode.*immutable=1"):
        verify_after_read(("config",))
    verify_after_read(("config",), "?immutable=1")
    verify_after_read(("config/gains.db",))


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize("change", ["", "write", "brief file", "rename"])
def test_sqlite_reader_is_no_change_and_hides_none(tmp_path, is_open, change):
    (path := tmp_path / "config/gains.db").parent.mkdir()
    with contextlib.closing(sqlite3.connect(path)) as writer:
        writer.executescript("pragma journal_mode=wal; create table gains as select 2 as gain")
    code = verify_code(spec := pin_stage(tmp_path, SCRIPT | {"files": ("config",)}, ""), tmp_path)
    time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
    with contextlib.closing(sqlite3.connect(path)) as connection:
        assert connection.execute("select * from gains").fetchall() == [(2,)]
        code.verify_digest()
        verify_code(spec, tmp_path)
        time.sleep(0.02)
        if change == "write":
            connection.executescript("update gains set gain = 3")
        elif change == "brief file":
            (path.parent / "override.conf").touch()
            (path.parent / "override.conf").unlink()
        elif change == "rename":
            path.rename(path.parent / "old").rename(path)
        if not is_open:
            connection.close()
        with pytest.raises(CodeMismatchError) if change else contextlib.nullcontext():
            code.verify_digest()


@pytest.mark.parametrize("name", ["config/gains.db", "link.db"])
def test_logged_write_to_a_listed_database_is_a_change(tmp_path, name):
    (path := tmp_path / "config/gains.db").parent.mkdir()
    (tmp_path / "link.db").symlink_to(path)
    with contextlib.closing(sqlite3.connect(path)) as writer:
        writer.executescript("pragma journal_mode=wal; create table gains as select 2 as gain")
    code = verify_code(spec := pin_stage(tmp_path, SCRIPT | {"files": (name,)}, ""), tmp_path)
    time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
    with contextlib.closing(sqlite3.connect(tmp_path / name)) as connection:
        assert connection.execute("select * from gains").fetchall() == [(2,)]
        code.verify_digest()
        connection.executescript("update gains set gain = 3")
        with pytest.raises(CodeMismatchError, match="wal_checkpoint"):
            code.verify_digest()
        with pytest.raises(CodeMismatchError, match="wal_checkpoint"):
            verify_code(spec, tmp_path)
        assert verify_code(pin_stage(tmp_path, SCRIPT | {"files": (name,)}, ""), tmp_path).is_unchanged()
