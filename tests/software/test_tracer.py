"""A traced job behaves as an untraced one, and the tracer tells where its signals come from."""

import errno
import os
import re
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from skyledger.software import digests, kernel, tracer
from skyledger.software.recorder import Recorder
from skyledger.software.system_calls import (
    ARCHITECTURES,
    SYSTEM_CALLS,
    X86_64_TRANSFER_CALLS,
    X86_64_WAITING_CALLS,
)
from tests.software.attempts import PAUSE, PYTHON_HEADER, UNSHARE, requires_namespaces, requires_tracing

pytestmark = requires_tracing

# ruff: noqa: E501
PRINT_PYTHONPATH = (
    sys.executable
    + ' {} -c \'import os, sys; print(ascii(os.getenv("PYTHONPATH")), len(sys.path), len(sys.argv), flush=True); '
    'os.system("printenv PYTHONPATH")\''
)
BEHAVIOURS = {
    "timeout": "timeout 0.05 sleep 5; echo $?; timeout -s KILL 0.05 sleep 5; echo $?",
    "terminate": "sleep 5 & sleep 0.05; kill $!; wait $!; echo $?",
    "kill": "sleep 5 & kill -9 $!; wait $!; echo $?",
    "own-group": "trap '' TERM; sh -c 'kill 0'; echo $?",
    "own-process": "sh -c 'printf first; kill $$; printf second'; echo $?",
    "broken-pipe": "yes | head -1; echo ${PIPESTATUS[@]}",
    "trap": "trap 'echo trapped' USR1 TRAP; kill -USR1 $$; kill -TRAP $$; echo $?",
    "fifo": "mkfifo f; cat f & echo 1 > f; wait",
    "daemon": "(setsid sh -c 'sleep 0.05; echo 1 > a; mv a b' &); until [ -e b ]; do sleep 0.01; done; cat b",
    "crlf-script": "printf '#!/bin/sh\\r\\n' > $ROOT/a; chmod +x $ROOT/a; $ROOT/a; echo $?",
    "job-control": "py:p = subprocess.Popen(['cat'], stdin=subprocess.PIPE); p.send_signal(signal.SIGSTOP)\n"
    "print(os.waitpid(p.pid, os.WUNTRACED)[1], flush=True); p.stdin.write(b'resumed'); p.stdin.close()\n"
    "import time; time.sleep(0.1); print('stopped', flush=True); p.send_signal(signal.SIGCONT); print(p.wait())",
    "crash": "py:print(subprocess.run([sys.executable, '-c', 'import ctypes; ctypes.string_at(1)']).returncode)",
    "bad-arguments": "py:import ctypes; libc = ctypes.CDLL(None, use_errno=True)\n"
    "for a in ((-100, 8), (-100, ctypes.c_long(-1)), (999, b'a'), (1, b'a'), (-100, b'a/' * 4000), (-100, None)):\n"
    " print(libc.openat(*a, 0), ctypes.get_errno())",
    "exit-with-busy-threads": "py:import threading, time\ndef probe():\n while True: open(__file__).close()\n"
    "for _ in range(8): threading.Thread(target=probe, daemon=True).start()\ntime.sleep(0.1); os._exit(3)",
    "process-pool": "py:from concurrent.futures import ProcessPoolExecutor; import multiprocessing as m\n"
    "if __name__ == '__main__':\n"
    " with ProcessPoolExecutor(2, m.get_context('forkserver')) as p: print(list(p.map(abs, [-1, -2])))",
    "manager": "py:import multiprocessing as m; sys.stderr = None\nwith m.Manager() as manager: print(manager.list([1]))",
    "ignored-signal-in-wait": "py:import ctypes, select; poller = select.epoll(); subprocess.Popen(['sleep', '0.1'])\n"
    "print(ctypes.CDLL(None).epoll_wait(poller.fileno(), ctypes.create_string_buffer(64), 1, 500))",
    "handled-signal-in-wait": "py:import ctypes, select; poller = select.epoll(); signal.signal(signal.SIGALRM, lambda *_: 0)\n"
    "signal.setitimer(0, 0.05, 0.05); print(ctypes.CDLL(None).epoll_wait(poller.fileno(), ctypes.create_string_buffer(64), 1, -1))\n"
    "signal.setitimer(0, 0)",
    "own-pidfd": "py:p = subprocess.Popen(['sleep', '5']); signal.pidfd_send_signal(os.pidfd_open(p.pid), 9); print(p.wait())",
    "sender-exits-first": "py:signal.signal(15, lambda *_: print('handled')); signal.pthread_sigmask(signal.SIG_BLOCK, [15])\n"
    "os.system(f'kill {os.getpid()}'); signal.pthread_sigmask(signal.SIG_UNBLOCK, [15])",
    "unset-pythonpath": f"unset PYTHONPATH; echo ${{PYTHONPATH:-default}}; {PRINT_PYTHONPATH.format('')}",
    "empty-pythonpath": f"PYTHONPATH= {PRINT_PYTHONPATH.format('')}",
    "long-pythonpath": f"PYTHONPATH=$(seq -s :/ 2000) {PRINT_PYTHONPATH.format('')}",
    "python-without-site": "; ".join(PRINT_PYTHONPATH.format(options) for options in ("-I", "-uE", "-X dev -S", "-Wignore -S")),
    "python-with-many-arguments": "; ".join(f"{PRINT_PYTHONPATH.format('')} $(seq {count})" for count in (5000, 30000)),
    "death-signal": "py:import ctypes, time; r, w = os.pipe()\nif not os.fork():\n if not os.fork():\n"
    "  ctypes.CDLL(None).prctl(1, 9); Path('a').touch(); time.sleep(20)\n"
    " while not Path('a').exists(): time.sleep(0.01)\n os._exit(0)\nos.close(w); os.read(r, 1); time.sleep(0.1)",
}  # fmt: skip


@pytest.mark.parametrize("identifier", BEHAVIOURS)
def test_job_behaves_as_untraced_and_is_not_discarded(site, identifier):
    source = BEHAVIOURS[identifier]
    is_python = source.startswith("py:")
    attempt = site.run_job(source if is_python else f"exec 2>/dev/null; {source}")
    (scratch_directory := site.root / "scratch").mkdir()
    script = site.pipeline_directory / ("stage.py" if is_python else "stage.sh")
    expected = subprocess.run(
        [sys.executable if is_python else "bash", script],
        env=site.variables,
        cwd=scratch_directory,
        capture_output=True,
        text=True,
        start_new_session=True,
    )
    assert (attempt.exit_code, attempt.output) == (expected.returncode, expected.stdout)
    assert (attempt.discard_reasons, attempt.record.list_opaque_facts()) == ([], [])


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL, signal.SIGUSR2])
def test_outside_signal_to_only_a_subprocess_is_reported(site, number):
    source = f"sleep 20 & kill -9 $!; sleep 20 & {PAUSE}; wait; true"
    attempt = site.run_job(source, lambda pid: subprocess.run(["sh", "-c", f"kill -{number} {pid}"]))
    assert (attempt.exit_code, attempt.discard_reasons) == (0, [number.name])


@pytest.mark.parametrize(
    "step",
    [
        "timeout -s KILL 0.05 sleep 20",
        "setsid sh -c 'sleep 20 & kill -9 -$$'",
        f"{sys.executable} -Sc 'import os, signal; pid = os.fork() or signal.pause(); signal.pidfd_send_signal(os.pidfd_open(pid), 9)'",
    ],
    ids=["own_group", "other_group", "pidfd"],
)
def test_own_sigkill_does_not_explain_a_later_one(site, step):
    attempt = site.run_job(f"{step}; sleep 20 & {PAUSE}; wait; true", lambda pid: os.kill(int(pid), 9))
    assert (attempt.exit_code, attempt.discard_reasons) == (0, ["SIGKILL"])


@requires_namespaces
def test_outside_signal_into_a_mount_namespace_is_reported(site):
    source = f"{UNSHARE} sh -c 'sleep 20 & {PAUSE}; wait; true'"
    attempt = site.run_job(source, lambda pid: subprocess.run(["sh", "-c", f"kill {pid}"]))
    assert (attempt.exit_code, attempt.discard_reasons) == (0, ["SIGTERM"])


@requires_namespaces
@pytest.mark.parametrize(
    "step",
    [
        "sleep 20 & kill $!; wait",
        "sleep 20 & kill -9 $!; wait",
        "timeout -s KILL 0.05 sleep 20",
        "sleep 20 & :",
    ],
)
def test_own_signal_in_a_pid_namespace_is_not_reported(site, step):
    attempt = site.run_job(f"{UNSHARE} --pid --fork sh -c '{step}; true'")
    assert (attempt.exit_code, attempt.discard_reasons) == (0, [])


# The helper signals the job whenever it sleeps in its call, and then lets that call make some progress.
TRANSFER_SOURCE = """py:import hashlib, socket, time
reader, writer = {channel}
data, pid = os.urandom(1 << 20), os.getpid()
{prepare}
if not os.fork():
    os.close(writer); received = b""
    while part := os.read(reader, 200_000):
        received += part
        while len(received) < 500_000 and " S " not in Path(f"/proc/{{pid}}/stat").read_text(): time.sleep(0.001)
        os.kill(pid, signal.{name})
    print(received == data[: len(received)], len(received) == len(data)); sys.stdout.flush(); os._exit(0)
count = {call}
os.close(writer); os.wait(); print(count == len(data))
"""
SOCKET_PAIR = "(item.detach() for item in socket.socketpair())"
PARTS = "[data[:100_000], b'', data[100_000:700_001], data[700_001:]]"


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="only x86-64 keeps a call's first argument")
@pytest.mark.parametrize("uses_filter", [True, False])
@pytest.mark.parametrize(
    ("channel", "call", "name"),
    [
        ("os.pipe()", "os.write(writer, data)", "SIGCHLD"),
        ("os.pipe()", "os.write(writer, data)", "SIGCONT"),
        ("os.pipe()", f"os.writev(writer, {PARTS})", "SIGCHLD"),
        (SOCKET_PAIR, "os.write(writer, data)", "SIGWINCH"),
        (SOCKET_PAIR, "socket.socket(fileno=os.dup(writer)).send(data)", "SIGCHLD"),
        (SOCKET_PAIR, f"socket.socket(fileno=os.dup(writer)).sendmsg({PARTS})", "SIGCHLD"),
    ],
    ids=["write", "sigcont", "writev", "socket_write", "send", "sendmsg"],
)
def test_ignored_signal_shortens_no_write(site, channel, call, name, uses_filter):
    source = TRANSFER_SOURCE.format(channel=channel, prepare="", call=call, name=name)
    assert site.run_job(source, uses_filter=uses_filter).output.split() == ["True"] * 3


def test_handled_signal_shortens_a_write(site):
    prepare = "signal.signal(signal.SIGWINCH, lambda *_: None)"
    source = TRANSFER_SOURCE.format(
        channel="os.pipe()", prepare=prepare, call="os.write(writer, data)", name="SIGWINCH"
    )
    assert site.run_job(source).output.split() == ["True", "False", "False"]


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="only x86-64 keeps a call's first argument")
@pytest.mark.parametrize(
    "call",
    [
        "os.read(os.open('/dev/urandom', 0), SIZE)",
        "os.getrandom(SIZE)",
        "reader.recv(SIZE, socket.MSG_WAITALL)",
    ],
)
def test_ignored_signal_shortens_no_read(site, call):
    source = f"""py:import socket, time
SIZE, pid = 16 << 20, os.getpid()
server = socket.create_server(("127.0.0.1", 0)); writer = socket.create_connection(server.getsockname())
reader = server.accept()[0]
if not (child_pid := os.fork()):
    while True:
        os.kill(pid, signal.SIGWINCH); time.sleep(0.001)
        if {"recv" in call}: writer.sendall(bytes(1 << 20))
print(len({call}) == SIZE); os.kill(child_pid, 9)"""
    assert site.run_job(source).output == "True\n"


@pytest.mark.parametrize(("names", "expected"), [(["TERM"], ["SIGTERM"]), (["STOP", "CONT"], [])])
def test_ignored_outside_signal_is_reported_but_a_suspension_is_not(site, names, expected):
    def send_signals(pid):
        subprocess.run(["sh", "-c", "; sleep 0.05; ".join(f"kill -{name} {pid.strip()}" for name in names)])

    attempt = site.run_job(f"trap '' TERM; {PAUSE.replace('$!', '$$')}", send_signals)
    assert (attempt.exit_code, attempt.discard_reasons) == (0, expected)


def test_process_that_is_killed_while_its_program_is_hashed_changes_no_fact(site, monkeypatch):
    def kill_and_record(recorder, tracee, path):
        if path.endswith("/sleep"):
            os.kill(tracee.pid, signal.SIGKILL)
            os.waitid(os.P_PID, tracee.pid, os.WEXITED | os.WNOWAIT)
        record_execution(recorder, tracee, path)

    record_execution = Recorder.record_execution
    monkeypatch.setattr(Recorder, "record_execution", kill_and_record)
    attempt = site.run_job("sleep 9; true")
    assert (attempt.observation.changed_names, attempt.record.list_opaque_facts()) == (set(), [])


def test_error_in_the_recorder_leaves_the_result_and_prevents_reuse(site, monkeypatch):
    monkeypatch.setattr(Recorder, "record_call", lambda *_: 1 / 0)
    site.write_files({"a": "1"})
    attempt = site.run_job("cat $ROOT/a")
    assert (attempt.exit_code, attempt.output, site.list_stale_names(attempt)) == (0, "1", ["tracer"])


def test_death_of_the_tracer_kills_the_job(site):
    """A surviving job's filtered calls would fail with ENOSYS, which it could ignore."""
    job = "exec 3> $ROOT/fifo; kill -9 $PPID; sleep 0.5; echo survived >&3"
    script = f"from tests.software.attempts import Site; Site(ROOT).run_job({job!r})"
    (root := site.root / "inner").mkdir()
    os.mkfifo(root / "fifo")
    variables = os.environ | {"ROOT": str(root), "TMPDIR": str(root)}
    arguments = [sys.executable, "-c", PYTHON_HEADER + script]
    with subprocess.Popen(arguments, env=variables, cwd=Path(__file__).parents[2]) as process:
        assert (root / "fifo").read_text() == ""
    assert process.returncode == -signal.SIGKILL


def test_setuid_program_of_another_user_is_opaque_and_names_the_remedy(site, monkeypatch):
    os.chmod(shutil.copy(shutil.which("true"), site.root / "bin/runtime"), 0o4755)
    if os.statvfs(site.root).f_flag & os.ST_NOSUID:
        pytest.skip("the temporary directory is mounted nosuid")
    assert site.run_job("runtime").failure_hint == ""
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    monkeypatch.setattr(digests, "SHARED_TABLE_PATH", str(site.root / "digests"))
    attempt = site.run_job("runtime")
    assert "observe = false" in attempt.failure_hint
    assert site.list_stale_names(attempt) == [f"{site.root}/bin/runtime"]


def refuse_call(*_):
    raise OSError(errno.EPERM, "ptrace failed: Operation not permitted")


@pytest.mark.parametrize(
    ("owner", "name", "replacement", "cause"),
    [
        (kernel.Ptrace, "seize", refuse_call, "ptrace failed"),
        (kernel.Ptrace, "seize", lambda *_: os.kill(os.getpid(), signal.SIGKILL), "killed the tracer"),
        (tracer, "install_filter", refuse_call, "seccomp failed: Operation not permitted"),
        (kernel.Tracee, "read_memory", refuse_call, "not readable"),
        (kernel, "ARCHITECTURES", {"other": None}, "needs 64-bit Linux"),
    ],
)
def test_refusal_is_found_with_its_cause(monkeypatch, owner, name, replacement, cause):
    monkeypatch.setattr(owner, name, replacement)
    assert cause in tracer.find_tracing_problem.__wrapped__()


def preprocess(source):
    if not shutil.which("cpp"):
        pytest.skip("cpp is not installed")
    result = subprocess.run(["cpp", "-P"], input=source, capture_output=True, text=True)
    if result.returncode:
        pytest.skip("the kernel's headers are not installed")
    return result.stdout


@pytest.mark.parametrize(
    ("machine", "header"),
    [
        ("x86_64", "#include <asm/unistd_64.h>"),
        (
            "aarch64",
            "#define __ARCH_WANT_RENAMEAT\n#define __ARCH_WANT_NEW_STAT\n#include <asm-generic/unistd.h>",
        ),
    ],
)
def test_numbers_are_those_of_the_kernel_headers(machine, header):
    names = [*(call.name for call in SYSTEM_CALLS), "seccomp"]
    text = preprocess("\n".join([header, *(f"{name}=__NR_{name}" for name in names)]))
    expected = {name: int(number) for name, number in re.findall(r"^(\w+)=(\d+)$", text, re.MULTILINE)}
    architecture = ARCHITECTURES[machine]
    numbers = {call.name: number for number, call in architecture.calls.items()}
    assert {"fchmodat2": 452} | expected == numbers | {"seccomp": architecture.seccomp_number}


def test_numbers_of_waiting_calls_are_those_of_the_kernel_headers():
    numbers = X86_64_WAITING_CALLS | X86_64_TRANSFER_CALLS
    lines = ["#include <asm/unistd_64.h>", *(f"{name}=__NR_{name}" for name in numbers)]
    assert preprocess("\n".join(lines)).split() == [f"{name}={number}" for name, number in numbers.items()]


@requires_namespaces
@pytest.mark.skipif(not os.access("/dev/fuse", os.R_OK | os.W_OK), reason="/dev/fuse is unavailable")
def test_tracer_never_waits_for_a_containers_filesystem(site):
    """Its server may be a stopped tracee. This one has none, and ends with the job."""
    mount = "mount -ci -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 image image"
    script = f"mkdir image; exec 3<> /dev/fuse; {mount}; timeout -s KILL 0.2 cat image/a/b; echo $?"
    attempt = site.run_job(f"exec 2> /dev/null; {UNSHARE} sh -c '{script}'")
    assert (attempt.output, attempt.discard_reasons) == ("137\n", [])
