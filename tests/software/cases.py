"""Jobs with a change to their files. See `Site.run_job` and `write_files` for the notation."""

# ruff: noqa: E501
# fmt: off
import sys

from tests.software.attempts import SHELL

GAINS = {
    "lib/gains/__init__.py": "import pathlib\nD = pathlib.Path(__file__).parent / 'data'\n"
    "def read_all(): return [p.read_text() for p in sorted(D.iterdir())]\n"
    "def read_one(name): return (D / name).read_text() if (D / name).exists() else 'default'",
    "lib/gains/data/2025.txt": "1",
}
STEPS = {"pipeline/flat.sh": SHELL + "echo 1", "steps": "ROOT/pipeline/flat.sh\n"}
EQUAL_FILES = {"a": "1", "b": "1", "current": "->a"}
OUTDATED = {"pipeline/flat.sh": SHELL + "echo 2"}
# Identifier: (job, files, change). The change alters the job's output.
CHANGES = {
    "program-shadow": ("cat $ROOT/a", {"a": "1"}, {"bin/cat": SHELL + "echo 2", "bin/other": SHELL}),
    "module-shadow": ("py:import colorsys; print(hasattr(colorsys, 'x'))", {}, {"lib/colorsys.py": "x = 1"}),
    "shadow-in-pipeline": ("py:import fit; print(fit.x)", {"lib/fit.py": "x = 1"}, {"pipeline/fit.py": "x = 2"}),
    "shadow-in-package": ("py:import a.b; print(a.b.x)", {"lib/a/__init__.py": "", "lib/a/b.py": "x = 1"}, {"lib/a/b/__init__.py": "x = 2"}),
    "path-of-stage": ("PATH=$ROOT/own:$PATH; cat $ROOT/a", {"a": "1"}, {"own/cat": SHELL + "echo 2"}),
    "package-in-string": ("py:import importlib.util as u; print(bool(u.find_spec('ex' + 'tra')))", {}, {"lib/extra/__init__.py": ""}),
    "new-suffix": ("py:import gains; print(gains.read_one('overrides.json'))", GAINS, {"lib/gains/data/overrides.json": "2"}),
    "indirect": ("py:import fit", GAINS | {"lib/fit.py": "import gains; print(gains.read_all())"}, {"lib/gains/data/2026.txt": "2"}),
    "tempfile-name": ("py:import gains; print(gains.read_all())", GAINS, {"lib/gains/data/tmpl_galaxy.txt": "2"}),
    "compiled-program": ("xargs -a $ROOT/steps env", STEPS, OUTDATED),
    "library": ("py:import runner", STEPS | {"lib/runner.py": "import os; os.system(open('ROOT/steps').read())"}, OUTDATED),
    "perl": ("perl -ne 'system $_' $ROOT/steps", STEPS, OUTDATED),
    "symbolic-link": ("sh $ROOT/current", STEPS | {"current": "->pipeline/flat.sh"}, OUTDATED),
    "filter": ('tr -d "\\r" < "$(cat $ROOT/steps)" > step; sh step', STEPS, OUTDATED),
    "directory-argument": ("py:def read(d, band): return (d / f'{band}.fits').read_text()\nprint(read(Path(__file__).parent, 'g'))", {"pipeline/g.fits": "1"}, {"pipeline/g.fits": "2"}),
    "name-from-file": ("py:print((Path(__file__).parent / (ROOT / 'selection').read_text()).read_text())", {"selection": "g.fits", "pipeline/g.fits": "1"}, {"pipeline/g.fits": "2"}),
    "rglob": ("py:print([p.read_text() for p in Path(__file__).parent.rglob('*.fits')])", {"pipeline/a/g.fits": "1"}, {"pipeline/a/g.fits": "2"}),
    "rglob-new-file": ("py:print(len(list(Path(__file__).parent.rglob('*.fits'))))", {"pipeline/a/g.fits": "1"}, {"pipeline/a/r.fits": "2"}),
    "settings-directory": ("read key d < $ROOT/default.sex; cat $d/*", {"default.sex": "FLAG_DIR ROOT/flags\n", "flags/1.fits": "1"}, {"flags/1.fits": "2"}),
    "settings-file": ("read key f < $ROOT/default.sex; cat $f", {"default.sex": "FLAG_IMAGE ROOT/f.fits\n", "f.fits": "1"}, {"f.fits": "2"}),
    "space": ('read key f < $ROOT/pipeline/s.yaml; cat "$f"', {"pipeline/s.yaml": "table: ROOT/run 7/g.txt\n", "run 7/g.txt": "1"}, {"run 7/g.txt": "2"}),
    "name-of-log": ("cat $ROOT/flats/obs_log.txt", {"flats/obs_log.txt": "1"}, {"flats/obs_log.txt": "2"}),
    "script-that-submits": ('sh "$(cat $ROOT/steps)"', STEPS | {"pipeline/flat.sh": "cat ROOT/f.txt\nskyledger submit next.toml", "bin/skyledger": SHELL, "f.txt": "1"}, {"f.txt": "2"}),
    "existence-probe": ("[ -e $ROOT/bad_amplifier ] && echo masked; true", {}, {"bad_amplifier": ""}),
    "size-probe": ("stat -c %s $ROOT/a", {"a": "1"}, {"a": "22"}),
    "swallowed-source": ("GAIN=1; . $ROOT/site.sh 2>/dev/null; echo $GAIN", {}, {"site.sh": "GAIN=2"}),
    "removed-file": ("cat $ROOT/a 2>/dev/null; true", {"a": "1"}, {"a": None}),
    "retargeted-link": ("cat $ROOT/current/a", {"v1/a": "1", "v2/a": "2", "current": "->v1"}, {"current": "->v2"}),
    "chdir-through-link": ("cd $ROOT/current; cat a", {"v1/a": "1", "v2/a": "2", "current": "->v1"}, {"current": "->v2"}),
    "link-from-scratch": ("ln -s $ROOT/current d; cat d/a", {"v1/a": "1", "v2/a": "2", "current": "->v1"}, {"current": "->v2"}),
    "interpreter": ("$ROOT/tool", {"tool": "#!ROOT/bin/run\n", "bin/run": SHELL + "echo 1"}, {"bin/run": SHELL + "echo 2"}),
    "missing-interpreter": ("$ROOT/tool 2>/dev/null; true", {"tool": "#!ROOT/bin/run\n"}, {"bin/run": SHELL + "echo 2"}),
    "launcher": (". $ROOT/activate; fit", {"activate": "PATH=ROOT/env/bin:$PATH", "env/bin/fit": SHELL + "echo 1"}, {"env/bin/fit": SHELL + "echo 2"}),
    "thread": ("py:import threading; threading.Thread(target=lambda: print((ROOT / 'a').read_text())).start()", {"a": "1"}, {"a": "2"}),
    "compiled-library": ("py:import pyarrow as pa; print(pa.memory_map(str(ROOT / 'a')).read())", {"a": "1"}, {"a": "2"}),
    "plugin": ("py:from importlib.metadata import entry_points as e; print(len(e(group='fit')))", {}, {"lib/p-1.dist-info/METADATA": "Name: p", "lib/p-1.dist-info/entry_points.txt": "[fit]\na = b:c"}),
    "permission-probe": ("[ -x $ROOT/a ] && echo runs; true", {"a": "1"}, {"a": SHELL}),
    "nested-interpreter": ("env $ROOT/tool", {"tool": "#!ROOT/run\n", "run": SHELL + "echo 1"}, {"run": SHELL + "echo 2"}),
    "parent-of-scratch-link": ("ln -s $ROOT/v1/sub d; cat d/../a", {"v1/sub/b": "", "v1/a": "1"}, {"v1/a": "2"}),
    "link-in-temporary-directory": ("d=$(mktemp -d -p /tmp); ln -s $ROOT/a $d/a; cat $d/a; rm -r $d", {"a": "1"}, {"a": "2"}),
    "working-directory-in-proc": ("cd $ROOT; cat /proc/self/cwd/a", {"a": "1"}, {"a": "2"}),
    "probe-through-descriptor": ("exec 3< $ROOT/d; cat /dev/fd/3/a 2>/dev/null; true", {"d/b": ""}, {"d/a": "2"}),
    "probe-through-root-in-proc": ("[ -e /proc/self/root$ROOT/flag ] && echo masked; true", {}, {"flag": ""}),
    "execution-from-thread": ("py:import threading, time; threading.Thread(target=os.execv, args=(ROOT / 'tool', ['tool'])).start(); time.sleep(20)", {"tool": SHELL + "echo 1"}, {"tool": SHELL + "echo 2"}),
    "isolated-python": ("py:subprocess.run([sys.executable, '-I', '-c', f'import sys; sys.path[:0] = [\"{ROOT}/lib\"]; import colorsys as c; print(hasattr(c, \"x\"))'])", {}, {"lib/colorsys.py": "x = 1"}),
    "own-sitecustomize": ("py:import sitecustomize; print(sitecustomize.x)", {"lib/sitecustomize.py": "x = 1"}, {"lib/sitecustomize.py": "x = 22"}),
    "name-with-invalid-utf8": ("cat $ROOT/$'\\xff'", {"\udcff": "1"}, {"\udcff": "2"}),
    "created-then-listed": ("mkdir -p $ROOT/overrides; ls $ROOT/overrides", {}, {"overrides/a": ""}),
    "created-then-imported": ("py:import importlib.util as u; (d := ROOT / 'plugins').mkdir(exist_ok=True); sys.path.append(str(d)); print(bool(u.find_spec('a')))", {}, {"plugins/a.py": ""}),
    "touched-then-read": ("touch $ROOT/a; cat $ROOT/a", {}, {"a": "2"}),
    "created-exclusively-then-read": ("py:import contextlib\nwith contextlib.suppress(OSError): (ROOT / 'a').open('x').close()\nprint((ROOT / 'a').read_text())", {}, {"a": "2"}),
    "linked-then-read": ("ln -s $ROOT/a $ROOT/current 2>/dev/null; cat $ROOT/current", {"a": "1", "b": "2"}, {"current": "->b"}),
    "link-under-long-tmpdir": ("T=/proc/$$/cwd; ln -s $ROOT/current/flat $T/flat; cat $T/flat", {"v1/flat": "1", "v2/flat": "2", "current": "->v1"}, {"current": "->v2"}),
    "data-in-bytecode-directory": ("cat $ROOT/lib/__pycache__/gain", {"lib/__pycache__/gain": "1"}, {"lib/__pycache__/gain": "2"}),
    "new-data-in-bytecode-directory": ("echo $ROOT/lib/__pycache__/*.txt", {}, {"lib/__pycache__/gain.txt": "2"}),
    "name-of-open-file": ("exec 3< $ROOT/current; readlink /proc/self/fd/3", EQUAL_FILES, {"current": "->b"}),
    "no-longer-same-file": ("py:print(os.path.samefile(ROOT / 'current', ROOT / 'a'))", EQUAL_FILES, {"current": "->b"}),
    "now-same-file": ("[ $ROOT/current -ef $ROOT/b ] && echo same; true", EQUAL_FILES, {"current": "->b"}),
    "same-directory": ("py:print(os.path.samefile(ROOT / 'current', ROOT / 'v1'))", {"v1/a": "", "v2/a": "", "current": "->v1"}, {"current": "->v2"}),
    "wrapper-sets-pythonpath": (f"PYTHONPATH=${{UNSET:-$ROOT/other}} {sys.executable} -c 'import colorsys as c; print(hasattr(c, \"x\"))'", {}, {"other/colorsys.py": "x = 1"}),
    "default-then-replaced": ("[ -e $ROOT/flat ] || echo 1 > $ROOT/flat; cat $ROOT/flat", {}, {"flat": "2"}),
}


# Identifier: (job, files, change). Neither the jobs nor the change can alter a result.
IRRELEVANT_CHANGES = {
    "absolute-output": ("echo 1 > $ROOT/output/qa$1.png", {"output/qa1.png": "1"}, {"output/qa1.png": "2"}),
    "appended-table": ("echo 1 >> $ROOT/run_log.csv", {"run_log.csv": "1"}, {"run_log.csv": "22"}),
    "output-in-settings": ("echo 1 > $(cat $ROOT/s)", {"s": "ROOT/timings.csv"}, {"timings.csv": "2"}),
    "executable-log": ("py:open(ROOT / 'history', 'a').write('1')", {"history": SHELL}, {"history": SHELL + "2"}),
    "file-in-message": ("py:print('see README.md')", {"pipeline/README.md": "1"}, {"pipeline/README.md": "2"}),
    "suffix-of-output": ("py:open(f'{sys.argv[1]}.csv', 'w')", {}, {"pipeline/exposures.csv": "1"}),
    "name-of-own-directory": ("mkdir data; cat $ROOT/gain > data/$1.txt", {"gain": "1", "data/ledger": "1"}, {"data/ledger": "22"}),
    "parent-in-code": ("py:root = str(ROOT) + '_'", {"data/ledger": "1"}, {"data/ledger": "22"}),
    "generated-header": ("cat <(echo A=1) $ROOT/template > step; sh step", STEPS | {"template": "true"}, OUTDATED),
    "created-output-directory": ("mkdir -p $ROOT/qa/a; echo 1 > $ROOT/qa/a/$1", {}, {"qa/a/3": "1"}),
    "shared-temporary-directory": ("d=$(mktemp -d -p $ROOT); echo 1 > $d/a; cat $d/a; ls $d; rm -r $d", {}, {}),
    "successor-file": ("py:import fit; from importlib.metadata import entry_points as e; e()", {"pipeline/fit.py": ""}, {"pipeline/dr1b.toml": "", "pipeline/out/a": ""}),
    "wrapper-replaces-pythonpath": (f"PYTHONPATH=$ROOT/lib {sys.executable} $ROOT/pipeline/fit.py", {"pipeline/fit.py": "import colorsys"}, {"pipeline/dr1b.toml": ""}),
    "wrapper-clears-environment": (f"env -i {sys.executable} -u -W ignore $ROOT/pipeline/fit.py -I", {"pipeline/fit.py": "import colorsys"}, {"pipeline/dr1b.toml": ""}),
    "numba-cache": ("cat $ROOT/lib/__pycache__/fit.f-1.py311.nbi", {"lib/__pycache__/fit.f-1.py311.nbi": "1"}, {"lib/__pycache__/fit.f-1.py311.nbi": "2"}),
    "other-library": ("py:import fit", {"lib/fit.py": "", "lib/stack.py": "1"}, {"lib/stack.py": "2", "lib/stack-2.dist-info/RECORD": ""}),
    "equal-reinstallation": ("py:import gains; gains.read_all()", GAINS, GAINS),
    "half-installed-unread-file": ("py:import gains", GAINS | {"lib/gains/table.py": ""}, {"lib/gains/table.py": None}),
    "copy-in-shared-scratch": ("d=$(mktemp -d -p $ROOT); cp $ROOT/a $d/f; cat $d/f; rm -rf $d", {"a": "1"}, {}),
    "other-job-directory": ("py:os.listdir(ROOT / 'tmp')", {"tmp/skyledger-job-a/f": ""}, {"tmp/skyledger-job-b/f": ""}),
    "temporary-files": ("for d in /tmp /dev/shm; do f=$(mktemp -u -p $d); echo 1 >> $f; cat $f; rm $f; done", {}, {}),
    "multiprocessing": ("py:import multiprocessing as m\np = m.Pool(2); print(p.map(abs, [-1])); p.close(); p.join()", {}, {}),
    "own-server": ("py:import socket; s = socket.create_server(('127.0.0.1', 0)); c = socket.create_connection(s.getsockname()); s.accept()", {}, {}),
    "user-and-locale": ("id > /dev/null; getent hosts localhost > /dev/null; LC_ALL=C.UTF-8 sort /dev/null; date > /dev/null", {}, {}),
    "database-in-wal-mode": ("py:import sqlite3; c = sqlite3.connect(ROOT / 'g.db'); c.execute('select * from g').fetchall(); c.close()", {}, {}),
}
