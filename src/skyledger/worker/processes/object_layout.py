"""Reads classes and instances through the interpreter's own descriptors.

`getattr`, `vars` and `isinstance` can run a class's code, which may load a lazy proxy or fill a cache.
"""

import contextlib
import ctypes
import types
from typing import Any, NamedTuple

_TRAVERSE_SLOT = 71  # `Py_tp_traverse` in the stable ABI.
_get_type_slot = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.c_void_p, ctypes.c_int)(
    ("PyType_GetSlot", ctypes.pythonapi)
)
_PYTHON_TRAVERSE = _get_type_slot(id(type("PythonClass", (), {})), _TRAVERSE_SLOT)


class Layout(NamedTuple):
    """Where the instances of a class keep their state."""

    kind: type  # Referenced, so that no other class can get its id.
    compiled_base: type
    dict_descriptor: Any
    slot_descriptors: list[Any]

    def get_namespace(self, value: object) -> dict[str, Any]:
        namespace: dict[str, Any] = self.dict_descriptor.__get__(value) if self.dict_descriptor else {}
        return namespace

    def read_slots(self, value: object) -> dict[int, object]:
        slots = {}
        for index, descriptor in enumerate(self.slot_descriptors):
            with contextlib.suppress(AttributeError):  # The slot is unset.
                slots[index] = descriptor.__get__(value)
        return slots


_layouts: dict[int, Layout] = {}  # By id, since a metaclass may define `__hash__`.


def get_layout(kind: type) -> Layout:
    if id(kind) not in _layouts:
        _layouts[id(kind)] = _compute_layout(kind)
    return _layouts[id(kind)]


def _compute_layout(kind: type) -> Layout:
    compiled_base = kind
    while is_python_class(compiled_base):
        compiled_base = get_type_field(compiled_base, "__base__")
    dict_descriptor, slot_descriptors = None, []
    for base in get_type_field(kind, "__mro__"):
        for name, member in get_type_field(base, "__dict__").items():
            is_slot = type(member) is types.MemberDescriptorType
            if (is_slot or type(member) is types.GetSetDescriptorType) and member.__objclass__ is base:
                if name == "__dict__":
                    dict_descriptor = member
                elif is_slot and is_python_class(base):
                    slot_descriptors.append(member)
    return Layout(kind, compiled_base, dict_descriptor, slot_descriptors)


def is_python_class(kind: type) -> bool:
    """A compiled class may have the same flags, but only a `class` statement sets this traversal function."""
    return bool(_get_type_slot(id(kind), _TRAVERSE_SLOT) == _PYTHON_TRAVERSE)


def get_type_field(kind: type, name: str) -> Any:
    return vars(type)[name].__get__(kind)


def get_type_name(kind: type) -> str:
    return f"{get_type_field(kind, '__module__')}.{get_type_field(kind, '__qualname__')}"


def get_namespace(value: object) -> dict[str, Any]:
    return get_layout(type(value)).get_namespace(value)
