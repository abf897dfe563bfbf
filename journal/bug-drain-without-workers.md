# A drained site without workers revoked its done jobs (1.17)

**Found by** a review of the manual (a model). After twice `fence_after_s`, a draining site whose workers had exited gave away its partly done blocks, and their done jobs ran again.

**Cause.** The move after a stall ignored drains.

**Fix.** A drained site keeps its partly done blocks, and a resumed one keeps them for a whole timeout more. The drain names their number and both remedies, a worker or a fence.
`status` already had a critical problem. It is not blocking, because a queued pilot ends the wait without an operator. A drained site that loses its stores still gives up everything, as a failed site.

**Tests.** `test_a_drain_without_workers_waits_for_a_worker_or_a_fence`, and the tests of drained sites in `tests/registry/test_reassignment.py`.

**Cost.** The campaign waits until the site has a worker, is fenced, or has been switched off for `fence_after_s`.
