"""R14: builds that share a log read each other's entries whole, or refuse them."""

from typing import Annotated

import msgspec
import pytest

from skyledger.ledger.machine import LedgerMachine
from skyledger.protocol.codec import Codec
from skyledger.protocol.files import Message
from skyledger.registry.entries import ENTRY_CODEC, ViewUnfrozen
from skyledger.registry.machine import RegistryMachine
from skyledger.specs.stored import AddedIn, StoredMap
from skyledger.system.errors import InputError, NodeRefusedError
from skyledger.system.version import get_max_cluster_version

VERSION = get_max_cluster_version()


class OldStage(StoredMap, frozen=True):
    name: str


class NewStage(OldStage, frozen=True):
    tags: Annotated[list[str], AddedIn(VERSION)] = []


class OldEntry(Message, frozen=True, tag="entry"):
    stages: dict[int, list[OldStage]]


class NewEntry(Message, frozen=True, tag="entry"):
    stages: dict[int, list[NewStage]]
    priority: Annotated[int, AddedIn(VERSION)] = 0


OLD_CODEC, NEW_CODEC = Codec("entry", OldEntry), Codec("entry", NewEntry)


def test_new_build_writes_the_old_builds_bytes_until_the_upgrade():
    entry = NewEntry({1: [NewStage("image")]})
    data = NEW_CODEC.encode(entry, VERSION - 1)
    assert data == msgspec.msgpack.encode((VERSION - 1, OldEntry({1: [OldStage("image")]})))
    assert NEW_CODEC.decode(data) == entry


@pytest.mark.parametrize("entry", [NewEntry({}, priority=1), NewEntry({1: [NewStage("image", ["gpu"])]})])
def test_new_field_is_never_dropped(entry):
    with pytest.raises(InputError, match="run `skyledger cluster upgrade`"):
        NEW_CODEC.encode(entry, VERSION - 1)
    data = NEW_CODEC.encode(entry, VERSION)
    assert NEW_CODEC.decode(data) == entry
    with pytest.raises(NodeRefusedError, match="does not have this build's layout"):
        OLD_CODEC.decode(data)


@pytest.mark.parametrize("machine", [LedgerMachine(), RegistryMachine("lyra")])
def test_later_version_is_refused(machine):
    snapshot = machine.take_snapshot()
    data = bytes([snapshot[0], VERSION + 1]) + snapshot[2:]
    for read_data in (machine.restore, lambda data: machine.apply(1, data)):
        with pytest.raises(NodeRefusedError, match=f"has version {VERSION + 1}, but this build supports"):
            read_data(data)
    assert machine.take_snapshot() == snapshot


@pytest.mark.parametrize("optional_fields", [[], [None, 3]])
def test_version_1_view_without_a_summary_is_not_frozen(optional_fields):
    data = msgspec.msgpack.encode((1, ["frozen", "dr1", 7, {"lyra": 5}, *optional_fields]))
    assert ENTRY_CODEC.decode(data) == ViewUnfrozen("dr1")
