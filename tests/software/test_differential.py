"""Whenever a random change alters a random job's untraced output, its record must be stale.

No command prints times, owners or mode bits, which are not facts.
SKYLEDGER_TRIAL_COUNT sets the number of trials of the slow test.
"""

import os
import random
import subprocess
import sys
from collections import Counter
from typing import NamedTuple

import pytest

from skyledger.software.context import Context
from skyledger.software.evaluation import PATH_ASPECTS
from skyledger.software.records import Record
from skyledger.software.reuse import find_stale_fact
from tests.software.attempts import SHELL, list_conflicts, requires_tracing, run_attempt, supports_attributes

pytestmark = requires_tracing

CHANGED_NAMES = ("a", "b", "d", "d/a", "d/b", "d/e", "d/e/a", "l", "d/a.py", "d/a.pth", "d/a-1.dist-info")
READ_NAMES = (*CHANGED_NAMES[:8], "l/a", "l/e", "d/../a", "l/../b", "d/", "l/")
PYTHON = f"{os.path.realpath(sys.executable)} -B"
SET_ATTRIBUTE = f"""{PYTHON} -c 'import os; os.setxattr("a", "user.gain", b"1")'"""
COMMANDS = (
    *("cat {0}", "wc -c < {0}", "cmp {0} {1}", "awk 1 {0}", "grep -r . {0} | sort", "{0}", ". {0}"),
    *("ls {0}", "ls -RF {0}", "echo {0}/*", "find {0} -type f | sort", "find -L {0} -size +0 -type f | sort"),
    *(f"[ -{test} {{0}} ]" for test in "edLxrws"),
    *("readlink {0}", "stat -c %F {0}", "(cd -P {0} && pwd)"),
    *("[ {0} -ef {1} ]", "readlink /proc/self/fd/3 3< {0}"),
    *("cp -r {0} {2}; cat {2} {2}/a", "cp -rL {0} {2}; ls -R {2}", "tar -C {0} -cf - . | tar -tf - | sort"),
    *(
        "(cd {0} && cat a && ls)",
        "(cd -P {0} && cat ../a)",
        "ln -s {0} {2}; cat {2} {2}/a; ls {2}/",
        "ln {0} {2}; cat {2}",
    ),
    *("PATH={0}:{1}:$PATH a", "env {0}", 'echo "${{A-unset}}"', "cat ${{B:-{0}}}"),
    PYTHON + " -c 'import os, sys; print(os.path.realpath(sys.argv[1]))' {0}",
    "PYTHONPATH=$PYTHONPATH:{0} " + PYTHON + " -c 'import a; print(a.__file__)'",
)


class Trial(NamedTuple):
    description: str
    record: Record
    context: Context  # After the change.
    has_other_output: bool

    def is_stale_reuse(self, omitted_aspect=None):
        facts = {key: value for key, value in self.record.facts.items() if key[0] != omitted_aspect}
        context = Context(self.context.roots, {}) if omitted_aspect == "variable" else self.context
        return self.has_other_output and not find_stale_fact(Record(facts), context)


class Tree:
    """The files and variables that a job may read."""

    def __init__(self, directory):
        self.root, self.scratch_directory = directory / "root", directory / "scratch"
        self.variables = {"PATH": "/usr/bin:/bin", "A": "1"}
        self.roots = {"{home}": f"{self.root}/d/e"}
        remove_tree(self.root)
        (self.root / "d/e").mkdir(parents=True)
        (self.root / "l").symlink_to("d")
        for name in ("a", "b", "d/a", "d/e/a"):
            (self.root / name).write_text(f"{SHELL}echo {name}\n")

    def change_randomly(self, generator):
        path = self.root / generator.choice(CHANGED_NAMES)
        action = generator.choice(("write", "write", "directory", "link", "remove", "mode", "variable"))
        text = generator.choice(("", *[f"{SHELL}echo {generator.random():.2f}\n"] * 3))
        try:
            if action == "variable":
                name = generator.choice("AB")
                if self.variables.pop(name, None) is None or generator.random() < 0.5:
                    self.variables[name] = str(path)
            elif action == "mode":
                path.chmod(
                    generator.choice((0o755, 0o555, 0o300, 0o600) if path.is_dir() else (0o755, 0o444, 0o200))
                )
            elif action == "write" and path.is_file():
                path.write_text(text)
            else:
                remove_tree(path)
                if action == "write":
                    path.write_text(text)
                elif action == "directory":
                    path.mkdir()
                elif action == "link":
                    path.symlink_to(self.root / generator.choice(CHANGED_NAMES[:7]))
        except OSError:
            pass
        return f"{action} {path.relative_to(self.root)}"

    def run_trial(self, script, change):
        """Return None if the attempt was discarded or its record is opaque, as after it has linked a link."""
        arguments = ["bash", "-c", f"exec 2>/dev/null; {script}; echo $?"]
        attempt = run_attempt(
            Context(self.roots, dict(self.variables)), arguments, self._reset_scratch_directory()
        )
        assert attempt.output == self._run_untraced(arguments), script
        if attempt.discard_reasons or attempt.record.list_opaque_facts():
            return None
        assert not find_stale_fact(attempt.record, Context(self.roots, self.variables)), script
        assert not list_conflicts(attempt.record), script
        description = f"{script} after {change()}"
        has_other_output = self._run_untraced(arguments) != attempt.output
        return Trial(description, attempt.record, Context(self.roots, self.variables), has_other_output)

    def _run_untraced(self, arguments):
        directory = self._reset_scratch_directory()
        options = {
            "env": self.variables | {"TMPDIR": directory},
            "cwd": directory,
            "stdin": subprocess.DEVNULL,
        }
        return subprocess.run(arguments, capture_output=True, text=True, errors="replace", **options).stdout

    def _reset_scratch_directory(self):
        remove_tree(self.scratch_directory)
        self.scratch_directory.mkdir()
        return str(self.scratch_directory)


def remove_tree(path):
    if os.path.isdir(path) and not os.path.islink(path):
        path.chmod(0o700)
        for child in path.iterdir():
            remove_tree(child)
        path.rmdir()
    else:
        path.unlink(missing_ok=True)


def run_seed(seed, directory):
    generator, tree = random.Random(seed), Tree(directory)
    for _ in range(generator.randrange(4)):
        tree.change_randomly(generator)
    commands = [
        generator.choice(COMMANDS).format(
            *(f"{tree.root}/{name}" for name in generator.sample(READ_NAMES, 2)), scratch_name
        )
        for scratch_name in ("x", "y")
    ]
    return tree.run_trial(
        "; echo $?; ".join(commands), lambda: [tree.change_randomly(generator) for _ in "12"]
    )


def check_seeds(seeds, directory):
    counts = Counter()
    for seed in seeds:
        if trial := run_seed(seed, directory):
            assert not trial.is_stale_reuse(), f"seed {seed}: {trial.description}"
            counts["changed" if trial.has_other_output else "equal"] += 1
            counts["reused"] += not find_stale_fact(trial.record, trial.context)
    print(counts)
    assert counts["changed"] >= len(seeds) / 10 and counts["reused"] >= len(seeds) / 10


@pytest.mark.slow
def test_no_stale_reuse(tmp_path):
    check_seeds(range(50), tmp_path)


@pytest.mark.slow
def test_no_stale_reuse_in_many_trials(tmp_path):
    check_seeds(range(50, 50 + int(os.environ.get("SKYLEDGER_TRIAL_COUNT", 1000))), tmp_path)


def import_in_python(statement):
    return f"PYTHONPATH=$PYTHONPATH:ROOT/d {PYTHON} -c '{statement}'"


# Aspect: (preparation, job, change). Only a fact of that aspect reveals the change.
WITNESSES = {
    "content": ("", "cat ROOT/a", "sed -i s/echo/ECHO/ a"),
    "type": ("", "[ -e ROOT/c ]", "touch c"),
    "size": ("", "[ -s ROOT/a ]", ": > a"),
    "link": ("", "readlink ROOT/l", "ln -sfn d/e l"),
    "target": (
        "mkdir c; echo 1 > c/a",
        f"{PYTHON} -c 'import os; os.chdir(\"ROOT/l\"); print(os.getcwd())'",
        "ln -sfn c l",
    ),
    "names": ("", "echo ROOT/d/*", "touch d/c"),
    "module": ("", import_in_python("import a"), "touch d/a.py"),
    "distributions": (
        "",
        import_in_python("import importlib.metadata as m; print(len(list(m.distributions())))"),
        "mkdir d/a-1.dist-info",
    ),
    "pth_files": (
        "mkdir -p $SITE",
        f"PYTHONUSERBASE=ROOT {PYTHON} -c ''",
        "echo 'import sys; print(1)' > $SITE/a.pth",
    ),
    "bytecode": (
        f"echo 'print(1)' > d/a.py; {PYTHON} -m compileall -q --invalidation-mode unchecked-hash d;"
        "echo > d/a.py",
        import_in_python("import a"),
        "rm -r d/__pycache__",
    ),
    "readable": ("", "[ -r ROOT/a ]", "chmod 200 a"),
    "writable": ("", "[ -w ROOT/a ]", "chmod 400 a"),
    "searchable": ("", "[ -x ROOT/d ]", "chmod 600 d"),
    "attributes": ("", f"{PYTHON} -c 'import os; print(os.listxattr(\"ROOT/a\"))'", SET_ATTRIBUTE),
    "empty": ("", "[ -d ROOT/d/e/.config ] && cat ROOT/d/e/.config/a", "mkdir d/e/.config; cp a d/e/.config"),
    "variable": ("", "echo $A", ""),
}


def test_each_aspect_has_a_witness():
    assert WITNESSES.keys() == PATH_ASPECTS | {"variable"}


@pytest.mark.parametrize("aspect", WITNESSES)
def test_trial_fails_if_one_kind_of_fact_is_left_out(tmp_path, aspect):
    if os.geteuid() == 0 and aspect in ("readable", "writable", "searchable"):
        pytest.skip("root passes every test of access")
    if aspect == "attributes" and not supports_attributes(tmp_path):
        pytest.skip("the temporary directory has no extended attributes")
    preparation, script, change = WITNESSES[aspect]
    tree = Tree(tmp_path)

    def run_shell(command):
        site_directory = "lib/python{}.{}/site-packages".format(*sys.version_info)
        subprocess.run(["bash", "-ec", command], cwd=tree.root, env={"SITE": site_directory}, check=True)

    def apply_change():
        run_shell(change)
        tree.variables["A"] = "1" if change else "2"

    run_shell(preparation)
    trial = tree.run_trial(script.replace("ROOT", str(tree.root)), apply_change)
    assert (trial.is_stale_reuse(), trial.is_stale_reuse(omitted_aspect=aspect)) == (False, True)
    remove_tree(tree.root)


@pytest.mark.slow
def test_no_accepted_attempt_misreports_a_file_under_continuous_replacement(site):
    """Another process toggles a shadow and replaces a data file, at random intervals from 0.1 ms."""
    site.write_files({"lib/tool": SHELL + "echo original", "shadow": SHELL + "echo shadow", "a": "1"})
    site.variables["PATH"] += f":{site.root}/lib"
    program = (
        "import os, random, time\n"
        "for index in range(10**9):\n"
        " os.unlink('bin/tool') if index % 2 else os.link('shadow', 'bin/tool')\n"
        " open('b', 'w').write(str(index % 3)); os.rename('b', 'a')\n"
        " time.sleep(random.expovariate(random.choice((20, 5000))))"
    )
    writer = subprocess.Popen([sys.executable, "-c", program], cwd=site.root)
    try:
        attempts = [site.run_job("tool; cat $ROOT/a") for _ in range(400)]
    finally:
        writer.kill()
        writer.wait()
    accepted = {
        (item.output, item.record) for item in attempts if not (item.exit_code or item.discard_reasons)
    }
    assert len({output for output, _ in accepted}) > 1
    for first_output, first in accepted:
        for second_output, second in accepted:
            assert first_output == second_output or list_conflicts(first, second)
