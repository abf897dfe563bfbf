"""R12.5: rebuild the log from a directory that may hold a torn write, corruption or nothing."""

import errno
import logging
from collections.abc import Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field, replace

from skyledger.raft.directory import (
    MARKER,
    SEGMENT,
    SNAPSHOT,
    GroupDirectory,
    LogRecord,
    RuntimeRecord,
    SnapshotRecord,
    convert_sync_error,
    get_runtime_path,
)
from skyledger.raft.errors import CorruptionError
from skyledger.raft.frames import Frame, is_final_frame, open_required_file, read_frame
from skyledger.raft.log import Entry, Log, Payload, Snapshot
from skyledger.raft.messages import LogSummary
from skyledger.raft.quorum import Status
from skyledger.system.disk import Disk, File, has_file

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class RecoveredLog:
    segments: dict[int, list[Frame[LogRecord]]] = field(default_factory=dict)  # By ascending number.
    last_frame: Frame[LogRecord] | None = None
    snapshot: Snapshot = field(default_factory=Snapshot)
    entries: list[Entry] = field(default_factory=list)
    corruption: str | None = None  # Why fsynced data is lost.


def scan_log(directory: GroupDirectory) -> RecoveredLog:
    """Return the state after the last usable frame, without changing the directory."""
    log = _scan_segments(directory)
    frames = [frame for segment in log.segments.values() for frame in segment]
    try:
        if not frames:
            raise CorruptionError("the log has no valid frame")
        snapshot = _load_snapshot(directory, frames[-1].record.snapshot_index)
        return replace(
            log, last_frame=frames[-1], snapshot=snapshot, entries=_replay_frames(snapshot, frames)
        )
    except CorruptionError as error:
        return RecoveredLog(corruption=f"{log.corruption or error}; no entry is usable")


def recover_log(directory: GroupDirectory) -> RecoveredLog:
    """Make the result of `scan_log` durable, and delete everything else. R22: all reads succeed first."""
    directory.create_directory()
    _flush_last_segment(directory)
    log = scan_log(directory)
    if log.corruption:
        logger.warning("%s: starting blank: %s", directory.name, log.corruption)
        directory.set_blank()
    if log.segments:
        number, frames = next(reversed(log.segments.items()))
        _truncate_segment(directory, number, frames[-1].end_offset if frames else 0)
    for number in directory.list_numbers(SEGMENT):
        if number not in log.segments:
            directory.remove_file(SEGMENT, number)
    for number in directory.list_numbers(SNAPSHOT):
        if number != log.snapshot.index:
            directory.remove_file(SNAPSHOT, number)
    directory.sync_directory()
    return log


def read_runtime_record(runtime_disk: Disk, name: str) -> RuntimeRecord | None:
    path = get_runtime_path(name)
    try:
        with closing(runtime_disk.open_file(path)) as file:
            return read_frame(file, path, 0, RuntimeRecord).record
    except (CorruptionError, FileNotFoundError):
        return None


def summarize_log(directory: GroupDirectory, runtime_disk: Disk | None = None) -> LogSummary:
    """Read the intact frames and snapshots, without changing the directory."""
    runtime = read_runtime_record(runtime_disk, directory.name) if runtime_disk else None  # The log may grow.
    if not directory.exists():
        return LogSummary()
    frames: list[Frame[LogRecord]] = []
    for number in directory.list_numbers(SEGMENT):
        with closing(directory.disk.open_file(path := directory.get_path(SEGMENT, number))) as file:
            frames += _read_valid_frames(file, path)[0]
    nonces = {
        nonce for frame in frames for _, each in frame.record.entries if each for nonce in each.values()
    }
    for number in directory.list_numbers(SNAPSHOT):
        with suppress(CorruptionError):
            nonces.update(_load_snapshot(directory, number).nonces.values())
    own_nonces = frozenset(frame.record.nonce for frame in frames)
    summary = LogSummary(frozenset(nonces), own_nonces, is_blank=directory.is_blank())
    if not frames:
        return summary
    try:
        snapshot = _load_snapshot(directory, frames[-1].record.snapshot_index)
        log = Log(snapshot, _replay_frames(snapshot, frames), cache_bytes=0)
    except CorruptionError:
        return summary
    commit_index = max(frames[-1].record.commit_index, snapshot.index)
    is_voter = any(
        runtime == RuntimeRecord(frame.record.nonce, Status.VOTER, checksum)
        for frame in frames
        for checksum in (frame.checksum, frame.record.previous_checksum)
    )
    return LogSummary(
        summary.nonces,
        summary.own_nonces,
        snapshot.index,
        commit_index,
        log.collect_nonces(commit_index),
        is_voter,
        summary.is_blank,
    )


def _flush_last_segment(directory: GroupDirectory) -> None:
    """The previous process may have left its last frame in the page cache only.

    If its fsync failed, Linux keeps those pages as clean. They read well, and no later fsync writes them.
    """
    for number in directory.list_numbers(SEGMENT)[-1:]:
        with closing(directory.disk.open_file(path := directory.get_path(SEGMENT, number))) as file:
            with convert_sync_error(path):
                file.sync()
            file.evict_cache()


def _truncate_segment(directory: GroupDirectory, number: int, size: int) -> None:
    with closing(directory.disk.open_file(path := directory.get_path(SEGMENT, number))) as file:
        if size < file.get_size():
            file.truncate(size)
            with convert_sync_error(path):
                file.sync()


def _scan_segments(directory: GroupDirectory) -> RecoveredLog:
    """Return the frames before the first invalid one."""
    segments = {}
    numbers = _list_all_segments(directory)
    for number in numbers:
        path = directory.get_path(SEGMENT, number)
        with closing(directory.disk.open_file(path)) as file:
            segments[number], end_offset = _read_valid_frames(file, path)
            # A frame is written only after its predecessor's fsync, so only the final one can be torn.
            is_intact = end_offset == file.get_size()
            if not (is_intact or (number == numbers[-1] and is_final_frame(file, path, end_offset))):
                return RecoveredLog(segments, corruption=f"{path}: corrupt frame at offset {end_offset}")
    return RecoveredLog(segments)


def _list_all_segments(directory: GroupDirectory) -> list[int]:
    """R22: a listing that omits files without an error must not look like their loss."""
    disk, numbers = directory.disk, directory.list_numbers(SEGMENT)
    neighbours = {number + step for number in numbers for step in (-1, 1) if number + step >= 0} or {0}
    paths = [directory.get_path(SEGMENT, number) for number in sorted(neighbours.difference(numbers))]
    if not numbers and MARKER not in disk.list_directory(directory.name):
        paths.append(f"{directory.name}/{MARKER}")
    for path in paths:
        if has_file(disk, path):
            raise OSError(errno.EIO, "the directory's listing omits a file", path)
    return numbers


def _read_valid_frames(file: File, path: str) -> tuple[list[Frame[LogRecord]], int]:
    frames: list[Frame[LogRecord]] = []
    offset = 0
    while True:
        try:
            frames.append(read_frame(file, path, offset, LogRecord))
        except CorruptionError:
            return frames, offset
        offset = frames[-1].end_offset


def _load_snapshot(directory: GroupDirectory, index: int) -> Snapshot:
    if index == 0:
        return Snapshot()
    path = directory.get_path(SNAPSHOT, index)
    with closing(open_required_file(directory.disk, path)) as file:
        frame = read_frame(file, path, 0, SnapshotRecord)
    if frame.record.index != index:
        raise CorruptionError(f"{path}: holds the snapshot of index {frame.record.index}")
    record = frame.record
    return Snapshot(index, record.term, record.nonces, list(map(Payload, frame.locations)), record.history)


def _replay_frames(snapshot: Snapshot, frames: Sequence[Frame[LogRecord]]) -> list[Entry]:
    """Return the entries after `snapshot`.

    An earlier frame that does not connect was superseded by the snapshot. If the last one connects, the
    log matching property makes the whole result right, whichever segments are missing.
    """
    entries: list[Entry] = []
    for frame in frames[:-1]:
        _apply_frame(snapshot, entries, frame)
    if not _apply_frame(snapshot, entries, frames[-1]):
        raise CorruptionError(f"entries up to index {frames[-1].record.previous_index} are missing")
    return entries


def _apply_frame(snapshot: Snapshot, entries: list[Entry], frame: Frame[LogRecord]) -> bool:
    """Update `entries` as a follower would. Return whether `frame` connects to them."""
    record = frame.record
    compacted_count = max(snapshot.index - record.previous_index, 0)
    kept_count = max(record.previous_index - snapshot.index, 0)
    if compacted_count > len(record.entries) or kept_count > len(entries):
        return False
    previous_term = record.entries[compacted_count - 1][0] if compacted_count else record.previous_term
    if previous_term != (entries[kept_count - 1].term if kept_count else snapshot.term):
        return False
    pairs = zip(record.entries[compacted_count:], frame.locations[compacted_count:], strict=True)
    entries[kept_count:] = [Entry(term, Payload(location), nonces) for (term, nonces), location in pairs]
    return True
