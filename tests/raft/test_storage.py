"""Log recovery after arbitrary histories, crashes and corruption."""

import contextlib
import errno
from random import Random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyledger.raft import frames, storage
from skyledger.raft.errors import SyncFailedError
from skyledger.raft.log import Entry, Payload, Snapshot
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.state import HardState
from skyledger.raft.storage import initialize_group
from skyledger.system.errors import InputError
from tests.raft.cluster import GROUP, Node
from tests.raft.counterexamples import list_segments
from tests.raft.disk import CrashError, CrashingDisk, CrashingFile

operations = st.tuples(
    st.sampled_from(["append", "append", "append", "truncate", "compact", "install"]), st.integers(0, 400)
)
batches = st.lists(operations, min_size=1, max_size=4)
histories = st.lists(batches, min_size=1, max_size=12)
property_settings = settings(max_examples=150, deadline=None, derandomize=True, database=None)


def apply_operation(node, kind, value):
    state, log = node.state, node.state.log
    index = log.snapshot.index + value % (log.last_index - log.snapshot.index + 1)
    data = Random(value).randbytes(value)
    if kind == "append":
        log.append_entry(Entry(state.term, Payload(data), None if value % 5 else {"0": value}))
    elif kind == "truncate":
        state.hard_state = HardState(state.term + 1, ("1", value))
        log.truncate_after(index)
    elif kind == "compact":
        state.commit_index = index
        node.core.compact_log(index, data)
    else:
        state.hard_state = HardState(state.term + 1)
        log.truncate_after(state.commit_index)
        log.set_snapshot(Snapshot(index + 2, state.term, {"0": value}, [Payload(data)]))
        state.commit_index = index + 2


def store_pending_changes(node):
    node.write = node.core.start_write()
    node.finish_write()


def read_contents(node):
    log = node.state.log
    entries = map(log.get_entry, range(log.snapshot.index + 1, log.last_index + 1))
    return (
        node.state.hard_state,
        node.state.commit_index,
        (log.snapshot.index, log.snapshot.term, log.snapshot.nonces),
        [node.load_payload(chunk) for chunk in log.snapshot.chunks],
        [(entry.term, entry.nonces, node.load_payload(entry.payload)) for entry in entries],
    )


def create_node(history, seed=0):
    """Return a node that stored one frame per batch of `history`, and its contents after each frame."""
    node = Node(0, Membership({"site": ["0"]}), Random(seed))
    versions = []
    for batch in [[], *history]:
        for operation in batch:
            apply_operation(node, *operation)
        versions.append(read_contents(node))
        store_pending_changes(node)
    return node, versions


@pytest.mark.slow
@property_settings
@given(histories, st.integers())
def test_reboot_keeps_the_log_and_changes_the_nonce(history, seed):
    node, versions = create_node(history, seed)
    nonce = node.state.nonce
    node.lose_power()
    node.start_process()
    assert read_contents(node) == versions[-1]
    assert node.state.status is Status.RECOVERING
    assert node.state.nonce != nonce


@pytest.mark.slow
@property_settings
@given(histories, batches, st.integers(1, 10), st.booleans(), st.integers())
def test_interrupted_write_is_atomic(history, batch, crash_countdown, is_power_loss, seed):
    node, versions = create_node(history, seed)
    for operation in batch:
        apply_operation(node, *operation)
    nonce, allowed_contents = node.state.nonce, (versions[-1], read_contents(node))
    node.disk.crash_countdown = crash_countdown
    with contextlib.suppress(CrashError):
        store_pending_changes(node)
    node.disk.crash_countdown = 0
    if is_power_loss:
        node.lose_power()
    node.start_process()
    contents = read_contents(node)
    assert contents in allowed_contents
    assert node.state.status is not Status.BLANK
    assert (node.state.nonce != nonce) == is_power_loss

    node.lose_power()  # Recovery must have made durable whatever it returned.
    node.start_process()
    assert read_contents(node) == contents


@pytest.mark.slow
@property_settings
@given(histories, st.data())
def test_flipped_bit_sets_blank_unless_it_is_in_the_final_frame(history, data):
    # The final frame names no new snapshot: losing one that does is detectable, and also sets blank.
    node, versions = create_node([*history, [("append", 99)]])
    nonce = node.state.nonce
    files = {path: content for path, content in node.disk.copy_contents().items() if content}
    path = data.draw(st.sampled_from(sorted(files)))
    offset = data.draw(st.integers(0, len(files[path]) - 1))
    is_final_frame = path == list_segments(node)[-1] and offset >= files[path].rindex(frames.MAGIC)
    node.disk.flip_bit(path, offset)
    for _ in range(2):  # The second start finds no corruption, and must remember the first one's finding.
        node.start_process()
        assert node.state.nonce != nonce
        assert node.state.status is (Status.RECOVERING if is_final_frame else Status.BLANK)
        assert read_contents(node) in (versions[-2:-1] if is_final_frame else versions)
        node.lose_power()


@pytest.mark.slow
@property_settings
@given(histories, st.data())
def test_missing_file_sets_blank_or_loses_nothing(history, data):
    node, versions = create_node(history)
    paths = sorted(node.disk.inodes.keys() - list_segments(node)[-1:])
    node.disk.remove_file(data.draw(st.sampled_from(paths)))
    node.start_process()
    assert node.state.status is Status.BLANK or read_contents(node) == versions[-1]


def test_frames_inside_a_torn_payload_are_not_mistaken_for_later_frames():
    node, versions = create_node([])
    path = list_segments(node)[-1]
    segment = node.disk.inodes[path].data
    node.state.log.append_entry(Entry(0, Payload(segment)))
    store_pending_changes(node)
    node.disk.flip_bit(path, len(segment))
    node.start_process()
    assert (node.state.status, read_contents(node)) == (Status.RECOVERING, versions[-1])


def test_compaction_removes_covered_segments_and_the_previous_snapshot():
    appends = [[("append", 399)]] * 10
    node, _ = create_node([*appends, [("compact", 5)], [("compact", 5)]])
    assert node.disk.list_directory(GROUP) == [f"{5:016d}.segment", f"{10:016d}.snapshot", "initialized"]


def test_scrubber_skips_segments_that_are_compacted_during_its_pass(monkeypatch):
    monkeypatch.setattr(storage, "SCRUB_BATCH_BYTES", 1)
    node, _ = create_node([[("append", 399)]] * 10)
    assert not node.storage.scrub_batch()
    apply_operation(node, "compact", 10)
    store_pending_changes(node)
    # Of the frames that existed when the pass began, only the last one remains.
    assert [node.storage.scrub_batch() for _ in range(2)] == [False, True]


def test_empty_directory_stays_blank_and_cannot_be_initialized_afterwards():
    node, _ = create_node([])
    node.disk = CrashingDisk()
    node.start_process()
    store_pending_changes(node)
    with pytest.raises(InputError, match="not empty"):
        initialize_group(node.disk, GROUP)
    node.lose_power()
    node.start_process()
    assert node.state.status is Status.BLANK


def test_other_format_version_is_refused_and_left_unchanged(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("skyledger.raft.storage.FORMAT_VERSION", 3)
        patch.setattr("skyledger.raft.frames.SNAPSHOT_FORMAT_VERSION", 3)
        node, _ = create_node([[("append", 1)]])
    files = node.disk.copy_contents()
    with pytest.raises(InputError, match="version 3, expected up to 2"):
        node.start_process()
    assert node.disk.copy_contents() == files


def test_fsync_that_reports_a_full_disk_is_fatal(monkeypatch):
    def fail_sync(self):
        raise OSError(errno.ENOSPC, "No space left on device")

    node, _ = create_node([])
    monkeypatch.setattr(CrashingFile, "sync", fail_sync)
    with pytest.raises(SyncFailedError):
        store_pending_changes(node)


@pytest.mark.parametrize("can_truncate", [False, True])
def test_frame_whose_fsync_failed_is_not_taken_for_durable_after_a_restart(can_truncate, monkeypatch):
    def fail_sync(file):
        file.inode.dropped_range = slice(len(file.inode.synced_data), len(file.inode.data))
        raise OSError(errno.EIO, "Input/output error")

    node, _ = create_node([])
    files = node.disk.copy_contents()
    apply_operation(node, "append", 11)
    with monkeypatch.context() as patch:
        patch.setattr(CrashingFile, "sync", fail_sync)
        if not can_truncate:
            patch.setattr(CrashingFile, "truncate", lambda file, _size: fail_sync(file))
        with pytest.raises(SyncFailedError):
            store_pending_changes(node)
    assert (node.disk.copy_contents() == files) == can_truncate
    node.start_process()
    for value in (12, 13):
        apply_operation(node, "append", value)
        store_pending_changes(node)
    acknowledged_contents = read_contents(node)
    for inode in node.disk.inodes.values():
        CrashingFile(node.disk, inode).evict_cache()
    node.lose_power()
    node.start_process()
    assert (node.state.status, read_contents(node)) == (Status.RECOVERING, acknowledged_contents)
