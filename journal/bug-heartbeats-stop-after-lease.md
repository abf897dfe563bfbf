# A live worker stopped its heartbeats after a lease (2.4)

**Found by** an independent tester (a model), on the fleet.

**Symptom.** With no fault, over 40 of 60 workers left `status`. Each stayed silent until one of its jobs ended.

**Cause.** The poller's revision timer could expire in the one or two iterations of the event loop between a reply with leases and its
handling. Its wakeup was consumed with the reply's. `request_poll` then took the expired timer for a pending one and set none.

**Fix.** `Poller.run` discards the timer before it asks for the next poll. Every other path passes `_revise_poll`, which already did.

**Test.** `tests/worker/test_polling.py` expires the timer 0 to 3 iterations after the reply. Without the fix, 1 and 2 fail.

**Cost.** None.
