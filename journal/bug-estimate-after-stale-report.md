# A false finish estimate just after a stale report

CI found it: on links of 6 kB/s, `test_finish_estimate_is_accurate_or_absent_on_slow_links` saw an estimate of 1 s with 58 s to go.
Unrelated commits shifted the simulation's timing, so the test passed on some and failed on others.

**Cause.** A saturated link makes its sites stale, which discards its backlog history. For a moment without staleness the link then looked idle.

**Fix.** For 30 s after a site with unaccepted jobs was stale, its links count as having a persistent backlog.

**Since replaced:** [a link keeps its samples](finish-estimate.md) while a site is stale.

**Cost.** While acceptance is late, the estimate returns up to 30 s later after an outage.
