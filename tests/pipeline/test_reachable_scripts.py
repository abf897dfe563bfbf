"""A script that a stage selects by data is bound to the version, although no covered file names it."""

import os
import shutil
import sys
import time
import venv

import pytest
from msgspec.structs import replace

from skyledger.pipeline.environment.digests import measure_environments
from skyledger.pipeline.loader import verify_pipeline
from skyledger.pipeline.versions import CodeMismatchError, pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.reuse import Origin, ReuseSpec

FILES = {
    "steps/flat.sh": "",
    "steps/bias.py": "",
    "steps/measure": "#!/usr/bin/perl",
    "steps/select.awk": "",
    "patch.sh": "",
    "README.md": "Run steps/flat.sh",
    "tests/check.sh": "",
    "test_stage.py": "",
    "venv/pyvenv.cfg": "",
    "venv/bin/setup.sh": "",
}
SHELL, PYTHON, EXECUTABLE = {"steps/flat.sh"}, {"steps/bias.py"}, {"steps/measure"}
AWK = {"steps/select.awk"}
ALL = SHELL | PYTHON | EXECUTABLE | AWK
READER = "xargs sh < /site/steps.txt"


@pytest.fixture
def directory(tmp_path):
    for name, text in FILES.items():
        (path := tmp_path / "checkout" / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    (tmp_path / "checkout/steps/measure").chmod(0o755)
    return tmp_path / "checkout"


def pin_stage(directory, source, name="stage.sh", arguments=(), **keys):
    (directory / name).write_text(source)
    command = ("sh" if name.endswith(".sh") else "{python}", f"{{pipeline}}/{name}", *arguments)
    patch = StageSpec(("coadd",), command=("sh", "{pipeline}/patch.sh"))
    return pin_pipeline(PipelineSpec("1", StageSpec(("image",), command=command, **keys), patch), directory)


def verify_code(spec, directory):
    return verify_pipeline(spec, spec.list_permissions(), directory).code


def list_differences(spec, earlier):
    return ReuseSpec((), ()).list_differences(spec, Origin("dr1", earlier), "image")


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        (READER, SHELL),
        ('"$(cat x)" image', EXECUTABLE),
        ('name=$(head -1 "$1"); source "$dir/$name"', SHELL),
        ('while read -r step; do\n  python3 -u "$HERE/$step"\ndone < "$1"', PYTHON),
        ('for step in `cat "$1"`; do timeout 60 bash -e $step; done', SHELL),
        ('mapfile -t steps < "$1"; for step in "${steps[@]}"; do "$PYTHON" "$step"; done', PYTHON),
        ('steps=($(<"$1")); srun -n 1 "./${steps[0]}"', EXECUTABLE),
        ('run() { sh "$1"; }\nrun "$(jq -r .step "$1")"', SHELL),
        ('run() { echo "$@"; "$@"; }\nrun sh "$(cat x)"', SHELL),
        ('cat "$1" | xargs -I{} sh "$HERE/{}"', SHELL),
        ('find "$HERE" -newer x -exec sh {} \\;', SHELL),
        ('while read line; do eval "$line"; done < "$1"', ALL),
        ('sh -c "$(cat x)"', ALL),
        ('grep -v skip "$1" | sh', ALL),
        ('. /site/steps.conf; sh "$STEP"', SHELL),
        ('step=$(basename "$(cat x)"); . "$ROOT/${step:-none}"', SHELL),
        ('python3 -W ignore -X utf8 "$(cat x)"', PYTHON),
        ('bash -o errexit -O extglob "$(cat x)"', SHELL),
        ('step=$(cat x); python3 < "$step"', PYTHON),
        ('cat "$(cat x)" | python3 - image', PYTHON),
        ('"$SHELL" "$(cat x)"; "$PYTHON_BIN" "$(cat y)"', SHELL | PYTHON),
        ('awk -v gain=2 -f "$(cat x)" table', AWK),
        ('step=$(cat x); cp "$step" x.sh; sh ./x.sh', SHELL),
        ('cat "$(cat "$STEP_LIST")" > step; sh step', SHELL),
        ('step=$(cat x); sed s/GAIN/2/ "$step" > "$WORK/x.py" 2>> log; python3 "$WORK/x.py"', PYTHON),
        (
            'sed "s/GAIN/$(cat x)/" /opt/fit.sh > x.sh; sh x.sh; cat $(cat list) > all; sh /opt/a all',
            set(),
        ),
        ("gain=$(cat x)\ncat > x.sh <<EOF\nfit $gain\nEOF\nsh x.sh", set()),
        ('s=$(cat x); cat "$s" |\n sed s/a/b/g | cat > step; sh step', SHELL),
        ('s=$(cat x); cat < "$s" > step; sh step', SHELL),
        ('s=$(cat x); sed -n -e 1p -e 2p < "$s" 1> step; sh step', SHELL),
        ('s=$(cat x); sed -ne1p "$s" footer > step; sh step', SHELL),
        ('s=$(cat x); /bin/cat "$s" footer 2>/dev/null > step; sh step', SHELL),
        ('sed $OPTIONS "s/a/$VALUE/" template > step.sh; sh step.sh', set()),
        ('sed $OPTIONS "s/a/$VALUE/" "$(cat x)" footer > step.sh; sh step.sh', SHELL),
        ('sed "s/@BAND@/$1/" < template > step.sh; sh step.sh', set()),
        ('cat template | sed -E -e "s/A/$1/" --expression "s/B/$(cat x)/" > step.sh; sh step.sh', set()),
        ('cat "$(cat x)" | fit; sed s/a/b/g < template > step.sh; sh step.sh', set()),
        ('ln -s "$(cat x)" x.py; python3 x.py', PYTHON),
        ('cp "$(cat x)" "$WORK/x.sh"; sh "$WORK/x.sh"', SHELL),
        ('python3 -W ignore /opt/fit.py "$(cat x)"; cat y | python3 -m fit $(cat x)', set()),
        ('python3 -u "$TOOL" $(cat x); "$SOURCE_EXTRACTOR" $(cat x); python3 --version', set()),
        ('cp "$(cat x)" raw.fits; python3 /opt/fit.py raw.fits; awk -f /opt/a.awk $(cat x)', set()),
        ('flat=$(cat list); cp "$flat" .; . "$(dirname "$0")/common.sh"', set()),
        ('cat a | python3 -Bc "x"; cat a | python3 -mjson.tool', set()),
        ("bash -l /opt/bin/tool $(cat g); python3 -s /opt/bin/tool $(cat g)", set()),
        ('python3 -sE -Wignore "$(cat x)"; bash -l "$(cat x)"', SHELL | PYTHON),
        ('. "$SITE_SETUP"; "$SWARP" $(cat list) -c "$(dirname "$0")/swarp.conf"', set()),
        ('eval "$(conda shell.bash hook)"; exec python "$@"', set()),
        ('case $1 in /*|*/*) :;; "$(cat x)") :;; esac; find . -type f | xargs', set()),
        ('case $1 in a) :;; *) sh "$(cat x)";; esac', SHELL),
        ('case $1 in a) :;; esac; sh "$(cat x)"', SHELL),
        ('options="-e -x"; bash $options "$(cat x)"', SHELL),
        ('root=$(cat x); "$root/bin/sex" "$(cat y)"; /opt/bin/$root', set()),
        ("n=$(wc -l < x); (( $n > 1 )) && [[ -e x && $n ]] && srun -n $n swarp; timeout $n sex", set()),
        ("gain=$(cat x)\ncat > sex.conf <<EOF\n$gain 2\nEOF\nsex -c sex.conf", set()),
        ('run() { "$@" || exit; }\nrun swarp $(cat list); ls | xargs -n 1 gzip', set()),
        ('cat x | python -c "import sys"; python - <<EOF\nprint(1)\nEOF\n', set()),
        ('SEX=$(command -v sex || which source-extractor); $SEX x; files=($(ls)); echo "$files"', set()),
        ('name=$(cat x); echo true > "$WORK/$name"; sh "$WORK/$name"', set()),
        ('case "$(cat x)" in\n  a) echo a;;\n  *) echo b;;\nesac; cat x | awk "{print}" > y 2>&1', set()),
    ],
)
def test_shell_script_reaches_the_scripts_of_the_language_that_it_selects(directory, source, expected):
    assert set(pin_stage(directory, source).image.reachable_scripts) == expected


@pytest.mark.parametrize(
    ("source", "expected"),
    [
        ("for line in open(path):\n subprocess.run(['sh', line.strip()])", SHELL),
        ("name = Path(path).read_text()\nsubprocess.run([sys.executable, HERE / name])", PYTHON),
        ("runpy.run_path(json.load(file)['step'])", PYTHON),
        ("for path in HERE.glob(pattern):\n exec(path.read_text())", PYTHON),
        ("os.system(f'bash {HERE}/{header.read()} > image')", SHELL),
        ("os.system('bash %s' % yaml.safe_load(file)['step'])", SHELL),
        ("def run(*words):\n subprocess.run(list(map(str, words)))\nrun(open(x).readline())", EXECUTABLE),
        ("def run(*words):\n subprocess.run([str(word) for word in words])\nrun('sex', json.load(x))", set()),
        ("command = ['swarp'] + open(x).read().split()\nsubprocess.run(command)", set()),
        ("subprocess.run([os.environ['SWARP'], *json.load(file)])", set()),
        ("subprocess.run([sys.executable, '-c', 'pass', json.load(file)])", set()),
        ("def run(job):\n print(job)\nrun(json.load(file))", set()),
    ],
)
def test_python_script_reaches_the_scripts_of_the_language_that_it_selects(directory, source, expected):
    assert set(pin_stage(directory, source, "stage.py").image.reachable_scripts) == expected


@pytest.mark.parametrize(
    ("call", "expected"),
    [
        ("""subprocess.run('python3 "$(cat "$STEP_LIST")"', shell=True)""", PYTHON),
        ("subprocess.run(['sh', '-c', 'xargs sh < steps.txt'])", SHELL),
        ("os.system('swarp $(cat list)')", set()),
        # The audit hook sees a name that the function itself has read.
        ("subprocess.run([json.load(job)['program'], 'x'])", set()),
        ("runpy.run_path(job.read())", set()),
    ],
)
def test_function_reaches_the_scripts_that_its_subprocess_selects(directory, call, expected):
    (directory / "selecting_stage.py").write_text(f"def calibrate_image(job):\n    {call}\n")
    image = StageSpec(("image",), function="selecting_stage:calibrate_image")
    spec = pin_pipeline(replace(pin_stage(directory, "", "patch.sh"), image=image), directory)
    assert set(spec.image.reachable_scripts) == expected
    verify_code(spec, directory)


def test_pattern_in_a_parameter_reaches_scripts(directory):
    source, keys = 'for step in $HERE/$1; do sh "$step"; done', {"arguments": ("{parameters.steps}",)}
    assert (
        set(pin_stage(directory, source, parameters={"steps": "f*"}, **keys).image.reachable_scripts) == SHELL
    )
    assert not pin_stage(directory, source, parameters={"steps": "none"}, **keys).image.reachable_scripts


def test_changed_script_is_refused_unless_it_is_unchecked(directory):
    specs = [pin_stage(directory, READER, unchecked_inputs=item) for item in [(), ("{pipeline}/steps",)]]
    running_code = verify_code(specs[0], directory)
    (directory / "steps/flat.sh").write_text("echo changed")
    with pytest.raises(CodeMismatchError, match=r'"\{pipeline\}/steps/flat\.sh" in unchecked_inputs'):
        verify_code(specs[0], directory)
    verify_code(specs[1], directory)
    time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
    (directory / "steps/flat.sh").write_text("")
    with pytest.raises(CodeMismatchError, match="was rewritten"):
        running_code.verify_digest()


def test_only_a_reachable_script_prevents_reuse(directory):
    earlier = pin_stage(directory, READER)
    for name in FILES.keys() - SHELL:
        (directory / name).write_text(f"{FILES[name]}\n")
    assert list_differences(pin_stage(directory, READER), earlier) == []
    (directory / "steps/flat.sh").write_text("echo changed")
    assert list_differences(pin_stage(directory, READER), earlier) == ["script steps/flat.sh"]
    assert (
        list_differences(pin_stage(directory, READER, unchecked_inputs=("{pipeline}/steps",)), earlier) == []
    )


def test_site_may_add_or_lack_a_script_which_changes_its_environment(directory):
    def measure_digest():
        verify_code(spec, directory)
        return measure_environments(spec, directory)[0].digest

    spec = pin_stage(directory, READER)
    digests = [measure_digest()]
    for text in ("sbatch a", "sbatch b"):
        (directory / "pilot.sh").write_text(text)
        digests.append(measure_digest())
    (directory / "steps/flat.sh").unlink()
    assert len({*digests, measure_digest()} - {""}) == 4


@pytest.mark.parametrize(
    ("name", "source", "files"),
    [
        ("steps/flat.sh", "measure-gain > image", ()),
        ("steps/flat.sh", "measure-gain > image", ("steps/flat.sh",)),
        ("steps/bias.py", "import subprocess; subprocess.run(['measure-gain'])", ("steps",)),
    ],
)
def test_environment_covers_the_programs_of_a_selected_script(directory, monkeypatch, name, source, files):
    (program := directory.parent / "bin/measure-gain").parent.mkdir()
    program.write_text("#!/bin/sh\necho 1")
    program.chmod(0o755)
    monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)
    (directory / name).write_text(source)
    (directory / "pilot.sh").write_text("module load swarp; perl report.pl")  # It must not end inspection.
    spec = pin_stage(directory, READER, files=files)
    environment = measure_environments(spec, directory)[0]
    program.write_text("#!/bin/sh\necho 22")
    assert environment.detect_change()
    digests = {environment.software_digest, measure_environments(spec, directory)[0].software_digest}
    assert len(digests - {""}) == 2


@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("export PATH=SITE/tools/bin:$PATH; measure-gain", "tools/bin/measure-gain"),
        (". SITE/functions; run_tool", "bin/measure-gain"),
        (f"{sys.executable} -m flat", "lib/flat.py"),
        (f"PYTHONPATH=SITE/tools {sys.executable} -m gain_library", "tools/gain_library.py"),
    ],
)
def test_environment_covers_indirect_software_of_a_selected_script(directory, monkeypatch, source, name):
    (path := (site := directory.parent / "site") / name).parent.mkdir(parents=True)
    path.touch(0o755)
    monkeypatch.setenv("PATH", str(site / "bin"), prepend=os.pathsep)
    monkeypatch.setenv("PYTHONPATH", str(site / "lib"))
    (site / "functions").write_text(f". {site}/functions\nrun_tool() {{ measure-gain; }}\n")
    (directory / "steps/flat.sh").write_text(source.replace("SITE", str(site)))
    spec, digests = pin_stage(directory, READER), set()
    for text in ("GAIN=1", "GAIN=22"):
        path.write_text(text)
        digests.add(measure_environments(spec, directory)[0].software_digest)
    assert len(digests - {""}) == 2


@pytest.mark.parametrize(
    "source",
    [
        'cat "$(dirname "$0")/flats/$1.txt"',
        "cat DIRECTORY/steps/flats/r.txt",
        'timeout 60 cat "$FLATS/$1.txt" || echo "Ask how to do skyledger submit again"',
        'cat "$FLATS/$1.txt" || echo "Run skyledger submit again"  # skyledger node worker sets FLATS',
    ],
)
def test_environment_covers_the_data_of_a_selected_script(directory, monkeypatch, source):
    (path := directory / "steps/flats/r.txt").parent.mkdir()
    monkeypatch.setenv("FLATS", str(path.parent))
    (directory / "steps/flat.sh").write_text(source.replace("DIRECTORY", str(directory)))
    spec, digests = pin_stage(directory, READER), set()
    for text in ("1", "22"):
        path.write_text(text)
        digests.add(measure_environments(spec, directory)[0].digest)
    assert len(digests - {""}) == 2


@pytest.mark.parametrize(
    "command",
    [
        "exec skyledger node worker",
        "srun -n1 $VENV/bin/skyledger node worker",
        "skyledger submit dr1.toml",
        "srun -n 1 \\\n  --cpus-per-task 4 skyledger node worker",
        'OMP_NUM_THREADS=1 timeout 2h "$VENV/bin/python" -m skyledger node worker',
        "for host in a b; do ssh $host 'skyledger cluster up'; done",
        'sbatch --wrap="skyledger node worker"',
        'if true; then "$SKYLEDGER" node worker; fi',
    ],
)
def test_environment_omits_what_an_operators_script_names(directory, monkeypatch, command):
    (setup := directory.parent / "setup.sh").write_text("#!/bin/bash\nmodule load python\n")
    (work_directory := directory.parent / "work").mkdir()
    monkeypatch.setenv("WORK", str(work_directory))
    (directory / "pilot.sh").write_text(f'. {setup}\ncd "$WORK"\n{command}\n')
    digest = measure_environments(spec := pin_stage(directory, READER), directory)[0].digest
    (work_directory / "slurm-1.out").write_text("started")
    assert measure_environments(spec, directory)[0].digest == digest != ""


@pytest.mark.slow
def test_environment_covers_the_libraries_of_a_selected_script(directory, monkeypatch):
    (library := directory.parent / "lib/gain_library.py").parent.mkdir()
    monkeypatch.setenv("PYTHONPATH", str(library.parent))
    (directory / "steps/flat.sh").write_text(f"{sys.executable} $HERE/steps/bias.py")
    (directory / "steps/bias.py").write_text("import gain_library")
    spec, digests = pin_stage(directory, READER), set()
    for text in ("GAIN = 1", "GAIN = 22"):
        library.write_text(text)
        digests.add(measure_environments(spec, directory)[0].software_digest)
    assert len(digests - {""}) == 2


def test_environment_covers_the_python_that_a_selected_script_puts_on_its_path(directory):
    venv.create(prefix := directory.parent / "env", symlinks=True)
    library = next(prefix.glob("lib/*/site-packages")) / "gain_library.py"
    (directory / "steps/flat.sh").write_text(f"export PATH={prefix}/bin:$PATH\npython -m gain_library")
    spec, digests = pin_stage(directory, READER), set()
    for text in ("GAIN = 1", "GAIN = 22"):
        library.write_text(text)
        digests.add(measure_environments(spec, directory)[0].software_digest)
    assert len(digests - {""}) == 2


@pytest.mark.parametrize("is_in_code", [False, True])
def test_absolute_path_under_a_sites_directory_names_the_submitted_script(directory, is_in_code):
    path = (installed := directory.parent / "installed") / "steps/flat.sh"
    spec = pin_stage(directory, f"sh {path}" if is_in_code else 'sh "$1"')
    if not is_in_code:
        spec = pin_pipeline(replace(spec, parameters={"step": str(path)}), directory)
    shutil.copytree(directory, installed)
    verify_code(spec, installed)
    path.write_text("echo changed")
    with pytest.raises(CodeMismatchError, match=r"flat\.sh"):
        verify_code(spec, installed)


@pytest.mark.parametrize(
    "line",
    [
        r"echo it\'s ' # a'",
        r'echo \\"a # b"',
        r"echo $'it\'s # a'",
        r"echo a\ # b",
        'echo "$(echo "a # b")"',
        'echo "a\nb # c"',
    ],
)
def test_number_sign_in_a_word_starts_no_comment(directory, line):
    assert pin_stage(directory, f"{line}; . $HERE/steps/flat.sh").image.files == ("steps/flat.sh",)


@pytest.mark.slow
@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("name", ["caching_stage/cache.json", "cache.json"])
def test_unchecked_data_file_may_be_relative_to_the_pipeline(directory, name, is_linked):
    (directory / "caching_stage").mkdir()
    (directory / "caching_stage/__init__.py").write_text(
        "ROOT = Path(__file__).resolve().parent.parent\nPATH = ROOT / 'cache.json'"
    )
    (directory / name).write_text("{}")
    if is_linked:
        (directory.parent / "link").symlink_to(directory)
        directory = directory.parent / "link"
    for unchecked_inputs, expected_count in [((), 2), ((f"{{pipeline}}/{name}",), 1)]:
        image = StageSpec(("image",), function="caching_stage:run", unchecked_inputs=unchecked_inputs)
        spec = pin_pipeline(replace(pin_stage(directory, "", "patch.sh"), image=image), directory)
        digests = set()
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.syspath_prepend(directory)
            for text in ("[1]", "[22]"):
                (directory / name).write_text(text)
                digests.add(measure_environments(spec, directory)[0].digest)
        assert len(digests - {""}) == expected_count
