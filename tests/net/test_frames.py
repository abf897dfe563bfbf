import contextlib
import itertools
from unittest import mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skyledger.net.codec import decode_body
from skyledger.net.frames import (
    HEADER,
    MAX_FRAME_BYTES,
    Frame,
    FrameDecoder,
    FrameError,
    FrameKind,
    encode_prefix,
    split_frame,
)
from skyledger.net.rpc import ErrorCode
from tests.net.harness import expect_error

KINDS = [kind for kind in FrameKind if kind is not FrameKind.PART]
FRAMES = st.builds(
    Frame, st.sampled_from(KINDS), st.integers(0, 2**64 - 1), st.binary(max_size=255), st.binary()
)


def encode_frames(frames):
    return b"".join(encode_prefix(*frame[:3], len(frame.body)) + frame.body for frame in frames)


@settings(deadline=None)
@given(st.lists(FRAMES, max_size=6), st.lists(st.integers(0, 200)))
def test_frames_survive_any_segmentation(frames, offsets):
    data, decoder, decoded = encode_frames(frames), FrameDecoder(), []
    for start, end in itertools.pairwise([0, *sorted(offsets), None]):
        decoded += decoder.decode_frames([data[start:end]])
    assert decoded == frames


@settings(deadline=None)
@given(st.lists(FRAMES, max_size=6), st.lists(st.integers(0, 400)), st.integers(1, 4))
def test_split_frames_are_joined_after_any_segmentation(frames, offsets, max_frame_bytes):
    with mock.patch("skyledger.net.frames.MAX_FRAME_BYTES", max_frame_bytes):
        data = encode_frames(part for frame in frames for part in split_frame(frame))
        decoder, decoded = FrameDecoder(), []
        for start, end in itertools.pairwise([0, *sorted(offsets), None]):
            decoded += decoder.decode_frames([data[start:end]])
    assert decoded == frames
    assert not (decoder.part_bytes or decoder.transfer_call_id)


def test_parts_stay_within_the_message_limit(monkeypatch):
    monkeypatch.setattr("skyledger.net.frames.MAX_MESSAGE_BYTES", 25)
    with pytest.raises(FrameError, match="message of 30 bytes exceeds"):
        FrameDecoder().decode_frames([encode_frames([Frame(FrameKind.PART, 1, b"", bytes(10))] * 3)])


@settings(deadline=None)
@given(st.lists(FRAMES, min_size=1, max_size=3), st.integers(0, 60), st.binary(min_size=1))
def test_corrupt_stream_is_rejected_or_decodes_to_its_own_prefix(frames, offset, corruption):
    data = encode_frames(frames)
    data = data[:offset] + corruption + data[offset + len(corruption) :]
    with contextlib.suppress(FrameError):
        assert data.startswith(encode_frames(FrameDecoder().decode_frames([data])))


def test_size_limit_is_checked_before_the_body_arrives():
    assert FrameDecoder().decode_frames([encode_prefix(FrameKind.REPLY, 1, b"", MAX_FRAME_BYTES)]) == []
    with pytest.raises(FrameError, match="exceeds the limit"):
        FrameDecoder().decode_frames([encode_prefix(FrameKind.REPLY, 1, b"", MAX_FRAME_BYTES + 1)])


def test_header_layout_is_stable():
    prefix = encode_prefix(FrameKind.REQUEST, 2, b"m", 3)
    assert prefix[: HEADER.size] == bytes.fromhex("534c 06 01 0000000000000002 01 00000003")


@pytest.mark.parametrize(
    "body",
    [b"", b"\xc1", b"\x01", b"\x91\xa1\xff", b"\x91" * 100_000, b"\xdd\xff\xff\xff\xff"],
    ids=["empty", "reserved byte", "wrong type", "invalid UTF-8", "deep nesting", "false array length"],
)
def test_malformed_body_is_invalid(body):
    with expect_error(ErrorCode.INVALID):
        decode_body(memoryview(body), list)
