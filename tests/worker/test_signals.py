"""R20: a signal from outside a job discards its attempt. A job answers for the signals that it sends."""

import os
import select
import signal
import sys
from pathlib import Path

import pytest
import uvloop

from skyledger.worker import observers
from tests.worker.site import IMAGE_BLOCK, wait_until
from tests.worker.test_isolation import assert_jobs_succeed, build_command_keys, run_jobs

pytestmark = pytest.mark.slow

parametrize_kinds = pytest.mark.parametrize("kind", ["def", "async def", "shared async def", "command"])


@pytest.fixture
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("markers")


@pytest.fixture
def install_script(install_function, directory):
    """The job ignores the exit code of `script`, whose stdout is its image."""

    def install(kind, script, header="", **keys):
        (directory / "step.sh").write_text(script)
        command = f"sh {directory}/step.sh > image"
        keys |= build_command_keys(f"{command} || true") if kind == "command" else {}
        body = f"os.system('exec {command}'); return {{'image': pathlib.Path('image'), 'mask': b''}}"
        definition = kind.replace("command", "def")
        return install_function(body, definition, header, unchecked_inputs=(str(directory),), **keys)

    return install


def read_images(site):
    return b"".join(site.files[pack] for completion in site.completions for pack in completion.packs)


def build_step(directory, run_count=1):
    """The first `run_count` runs report their pid and their parent's, and wait amid the output."""
    return f"""printf 'first half,'; echo $$ $PPID >> {directory}/pids
        [ $(wc -l < {directory}/pids) -gt {run_count} ] || exec sleep 60; printf 'second half'"""


def signal_steps(site, directory, send_signal, run_count=1):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            for run in range(run_count):
                await wait_until(lambda run=run: path.read_text().count("\n") > run)
                pid, parent_pid = map(int, path.read_text().splitlines()[run].split())
                await wait_until(lambda pid=pid: "(sleep) S" in Path(f"/proc/{pid}/stat").read_text())
                send_signal(pid, parent_pid)
            await site.wait_until_idle()

    (path := directory / "pids").touch()
    uvloop.run(run_lease())


@parametrize_kinds
@pytest.mark.parametrize(
    ("number", "observe"), [(signal.SIGTERM, True), (signal.SIGHUP, True), (signal.SIGTERM, False)]
)
def test_partial_output_does_not_count_if_only_a_subprocess_is_terminated(
    install_script, directory, caplog, kind, number, observe
):
    site = install_script(kind, build_step(directory), observe=observe)
    signal_steps(site, directory, lambda pid, _: os.kill(pid, number))
    assert not site.completions and not site.failures and number.name in caplog.text


BLOCKING_STEP = """
import ctypes, os, signal, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
libc, mask = ctypes.CDLL(None), (1 << signal.SIGTERM - 1).to_bytes(128, "little")
with open("{directory}/pid.tmp", "w") as file:
    file.write(str(os.getpid()))
os.rename(file.name, "{directory}/pid")
{statement}
print("partial")
"""


@pytest.mark.parametrize("observe", [True, False])
@pytest.mark.parametrize(
    ("statement", "is_hidden"),
    [
        ("signal.sigwait([signal.SIGTERM])", False),
        ("while not signal.sigpending(): time.sleep(0.01)", False),
        ("libc.sigwaitinfo(mask, None)", True),
        ("os.read(libc.signalfd(-1, mask, 0), 128)", True),
    ],
    ids=["sigwait", "sigpending", "sigwaitinfo", "signalfd"],
)
def test_blocked_signal_counts(install_script, directory, caplog, statement, is_hidden, observe):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until((directory / "pid").exists)
            os.kill(int((directory / "pid").read_text()), signal.SIGTERM)
            await site.wait_until_idle()

    (directory / "step.py").write_text(BLOCKING_STEP.format(directory=directory, statement=statement))
    site = install_script("command", f"{sys.executable} -S {directory}/step.py", observe=observe)
    uvloop.run(run_lease())
    assert not site.completions and bool(site.failures) == is_hidden
    assert "checks_exit_codes" in site.get_failure_messages()[0] if is_hidden else "SIGTERM" in caplog.text


def test_job_may_wait_for_its_own_signal(install_script, directory):
    statement = "os.kill(os.getpid(), 15); assert signal.sigpending(); signal.sigwait([15])"
    (directory / "step.py").write_text(BLOCKING_STEP.format(directory=directory, statement=statement))
    assert_jobs_succeed(site := install_script("command", f"{sys.executable} -S {directory}/step.py"), 1)
    assert read_images(site) == b"partial\n"


@pytest.mark.parametrize(("kind", "observe"), [("def", True), ("command", True), ("command", False)])
def test_truncated_scratch_file_fails_the_attempt(install_script, kind, observe):
    script = "head -c 300000 /dev/zero > scratch; wc -c < scratch"
    run_jobs(site := install_script(kind, script, max_file_bytes=200_000, observe=observe), 1)
    assert not site.completions and "exceeds max_file_bytes = 200000" in site.get_failure_messages()[0]


@pytest.fixture
def refuse_ptrace(monkeypatch):
    monkeypatch.setattr(observers, "find_tracing_problem", lambda: "not permitted")


@pytest.mark.usefixtures("refuse_ptrace")
@pytest.mark.parametrize(
    ("body", "keys"),
    [
        ("os.system('true')", {}),
        ("import signal; signal.signal(signal.SIGCHLD, signal.SIG_IGN); os.system('true')", {}),
        ("pass", {"header": "os.system('true')"}),
        ("pass", {"header": "os.system('true')", "definition": "async def", "in_worker": True}),
        ("pass", {"imports": "import lens"}),
        ("pass", build_command_keys("true")),
        ("pass", {"function": None, "command": ("sh", "-c", ": > image > mask; sleep 60 &")}),
    ],
    ids=["job", "ignored_sigchld", "import", "in_worker", "library", "command", "orphan"],
)
def test_subprocess_needs_checks_exit_codes_without_ptrace(
    install_function, directory, monkeypatch, body, keys
):
    (library_directory := directory / "site-packages").mkdir()
    (library_directory / "lens.py").write_text("import os; os.system('true')")
    monkeypatch.syspath_prepend(library_directory)
    run_jobs(site := install_function(body, **keys), 1)
    assert not site.completions and not site.failures
    assert any("pipeline.image.checks_exit_codes = true" in (poll.problem or "") for poll in site.polls)
    assert_jobs_succeed(install_function(body, checks_exit_codes=True, **keys), 1)


@pytest.mark.usefixtures("refuse_ptrace")
@pytest.mark.parametrize(
    "keys",
    [{}, {"shares_module_state": True}, {"function": None, "command": ("touch", "image", "mask")}],
    ids=["function", "shared_state", "command"],
)
def test_job_without_subprocesses_needs_no_ptrace(install_function, keys):
    header = "import io, pyarrow.csv; pyarrow.csv.read_csv(io.BytesIO(b'ra\\n1'))"  # It starts threads.
    assert_jobs_succeed(install_function("pass", header=header, **keys), 3)


@pytest.mark.parametrize(
    "statement",
    ["signal.signal(signal.SIGTERM, signal.SIG_IGN)", "libc.signal(signal.SIGTERM, libc.getpid)"],
    ids=["ignored", "compiled_handler"],
)
def test_signal_counts_although_python_does_not_handle_it(install_script, directory, statement):
    header = f"import ctypes, signal\nlibc = ctypes.CDLL(None)\n{statement}"
    site = install_script("def", build_step(directory).replace("sleep 60", "sleep 2"), header)
    signal_steps(site, directory, lambda _, function_pid: os.kill(function_pid, signal.SIGTERM))
    assert not site.completions and not site.failures
    assert any("SIGTERM" in (poll.problem or "") for poll in site.polls)


STOP_HANDLER = "previous = signal.signal(number, lambda *_: requests.append(1))"


@pytest.mark.parametrize(
    ("number", "before", "after", "keys"),
    [
        (signal.SIGTERM, STOP_HANDLER, "", {}),
        (signal.SIGUSR1, STOP_HANDLER, "", {}),
        (signal.SIGTERM, STOP_HANDLER, "signal.signal(number, previous); signal.raise_signal(number)", {}),
        (signal.SIGTERM, STOP_HANDLER, "", {"observe": False}),
        (signal.SIGTERM, STOP_HANDLER, "", {"observe": False, "checks_exit_codes": True}),
    ],
    ids=["sigterm", "sigusr1", "raised_again", "unobserved", "untraced"],
)
def test_function_that_stops_early_at_a_signal_does_not_count(
    install_function, directory, number, before, after, keys
):
    async def run_lease():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(lambda: path.read_text().endswith("\n"))
            pid, supervisor_pid = map(int, path.read_text().split())
            if "checks_exit_codes" in keys:  # Without a tracer, only a signal to the whole pilot shows.
                os.kill(supervisor_pid, number)
                await wait_until(
                    lambda: "ShdPnd:\t" + "0" * 16 in Path(f"/proc/{supervisor_pid}/status").read_text()
                )
                await wait_until(lambda: " S " in Path(f"/proc/{supervisor_pid}/stat").read_text())
            os.kill(pid, number)
            await site.wait_until_idle()

    (path := directory / "pids").touch()
    body = f"""
        requests, number = [], {number}
        {before}
        pathlib.Path("{path}").write_text(f"{{os.getpid()}} {{SUPERVISOR_PID}}\\n")
        while not requests: time.sleep(0.01)
        {after}"""
    header = "import signal; SUPERVISOR_PID = os.getppid()"
    site = install_function(body, header=header, unchecked_inputs=(str(directory),), **keys)
    uvloop.run(run_lease())
    assert not site.completions and not site.failures


@parametrize_kinds
@pytest.mark.parametrize(
    ("target", "observe"), [(0, True), (1, True), (0, False)], ids=["subprocess", "parent", "unobserved"]
)
def test_one_sigkill_uses_no_attempt(install_script, directory, kind, target, observe):
    site = install_script(kind, build_step(directory), observe=observe)
    signal_steps(site, directory, lambda *pids: os.kill(pids[target], signal.SIGKILL))
    assert read_images(site) == b"first half,second half" and not site.failures


@parametrize_kinds
def test_repeated_sigkill_fails_the_attempt(install_script, directory, kind):
    """The kernel kills a job that exhausts the memory in every run."""
    site = install_script(kind, build_step(directory, 2))
    signal_steps(site, directory, lambda pid, _: os.kill(pid, signal.SIGKILL), 2)
    assert not site.list_done_jobs() and "killed by signal 9" in site.get_failure_messages()[0]


@pytest.mark.parametrize("run_count", [1, 2])
def test_untraced_function_runs_again_after_a_signal_to_its_group(install_script, directory, run_count):
    site = install_script("def", build_step(directory, run_count), observe=False, checks_exit_codes=True)
    signal_steps(site, directory, lambda pid, _: os.killpg(os.getpgid(pid), signal.SIGTERM), run_count)
    if run_count == 1:
        assert read_images(site) == b"first half,second half" and not site.failures
    else:
        assert not site.list_done_jobs() and "start_new_session=True" in site.get_failure_messages()[0]


@pytest.mark.parametrize("definition", ["def", "async def"])
def test_job_that_signals_its_own_group_succeeds_in_one_run(install_script, directory, definition):
    script = f"trap exit TERM; trap 'kill 0' EXIT; sleep 60 & echo run >> {directory}/runs"
    run_jobs(site := install_script(definition, script), 3, slot_count=1)
    assert site.list_done_jobs() == [0, 1, 2] and len((directory / "runs").read_text().split()) == 3


def test_signal_to_a_subprocess_of_the_import_discards_the_attempt(install_function, directory):
    (directory / "step.sh").write_text(build_step(directory))
    header = f"IMAGE = subprocess.run(['sh', '{directory}/step.sh'], capture_output=True).stdout"
    site = install_function(
        "return {'image': IMAGE, 'mask': b''}", header=header, unchecked_inputs=(str(directory),)
    )
    signal_steps(site, directory, lambda pid, _: os.kill(pid, signal.SIGTERM))
    assert not site.completions and not site.failures


def test_suspension_discards_nothing(install_script, directory):
    def suspend_step(pid, _):
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(pid, number)

    site = install_script("command", build_step(directory).replace("sleep 60", "sleep 2"))
    signal_steps(site, directory, suspend_step)
    assert site.list_done_jobs() == [0]


@pytest.mark.parametrize("observe", [True, False])
def test_group_that_has_just_started_is_killed_with_its_supervisor(install_function, directory, observe):
    script = f"sleep 3; setsid sh -c 'echo $$ > {directory}/pid; kill -9 '$PPID'; exec sleep 60'"
    run_jobs(install_function("pass", observe=observe, **build_command_keys(script)), 1)
    try:
        descriptor = os.pidfd_open(int((directory / "pid").read_text()))
    except ProcessLookupError:
        return
    with open(descriptor) as process:
        has_exited = bool(select.select([process], [], [], 5)[0])
        if not has_exited:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        assert has_exited


@pytest.mark.parametrize("observe", [True, False])
def test_function_finishes_after_its_own_sigkill_to_a_subprocess(install_function, observe):
    body = """
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(["sleep", "60"], timeout=0.1)"""
    assert_jobs_succeed(install_function(body, header="import contextlib", observe=observe), 2)
