import itertools

from skyledger.system.buffers import SplitBuffer


def test_every_slice_of_a_split_buffer_equals_that_of_the_concatenation():
    parts = [b"", b"abc", b"", b"d", b"efgh", b""]
    buffer, expected = SplitBuffer(parts), b"".join(parts)
    assert (len(buffer), bytes(buffer)) == (len(expected), expected)
    for start, stop in itertools.combinations_with_replacement(range(len(expected) + 3), 2):
        assert buffer[start:stop] == expected[start:stop]
    assert buffer[4:8].obj is parts[4]
