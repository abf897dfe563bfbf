"""Counterexamples that a model checker found for weakened ownership rules, replayed on the real code.

Those for no_repair, idle_takeover and r10_trusts_receipts need running nodes, and are in test_mutations.py.
"""

import pytest

from tests.simulation.mutations import apply_mutations
from tests.simulation.replay import TraceReplay

ONE_SITE, TWO_SITES, THREE_SITES = "NNNNN", "NLNLN", "WLWLN"
SEAL_P0 = "seal B@N1; seal I0@N1; seal P0@N1 I0@N1 B@N1"

# By mutations: the first owners, the trace and the property that the mutated code violates.
COUNTEREXAMPLES = {
    "no_r4": (
        THREE_SITES,
        "seal B@N1; copy B@N1 pack W; reassign N B; sync W; seal I0@W1; seal P0@W1 I0@W1 B@N1",
        "done with a revoked input",
    ),
    "no_r4_same_site": (
        THREE_SITES,
        "seal B@N1; copy B@N1 pack W; seal I0@W1; seal P0@W1 I0@W1 B@N1; reassign N B",
        "done with a revoked input",
    ),
    "no_r5_owner": (TWO_SITES, "seal I1@L1; copy I1@L1 pack W; accept N I1@L1", "accepted from a non-owner"),
    "no_r5_epoch": (
        TWO_SITES,
        "reassign L I1 P1; seal I1@L1; copy I1@L1 pack W; accept L I1@L1",
        "accepted from a non-owner",
    ),
    "no_r5_inputs": (
        ONE_SITE,
        f"{SEAL_P0}; copy P0@N1 manifest L; accept N P0@N1; reassign W I0; sync W; "
        "seal I0@W2; copy I0@W2 pack N; accept W I0@W2",
        "acceptance changed",
    ),
    "no_r5_atomic": (
        ONE_SITE,
        f"{SEAL_P0}; copy I0@N1 manifest L; copy B@N1 pack W; copy P0@N1 manifest L; "
        "accept N I0@N1 B@N1 P0@N1",
        "accepted file at one site",
    ),
    "no_r6_manifest": (TWO_SITES, "seal B@N1; accept N B@N1", "accepted file at one site"),
    "no_r6_frontier": (
        TWO_SITES,
        "seal I1@L1; copy I1@L1 manifest N; accept L I1@L1",
        "accepted file at one site",
    ),
    "no_r7_closure": (
        ONE_SITE,
        "seal I0@N1; seal B@N1; reassign N I1 B P1; seal P0@N1 I0@N1 B@N1",
        "done with a revoked input",
    ),
    "no_r7_accepted": (
        THREE_SITES,
        "seal I0@W1; copy I0@W1 pack N; accept W I0@W1; reassign N I0 P0",
        "acceptance changed",
    ),
    "no_r8_readers": (
        TWO_SITES,
        f"{SEAL_P0}; copy I0@N1 pack L; accept N I0@N1; sync N; delete I0@N1 pack N",
        "accepted file at one site",
    ),
    "no_r8_timeout": (
        ONE_SITE,
        "seal I0@N1; copy I0@N1 pack W; delete I0@N1 pack N; accept N I0@N1",
        "accepted file at one site",
    ),
    "no_r10_complete": (
        THREE_SITES,
        "seal I0@W1; copy I0@W1 pack N; accept W I0@W1; publish",
        "release incomplete",
    ),
    "reseal": (
        TWO_SITES,
        "seal B@N1; copy B@N1 pack L; seal B@N1'; seal I0@N1; accept N B@N1; seal P0@N1 I0@N1 B@N1'",
        "never acceptable",
    ),
    "digest_receipts": (
        TWO_SITES,
        "reassign N I0; seal I0@N1; copy I0@N1 pack W; sync N; seal I0@N2; copy I0@N2 manifest L; "
        "accept N I0@N2",
        "accepted file at one site",
    ),
    "reseal+no_r5_unaccepted": (
        ONE_SITE,
        "seal I1@N1; seal I1@N1'; copy I1@N1 pack W; accept N I1@N1; copy I1@N1' pack L; accept N I1@N1'",
        "acceptance changed",
    ),
    "no_r7_closure+no_r5_input_digest": (
        TWO_SITES,
        f"{SEAL_P0}; reassign N B; sync N; seal B@N2; copy B@N2 pack L; copy I0@N1 manifest L; "
        "copy P0@N1 manifest L; accept N I0@N1 B@N2 P0@N1",
        "two versions accepted",
    ),
}


@pytest.mark.parametrize("mutations", COUNTEREXAMPLES)
def test_counterexample_needs_its_mutations(mutations: str) -> None:
    owners, trace, violation = COUNTEREXAMPLES[mutations]
    *other_names, last_name = mutations.split("+")
    assert TraceReplay(owners).run_trace(trace) == set()
    with apply_mutations(*other_names):
        assert violation not in TraceReplay(owners).run_trace(trace)
        with apply_mutations(last_name):
            assert violation in TraceReplay(owners).run_trace(trace)
