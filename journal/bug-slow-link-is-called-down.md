# A saturated link was called down (part of 2.18)

**Found by** an independent tester (a model) of the dashboard.

**Symptom.** At 0.5 to 2 Mbit/s, `status` showed `down` and "restore it" beside direct traffic.

**Cause.** A route was down whenever its latest report was late.

**Fix.** It is `slow` if the latest poll of that site's leader was answered, or expired on a live connection. The problem's remedy is `link_mbit_s`.

**Test.** `tests/simulation/test_slow_links.py`.

**Cost.** A new value of `routes`. A cut link can show as `slow` until its first poll fails, and so can a very busy leader.

**Open.** Such a link still costs the ledger's quorum. Stores' transfers raise its round trips far above the 1.4 s that the timeouts suit.
Without a cap, only a delay-based limit on a site's transfers in flight could prevent that.
