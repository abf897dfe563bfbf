"""Bases and annotations of stored types. Decoding refuses a field that this build does not know (R14)."""

import functools
from dataclasses import dataclass
from typing import Any, get_args

import msgspec

from skyledger.system.errors import InputError


class StoredMap(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Immutable, and encoded with its field names."""


class StoredArray(msgspec.Struct, array_like=True, forbid_unknown_fields=True):
    """Mutable, and encoded by position."""


@dataclass(frozen=True)
class AddedIn:
    """Annotates a field that the format has from `version`. Its default gives earlier data its meaning."""

    version: int


def remove_later_fields(value: Any, version: int) -> Any:
    """Return `value` in the layout of `version`. Raise `InputError` if that drops a non-default value."""
    if isinstance(value, list | tuple):
        return [remove_later_fields(item, version) for item in value]
    if isinstance(value, dict):
        return {key: remove_later_fields(item, version) for key, item in value.items()}
    if not isinstance(value, msgspec.Struct):
        return value
    config = value.__struct_config__
    items: dict[Any, Any] = {} if config.tag is None else {config.tag_field: config.tag}
    for field, first_version in _list_field_versions(type(value)):
        item = getattr(value, field.name)
        if first_version <= version:
            items[field.encode_name] = remove_later_fields(item, version)
        elif item != (field.default_factory() if callable(field.default_factory) else field.default):
            raise InputError(
                f"{type(value).__name__}.{field.name} needs cluster version {first_version}, but the cluster "
                f"has version {version}; run `skyledger cluster upgrade`"
            )
    return list(items.values()) if config.array_like else items


@functools.cache
def _list_field_versions(struct: Any) -> list[tuple[msgspec.structs.FieldInfo, int]]:
    return [
        (field, next((item.version for item in get_args(field.type) if isinstance(item, AddedIn)), 1))
        for field in msgspec.structs.fields(struct)
    ]
