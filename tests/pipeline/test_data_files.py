"""The environment digest changes with the undeclared files that a stage names (R18.1)."""

import os
import tempfile
import threading

import pytest

from skyledger.pipeline.environment.adjacent_files import find_adjacent_paths
from skyledger.pipeline.environment.references import References
from tests.pipeline.test_environment import (
    FUNCTION,
    WRAPPER,
    Installation,
    build_stage_file,
    build_wrapper_file,
)

FLAT = "flats/flat-r.fits"


@pytest.fixture
def installation(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    installation.write_files({FLAT: "1", "pipeline/gain.txt": "1"} | build_stage_file("os.environ['FLATS']"))
    return installation


@pytest.mark.slow
@pytest.mark.parametrize(
    ("stage", "files", "edited_name"),
    [
        (FUNCTION, {}, FLAT),
        (FUNCTION, build_stage_file("import gains") | {"lib/gains/values.py": "os.environ['FLATS']"}, FLAT),
        (FUNCTION, build_stage_file("open(f'ROOT/flats/flat-{job.band}.fits')"), FLAT),
        (FUNCTION, build_stage_file("Path('ROOT/flats') / name"), "flats/added.fits"),
        (FUNCTION, build_stage_file("Path(__file__).with_name('gain.txt')"), "pipeline/gain.txt"),
        (WRAPPER | {"environment": "sha256:0a"}, build_wrapper_file("module load fit\nfit $FLATS"), FLAT),
    ],
    ids=["variable", "library's variable", "formatted path", "directory", "sibling", "launcher"],
)
def test_digest_covers_a_named_file(installation, monkeypatch, stage, files, edited_name):
    monkeypatch.setenv("FLATS", f"{installation.root}/flats")
    installation.write_files(files)
    installation.check_coverage(stage, edited_name)


@pytest.mark.slow
def test_digest_covers_paths_in_parameters_and_arguments(installation):
    installation.check_coverage(
        FUNCTION | {"parameters": {"flats": {"r": [f"{installation.root}/{FLAT}"]}}}, FLAT
    )
    installation.check_coverage(
        {"command": ["tool", f"--flat={installation.root}/flats/flat-{{band}}.fits"]}, FLAT
    )


def test_large_file_counts_by_size_and_modification_time(installation, monkeypatch):
    monkeypatch.setenv("FLATS", str(path := installation.root / FLAT))
    path.write_bytes(bytes(1 << 17))
    digest = installation.measure_stage(FUNCTION).digest
    os.utime(path, (0, 0))
    assert installation.measure_stage(FUNCTION).digest not in (digest, "")


@pytest.mark.parametrize("key", ["directory", "variable", "external_inputs"])
def test_oversized_directory_gives_no_digest_until_it_is_declared(installation, monkeypatch, key):
    monkeypatch.setenv("FLATS", directory := f"{installation.root}/flats")
    stage = (
        FUNCTION
        | {
            "directory": {"unchecked_inputs": [directory]},
            "variable": {"unchecked_inputs": ["env.FLATS"]},
            "external_inputs": {"external_inputs": {"flat": {"path": f"{directory}/flat-{{band}}.fits"}}},
        }[key]
    )
    digest = installation.measure_stage(stage).digest
    installation.edit_file(FLAT)
    monkeypatch.setattr("skyledger.pipeline.environment.data_files.MAX_DATA_FILES", 0)
    assert installation.measure_stage(stage).digest == digest != ""
    assert installation.measure_stage(FUNCTION).digest == ""


@pytest.mark.parametrize(
    "source", ["open(f'{prefix}ROOT/flats')", "open(prefix + 'ROOT/flats')", "os.environ['HOME']"]
)
def test_path_suffix_and_ignored_variable_name_no_directory(installation, source):
    installation.write_files(build_stage_file(source))
    digest = installation.measure_stage(FUNCTION).digest
    installation.edit_file(FLAT)
    assert installation.measure_stage(FUNCTION).digest == digest != ""


def test_logs_do_not_change_the_digest(installation, monkeypatch):
    monkeypatch.setenv("ATTEMPT_LOG", f"{installation.root}/attempts")
    installation.write_files(build_stage_file("os.environ['ATTEMPT_LOG'], 'ROOT/logs', 'ROOT/flats'"))
    digest = installation.measure_stage(FUNCTION).digest
    installation.write_files(dict.fromkeys(["attempts", "logs/1.txt", "flats/copy.log"], "1"))
    assert installation.measure_stage(FUNCTION).digest == digest != ""


@pytest.mark.parametrize("separator", "= :")
def test_digest_covers_a_literal_path_with_a_word_separator(installation, separator):
    name = f"band{separator}r/flat.fits"
    installation.write_files({name: "1"} | build_stage_file(f"open('ROOT/{name}')"))
    installation.check_coverage(FUNCTION, name)


@pytest.mark.parametrize(("template", "is_covered"), [("{exposure_id}.fits", True), (FLAT, False)])
def test_named_file_is_exempt_only_if_it_equals_a_declared_path(installation, template, is_covered):
    stage = FUNCTION | {
        "parameters": {"flat": f"{installation.root}/{FLAT}"},
        "external_inputs": {"raw": {"path": f"{installation.root}/{template}"}},
    }
    digest = installation.measure_stage(stage).digest
    installation.edit_file(FLAT)
    assert (installation.measure_stage(stage).digest != digest) == is_covered


@pytest.mark.slow
def test_final_digits_of_a_digest_depend_only_on_software(installation, monkeypatch):
    monkeypatch.setenv("FLATS", f"{installation.root}/flats")
    installation.write_files(
        build_stage_file("import gains; os.environ['FLATS']") | {"lib/gains/values.py": ""}
    )
    digest = installation.measure_stage(FUNCTION).digest
    installation.write_files({FLAT: "2"})
    monkeypatch.setenv("FLATS", f"{installation.root}/{FLAT}")
    data_digest = installation.measure_stage(FUNCTION).digest
    assert data_digest != digest and data_digest[-16:] == digest[-16:]
    installation.write_files({"lib/gains/values.py": "GAIN = 2"})
    assert installation.measure_stage(FUNCTION).digest[-16:] != digest[-16:]


@pytest.mark.parametrize(
    ("key", "name", "mode", "is_covered"),
    [
        ("token_file", "access", 0o644, False),
        ("source", "api_key.txt", 0o600, False),
        ("source", "token.json", 0o644, True),
        ("psf_signature_file", "psf.txt", 0o600, True),
    ],
)
def test_digest_omits_a_rotated_credential(installation, key, name, mode, is_covered):
    (path := installation.root / "flats" / name).write_text("first")
    path.chmod(mode)
    stage = FUNCTION | {"parameters": {key: str(path)}}
    digest = installation.measure_stage(stage).digest
    path.write_text("second")
    assert digest and (installation.measure_stage(stage).digest != digest) == is_covered


@pytest.fixture(params=["stat", "scandir"])
def block_mount(request, installation, monkeypatch):
    """Return a function after which one system call hangs under the directory `flats`."""

    def block_on_mount(path, *arguments, **options):
        if str(path).startswith(f"{installation.root}/flats"):
            assert threading.current_thread() is not caller, f"{path} is read without a timeout"
            has_ended.wait(5)
        return function(path, *arguments, **options)

    function, has_ended, caller = getattr(os, request.param), threading.Event(), threading.current_thread()
    monkeypatch.setattr("skyledger.pipeline.environment.mounts.MOUNT_TIMEOUT_S", 0.5)
    yield lambda: monkeypatch.setattr(os, request.param, block_on_mount)
    has_ended.set()


def test_hung_mount_gives_no_digest(installation, block_mount, caplog):
    stage = FUNCTION | {"parameters": {"root": (directory := f"{installation.root}/flats")}}
    software_digits = installation.measure_stage(stage).digest[-16:]
    block_mount()
    assert (environment := installation.measure_stage(stage)).digest == ""
    assert f"cannot read {directory}" in caplog.text
    assert environment.get_recorded_digest() == f"unrecorded-{software_digits}"


@pytest.mark.parametrize("keys", [{}, {"environment": "sha256:0a"}])
def test_hung_mount_in_a_variable_ends_the_search_for_programs(installation, block_mount, monkeypatch, keys):
    monkeypatch.setenv("FLATS", f"{installation.root}/flats")
    installation.write_files(build_stage_file("import subprocess; os.environ['FLATS']"))
    block_mount()
    assert installation.measure_stage(FUNCTION, **keys).get_recorded_digest() == ""


@pytest.mark.slow
@pytest.mark.parametrize("template", ["@PATH", "-cPATH", "--flat=PATH", "--flats=1,PATH,2", "file://PATH"])
def test_digest_covers_a_path_inside_an_argument(installation, template):
    installation.write_files({(name := "flats/band=g/flat.lis"): "1"})
    argument = template.replace("PATH", f"{installation.root}/{name}")
    installation.check_coverage({"command": ["tool", argument]}, name)


@pytest.mark.slow
def test_digest_covers_a_list_file_that_a_script_names(installation):
    installation.write_files(build_wrapper_file(f"tool @ROOT/{FLAT}"))
    installation.check_coverage(WRAPPER, FLAT)


@pytest.mark.slow
@pytest.mark.skipif(not os.access("/dev/shm", os.W_OK), reason="needs /dev/shm")
def test_digest_covers_a_file_in_shared_memory(installation):
    with tempfile.NamedTemporaryFile(prefix="flat", suffix=".fits", dir="/dev/shm") as file:
        installation.check_coverage({"command": ["tool", file.name]}, file.name)


@pytest.mark.parametrize(
    ("name", "values", "is_covered"),
    [
        ("BAND_PASS", ("narrowband", "wideband"), True),
        ("FIT_PASS", ("first", "final"), True),
        ("FIT_PASS", ("preliminary", "definitive"), True),
        ("MODEL_SIGNATURE", ("0123456789abcdef0", "0123456789abcdef1"), True),
        ("RUN_TOKEN", ("dr1", "dr2"), True),
        ("FLAT_URL", ("https://survey:horse@archive/v1", "https://survey:horse@archive/v2"), True),
        ("FLAT_URL", ("https://survey:horse@archive/v1", "https://survey:staple@archive/v1"), False),
        ("ARCHIVE_TOKEN", ("0123456789abcdef0", "0123456789abcdef1"), False),
        ("CLIP_SIG", ("3.0,3.0,2", "5.0,3.0,2"), True),
        ("LSB_THRESHOLD", ("26.5", "28"), True),
        ("LSB_JOBID", ("1", "2"), False),
        ("SMTP_PASS", ("correct-horse", "battery-staple"), False),
        ("DB_PASS", ("abc", "def"), False),
    ],
)
def test_digest_covers_a_setting_that_resembles_an_omitted_variable(
    installation, monkeypatch, name, values, is_covered
):
    installation.write_files(build_stage_file(f"os.environ['{name}']"))
    digests = set()
    for value in values:
        monkeypatch.setenv(name, value)
        digests.add(installation.measure_stage(FUNCTION).digest)
    assert len(digests - {""}) == 1 + is_covered


def test_ambiguous_variable_counts_by_a_password_hash_unless_it_is_unchecked(
    installation, monkeypatch, caplog
):
    caplog.set_level("INFO")
    installation.write_files(build_stage_file("os.environ['ARCHIVE_PASS']"))
    unchecked_stage = FUNCTION | {"unchecked_inputs": ["env.ARCHIVE_PASS"]}
    unset_digest = installation.measure_stage(FUNCTION).digest
    monkeypatch.setenv("ARCHIVE_PASS", "correct-horse")
    assert installation.measure_stage(unchecked_stage).digest == unset_digest
    digest = installation.measure_stage(FUNCTION).digest
    assert installation.measure_stage(FUNCTION).digest == digest not in (unset_digest, "")
    assert '"env.ARCHIVE_PASS" in unchecked_inputs' in caplog.text and "horse" not in caplog.text
    monkeypatch.setattr("skyledger.pipeline.environment.variables._hash_password", lambda *_: "constant")
    digest = installation.measure_stage(FUNCTION).digest
    monkeypatch.setenv("ARCHIVE_PASS", "battery-staple")
    assert installation.measure_stage(FUNCTION).digest == digest


@pytest.mark.parametrize(
    ("source", "name"),
    [
        ("from locations import BASE\nBASE / 'gain.txt'", "pipeline/gain.txt"),
        ("from locations import BASE\nBASE / DIRECTORY / 'g.txt'\nDIRECTORY = 'data'", "pipeline/data/g.txt"),
        ("Path(__file__).parent / 'data' / 'g.txt'", "pipeline/data/g.txt"),
        ("Path(__file__).parent / 'data' / f'{band}.txt'", "pipeline/data/g.txt"),
        ("Path(__file__).parent / f'flat_{band}.txt'", "pipeline/flat_g.txt"),
        ("f'{Path(__file__).parent}/data/flat-{band}.txt'", "pipeline/data/flat-g.txt"),
        ("os.path.join(os.path.dirname(__file__), 'data', name)", "pipeline/data/g.txt"),
        ("os.path.join(os.path.dirname(__file__), '..', 'data', 'g.txt')", "data/g.txt"),
        ("Path(__file__).parent.parent / 'data' / 'g.txt'", "data/g.txt"),
        ("FLATS = 'data'\nPath(__file__).parent / FLATS / name", "pipeline/data/g.txt"),
        ("import locations\nlocations.BASE / locations.DATA / name", "pipeline/data/g.txt"),
        ("TOP = os.path.dirname(__file__)\nFLATS = f'{TOP}/data'", "pipeline/data/g.txt"),
        ("FLATS = os.path.dirname(__file__) + '/data'", "pipeline/data/g.txt"),
        ("Path(__file__).with_name('data') / name", "pipeline/data/g.txt"),
        ("base = Path.cwd()\nbase = Path(__file__).parent\nbase / 'data' / name", "pipeline/data/g.txt"),
        ("base = Path.cwd()\ndef read(base):\n base / 'data' / name\nread(__file__)", "pipeline/data/g.txt"),
        ("Path(__file__).parents[1].joinpath('data', name)", "data/g.txt"),
    ],
)
def test_digest_covers_a_path_relative_to_the_code(installation, source, name):
    installation.write_files(
        {name: "1", "pipeline/locations.py": "BASE = Path(__file__).parent\nDATA = 'data'"}
    )
    installation.write_files(build_stage_file(source))
    installation.check_coverage(FUNCTION, name)


@pytest.mark.slow
@pytest.mark.parametrize(
    "source",
    [
        'tool "$(dirname "$0")/data/$BAND.txt"',
        'FLATS="$(dirname "$0")/data"; tool "$FLATS/$BAND.txt"',
        'HERE=$(cd "${0%/*}" && pwd)\ntool --flats "${HERE}"/data',
        'SCRIPT=$(readlink -f "$0")\nHERE=$(dirname "$SCRIPT")\nFLATS="$HERE/data"',
        'echo "usage: $0" && HERE=$(echo "$0" | sed s,.wrapper.sh,,); tool "$HERE/data/$BAND.txt"',
        'echo "$(dirname "$0")/data/$BAND.txt" > list; tool list',
        'printf -v SELF %s "$0"\ntool "${SELF%/*}/data/$BAND.txt"',
        'printf -v SELF %s "$0"; tool --flats "$(dirname "$SELF")/data"',
        'read -r SELF <<< "$0"; tool --flats "${SELF%/*}/data"',
        'get_path() { echo "$0"; }; tool "$(dirname "$(get_path)")/data/$BAND.txt"',
        'run() { BASE=$HERE; tool "$BASE/data"; }\nHERE=$(dirname "$0"); run',
    ],
)
def test_digest_covers_a_directory_beside_a_shell_script(installation, source):
    installation.write_files(build_wrapper_file(source))
    installation.write_files({"pipeline/data/g.txt": "1"})
    installation.check_coverage(WRAPPER, "pipeline/data/g.txt")


@pytest.mark.slow
@pytest.mark.parametrize(
    "source",
    [
        'TOP=$(cd "$(dirname "$0")/.." && pwd)',
        'HERE=$(dirname "$0")\nTOP="$HERE/.."',
        'TOP=${0%/*}\nTOP=$(dirname "$TOP")',
    ],
)
def test_digest_covers_a_directory_in_a_shell_scripts_parent(installation, source):
    installation.write_files(build_wrapper_file(f'{source}\ntool "$TOP/data/$BAND.txt"'))
    installation.write_files({"data/g.txt": "1"})
    installation.check_coverage(WRAPPER, "data/g.txt")


@pytest.mark.parametrize(
    ("stage", "source"),
    [
        (FUNCTION, "from locations import BASE\nBASE / f'{band}.fits'"),
        (FUNCTION, "import locations\nTOP = locations.BASE\nTOP.joinpath(band + '.fits')"),
        (FUNCTION, "os.path.join(os.path.dirname(__file__), '%s.fits' % band)"),
        (FUNCTION, "f'{Path(__file__).resolve().parent}/{band}.fits'"),
        (FUNCTION, "Path(__file__).with_name('{}.fits'.format(band))"),
        (FUNCTION, "(Path(__file__).parents[0] / band).with_suffix('.fits')"),
        (FUNCTION, "Path(__file__).parent / f'{job.row[column]}.fits'"),
        (FUNCTION, "Path(__file__).parent.glob('*.fits')"),
        (FUNCTION, "def read(name):\n Path(__file__).parent / name\nread(f'{band}.fits')"),
        (WRAPPER, 'tool "$(dirname "$0")/$1.fits"'),
        (WRAPPER, 'HERE=${0%/*}; tool --flat="$HERE"/"${BAND}".fits'),
        (WRAPPER, 'HERE=${0%/*}; NAME="$(cat band).fits"; tool "$HERE/$NAME"'),
    ],
)
def test_digest_covers_a_computed_name_beside_the_code(installation, stage, source):
    build_file = build_stage_file if stage is FUNCTION else build_wrapper_file
    files = {"pipeline/g.fits": "1", "pipeline/locations.py": "BASE = Path(__file__).parent"}
    installation.write_files(build_file(source) | files)
    digest = installation.check_coverage(stage, "pipeline/g.fits").digest
    installation.write_files(files | dict.fromkeys(["pipeline/notes.txt", "pipeline/data/1.fits"], "1"))
    assert installation.measure_stage(stage).digest == digest


@pytest.mark.parametrize(
    ("stage", "source"),
    [
        (FUNCTION, "BASE / 'flat_{}.fits'.format(band)"),
        (FUNCTION, "BASE / ('flat_%s.fits' % band)"),
        (FUNCTION, "BASE / ('flat_' + band + '.fits')"),
        (FUNCTION, "f'{BASE}/flat_{band}.fits'"),
        (FUNCTION, "PREFIX = 'flat_'\nBASE / f'{PREFIX}{band}.fits'"),
        (FUNCTION, "BASE.glob('flat_*.fits')"),
        (FUNCTION, "BASE.rglob('*.fits')"),
        (FUNCTION, "'%s/%s.fits' % (BASE, name)"),
        (FUNCTION, "'{}/flat_{}.fits'.format(BASE, band)"),
        (WRAPPER, 'tool "$HERE/flat_${1}.fits"'),
        (WRAPPER, 'tool "$HERE"/flat_*.fits'),
    ],
)
def test_digest_covers_a_prefixed_name_beside_the_code(installation, stage, source):
    if stage is FUNCTION:
        installation.write_files(build_stage_file(f"BASE = Path(__file__).parent\n{source}"))
    else:
        installation.write_files(build_wrapper_file(f'HERE=$(dirname "$0")\n{source}'))
    installation.write_files({"pipeline/flat_g.fits": "1"})
    installation.check_coverage(stage, "pipeline/flat_g.fits")


def test_digest_of_computed_names_is_independent_of_the_location(tmp_path, monkeypatch):
    digests = set()
    for site in ("lyra", "northmoor"):
        with monkeypatch.context() as context:
            installation = Installation(tmp_path / site, context)
            installation.write_files(build_stage_file("Path(__file__).parent / band / 'flat.fits'"))
            installation.write_files({"pipeline/g/flat.fits": "1"})
            digests.add(installation.check_coverage(FUNCTION, "pipeline/g/flat.fits").digest)
    assert len(digests) == 1


def test_computed_name_omits_campaign_files_and_unchecked_files(installation):
    installation.write_files(build_stage_file("Path(__file__).parent / f'{band}.toml'"))
    installation.write_files({"pipeline/g.toml": "gain = 1"})
    stage = FUNCTION | {"unchecked_inputs": ["{pipeline}/cluster.toml"]}
    digest = installation.measure_stage(stage).digest
    installation.write_files({"pipeline/dr2.toml": "[pipeline.image]", "pipeline/cluster.toml": "[sites]"})
    assert installation.check_coverage(stage, "pipeline/g.toml").digest == digest


@pytest.mark.parametrize(
    ("stage", "source"),
    [
        (FUNCTION, "BASE = Path(__file__).parent\nBASE / 'gain.txt', job.directory / f'{name}.csv'"),
        (FUNCTION, "Path(__file__).parent / job.parameters['settings'], f'{name}.csv'"),
        (FUNCTION, "FLATS = Path(__file__).parent / 'flats'\nFLATS / f'{name}.csv'"),
        (FUNCTION, "Path(__file__).parent / name\nwith TemporaryDirectory() as d:\n Path(d) / f'{key}.csv'"),
        (FUNCTION, "Path(__file__).parent / name, os.path.join(os.getcwd(), '%s.csv' % key)"),
        (WRAPPER, 'HERE=$(dirname "$0"); tool "$HERE/gain.txt" > "$WORK/$1.csv"  # Not $HERE/$1.csv'),
    ],
)
def test_digest_omits_a_name_that_is_computed_in_another_directory(installation, stage, source):
    installation.write_files((build_stage_file if stage is FUNCTION else build_wrapper_file)(source))
    digest = installation.measure_stage(stage).digest
    installation.write_files({"pipeline/exposures.csv": "1"})
    assert installation.measure_stage(stage).digest == digest != ""


def test_digest_omits_unnamed_files_beside_the_code(installation):
    source = "base = Path(__file__).parent\nbase / 'data' / 'g.txt', base / '..', base / name, {'catalog': 1}"
    installation.write_files(build_stage_file(source) | {"pipeline/data/g.txt": "1"})
    digest = installation.measure_stage(FUNCTION).digest
    names = ["pipeline/data/r.txt", "pipeline/catalog/1.txt", "pipeline/notes.txt", "notes.txt"]
    installation.write_files(dict.fromkeys(names, "1"))
    assert installation.measure_stage(FUNCTION).digest == digest != ""


@pytest.mark.parametrize(
    ("stage", "source"),
    [
        (FUNCTION, "Path(__file__).parent / 'gain.txt', Path.cwd() / 'data'"),
        (FUNCTION, "work = Path(tempfile.mkdtemp())\nos.path.join(work, 'data', name), __file__"),
        (FUNCTION, "f'{os.getcwd()}/data', os.getcwd() + '/data', __file__"),
        (WRAPPER, 'HERE=$(dirname "$0"); CACHE="$HERE/cache"; tool "$CACHE/data"'),
        (FUNCTION, "with tempfile.TemporaryDirectory() as work:\n Path(work) / 'data', __file__"),
        (WRAPPER, '[ $# = 1 ] || echo "usage: $(basename "$0") BAND" >&2\nmkdir -p data/; tool'),
        (WRAPPER, "mkdir data/; tool | awk '{print $0}'"),
        (WRAPPER, 'HERE=$(dirname "$0"); OUTPUT=$PWD/data; tool'),
    ],
)
def test_digest_omits_a_directory_that_is_joined_to_another_root(installation, stage, source):
    build_file = build_stage_file if stage is FUNCTION else build_wrapper_file
    installation.write_files(build_file(source) | {"pipeline/data/ledger": "1"})
    digest = installation.measure_stage(stage).digest
    installation.write_files({"pipeline/data/ledger": "22"})
    assert installation.measure_stage(stage).digest == digest != ""


@pytest.mark.slow
@pytest.mark.parametrize(
    ("stage", "source", "name"),
    [
        (FUNCTION, "open(\n 'ROOT/flats/'\n 'g.txt'\n)", "flats/g.txt"),
        (FUNCTION, "print('FILTER\\tROOT/flats/g.txt')", "flats/g.txt"),
        (FUNCTION, "os.system('cp ' + 'ROOT/flats/g.txt ' + name)", "flats/g.txt"),
        (FUNCTION, "open(f'ROOT/flats/flat{band}.txt')", "flats/flatg.txt"),
        (WRAPPER, 'tool "ROOT/run 7/g.txt"', "run 7/g.txt"),
        (WRAPPER, "tool ROOT/band=g/g.txt", "band=g/g.txt"),
        (WRAPPER, "tool ROOT/flats/default*", "flats/default.sex"),
        (WRAPPER, "tool ROOT/flats/flat$BAND.txt", "flats/flatg.txt"),
        (WRAPPER, "tool -cROOT/flats/default.sex", "flats/default.sex"),
        (FUNCTION, "Path(__file__).with_suffix('.yaml')", "pipeline/stage.yaml"),
        (FUNCTION, "open(rf'ROOT/flats/{band}.txt')", "flats/g.txt"),
        (FUNCTION, "open(b'ROOT/flats/g.txt')", "flats/g.txt"),
        (FUNCTION, "import pyximport\npyximport.install()\nimport kernel", "pipeline/kernel.pyx"),
        (WRAPPER, "tool $TOOL_OPTIONS", "flats/default.sex"),
        (WRAPPER, 'HERE=$(dirname "$0"); tool "$HERE"/default.*', "pipeline/default.sex"),
        (WRAPPER, 'HERE=$(dirname "$0"); tool "$HERE"/sex/default.{sex,nnw}', "pipeline/sex/default.sex"),
        (WRAPPER, 'HERE=$(dirname "$0"); tool "$HERE/flat$BAND.txt"', "pipeline/flatg.txt"),
        (WRAPPER, 'cd "$(dirname "$0")/.."\ntool flats/g.txt', "flats/g.txt"),
        (FUNCTION, "os.path.join(find_directory(), 'g.txt')", "pipeline/g.txt"),
        (FUNCTION, "os.path.join(os.path.dirname(sys.argv[0]), 'flats', name)", "pipeline/flats/g.txt"),
        (FUNCTION, "HERE = sys.path[0]\nf'{HERE}/{band}.txt'", "pipeline/g.txt"),
        (FUNCTION, "Path(inspect.getfile(run)).parent / 'flats' / name", "pipeline/flats/g.txt"),
        (FUNCTION, "HERE = Path(__file__).parent\nHERE.parent / 'flats' / name", "flats/g.txt"),
        (FUNCTION, "HERE = dirname(__file__)\njoin(HERE, os.pardir, 'flats', 'g.txt')", "flats/g.txt"),
        (FUNCTION, "HERE = dirname(__file__)\n'%s/g.txt' % HERE", "pipeline/g.txt"),
        (FUNCTION, "open(f'ROOT/output/flat{band}.txt')", "output/flatg.txt"),
        (FUNCTION, "open(f'ROOT/logs/night_{night}.txt')", "logs/night_1.txt"),
        (WRAPPER, "tool ROOT/scratch/flat$BAND.txt", "scratch/flatg.txt"),
        (WRAPPER, "tool ROOT/tmp/run$1/g.txt", "tmp/run1/g.txt"),
        (FUNCTION, "path = Path(__file__).parent / name\ntop = path.parent\ntop.parent / 'flats'", FLAT),
        (
            FUNCTION,
            "top = Path(__file__).parent\ndef read(top):\n top = top / name\ntop.parent / 'flats'",
            FLAT,
        ),
        (FUNCTION, "top = Path(__file__).parent / os.pardir\ntop / 'flats'", FLAT),
        (FUNCTION, "join(find_directory(), 'g.txt')\nraise OSError('g.txt is empty')", "pipeline/g.txt"),
        (FUNCTION, "raise SystemExit(run('--gain g.txt'))", "pipeline/g.txt"),
        (FUNCTION, "import kernel\nraise OSError('cannot build kernel.pyx')", "pipeline/kernel.pyx"),
        (FUNCTION, "join(find_directory(), 'flats', './g/flat.txt')", "pipeline/flats/g/flat.txt"),
        (FUNCTION, "join(find_directory(), '../flats/g.txt')", "flats/g.txt"),
    ],
)
def test_digest_covers_a_path_in_any_notation(installation, monkeypatch, stage, source, name):
    monkeypatch.setenv("TOOL_OPTIONS", f"-c {installation.root}/flats/default.sex")
    build_file = build_stage_file if stage is FUNCTION else build_wrapper_file
    installation.write_files(build_file(source) | {name: "1"})
    installation.check_coverage(stage, name)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("stage", "source", "name"),
    [
        (FUNCTION, "print(f'usage: {sys.argv[0]}', work / 'data' / name)", "pipeline/data/ledger"),
        (FUNCTION, "HERE = Path(__file__).parent\nwork.parent / 'data' / name", "data/ledger"),
        (FUNCTION, "HERE = Path(__file__).parent\nHERE / '../flats', work / 'data'", "data/ledger"),
        (FUNCTION, "'''Tested on ROOT/data.'''", "data/ledger"),
        (FUNCTION, "open(prefix +\n 'ROOT/data'), open('%sROOT/data' % prefix)", "data/ledger"),
        (WRAPPER, 'tool "$PREFIX"ROOT/data', "data/ledger"),
        (WRAPPER, "tool  # Tested on ROOT/data", "data/ledger"),
        (WRAPPER, 'HERE=$(dirname "$0"); tool > "$HERE/logs/job$1.txt"', "pipeline/logs/job1.txt"),
        (FUNCTION, "open(f'ROOT/logs/job{key}.txt', 'a')", "logs/job1.txt"),
        (WRAPPER, "tool > ROOT/tmp/job$1", "tmp/job1"),
        (WRAPPER, "tool > ROOT/scratch/cal.$$", "scratch/cal.1"),
        (
            FUNCTION,
            "HERE = Path(__file__).parent\npath = HERE / name\npath.parent\nHERE / 'data'",
            "data/ledger",
        ),
        (
            FUNCTION,
            "dirname(path)\njoin(HERE, 'data')\nHERE = dirname(__file__)\npath = join(HERE, name)",
            "data/ledger",
        ),
        (FUNCTION, "raise ValueError('unknown band; see README.md for a list')", "pipeline/README.md"),
        (FUNCTION, "raise ValueError(f'unknown band {band}; check visits.csv')", "pipeline/visits.csv"),
    ],
)
def test_digest_omits_a_path_that_no_job_reads(installation, stage, source, name):
    installation.write_files((build_stage_file if stage is FUNCTION else build_wrapper_file)(source))
    installation.write_files({name: "1"})
    digest = installation.measure_stage(stage).digest
    installation.edit_file(name)
    assert installation.measure_stage(stage).digest == digest != ""


def test_digest_omits_a_jobs_temporary_file(installation):
    installation.write_files(build_wrapper_file("tool > /tmp/skyledgerjob$$"))
    digest = installation.measure_stage(WRAPPER).digest
    with tempfile.NamedTemporaryFile(prefix="skyledgerjob", dir="/tmp"):
        assert installation.measure_stage(WRAPPER).digest == digest != ""


def test_digest_covers_a_file_that_an_undeclared_settings_file_names(installation):
    settings = f"FLAG_IMAGE ROOT/{FLAT}\nVMEM_DIR ROOT/scratch\nLOG ROOT/job.log  # Not ROOT/notes.txt"
    other_names = ["scratch/1.swap", "job.log", "notes.txt"]
    installation.write_files({"settings/default.sex": settings} | dict.fromkeys(other_names, "1"))
    stage = FUNCTION | {"parameters": {"settings": f"{installation.root}/settings/default.sex"}}
    digest = installation.measure_stage(stage).digest
    installation.write_files(dict.fromkeys(other_names, "22"))
    assert installation.check_coverage(stage, FLAT).digest == digest


def test_digest_covers_a_table_with_the_word_log_unless_it_is_unchecked(installation):
    names = {"table": "obs_log.csv", "timing": "job_log.csv", "log": "job_log.txt", "result": "out_log.csv"}
    installation.write_files(dict.fromkeys(names.values(), "1"))
    paths = {key: f"{installation.root}/{name}" for key, name in names.items()}
    stage = FUNCTION | {"parameters": paths, "unchecked_inputs": [paths["timing"]]}
    digest = installation.measure_stage(stage).digest
    installation.write_files(dict.fromkeys(["job_log.csv", "job_log.txt", "out_log.csv"], "22"))
    assert installation.check_coverage(stage, "obs_log.csv").digest == digest


@pytest.mark.parametrize(
    "settings",
    [
        '{"token_file": "ROOT/archive.jwt", "flat": "ROOT/FLAT"}',
        "archive:\n  password-file: ROOT/archive.jwt\nflat: ROOT/FLAT",
        "TOKEN_FILE ROOT/archive.jwt\nPSF_SIGNATURE_FILE ROOT/FLAT",
    ],
)
def test_digest_omits_a_credential_that_an_undeclared_settings_file_names(installation, settings):
    installation.write_files({"etc/settings": settings.replace("FLAT", FLAT), "archive.jwt": "first"})
    stage = FUNCTION | {"parameters": {"settings": f"{installation.root}/etc/settings"}}
    digest = installation.measure_stage(stage).digest
    installation.write_files({"archive.jwt": "second"})
    assert installation.check_coverage(stage, FLAT).digest == digest


def test_words_that_name_no_entry_of_the_codes_directory_cost_no_stat_call(installation, monkeypatch):
    words = {f"word{index}" for index in range(100)} | {"gain.txt"}
    directory, tested_paths, is_file = installation.root / "pipeline", [], os.path.isfile
    monkeypatch.setattr(os.path, "isfile", lambda path: tested_paths.append(path) or is_file(path))
    names = find_adjacent_paths([(directory, References(words=words, is_code=True))], set(), directory)
    assert list(names) == tested_paths == [directory / "gain.txt"]
