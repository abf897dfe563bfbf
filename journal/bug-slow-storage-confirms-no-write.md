# Site storage with 7 s of latency confirms no write (open)

**Found by** an independent tester (a model) of histories. With 7 s for each `open` on site storage, no job was done for 98 s. With 4 s the site made progress, and it recovered once the latency ended.

**Cause.** A witness reads the written files and then its probe, and `WITNESS_TIMEOUT_S` allows 10 s for both. The store takes the repeated expiry for a throttled object, and finally answers
that it does not see the files. The worker then reports a possible old copy. A single read stays below the 10 s after which storage counts as hung.

**Failed attempt.** With a timeout of 30 s, the write was confirmed in the simulator. But when one store's reads hung, the other stores confirmed writes after 30 s instead of 10 s,
because they ask their witnesses in turn. A hung mount is the more common fault, so the timeout is unchanged. The two reads cannot overlap: only a probe that is read
after the files shows that the mount was still there. Time ran out for asking witnesses concurrently.

**Test.** `tests/known_bugs/test_site_storage.py` is the expected failure.
