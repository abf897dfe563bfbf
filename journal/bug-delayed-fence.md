# A delayed fence applied after its site had returned

**Found by** an independent tester (a model) on histories, by reading. It has no row number.

**Symptom.** With the real state machines, a fence that was planned before `site resume` or a rejoin, and committed after it, took all of the site's
unaccepted blocks. It was not reproduced on real processes.

**Cause.** The ledger compared only the blocks' epochs, which a return does not change. A proposer's copy of the ledger may be 2 s old, and it retries for 15 s.

**Fix.** A fence names how often its site has returned, according to the proposer's copy. The ledger refuses another count.
A sequence number would not do: a replica that was restored from a snapshot does not know at which entry an action was committed.

A fence for silence still applies if the site is heard again just before the first one commits, as does a move for a stall if a worker has just arrived.
In both cases the whole timeout had passed.

**Test.** `test_delayed_fence_is_void_after_the_site_has_returned` in `tests/registry/test_reassignment.py`.

**Cost.** The stored field `Reassign.return_count`, in cluster version 4. Earlier entries lack it, and apply as before.
