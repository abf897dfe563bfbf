"""The resource usage of one machine, and of the processes under its supervisor and its worker."""

import contextlib
import re
import time
from pathlib import Path

import psutil

from benchmarks.deployment.records import Record, append_record


def sample_machine(output_directory: Path, root_pids: list[int], interval_s: float = 2.0) -> None:
    """Record cumulative CPU, network and disk counters until interrupted."""
    roots = [psutil.Process(pid) for pid in root_pids]
    while True:
        network, disk = psutil.net_io_counters(pernic=True).values(), psutil.disk_io_counters()
        cpu_times = psutil.cpu_times()
        record = {
            "cpu_s": round(sum(cpu_times), 2),
            "idle_s": round(cpu_times.idle, 2),
            "disk_wait_s": round(cpu_times.iowait, 2),
            "steal_s": round(cpu_times.steal, 2),
            # A tunnel's bytes also pass through another interface, so a sum would count them twice.
            "sent_bytes": max(interface.bytes_sent for interface in network),
            "written_bytes": disk.write_bytes if disk else 0,
            "processes": _sample_processes(roots),
        }
        append_record(output_directory, "samples", record)
        time.sleep(interval_s)


def get_process_role(process: psutil.Process) -> str:
    match = re.search(r" node (\w+)| skyledger\.([\w.]+)", " ".join(process.cmdline()))
    return (match[1] or match[2]) if match else "other"


def _sample_processes(roots: list[psutil.Process]) -> dict[int, Record]:
    samples, processes = {}, []
    for root in roots:
        with contextlib.suppress(psutil.NoSuchProcess):
            processes += [root, *root.children(recursive=True)]
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            main_thread = process.threads()[0]
            samples[process.pid] = {
                "role": get_process_role(process),
                "cpu_s": round(sum(process.cpu_times()[:2]), 2),
                "main_thread_s": round(main_thread.user_time + main_thread.system_time, 1),
                "rss_mib": process.memory_info().rss >> 20,
            }
    return samples
