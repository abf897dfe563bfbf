"""The output directory of a run. A run deletes only what it can attribute to an earlier run."""

import contextlib
import fcntl
import json
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from skyledger.release.layout import SUMMARY_PATH
from skyledger.system.errors import InputError
from skyledger.testbed.disks import remove_path

CLUSTER_MARKER = "created-by-run"  # Not hidden, so that `rm cluster/*` removes it.
RELEASES_MARKER = ".created-by-run"  # No campaign has this name.

_LOG_NAME = re.compile(r"(.+-(registry|store|worker)-\d+|link-.+-.+)\.log")


class OutputPaths:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        self.lock = self.directory / ".skyledger-run"  # Also lists the root digests that runs have exported.
        self.release = self.directory / "release"
        self.new_release = self.directory / "new-release"
        self.previous_release = self.directory / "previous-release"
        self.other_releases = self.directory / "other-releases"  # Those of `[[campaigns]]`, by name.
        self.report = self.directory / "report.json"
        self.status_log = self.directory / "status.jsonl"
        self.logs = self.directory / "logs"
        self.cluster = self.directory / "cluster"
        self.cluster_file = self.cluster / "cluster.toml"
        self.data = self.cluster / "data"
        self.disk_copies = self.cluster / "disk-copies"

    def get_shared_storage(self, site: str) -> Path:
        return self.data / f"{site}-storage"

    def create_cluster_directory(self) -> None:
        """The marker distinguishes it from a deployment, which has the same files."""
        self.cluster.mkdir()
        (self.cluster / CLUSTER_MARKER).touch()

    def create_releases_directory(self) -> None:
        self.other_releases.mkdir()
        (self.other_releases / RELEASES_MARKER).touch()

    def remove_cluster_directory(self) -> None:
        """Remove the marker last, so that the next run finishes an interrupted removal."""
        paths = [] if self.cluster.is_symlink() else list(self.cluster.glob("*"))
        for path in sorted(paths, key=lambda path: path.name == CLUSTER_MARKER):
            remove_path(path)
        remove_path(self.cluster)

    def install_new_release(self) -> None:
        """Move a complete export to `release`. An earlier run's becomes `previous_release`."""
        self._record_root_digest(_read_root_digest(self.new_release))
        self.check_ownership()  # A run can last hours.
        if self.release.exists():
            remove_path(self.previous_release)
            self.release.rename(self.previous_release)
        self.new_release.rename(self.release)

    def check_ownership(self) -> None:
        """Raise `InputError` if a path that a run replaces is not from a run."""
        report = _read_object(self.report)
        root_digests = {
            str(report.get("release")),
            *(self.lock.read_text().split() if self.lock.exists() else ()),
        }
        is_owned = {
            self.cluster: (self.cluster / CLUSTER_MARKER).exists(),
            self.other_releases: (self.other_releases / RELEASES_MARKER).exists(),
            self.logs: True,  # Only the processes' logs are deleted.
            self.status_log: True,
            self.report: {"format_version", "makespan_s"} <= report.keys(),
        }
        with contextlib.suppress(FileNotFoundError), self.status_log.open("rb") as file:
            is_owned[self.status_log] = not (line := file.readline()) or b'"accepted_job_count":' in line
        for path in (self.release, self.previous_release, self.new_release):
            is_owned[path] = _read_root_digest(path) in root_digests
        for path in is_owned:
            if path.exists() and not (is_owned[path] and self.lock.exists()):
                raise InputError(f"--output: {path} exists and is not from an earlier run; move it away")

    def remove_earlier_report(self) -> None:
        self._record_root_digest(_read_object(self.report).get("release"))
        remove_path(self.report)

    def remove_earlier_results(self) -> None:
        self.remove_earlier_report()
        for path in (self.new_release, self.other_releases, self.status_log):
            remove_path(path)
        for path in self.logs.glob("*"):
            if _LOG_NAME.fullmatch(path.name):
                remove_path(path)
        self.remove_cluster_directory()

    def _record_root_digest(self, root_digest: str | None) -> None:
        if root_digest and root_digest not in self.lock.read_text().split():
            with self.lock.open("a") as file:
                print(root_digest, file=file)


@contextlib.contextmanager
def lock_output_directory(directory: Path, *, removes_results: bool = True) -> Iterator[OutputPaths]:
    """Exclude concurrent runs, and delete an earlier run's report and by default all but its release."""
    paths = OutputPaths(directory)
    with contextlib.ExitStack() as stack:
        try:
            if not paths.lock.exists():  # A refused directory must not get the marker.
                paths.check_ownership()
            paths.directory.mkdir(parents=True, exist_ok=True)
            fcntl.flock(stack.enter_context(paths.lock.open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
            paths.check_ownership()
            if removes_results:
                paths.remove_earlier_results()
            else:
                paths.remove_earlier_report()
        except BlockingIOError as error:
            raise InputError(f"--output: another run is using {directory}") from error
        except OSError as error:
            raise InputError(f"--output: cannot write to {directory}: {error.strerror}") from error
        yield paths


def _read_root_digest(release_directory: Path) -> str | None:
    return _read_object(release_directory / SUMMARY_PATH).get("root_digest")


def _read_object(path: Path) -> dict[str, Any]:
    """Return the JSON object in `path`, or an empty one if it holds anything else."""
    with contextlib.suppress(OSError, ValueError):
        if isinstance(document := json.loads(path.read_bytes()), dict):
            return document
    return {}
