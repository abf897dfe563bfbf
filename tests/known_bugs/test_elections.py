"""Open bugs of leadership."""

import time

import pytest
from tests.raft.test_keepalives import STALL_S, members  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="L1: only marked callbacks count as busy")
def test_finite_computation_causes_no_election(members):  # noqa: F811
    def compute_for_a_while():
        deadline = time.monotonic() + 3 * STALL_S
        while time.monotonic() < deadline:
            pass

    term = members[0].group.term
    members[0].run_in_one_iteration([compute_for_a_while])
    time.sleep(3 * STALL_S + 0.2)
    assert {member.group.term for member in members} == {term}
