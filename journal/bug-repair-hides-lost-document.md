# A repair hid a lost document from `release verify`

**Found by** repeating the script of an independent tester (a model) of releases, which failed in about one run of five.

**Symptom.** Every copy of `ownership.json` was deleted. `release verify` ended with `no reachable store` and no verdict, although all stores answered.

**Cause.** The command's own read made the stores notice the loss and start a repair. A store reports a file as `IN_FLIGHT` while it tries the likely sources, and the search that followed the read counted that as no answer.

**Fix.** An operator's search is repeated for up to 10 s while the missing file is in flight. Nodes still fail at once: they repeat failed reads anyway, and a repair would wait for itself.

**Rejected.** Counting `IN_FLIGHT` as absent could call a file lost whose last copy is moving between two searched stores.

**Test.** `test_verification_reports_a_lost_document_during_repairs`.

**Cost.** A command that reads a file which no reachable store has can fail up to 10 s later.
