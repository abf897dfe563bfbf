# Site storage with 7 s of latency confirms no write

**Found by** an independent tester (a model) of histories. With 7 s for each `open` on site storage, no job was done for 98 s. With 4 s the site made progress, and it recovered once the latency ended.

**Cause.** A witness reads the written files and then its probe, and `WITNESS_TIMEOUT_S` allows 10 s for both. The store takes the repeated expiry for a throttled object, and finally answers
that it does not see the files. The worker then reports a possible old copy. A single read stays below the 10 s after which storage counts as hung.

**Failed attempt.** With a timeout of 30 s, the write was confirmed in the simulator. But when one store's reads hung, the other stores confirmed writes after 30 s instead of 10 s,
because they ask their witnesses in turn. A hung mount is the more common fault, so that was not kept. The two reads cannot overlap: only a probe that is read
after the files shows that the mount was still there.

**Fix.** The caller cannot tell slow storage from hung storage, but the witness can, since its monitor times every call. So the caller now waits 45 s, which covers four reads of just under the 10 s that count as a hang.
The witness gives up after 10 s only if its own storage hangs, which keeps the earlier time to the next witness. A timeout from the caller's own read latency was rejected: only the witness's host may be slow.

**Limit.** Storage on which one call takes over 10 s while no other returns is still out of service, and `status` says that it hangs.

**Test.** `tests/simulation/test_slow_site_storage.py`, at 7 and 9.5 s.
