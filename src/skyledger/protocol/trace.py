"""Queries for the provenance of single jobs.

A query passes through the registry leaders, whose connections are open: one from a new process to another
site would first spend two or three round trips on handshakes. Stores extract the rows.
"""

from typing import Literal

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import ExternalFile, FileRef, Message
from skyledger.protocol.storage import SealRequest

MAX_QUERY_RECORDS = 1024  # The same limit applies to the selections of a query.
QUERY_TIMEOUT_S = 30.0

# "provisional": the owner's result, which a reassignment may still revoke.
RowsState = Literal["accepted", "provisional", "unaccepted", "unreachable"]


class RowSelection(Message, frozen=True):
    block: int
    jobs: list[int] = []
    images: list[tuple[int | str, int]] = []  # Instead of `jobs`: exposure ids and detectors.
    counted_jobs: list[int] = []  # Patch jobs for which only the catalog's row count is needed.
    external_file: str | None = None  # A path or a hexadecimal digest, whose readers to find.


class OutputRecord(Message, frozen=True):
    sha256: bytes
    size: int
    pack: FileRef | None  # None if `size` is 0.
    offset: int


class JobRecord(Message, frozen=True):
    """One row of a manifest."""

    outcome: str
    exclusion_reason: str | None
    site: str
    epoch: int
    worker: str
    attempt: int
    finished_at: float
    pipeline_version: str
    outputs: dict[str, OutputRecord]  # Empty for an excluded job.
    input_count: int | None = None  # This and `input_digest` are set if the stage has inputs.
    input_digest: bytes | None = None
    catalog_row_count: int | None = None  # This and `dropped_row_count` are set if it has the catalog.
    dropped_row_count: int | None = None  # Also None if it was not counted.
    duration_s: float | None = None  # `duration_s` and `peak_memory_mib` are None if not measured.
    peak_memory_mib: int | None = None
    external_inputs: dict[str, ExternalFile] | None = None
    reused_from: str | None = None  # The campaign that ran the job; None if the job was not reused.
    environment_digest: str | None = None  # None if the job did not run, or its rows precede version 3.
    table_row_counts: dict[str, int] | None = None  # For each of the stage's `tables`, if it has any.


class SelectedRows(Message, frozen=True):
    """The lists are parallel to those of the selection, or empty if the jobs have no result."""

    state: RowsState
    records: list[JobRecord] = []
    catalog_row_counts: list[int] = []
    file_readers: list[int] = []  # The jobs that read `external_file`.
    recorded_files: list[tuple[str, str]] = []  # Its names and digests in those jobs' software records.
    unobserved_job_count: int = 0  # The other jobs that may have read it.


class RowQuery(Message, frozen=True):
    campaign: str
    selections: list[RowSelection]
    includes_provisional: bool = False  # An unsealed block gives only the first of a selection's `jobs`.


class RowExtraction(Message, frozen=True):
    selection: RowSelection
    state: RowsState
    manifest: FileRef | None
    unsealed_block: SealRequest | None = None  # Locates the rows in the log if there is no manifest.


_OPERATOR = (Role.OPERATOR,)
QUERY_ROWS = Method(
    "trace.query_rows", RowQuery, list[SelectedRows], _OPERATOR, (Role.REGISTRY,), is_cancellable=True
)
EXTRACT_ROWS = Method(
    "trace.extract_rows",
    list[RowExtraction],
    list[SelectedRows],
    (Role.REGISTRY, Role.STORE),
    is_cancellable=True,
)
