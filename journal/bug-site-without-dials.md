# A site that answered but could not dial was never fenced (2.7, partly fixed)

**Found by** an independent tester (a model) of the core. With one site's outbound connections dropped, no site made progress.

**Cause.** A site counted as present if its leader answered polls. Without its own dials it has no ledger quorum, so it could neither have blocks accepted nor give them up.

**Fix.** Each report has the age of the site's last ledger quorum. The other sites run a second fence timer on it, which pauses while they lack a quorum themselves, and is in their logs.
After 30 s the site gets no offers or blocks, and after `fence_after_s` as well it is fenced. The 30 s let an [unfit leader](bug-unfit-leader-keeps-leading.md) hand over first.
Its stores remain a source of files.

**Tests.** The last three tests of `tests/simulation/test_outages.py`.

**Cost.** The stored field `no_quorum_seconds`, in cluster version 4. A site that is too overloaded to read the ledger once in that time is fenced too.

**Open.** If only a site's stores are cut off from the other sites, it has a quorum and is not fenced (`tests/known_bugs/core/site_with_isolated_stores_is_never_fenced.py`).
No fix was built: failed handoffs do not show which side is at fault, and a wrong guess revokes done jobs. `site fence` ends the stall.
