# A leader without new connections or large segments kept leading (incomplete fix of 2.1)

**Found by** independent testers (models) of the leadership fixes and of histories.

**Symptom.** A firewall dropped new connections to a site's leader, or its MTU exceeded the switch's. The campaign stalled until that node was killed.

**Cause.** Heartbeats and the [handover rule](bug-unfit-leader-keeps-leading.md)'s probes are small and reuse their connections. Entries use others.

**Fix.** A second probe opens a connection in each direction and sends 10 kB on each. Its failure makes the target unreachable for the same rule.
A leader that can then neither send its log to the successor nor commit steps down.

**Rejected.** Watching the match index: it misses a leader that receives nothing, and peers cannot measure it, so a shared fault would cause elections.
Asking peers only about the leader's failed targets: two nodes with different faults would hand over to each other for ever.

The first version sent the padding beside the plain probe, on slow routes too. On links of 15 kB/s that broke a test of the finish estimate.

**Tests.** `test_leader_whose_heartbeats_alone_arrive_hands_over`, and three more cases of `test_shared_fault_or_overload_causes_no_election`.

**Cost.** Each leader opens two connections and exchanges 20 kB every 4 s locally, and every 12 s between sites. Such a handover takes about 25 s.
A route with round trips over 0.4 s is not judged by this probe.
