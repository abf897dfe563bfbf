"""Reads the states of the C library's random generators, which compiled extensions use."""

import ctypes

_STATE_SIZES = 8, 32, 64, 128, 256  # By glibc's generator type, which the state's first word encodes.
_Words = ctypes.c_ushort * 3
_libc = ctypes.CDLL(None)
_libc.initstate.restype = _libc.seed48.restype = ctypes.c_void_p


def read_random_state() -> bytes:
    """Return the state of `rand` and `random`. Only replacing it reveals its address."""
    substitute = ctypes.create_string_buffer(_STATE_SIZES[0])
    address = _libc.initstate(1, substitute, ctypes.c_size_t(len(substitute)))
    state = ctypes.string_at(address, _STATE_SIZES[ctypes.c_int32.from_address(address).value % 5])
    _libc.setstate(ctypes.c_void_p(address))
    return state


def read_rand48_state() -> bytes:
    """Return the state of `drand48` and its like. `seed48` resets their parameters, so those are restored."""
    addend = _advance_rand48(0)
    multiplier = (_advance_rand48(1) - addend) % (1 << 48)
    value = ctypes.string_at(_libc.seed48(_Words()), ctypes.sizeof(_Words))
    _libc.lcong48(state := value + multiplier.to_bytes(6, "little") + addend.to_bytes(2, "little"))
    return state


def _advance_rand48(value: int) -> int:
    _libc.nrand48(words := _Words(value))
    return int.from_bytes(words, "little")
