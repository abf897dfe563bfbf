# A site's leader kept its role although its ledger replica lagged

**Found by** reading the handover's probes, and reproduced in the simulator by dropping the ledger's entries, but not its heartbeats, to that node.

**Symptom.** Nothing of the site was accepted, although its other registry nodes had the whole ledger.

**Cause.** A node counted as having the ledger if it reached the ledger's leader.

**Fix.** It also must have applied every entry that a heartbeat announced as committed a round earlier.

**Wrong guess.** A disk with fsyncs of 2.5 s causes no lag, because entries are applied before they are durable.

**Test.** `test_leader_hands_over_if_only_its_ledger_replica_lags`.

**Cost.** One more election if a peer catches up sooner after an outage.
