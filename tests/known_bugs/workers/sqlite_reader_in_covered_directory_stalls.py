#!/usr/bin/env python
"""A job may read a SQLite database in a directory that `files` covers.

The database is in WAL mode, so a reader creates and removes `-wal` and `-shm` files. The control's is not.
"""

import shutil
import sqlite3

from pipelines import ALLOWED_PIPELINES, IMAGE_FUNCTION, PATCH_FUNCTION, write_files
from support import (
    IS_CONTROL,
    SITES,
    Cluster,
    format_status,
    is_complete,
    log_message,
    run_check,
)

MODULE = """
    import contextlib, sqlite3
    from pathlib import Path
    def calibrate(job):
        with contextlib.closing(sqlite3.connect(Path(__file__).parent / "config/gains.db")) as connection:
            return {"image": str(connection.execute("select gain from gains").fetchall()).encode()}
"""


def check_reader():
    with Cluster(ALLOWED_PIPELINES) as cluster:
        write_files(cluster, {"images.py": MODULE, "config/gains.db": ""})
        connection = sqlite3.connect(cluster.code_directory / "config/gains.db")
        connection.executescript(
            f"pragma journal_mode={'delete' if IS_CONTROL else 'wal'}; create table gains as select 2.0 as "
            f"gain"
        )
        connection.close()
        for site in SITES:
            directory = shutil.copytree(cluster.code_directory, cluster.directory / f"code-{site}")
            cluster.start_worker(site, slot_count=1, options=["--pipeline-path", str(directory)])
        cluster.require_command(
            "submit", cluster.write_campaign(IMAGE_FUNCTION + 'files = ["config"]\n' + PATCH_FUNCTION)
        )
        status = cluster.wait_for_end(30)
        log_message("problems:", str(status.get("problems"))[:900])
        log_message(
            "worker:",
            cluster.read_log("lyra-worker-0").count("entries changed"),
            "discards;",
            cluster.read_log("lyra-worker-0")[-1500:],
        )
        return is_complete(status), "a complete campaign", format_status(status)


run_check(check_reader)
