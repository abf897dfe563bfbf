"""R14: no stored type changes by accident."""

from typing import Annotated

import msgspec
import pytest

from skyledger.specs.stored import AddedIn
from skyledger.system.version import get_max_cluster_version
from tests.golden.layout import FORMATS, Layout, list_incompatible_lines, read_layout

MIGRATED_TYPES = {1: ("ViewFrozen.",)}  # By version. Codecs rewrite these before decoding.


def test_layout_is_pinned():
    """After an intended change, run `python -m tests.golden.layout`."""
    assert Layout(FORMATS).lines == read_layout(get_max_cluster_version())


@pytest.mark.parametrize("version", range(1, get_max_cluster_version()))
def test_released_layout_is_only_extended(version):
    """Class names and an array's field names are not stored. Only those may be edited in a released file."""
    lines = list_incompatible_lines(read_layout(version), Layout(FORMATS).lines)
    assert [line for line in lines if not line.startswith(MIGRATED_TYPES.get(version, ()))] == []


def test_stored_types_refuse_unknown_fields():
    assert {
        each for each in Layout(FORMATS).structs if not each.__struct_config__.forbid_unknown_fields
    } == set()


@pytest.mark.parametrize(
    ("fields", "is_compatible"),
    [
        ([("block", int), ("epoch", int, 1), ("size", Annotated[int, AddedIn(2)], 0)], True),
        ([("block", int), ("epoch", int, 1), ("size", int, 0)], False),
        ([("block", int), ("epoch", int, 0)], False),
        ([("block", str), ("epoch", int, 1)], False),
        ([("block", Annotated[int, msgspec.Meta(ge=0)]), ("epoch", int, 1)], False),
        ([("epoch", int), ("block", int, 1)], False),
        ([("block", int)], False),
    ],
)
def test_incompatible_changes_are_detected(fields, is_compatible):
    released_lines, lines = (
        Layout({"entry": msgspec.defstruct("Entry", each, array_like=True)}).lines
        for each in ([("block", int), ("epoch", int, 1)], fields)
    )
    assert (list_incompatible_lines(released_lines, lines) == []) == is_compatible
