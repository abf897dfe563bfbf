"""A temporary PostgreSQL primary with two standbys and quorum commit, and binary COPY into it.

The servers listen only on Unix sockets in a private directory, so PostgreSQL pays for neither TCP nor TLS.
"""

import contextlib
import os
import pwd
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import psycopg

PORTS = {"primary": 5432, "standby1": 5433, "standby2": 5434}  # These only name the socket files.
START_TIMEOUT_S = 60
SETTINGS = """
listen_addresses = ''
fsync = on
synchronous_commit = on
synchronous_standby_names = 'ANY 1 (standby1, standby2)'
max_connections = 500
shared_buffers = 4GB
wal_buffers = 64MB
max_wal_size = 8GB
wal_keep_size = 2GB
checkpoint_timeout = 1h
autovacuum = off
hot_standby = off
"""
SCHEMA = """
CREATE TABLE outputs (
    job bigint, size integer NOT NULL, output smallint, sha256 bytea NOT NULL, PRIMARY KEY (job, output)
)
"""

_COLUMNS = {"job": ">i8", "size": ">i4", "output": ">i2", "sha256": "V32"}
_ROW_DTYPE = np.dtype(
    [("field_count", ">i2")]
    + [(name, [("length", ">i4"), ("value", dtype)]) for name, dtype in _COLUMNS.items()]
)
_COPY_HEADER, _COPY_TRAILER = b"PGCOPY\n\xff\r\n\0" + bytes(8), b"\xff\xff"


def connect_primary(directory: Path) -> psycopg.Connection:
    """Connect to the cluster that `open_postgres(directory)` started."""
    host = str(directory / "postgres")
    return psycopg.connect(host=host, port=PORTS["primary"], user="postgres", autocommit=True)


def copy_rows(
    connection: psycopg.Connection, jobs: np.ndarray, sizes: np.ndarray, sha256: np.ndarray
) -> None:
    """Commit one transaction. `sizes` and `sha256` have the shape (job count, output count)."""
    rows = np.empty(sha256.shape, _ROW_DTYPE)
    rows["field_count"] = len(_COLUMNS)
    columns = (jobs[:, None], sizes, np.arange(sha256.shape[1]), sha256)
    for name, values in zip(_COLUMNS, columns, strict=True):
        rows[name]["length"], rows[name]["value"] = rows[name]["value"].itemsize, values
    with connection.cursor() as cursor, cursor.copy("COPY outputs FROM STDIN (FORMAT BINARY)") as copy:
        copy.write(_COPY_HEADER + rows.tobytes() + _COPY_TRAILER)


def check_row_count(connection: psycopg.Connection, expected_count: int) -> None:
    (row_count,) = connection.execute("SELECT count(*) FROM outputs").fetchone()
    if row_count != expected_count:
        raise RuntimeError(f"PostgreSQL has {row_count} rows; expected {expected_count}")


@contextlib.contextmanager
def open_postgres(directory: Path) -> Iterator[psycopg.Connection]:
    """Yield a connection to a new cluster under `directory`, with an empty table `outputs`."""
    root, programs = directory / "postgres", _find_program_directory()
    process_options = _create_server_directory(root)
    initdb = [programs / "initdb", "--no-sync", "--no-locale", "--auth=trust", "--username=postgres"]
    subprocess.run([*initdb, "primary"], check=True, stdout=subprocess.DEVNULL, **process_options)
    with (root / "primary/postgresql.conf").open("a") as config:
        config.write(SETTINGS)
    for name in list(PORTS)[1:]:
        subprocess.run(["cp", "-a", "primary", name], check=True, **process_options)
        (root / name / "standby.signal").touch()
    with contextlib.ExitStack() as stack:
        log = stack.enter_context((root / "log").open("ab"))
        for name, port in PORTS.items():
            upstream = f"host={root} port={PORTS['primary']} user=postgres application_name={name}"
            command = [programs / "postgres", "-D", name, "-k", root, "-p", str(port)]
            command += ["-c", f"primary_conninfo={upstream}"]
            server = stack.enter_context(subprocess.Popen(command, stderr=log, **process_options))
            stack.callback(server.send_signal, signal.SIGQUIT)  # Shuts down without a checkpoint.
        _wait_for_standbys(directory)
        connection = stack.enter_context(connect_primary(directory))
        connection.execute(SCHEMA)
        yield connection


def _find_program_directory() -> Path:
    initdb = shutil.which("initdb") or max(Path("/usr/lib/postgresql").glob("*/bin/initdb"), default=None)
    if initdb is None:
        raise RuntimeError("initdb is neither on PATH nor under /usr/lib/postgresql; install PostgreSQL")
    return Path(initdb).resolve().parent


def _create_server_directory(root: Path) -> dict[str, Any]:
    """Return the `subprocess` options that run a program in it. PostgreSQL refuses to run as root."""
    root.mkdir(0o700)
    if os.geteuid() != 0:
        return {"cwd": root}
    account = pwd.getpwnam("nobody")
    root.parent.chmod(0o711)
    os.chown(root, account.pw_uid, account.pw_gid)
    return {"cwd": root, "user": account.pw_uid, "group": account.pw_gid, "extra_groups": []}


def _wait_for_standbys(directory: Path) -> None:
    query = "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'quorum'"
    deadline = time.monotonic() + START_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(psycopg.OperationalError), connect_primary(directory) as connection:
            if connection.execute(query).fetchone() == (len(PORTS) - 1,):
                return
        time.sleep(0.1)
    log = (directory / "postgres/log").read_text()
    raise RuntimeError(f"the standbys did not join the quorum within {START_TIMEOUT_S} s:\n{log}")
