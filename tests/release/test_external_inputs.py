"""One external input with two digests is found in bounded memory (R18.3)."""

from contextlib import closing

import numpy as np
import pytest

from skyledger.formats.file_index import ENTRY_DTYPE, FileIndex
from skyledger.protocol.release import MAX_KEY, FileEntries
from skyledger.release.partitioned_index import PartitionedFileIndex, TemporaryFileError


def build_entries(changed_rank):
    """Return 20 parts with two entries for each of 1,000 files, and the expected conflicts."""
    entries = np.frombuffer(np.random.default_rng(0).bytes(1000 * ENTRY_DTYPE.itemsize), ENTRY_DTYPE).copy()
    entries["block"] = 1
    copies, expected = entries[::-1].copy(), []
    copies["block"] = 2
    if changed_rank is not None:
        copies["digest"][row := copies["key"].argsort()[changed_rank]] = 0
        expected = [(copies["key"][row], [1, 2])]
    return np.split(np.concatenate([entries, copies]), 20), expected


@pytest.mark.parametrize("changed_rank", [None, 0, 49, 50, 999])
def test_passes_over_key_ranges_find_exactly_the_changed_file(changed_rank):
    parts, expected = build_entries(changed_rank)
    conflicts, first_key = [], 0
    while first_key <= MAX_KEY:
        index = FileIndex(50, first_key)
        for part in parts:
            index.add_entries(FileEntries(part.tobytes(), MAX_KEY))
        conflicts += filter(None, [index.find_conflict()])
        assert len(index.encode_entries().records) <= 51 * ENTRY_DTYPE.itemsize
        first_key = index.last_key + 1
    assert conflicts == expected


@pytest.mark.parametrize("max_entry_count", [250, 2000])
@pytest.mark.parametrize("changed_rank", [None, 0, 500, 999])
def test_partitions_find_exactly_the_changed_file(changed_rank, max_entry_count):
    parts, expected = build_entries(changed_rank)
    with closing(PartitionedFileIndex(max_entry_count)) as index:
        for part in parts:
            index.add_records(part.tobytes())
        assert [index.find_conflict()] == (expected or [None])


def test_failure_of_the_temporary_file_names_tmpdir(monkeypatch, tmp_path):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "missing"))
    with pytest.raises(TemporaryFileError, match="TMPDIR"):
        PartitionedFileIndex(1).add_records(bytes(2 * ENTRY_DTYPE.itemsize))
