# A fenced site's receipt counted, and retention took "not the latest" for "closed"

**Found by** a design review (a model), by reading. Neither lost data yet: repair added a replica, and only one campaign can be open.

**Receipts.** From entry version 5, the ledger refuses a checkpoint with the receipt of a site that another site or an operator has fenced. The planner drops those receipts, ignores late ones and offers
the blocks again. Without that it would repeat the refused checkpoint for ever. A drained site's receipt still counts: it is running, and its drain waits for the other replicas.
Refusing `AddHolder` too was rejected, because holders at fenced sites are not counted, and readers can still use them.

**Cost.** With three sites, one of them fenced by an operator and another down, the third accepts nothing until one returns.

**Retention.** A campaign is summarized only once it is closed. Until then its blocks keep their own entries, whichever campaign is the latest.

**Tests.** `tests/ledger/test_machine.py`, `tests/registry/test_checkpoints.py`, `tests/simulation/test_fenced_receipts.py` and the mutation `no_r6_fence`.
