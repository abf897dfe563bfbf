import ctypes

import pytest

from skyledger.system.libc_random import read_rand48_state, read_random_state

LIBC = ctypes.CDLL(None)


@pytest.mark.parametrize(
    ("set_seed", "draw_number", "read_state"),
    [
        (lambda: LIBC.srand(7), LIBC.rand, read_random_state),
        (lambda: LIBC.srand48(7), LIBC.lrand48, read_rand48_state),
        (lambda: LIBC.lcong48(bytes(range(1, 15))), LIBC.lrand48, read_rand48_state),
    ],
)
def test_each_draw_changes_the_state_and_reading_it_changes_no_draw(set_seed, draw_number, read_state):
    set_seed()
    expected = [draw_number() for _ in range(70)]
    set_seed()
    states, repeated_states, numbers = zip(
        *((read_state(), read_state(), draw_number()) for _ in expected), strict=True
    )
    assert list(numbers) == expected and states == repeated_states and len(set(states)) == len(expected)
