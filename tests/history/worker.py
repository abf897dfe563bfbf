"""`python -m tests.history.worker HISTORY_DIRECTORY node worker ...`: the real command, with a recorder."""

import contextlib
import os
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from unittest import mock

from skyledger.cli.main import main
from skyledger.config.cluster import ClusterConfig
from skyledger.net.rpc import Identity
from skyledger.worker import row_replication
from tests.history.recorder import RecordingNetwork, create_site_recorder


def run_recorded_command(history_directory: Path, arguments: list[str]) -> None:
    @contextlib.asynccontextmanager
    async def open_recording_network(
        cluster: ClusterConfig, directory: Path, identity: Identity, *options: object
    ) -> AsyncIterator[RecordingNetwork]:
        recorder = create_site_recorder(history_directory, cluster, identity.site, identity.role)
        with contextlib.closing(recorder):
            async with recorder.open_network(cluster, directory, identity, *options) as network:
                yield network

    if os.getpid() % 2:  # A history's reports are small, so about half of the workers spool all of theirs.
        row_replication.MAX_LOGGED_ROW_BYTES = 0
    with mock.patch("skyledger.cli.node.open_network", open_recording_network):
        main(arguments)


if __name__ == "__main__":
    run_recorded_command(Path(sys.argv[1]), sys.argv[2:])
