# The catalog server kept a release's old holders after an outage

**Found by** an independent tester (a model) of the core.

**Symptom.** `release serve` outlived a registry outage, and a site was later rebuilt. With one site down, the server answered 503.

**Cause.** After an outage, `LedgerFollower` replaces its copy of the ledger. Each `StoredRelease` kept the records of the replaced one, which never changed again.

**Fix.** Each update gives the served releases the current records. Opening them anew would have emptied their caches. No cost.

**Test.** `test_release_is_read_from_holders_that_were_added_after_an_outage` in `tests/simulation/test_catalog_server.py`.
