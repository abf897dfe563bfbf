"""On `PYTHONPATH`, makes all processes' fsyncs of a testbed's site storage wait in one first-come queue."""

import fcntl
import os
import struct
import time

DIRECTORY = os.environ["SLOW_FILESYSTEM_STATE"]
SERVICE_TIME_S = 1 / float(os.environ["SLOW_FILESYSTEM_FSYNCS_PER_S"])
STORAGE_SUFFIX = "-storage"
real_fsync, real_replace = os.fsync, os.replace


def reserve_service_time() -> float:
    """Return the time at which this fsync ends."""
    with open(f"{DIRECTORY}/queue-end", "r+b", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        end_time = max(*struct.unpack("d", file.read()), time.monotonic()) + SERVICE_TIME_S
        os.pwrite(file.fileno(), struct.pack("d", end_time), 0)
    return end_time


def sync_slowly(descriptor: int) -> None:
    if STORAGE_SUFFIX in os.path.realpath(f"/proc/self/fd/{descriptor}"):
        time.sleep(max(reserve_service_time() - time.monotonic(), 0))
    else:
        real_fsync(descriptor)


def replace_and_record(source: str, target: str, **options: int) -> None:
    real_replace(source, target, **options)
    if f"{STORAGE_SUFFIX}/" in str(target) and "/files/" in str(target):
        with open(f"{DIRECTORY}/writes", "a") as file:
            file.write(f"{target}\n")


vars(os).update(fsync=sync_slowly, replace=replace_and_record)
