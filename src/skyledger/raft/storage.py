"""Stores a core's writes in append-only segments. Every call blocks, and may come from any thread."""

import threading
from collections import deque
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import NamedTuple, cast

from skyledger.raft.directory import (
    SEGMENT,
    SNAPSHOT,
    GroupDirectory,
    LogRecord,
    RuntimeRecord,
    SnapshotRecord,
    convert_sync_error,
    get_runtime_path,
)
from skyledger.raft.errors import CorruptionError, SyncFailedError
from skyledger.raft.frames import (
    FORMAT_VERSION,
    SNAPSHOT_FORMAT_VERSION,
    Frame,
    RecordT,
    open_required_file,
    read_frame,
    write_frame,
)
from skyledger.raft.log import Payload, Snapshot, StoredPayloads
from skyledger.raft.nonces import build_nonce, get_incarnation
from skyledger.raft.quorum import Status
from skyledger.raft.recovery import read_runtime_record, recover_log
from skyledger.raft.repair import (
    can_recover_log,
    create_repair_directory,
    finish_repair,
    get_repair_directory,
)
from skyledger.raft.state import HardState, RecoveredState, Write
from skyledger.system.disk import Disk
from skyledger.system.errors import InputError

SCRUB_BATCH_BYTES = 16 << 20
SCRUB_MIN_FRAME_BYTES = 512 << 10  # Charged for a smaller frame, which bounds the frames per batch.
INITIAL_RECORD = LogRecord(0, 0, HardState(), 0, 0, 0, 0, [])


def initialize_group(disk: Disk, name: str, record: LogRecord = INITIAL_RECORD) -> None:
    """R12.6: create the non-blank directory of a node in a new cluster."""
    directory = GroupDirectory(disk, name)
    directory.create_directory()
    if disk.list_directory(name):
        raise InputError(f"cannot initialize Raft group {name!r}: its directory is not empty")
    _store_frame(directory, directory.get_path(SEGMENT, 0), 0, record, [Payload(b"")] * len(record.entries))
    directory.clear_blank()


class Segment(NamedTuple):
    size: int
    max_index: int  # The highest entry index in any of its frames.


class FileRange(NamedTuple):
    """The frames of one file that start at `offset` or later, and before `end_offset`."""

    kind: str
    number: int
    offset: int
    end_offset: int


class LogStorage:
    def __init__(self, disk: Disk, runtime_disk: Disk, name: str, segment_bytes: int) -> None:
        self.min_incarnation = 0  # `recover_state` raises a used directory's incarnation to this.
        self._own_directory = GroupDirectory(disk, name)
        self._directory = self._own_directory  # A learner writes to another.
        self._runtime_disk = runtime_disk
        self._runtime_path = get_runtime_path(name)
        self._segment_bytes = segment_bytes
        self._lock = threading.Lock()
        self._is_closed = False
        self._is_blank = True
        self._segments: dict[int, Segment] = {}  # By number.
        self._segment_number = 0
        self._segment_offset = 0
        self._snapshot_index = 0
        self._frame_checksum = 0
        self._last_write: Write | None = None
        self._runtime_record: RuntimeRecord | None = None
        self._last_stored: StoredPayloads = []
        self._unscrubbed_ranges: deque[FileRange] = deque()  # Of the current pass.

    def recover_state(self, new_nonce: int) -> RecoveredState:
        """Read the directory. The node takes `new_nonce` unless the restart is warm."""
        with self._lock:
            self._check_open()
            finish_repair(self._directory)
            log = recover_log(self._directory)
            self._is_blank = self._directory.is_blank()
            if log.last_frame is None:
                return RecoveredState(new_nonce)
            # The last call that can fail, so a failure changes no field.
            runtime = self._read_runtime_record()
            for number, frames in log.segments.items():
                self._segment_number, self._segment_offset = number, 0
                for frame in frames:
                    self._track_frame(frame)
            self._snapshot_index = log.snapshot.index
            # R12.6: a used directory keeps its incarnation, even if its machine gets a newer cluster file.
            last_nonce = log.last_frame.record.nonce
            is_successor = get_incarnation(last_nonce) < self.min_incarnation
            if last_nonce and not is_successor:
                new_nonce = build_nonce(get_incarnation(last_nonce), new_nonce)
            nonce, status = new_nonce, Status.BLANK if self._is_blank else Status.RECOVERING
            if runtime is not None and not is_successor and self._is_disk_current(runtime, log.last_frame):
                nonce, status = runtime.nonce, runtime.status
            last = log.last_frame.record
            return RecoveredState(
                nonce, status, last.hard_state, last.commit_index, log.snapshot, log.entries
            )

    def start_repair(self, new_nonce: int) -> RecoveredState:
        """R22: call it if `recover_state` keeps failing. It keeps the own log and the runtime file."""
        with self._lock:
            self._check_open()
            # R12.6: after a higher incarnation, the peers would reject the own log when it reads again.
            if runtime := self._read_runtime_record():
                new_nonce = build_nonce(max(get_incarnation(runtime.nonce), self.min_incarnation), new_nonce)
            self._directory, self._is_blank = create_repair_directory(self._own_directory), True
            return RecoveredState(new_nonce, Status.LEARNER)

    def can_recover_own_log(self) -> bool:
        return can_recover_log(self._own_directory)

    def store_write(self, write: Write) -> StoredPayloads:
        """Make `write` durable. After an `OSError`, call again with the same `write`."""
        with self._lock:
            self._check_open()
            if write is not self._last_write:
                self._last_stored = self._store_snapshot(write.update.snapshot) + self._append_frame(write)
                self._last_write = write
            if self._is_blank and write.status is Status.VOTER:
                self._directory.clear_blank()
                self._is_blank = False
            if write.status is not Status.LEARNER:
                self._write_runtime_record(RuntimeRecord(write.nonce, write.status, self._frame_checksum))
            self._remove_compacted_files(write.update.snapshot.index)
            return self._last_stored

    def scrub_batch(self) -> bool:
        """Verify the next stored frames, or raise `CorruptionError`. Return whether a pass has finished.

        Reads do not hold the lock, which would delay commits. Only one call may be in progress.
        After an `OSError`, the next call resumes at the same frame.
        """
        self._unscrubbed_ranges = self._unscrubbed_ranges or self._list_ranges()
        remaining_bytes = SCRUB_BATCH_BYTES
        while self._unscrubbed_ranges:
            if frame_bytes := self._verify_next_frame(self._unscrubbed_ranges):
                remaining_bytes -= max(frame_bytes, SCRUB_MIN_FRAME_BYTES)
            if remaining_bytes <= 0:
                return False
        self._restore_runtime_record()
        return True

    def verify_log(self) -> None:
        """Read every stored frame from the device, or raise `CorruptionError`."""
        ranges = self._list_ranges()
        for item in ranges:
            path = self._directory.get_path(item.kind, item.number)
            with suppress(FileNotFoundError), closing(self._directory.disk.open_file(path)) as file:
                file.evict_cache()
        while ranges:
            self._verify_next_frame(ranges)

    def discard_nonce(self) -> None:
        """Make the next `recover_state` a cold start."""
        self._runtime_disk.remove_file(self._runtime_path)

    def read_blank_flag(self) -> bool:
        return self._own_directory.is_blank() and get_repair_directory(self._own_directory).is_blank()

    def set_blank(self) -> None:
        """Durably record that this node has lost data. Call it after `close`."""
        self.discard_nonce()
        self._directory.create_directory()
        self._directory.set_blank()

    def close(self) -> None:
        """Wait for the call in progress and refuse later ones, so that a successor can use the files."""
        with self._lock:
            self._is_closed = True

    def _check_open(self) -> None:
        if self._is_closed:
            raise ValueError(f"the storage of Raft group {self._directory.name!r} is closed")

    def _list_ranges(self) -> deque[FileRange]:
        with self._lock:
            ranges = deque(
                FileRange(SEGMENT, number, 0, item.size) for number, item in self._segments.items()
            )
            if self._snapshot_index:
                ranges.appendleft(FileRange(SNAPSHOT, self._snapshot_index, 0, 1))
            return ranges

    def _verify_next_frame(self, ranges: deque[FileRange]) -> int:
        """Advance `ranges`, and return the bytes verified. Writes and compactions run meanwhile."""
        kind, number, offset, end_offset = ranges[0]
        path = self._directory.get_path(kind, number)
        try:
            if offset < end_offset:
                with closing(open_required_file(self._directory.disk, path)) as file:
                    frame = read_frame(file, path, offset, LogRecord if kind == SEGMENT else SnapshotRecord)
                ranges[0] = FileRange(kind, number, frame.end_offset, end_offset)
                return frame.end_offset - offset
        except (CorruptionError, OSError):
            with self._lock:
                if number in (self._segments if kind == SEGMENT else [self._snapshot_index]):
                    raise
        ranges.popleft()
        return 0

    def _is_disk_current(self, runtime: RuntimeRecord, last_frame: Frame[LogRecord]) -> bool:
        """R12.7. A process killed during a write leaves one further frame, which no reply relied on."""
        return (
            runtime.nonce == last_frame.record.nonce
            and runtime.frame_checksum in (last_frame.checksum, last_frame.record.previous_checksum)
            and (runtime.status is Status.BLANK) == self._is_blank
        )

    def _read_runtime_record(self) -> RuntimeRecord | None:
        return read_runtime_record(self._runtime_disk, self._own_directory.name)

    def _write_runtime_record(self, record: RuntimeRecord) -> None:
        """The directory may be deleted at any time. That is safe: without a record, the restart is cold."""
        self._runtime_record = record
        with suppress(FileNotFoundError):
            try:
                file = self._runtime_disk.open_file(self._runtime_path, create=True)
            except FileNotFoundError:
                self._runtime_disk.make_directory(self._own_directory.name)
                file = self._runtime_disk.open_file(self._runtime_path, create=True)
            with closing(file):
                write_frame(file, self._runtime_path, 0, record)

    def _restore_runtime_record(self) -> None:
        """Keep an idle node's next restart warm. `store_write` reports a runtime disk that fails."""
        with self._lock, suppress(OSError):
            if self._runtime_record and not self._is_closed and self._read_runtime_record() is None:
                self._write_runtime_record(self._runtime_record)

    def _store_snapshot(self, snapshot: Snapshot) -> StoredPayloads:
        """Write `snapshot` if it is new. It takes effect with the first log frame that names it."""
        if snapshot.index == self._snapshot_index:
            return []
        path = self._directory.get_path(SNAPSHOT, snapshot.index)
        record = SnapshotRecord(snapshot.index, snapshot.term, snapshot.nonces, snapshot.history)
        frame = _store_frame(self._directory, path, 0, record, snapshot.chunks)
        return list(zip(snapshot.chunks, frame.locations, strict=True))

    def _append_frame(self, write: Write) -> StoredPayloads:
        if self._segment_offset >= self._segment_bytes:
            self._segment_number += 1
            self._segment_offset = 0
        update = write.update
        record = LogRecord(
            previous_checksum=self._frame_checksum,
            nonce=write.nonce,
            hard_state=write.hard_state,
            commit_index=write.commit_index,
            snapshot_index=update.snapshot.index,
            previous_index=update.previous_index,
            previous_term=update.previous_term,
            entries=[(entry.term, entry.nonces) for entry in update.entries],
        )
        payloads = [entry.payload for entry in update.entries]
        path = self._directory.get_path(SEGMENT, self._segment_number)
        frame = _store_frame(self._directory, path, self._segment_offset, record, payloads)
        self._track_frame(frame)
        return list(zip(payloads, frame.locations, strict=True))

    def _track_frame(self, frame: Frame[LogRecord]) -> None:
        max_index = self._segments.get(self._segment_number, Segment(0, 0)).max_index
        self._segments[self._segment_number] = Segment(
            frame.end_offset, max(max_index, frame.record.last_index)
        )
        self._segment_offset = frame.end_offset
        self._frame_checksum = frame.checksum

    def _remove_compacted_files(self, snapshot_index: int) -> None:
        """The removals need no fsync, because recovery skips compacted files that reappear."""
        if snapshot_index == self._snapshot_index:
            return
        self._directory.remove_file(SNAPSHOT, self._snapshot_index)
        self._snapshot_index = snapshot_index
        for number, segment in list(self._segments.items()):
            if segment.max_index <= snapshot_index and number != self._segment_number:
                self._directory.remove_file(SEGMENT, number)
                del self._segments[number]


def _store_frame(
    directory: GroupDirectory, path: str, offset: int, record: RecordT, payloads: Sequence[Payload]
) -> Frame[RecordT]:
    """Write and fsync one frame. A frame at `offset` 0 creates its file."""
    disk = directory.disk
    contents = [cast(bytes, payload.content) for payload in payloads]  # Only durable payloads are evicted.
    with closing(open_required_file(disk, path) if offset else disk.open_file(path, create=True)) as file:
        if file.get_size() < offset:
            raise CorruptionError(f"{path}: file is shorter than the {offset} bytes written to it")
        version = SNAPSHOT_FORMAT_VERSION if isinstance(record, SnapshotRecord) else FORMAT_VERSION
        frame = write_frame(file, path, offset, record, contents, version)
        try:
            with convert_sync_error(path):
                file.sync()
        except SyncFailedError:
            # Nothing relies on the frame. On ext4, its blocks can otherwise stay unreadable until a remount.
            with suppress(OSError):
                file.truncate(offset)
            raise
    if offset == 0:
        directory.sync_directory()
    return frame
