"""Runs a command under the tracer, as a supervisor does, and checks and records it, as a worker does."""

import contextlib
import dataclasses
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import pytest

from skyledger.software.checks import AttemptChecker
from skyledger.software.conflicts import ConflictDetector
from skyledger.software.context import Context, build_roots
from skyledger.software.evaluation import JOB_DIRECTORY_PREFIX
from skyledger.software.observations import Observation
from skyledger.software.recorder import Recorder
from skyledger.software.records import Record
from skyledger.software.reuse import find_stale_facts
from skyledger.software.tracer import WAIT_FLAGS, Tracer, find_tracing_problem, install_filter

SHELL = "#!/bin/sh\n"
# The job waits here until the test has acted. Both files are in its scratch directory.
PAUSE = "echo $! > paused.tmp; mv paused.tmp paused; until [ -e resumed ]; do sleep 0.01; done"
PYTHON_HEADER = (
    "import os, signal, subprocess, sys\nfrom pathlib import Path\nROOT = Path(os.environ['ROOT'])\n"
)
_WAIT_NO_THREAD = 0x20000000

requires_tracing = pytest.mark.skipif(bool(find_tracing_problem()), reason=find_tracing_problem())
# Starts a program as a container runtime does.
UNSHARE = "unshare --mount" + " --map-root-user" * bool(os.geteuid())
requires_namespaces = pytest.mark.skipif(
    subprocess.run(f"{UNSHARE} true", shell=True, capture_output=True).returncode != 0,
    reason="this user cannot create a mount namespace",
)


@dataclasses.dataclass
class Attempt:
    exit_code: int
    output: str
    record: Record
    discard_reasons: list[str]
    failure_hint: str
    observation: Observation


def run_attempt(context, arguments, scratch_directory, *, uses_filter=True, input_paths=()):
    variables = dict(context.variables) | {"TMPDIR": scratch_directory, "PWD": scratch_directory}
    tracer = Tracer(recorder := Recorder(context, [scratch_directory]), uses_filter)
    recorder.ignore_paths(input_paths)
    reader, writer = os.pipe()
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        if not (pid := os.fork()):
            try:
                os.setsid()
                os.chdir(scratch_directory)
                for source, target in ((os.open(os.devnull, os.O_RDONLY), 0), (log.fileno(), 1), (1, 2)):
                    os.dup2(source, target)
                signal.signal(signal.SIGPIPE, signal.SIG_DFL)
                os.read(reader, 1)
                if uses_filter:
                    install_filter()
                os.execvpe(arguments[0], arguments, variables)
            finally:
                os._exit(127)
        tracer.attach(pid)
        os.write(writer, b"\n")
        os.close(reader)
        os.close(writer)
        exit_code, signals = _wait_for_tree(tracer, pid)
        log.seek(0)
        output = log.read()
    checker, layers = AttemptChecker(context), [recorder.take_observation(ends_job=True)]
    reasons = [*signals, *filter(None, [checker.find_changed_path(layers)])]
    return Attempt(exit_code, output, checker.build_record(layers), reasons, tracer.failure_hint, layers[0])


def _wait_for_tree(tracer, root_pid):
    live_pids, result = {root_pid}, None
    while live_pids:
        pid, status = os.waitpid(-1, WAIT_FLAGS | _WAIT_NO_THREAD)
        tracer.handle_status(pid, status)
        (live_pids.add if os.WIFSTOPPED(status) else live_pids.discard)(pid)
        if pid == root_pid and not os.WIFSTOPPED(status):
            result = os.waitstatus_to_exitcode(status), tracer.take_signal_findings().outside_names
        for descendant_pid in list(live_pids) if result else ():
            try:
                os.kill(descendant_pid, signal.SIGKILL)
            except ProcessLookupError:  # A thread that has executed a program.
                live_pids.discard(descendant_pid)
    return result


def supports_attributes(path):
    try:
        os.setxattr(path, "user.trial", b"")
    except OSError:
        return False
    return True


def list_conflicts(*records):
    """Return the names that refuse a release."""
    detector = ConflictDetector()
    for record in records:
        detector.add_record(record, None)
    return [item.name for item in detector.conflicts if not item.is_warning]


class Site:
    """A worker's files: the pipeline's directory, a directory on PATH and one on PYTHONPATH."""

    def __init__(self, root):
        self.root = root
        for name in ("pipeline", "bin", "lib"):
            (root / name).mkdir()
        self.pipeline_directory = root / "pipeline"
        self.variables = {"PATH": f"{root}/bin:/usr/bin:/bin", "PYTHONPATH": f"{root}/lib", "ROOT": str(root)}
        self.unchecked = ()
        self.environment = None
        self.concealed_digests = frozenset()
        self.launcher = []  # The arguments before each job's own.

    def build_context(self):
        roots = build_roots(self.pipeline_directory, self.variables)
        return Context(
            roots, dict(self.variables), b"key", self.unchecked, self.environment, (), self.concealed_digests
        )

    def list_stale_names(self, attempt):
        return sorted({fact.name for fact in find_stale_facts(attempt.record, self.build_context())})

    def write_files(self, files):
        write_files(self.root, files)

    def overwrite_with_equal_times(self, name, text):
        status = (path := self.root / name).stat()
        time.sleep(0.01)
        path.write_text(text)
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def run_job(self, source, on_pause=None, job_number=1, **options):
        """`source` is Python if it starts with `py:`, and otherwise bash. `$1` is `job_number`."""
        is_python = source.startswith("py:")
        path = self.pipeline_directory / ("stage.py" if is_python else "stage.sh")
        text = PYTHON_HEADER + source[3:] if is_python else source
        if not path.exists() or path.read_text() != text:
            path.write_text(text)
        arguments = [*self.launcher, sys.executable if is_python else "bash", str(path), str(job_number)]
        with (
            tempfile.TemporaryDirectory(prefix=JOB_DIRECTORY_PREFIX) as scratch,
            _act_on_pause(Path(scratch), on_pause),
        ):
            return run_attempt(self.build_context(), arguments, scratch, **options)


def write_files(root, files):
    """None removes a file, and a text that starts with `->` makes a symbolic link. `ROOT/` is `root`."""
    for name, text in files.items():
        (path := root / name).parent.mkdir(parents=True, exist_ok=True)
        if text is None or text.startswith("->"):
            path.unlink(missing_ok=True)
            if text:
                path.symlink_to(root / text[2:])
        else:
            path.write_text(text.replace("ROOT/", f"{root}/").replace(f"${root}/", "$ROOT/"))
            path.chmod(0o755 if text.startswith("#!") else 0o644)


@contextlib.contextmanager
def _act_on_pause(scratch_directory, on_pause):
    def act():
        while not (scratch_directory / "paused").exists():
            if has_ended.wait(0.005):
                return
        try:
            on_pause((scratch_directory / "paused").read_text())
        finally:
            (scratch_directory / "resumed").touch()

    has_ended = threading.Event()
    thread = threading.Thread(target=act if on_pause else None)
    thread.start()
    yield
    has_ended.set()
    thread.join()
