"""Describes the stored types, one line per field. As a script, it pins those of the unreleased version."""

import enum
import re
import types
import typing
from pathlib import Path

import msgspec

from skyledger.formats.manifest import ManifestHeader
from skyledger.formats.rows_header import CompressedRows, Rows
from skyledger.plan.plan import _StoredPlan
from skyledger.protocol.deployment import Stamp
from skyledger.protocol.ledger import LedgerDelta, Proposal
from skyledger.raft.directory import LogRecord, RuntimeRecord, SnapshotRecord
from skyledger.raft.frames import Metadata
from skyledger.registry.entries import Entry
from skyledger.registry.machine import _Snapshot
from skyledger.specs.stored import AddedIn
from skyledger.system.version import get_max_cluster_version

DIRECTORY = Path(__file__).parent
FORMATS = {
    "ledger entry": Proposal,
    "ledger snapshot": LedgerDelta,
    "registry entry": Entry,
    "registry snapshot": _Snapshot,
    "plan": _StoredPlan,
    "rows": Rows,
    "compressed rows": CompressedRows,
    "stamp": Stamp,
    "manifest header": ManifestHeader,
    "raft frame": Metadata | LogRecord | SnapshotRecord | RuntimeRecord,
}


class Layout:
    """Each line is `NAME: VALUE`. A union or an enumeration has one line for each member."""

    def __init__(self, formats):
        self.lines, self.structs = set(), set()
        for name, value_type in formats.items():
            self.lines.update([f"{name}: {member}" for member in self._list_members(value_type)])

    def _list_members(self, value_type):
        origin, arguments = typing.get_origin(value_type), typing.get_args(value_type)
        if origin in (typing.Union, types.UnionType):
            return sorted(member for argument in arguments for member in self._list_members(argument))
        if origin is typing.Literal:
            return list(map(repr, arguments))
        if origin is typing.Annotated:
            limits = "".join(
                f" {item!r}" for item in arguments[1:] if isinstance(item, msgspec.Meta | AddedIn)
            )
            return [member + limits for member in self._list_members(arguments[0])]
        if origin is not None:
            return [
                f"{origin.__name__}[{', '.join(' | '.join(self._list_members(each)) for each in arguments)}]"
            ]
        if value_type is ...:
            return ["..."]
        if issubclass(value_type, enum.Enum):
            self.lines.update(f"{value_type.__name__}: {item.name} = {item.value!r}" for item in value_type)
        elif issubclass(value_type, msgspec.Struct) and value_type not in self.structs:
            self._add_struct(value_type)
        return [value_type.__name__]

    def _add_struct(self, struct):
        self.structs.add(struct)
        name, config = struct.__name__, struct.__struct_config__
        self.lines.add(f"{name}: {'array' if config.array_like else 'map'}, tag {config.tag!r}")
        for index, field in enumerate(msgspec.structs.fields(struct)):
            key = (
                f"{name}.{index:02}.{field.encode_name}"
                if config.array_like
                else f"{name}.{field.encode_name}"
            )
            self.lines.update(
                [f"{key}: {each}{format_default(field)}" for each in self._list_members(field.type)]
            )


def format_default(field):
    if field.required:
        return ""
    return (
        f" = {field.default_factory.__name__}()"
        if callable(field.default_factory)
        else f" = {field.default!r}"
    )


def get_layout_path(version):
    return DIRECTORY / f"layouts/version-{version}.txt"


def read_layout(version):
    return set(get_layout_path(version).read_text().splitlines())


def list_incompatible_lines(released_lines, lines):
    """A later layout may only add types, members of unions, and fields with `AddedIn` and a default.

    It may also allow any string where only the names of the two first stages were allowed.
    """
    released_lines = {
        re.sub(r"'image' \| 'patch'|(?<=: )'(image|patch)'(?!>)", "str", line) for line in released_lines
    }
    released_keys = {line.partition(":")[0] for line in released_lines}
    undeclared_fields = {
        line
        for line in lines
        if (key := line.partition(":")[0]) not in released_keys
        and key.partition(".")[0] in released_keys
        and not ("AddedIn" in line and " = " in line)
    }
    return sorted((released_lines - lines) | undeclared_fields)


if __name__ == "__main__":
    version = get_max_cluster_version()
    if (DIRECTORY / f"version-{version}").exists():
        raise SystemExit(f"cluster version {version} is released; raise get_max_cluster_version() first")
    get_layout_path(version).write_text("".join(f"{line}\n" for line in sorted(Layout(FORMATS).lines)))
