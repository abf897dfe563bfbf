"""The output directory of a run."""

import contextlib
import fcntl
from collections.abc import Iterator
from pathlib import Path

from skyledger.system.errors import InputError
from skyledger.testbed.disks import remove_path


class OutputPaths:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        self.lock = self.directory / ".skyledger-run"  # Also marks the directory as a run's.
        self.release = self.directory / "release"
        self.new_release = self.directory / "new-release"
        self.previous_release = self.directory / "previous-release"
        self.report = self.directory / "report.json"
        self.status_log = self.directory / "status.jsonl"
        self.logs = self.directory / "logs"
        self.cluster = self.directory / "cluster"
        self.cluster_file = self.cluster / "cluster.toml"
        self.data = self.cluster / "data"
        self.disk_copies = self.cluster / "disk-copies"

    def get_shared_storage(self, site: str) -> Path:
        return self.data / f"{site}-storage"

    def install_new_release(self) -> None:
        """Move a complete export to `release`. An earlier run's becomes `previous_release`."""
        if self.release.exists():
            remove_path(self.previous_release)
            self.release.rename(self.previous_release)
        self.new_release.rename(self.release)


@contextlib.contextmanager
def lock_output_directory(directory: Path) -> Iterator[OutputPaths]:
    """Exclude concurrent runs and delete an earlier run's results, except for its release."""
    paths = OutputPaths(directory)
    results = (paths.report, paths.new_release, paths.status_log, paths.logs, paths.cluster)
    for path in (paths.release, paths.previous_release, *results):
        if path.exists() and not paths.lock.exists():
            raise InputError(f"--output: {path} exists and is not from an earlier run")
    try:
        paths.directory.mkdir(parents=True, exist_ok=True)
        lock = paths.lock.open("w")
    except OSError as error:
        raise InputError(f"--output: cannot write to {directory}: {error.strerror}") from error
    with lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise InputError(f"--output: another run is using {directory}") from error
        for path in results:
            remove_path(path)
        yield paths
