# A saturated link was called down (part of 2.18)

**Found by** an independent tester (a model) of the dashboard.

**Symptom.** At 0.5 to 2 Mbit/s, `status` showed `down` and "restore it" beside direct traffic.

**Cause.** A route was down whenever its latest report was late.

**Fix.** It is `slow` if the latest poll of that site's leader was answered, or expired on a live connection. The problem's remedy is `link_mbit_s`.

**Test.** `tests/simulation/test_slow_links.py`.

**Cost.** A new value of `routes`. A cut link can show as `slow` until its first poll fails, and so can a very busy leader.

## The same link cost the ledger's quorum

**Cause.** Each store's window started at 512 KiB and never fell below 64 KiB. At 0.5 Mbit/s, three stores thus queued 25 s of data, and then 3 s.

**Fix.** A window starts at 16 KiB and grows by up to 8 times in a round trip, as far as its own delay allows. Below 32 KiB, a chunk is fetched in consecutive slices of at least 2 KiB.
If the delay remains with the smallest slices, it has another cause, and the window returns to 64 KiB. The simulated campaign at 0.5 Mbit/s takes 55 s instead of 83.

**Failed attempts.** With the minimum of four latencies, a small window grew to 360 KB on a link that was already late, because those samples spanned many seconds.
With only whole chunks in flight, a store that started late never grew beyond one.

**Tests.** `test_saturated_links_cause_no_outage`, and the last two of `tests/handoff/test_transfer.py`. The test of the `slow` route now needs links of 6 kB/s.

**Cost.** A store's first transfer from a site takes about two more round trips. A source that starts to answer over 0.6 s late costs about 10 s of that store's transfers, once.

**Limits.** A link that loses most of its capacity at once is congested until the earlier windows have drained. At 6 kB/s the registries' own messages saturate a link.
