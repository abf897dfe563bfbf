# A leader with delayed links kept leading (incomplete fix of 2.1)

**Found by** an independent tester (a model), on the leadership fixes.

**Symptom.** The delay between a site's leader and the other sites rose to 4 s each way, while its followers' links were normal. The site was
fenced, and 600 done jobs ran again. At 1.5 s there was no fence, but no job was accepted.

**Cause.** The [handover rule](bug-unfit-leader-keeps-leading.md) counted a slow probe as a success, and a timeout on a live connection as unknown.
A site's reports become stale at round trips over 1.6 s.

**Fix.** `Fitness` has each probe's duration. A probe takes two round trips, so over 3.2 s is a deficit of the leader, and a successor needs at most 3 s.
The leader subtracts the delay of its own event loop, because its load would move to the successor (R15). A slow route still ranks above none.
Shortening the probe's timeout was rejected, since it would lose both distinctions.

**Tests.** In `tests/simulation/test_handover.py`, 9 of the 12 cases of `test_leader_with_delayed_links_hands_over` fail without the fix.
The tests after it, and `test_routes.py`, cover shared delays and a busy leader.

**Cost.** Two fields in a message that is not stored, and a timer every 50 ms during probes. A follower's first probe includes handshakes, so on long links
a handover for one cut link may wait 10 s for the next comparison. A leader whose loop is saturated does not hand over for slow links.
Three rounds of timeouts take 15 s, so a `fence_after_s` near that can still expire first.
