# A fault that all nodes shared moved a registry's leadership

**Found by** `test_shared_fault_or_overload_causes_no_election`, after unrelated changes had made its seed elect another leader of the ledger.

**Symptom.** No registry node could open a new connection, and one site's leader handed over once. Its successor's probes had the same results: 11 of 11 failures.

**Cause.** A node lacks the ledger if it cannot reach the ledger's leader. That leader always reaches itself, and a node without a replica names itself,
so both looked fitter than their peers. My first guess, a race with the end of the fault, was wrong: the handover came 14 s into its 40 s.

**Fix.** Such a node has the ledger only if its routes reach a quorum of the members. No cost.

**Test.** `test_shared_fault_moves_no_leadership_to_an_added_node_or_the_ledgers_leader` in `tests/simulation/test_nodes_without_replicas.py`.
