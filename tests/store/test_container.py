import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyledger.protocol.store import CHUNK_BYTES
from skyledger.store.container import CorruptFileError, encode_header, open_container
from skyledger.store.layout import format_path, parse_name
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError
from tests.simulation.disk import SimulatedDisk
from tests.store.harness import make_file

FILE, CONTENTS = make_file(3 * CHUNK_BYTES + 17)
POSITIONS = st.integers(0, FILE.size) | st.sampled_from([CHUNK_BYTES, 2 * CHUNK_BYTES, FILE.size])


@settings(deadline=None)
@given(st.lists(st.tuples(POSITIONS, POSITIONS).map(sorted), max_size=8))
def test_ranges_in_any_order_match_the_contents(bounds):
    with open_container(SimulatedDisk(), "file", FILE, create=True) as container:
        container.write_chunks(0, CONTENTS)
        data = b"".join(
            container.read_buffers([start for start, _ in bounds], [end - start for start, end in bounds])
        )
    assert data == b"".join(CONTENTS[start:end] for start, end in bounds)


@settings(deadline=None)
@given(st.integers(0, 60) | POSITIONS)
def test_any_flipped_byte_is_detected(offset):
    disk = SimulatedDisk()
    with open_container(disk, "file", FILE, create=True) as container:
        container.write_chunks(0, CONTENTS)
        disk.flip_bytes("file", offset)
        with pytest.raises(CorruptFileError):
            container.verify_header()
            container.compute_digest()


def test_unwritten_chunks_of_a_sparse_file_are_missing(tmp_path):
    with open_container(LocalDisk(tmp_path), "file", FILE, create=True) as container:
        container.write_chunks(2 * CHUNK_BYTES, CONTENTS[2 * CHUNK_BYTES : 3 * CHUNK_BYTES])
        assert list(container.iterate_missing_chunks()) == [0, 1, 3]


def test_other_version_is_an_error_but_not_corruption():
    with open_container(SimulatedDisk(), "file", FILE, create=True) as container:
        container.handle.write(0, encode_header(2))
        with pytest.raises(SkyledgerError, match="version 2") as caught:
            container.verify_header()
    assert not isinstance(caught.value, CorruptFileError)


def test_paths_encode_the_file_and_other_paths_are_ignored():
    name = format_path(FILE).removeprefix("files/")
    assert parse_name(name) == FILE
    assert parse_name(name + ".backup") is None
    assert parse_name(name.replace("+1+", "+01+")) is None
