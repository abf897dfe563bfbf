# A site that answered but could not dial was never fenced (2.7)

**Found by** an independent tester (a model) of the core. With one site's outbound connections dropped, no site made progress.

**Cause.** A site counted as present if its leader answered polls. Without its own dials it has no ledger quorum, so it could neither have blocks accepted nor give them up.

**Fix.** Each report has the age of the site's last ledger quorum. The other sites run a second fence timer on it, which pauses while they lack a quorum themselves, and is in their logs.
After 30 s the site gets no offers or blocks, and after `fence_after_s` as well it is fenced. The 30 s let an [unfit leader](bug-unfit-leader-keeps-leading.md) hand over first.
Its stores remain a source of files.

**Tests.** `test_a_site_that_answers_but_cannot_dial_is_fenced_after_30_s` and the tests after it, in `tests/simulation/test_outages.py`.

**Cost.** The stored field `no_quorum_seconds`, in cluster version 4. A site that is too overloaded to read the ledger once in that time is fenced too.

## Only the stores are cut off

That tester and one of histories also cut only the links of a site's stores. The site kept its quorum and counted as able to work, so the campaign stalled.

Every 5 s of a campaign, one of the site's stores now probes other sites' stores, which dial back. A site counts as unable to work after 30 s without such a route,
and then gives up its blocks as in any stall. That time counts only while the other two sites' stores reach each other, because failed transfers alone do not show which side is at fault.

The cost is that probe and two methods. A failover at the site restarts the timeout. Until the stall, the other sites' blocks that it reads may wait for its receipts.

**Regression.** A tester (a model) of this fix paused the stores of both other sites. Their leaders got no probe result and kept reporting a route, so the healthy site
counted itself as isolated, and revoked its 400 done jobs when they returned. A route now counts only for 20 s after a successful probe.
A stalled site also keeps its blocks for 30 s after another site has become able to work, since the outage may have been shared.
Tests: `test_outage_of_the_other_sites_stores_revokes_nothing`, and `tests/registry/test_reassignment.py`.

The same tester had a site fenced because only its leader dropped large inbound segments. [The probes of large segments](bug-unfit-leader-keeps-leading.md), added meanwhile, make that leader hand over, and the script passes.

**Second regression.** That tester also had a working site fenced by delaying each of its registry's fsyncs by 1.5 s. Its copy of the ledger never caught up within the 2 s
of one read, so its age grew without bound. A read now counts whenever the copy reaches it, which makes the age the real lag (`tests/registry/test_ledger_link.py`).

**Third regression.** A tester (a model) of the stores cut the links of 7 consecutive stores of 14. The probes went through them in turn, so a working site counted as isolated.
The leader now asks the store that last had a route, and after a failure all of them (`tests/registry/test_store_route_monitor.py`).
