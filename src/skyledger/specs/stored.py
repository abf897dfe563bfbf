"""Bases and annotations of stored types. Decoding refuses a field that this build does not know (R14)."""

from dataclasses import dataclass

import msgspec


class StoredMap(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Immutable, and encoded with its field names."""


class StoredArray(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Mutable, and encoded by position."""


@dataclass(frozen=True)
class AddedIn:
    """Annotates a field that the format has from `version`. Its default gives earlier data its meaning."""

    version: int
