"""The resource usage of one machine, and of the processes under its supervisor."""

import contextlib
import re
import time
from pathlib import Path

import psutil

from benchmarks.deployment.records import Record, append_record


def sample_machine(supervisor_pid: int, output_directory: Path, interval_s: float = 5.0) -> None:
    """Record cumulative CPU, network and disk counters until the supervisor exits."""
    supervisor = psutil.Process(supervisor_pid)
    while supervisor.is_running():
        network, disk = psutil.net_io_counters(pernic=True).values(), psutil.disk_io_counters()
        record = {
            "cpu_s": round(sum(psutil.cpu_times()), 1),
            "idle_s": round(psutil.cpu_times().idle + psutil.cpu_times().iowait, 1),
            # A tunnel's bytes also pass through another interface, so a sum would count them twice.
            "sent_bytes": max(interface.bytes_sent for interface in network),
            "written_bytes": disk.write_bytes if disk else 0,
            "processes": _sample_processes(supervisor),
        }
        append_record(output_directory, "samples", record)
        time.sleep(interval_s)


def get_process_role(process: psutil.Process) -> str:
    match = re.search(r" node (\w+)| skyledger\.([\w.]+)", " ".join(process.cmdline()))
    return (match[1] or match[2]) if match else "other"


def _sample_processes(supervisor: psutil.Process) -> dict[int, Record]:
    samples = {}
    for process in supervisor.children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            main_thread = process.threads()[0]
            samples[process.pid] = {
                "role": get_process_role(process),
                "cpu_s": round(sum(process.cpu_times()[:2]), 1),
                "main_thread_s": round(main_thread.user_time + main_thread.system_time, 1),
                "rss_mib": process.memory_info().rss >> 20,
            }
    return samples
