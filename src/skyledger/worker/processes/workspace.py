"""What a job can leave behind in a function's process: files, processes and threads."""

import os
import threading

from skyledger.worker.processes.supervisor import adopt_orphans, has_children


class SharedWorkspaceError(Exception):
    """A function used its directory or started a process, so its calls cannot share one child."""


class Workspace:
    """Create it before the pipeline is imported, and call `start_calls` afterwards."""

    def __init__(self) -> None:
        adopt_orphans()
        self._directory = os.getcwd()
        self._import_threads: set[threading.Thread] = set()
        self.is_reusable = True

    def start_calls(self) -> None:
        """Each job needs the files and processes of the import, so these limit the child to one job."""
        os.chdir(self._directory)
        self.is_reusable = not os.listdir() and not has_children()
        self._import_threads = set(threading.enumerate())
        os.utime(self._directory, (0, 0))  # Creating or removing an entry changes that.

    def is_untouched(self) -> bool:
        try:
            has_changed = os.getcwd() != self._directory or os.stat(self._directory).st_mtime != 0
        except OSError:
            return False
        return self.is_reusable and not has_changed and not has_children()

    def clean_directory(self) -> bool:
        """Return whether another job may run in this process. If not, its supervisor cleans up.

        Libraries such as `multiprocessing` remember their directories and processes, and fail without them.
        """
        has_threads = threading.active_count() > 1 and any(
            not thread.daemon and thread not in self._import_threads for thread in threading.enumerate()
        )
        self.is_reusable &= not has_threads and not has_children()
        try:
            os.chdir(self._directory)
            for name in os.listdir(self._directory):
                os.unlink(f"{self._directory}/{name}")
        except OSError:  # Unlinking a subdirectory raises this too.
            self.is_reusable = False
        return self.is_reusable
