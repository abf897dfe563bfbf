# A fenced site granted leases after `site fence` had returned

**Found by** an independent tester (a model) of histories, twice: a poll that was sent 0.04 s after the command got a lease.

**Cause.** The command returns once the site's copy of the ledger has the fence. The scheduler learned of it only from the next ownership review,
which runs at most every 0.25 s and first waits for its own proposals. A new leader or campaign had the same gap, and so had a drain.
Withholding blocks also did not stop speculative copies, confirmations and probes.

**Fix.** `DispatchMachine` reads the site's modes before each grant. A fenced site grants nothing. A drained site grants nothing until a review has withheld its surplus blocks.

**Tests.** The last two tests of `tests/registry/test_dispatch.py` poll between the entry and the review.

**Cost.** A drained site's workers wait for one review. A site that another site's operator fences still leases until the entry reaches it, and the ledger refuses those results.
