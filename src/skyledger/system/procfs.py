"""Reads the resource usage of running processes. One that has exited has no usage and no descendants."""

import contextlib
import glob
import mmap
import os
import signal


def read_resident_bytes(pid: int) -> int:
    """Return the resident memory that no file backs."""
    pages = read_proc_file(f"/proc/{pid}/statm").split()
    return (int(pages[1]) - int(pages[2])) * mmap.PAGESIZE if pages else 0


def read_cpu_seconds(pid: int) -> float:
    """Return the user and system time of the process, and of the children that it has waited for."""
    fields = read_proc_file(f"/proc/{pid}/stat").rpartition(b")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def has_reaped_children(pid: int) -> bool:
    """Return True also if that is unknown: the kernel counts no child of a process that ignores SIGCHLD."""
    fields = read_proc_file(f"/proc/{pid}/stat").rpartition(b")")[2].split()
    # These fields are `cminflt` and `sigignore`.
    return not fields or bool(int(fields[8]) or int(fields[30]) >> signal.SIGCHLD - 1 & 1)


def read_thread_states(pid: int) -> set[bytes]:
    """Return the threads' states: R is runnable, S asleep, and D waiting for a disk or a mount."""
    paths = glob.glob(f"/proc/{pid}/task/*/stat")
    return {read_proc_file(path).rpartition(b")")[2][1:2] for path in paths}


def list_threads(pid: int) -> list[int]:
    return [int(os.path.basename(path)) for path in glob.glob(f"/proc/{pid}/task/*")]


def read_thread_times(pid: int, thread_id: int) -> tuple[float, float]:
    """Return the seconds that the thread has spent on a CPU, and waiting for one."""
    fields = read_proc_file(f"/proc/{pid}/task/{thread_id}/schedstat").split() or [b"0", b"0"]
    return int(fields[0]) / 1e9, int(fields[1]) / 1e9


def list_descendants(pid: int) -> list[int]:
    pids = [pid]
    for parent in pids:
        for path in glob.glob(f"/proc/{parent}/task/*/children"):
            pids.extend(map(int, read_proc_file(path).split()))
    return pids[1:]


def read_mapped_paths(pid: int) -> set[str]:
    lines = read_proc_file(f"/proc/{pid}/maps").splitlines()
    return {os.fsdecode(line[index:]) for line in lines if (index := line.find(b" /") + 1)}


def list_open_paths(pid: int) -> set[str]:
    """Return the files that the process has open or mapped."""
    paths = read_mapped_paths(pid)
    for descriptor_path in glob.glob(f"/proc/{pid}/fd/*"):
        with contextlib.suppress(OSError):
            paths.add(os.readlink(descriptor_path))
    return paths


def maximize_oom_score() -> None:
    """When memory runs out, the kernel then kills this process rather than the worker."""
    with contextlib.suppress(OSError), open("/proc/self/oom_score_adj", "w") as file:
        file.write("1000")


def read_proc_file(path: str) -> bytes:
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        return file.read()
    return b""
