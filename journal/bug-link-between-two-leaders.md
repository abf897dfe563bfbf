# One cut link between two registry nodes stopped the campaign (2.6)

**Found by** an independent tester (a model), on histories.

**Symptom.** With the link between a site's leader and the ledger's leader cut, both at one site, that site had no ledger quorum for good.

**Cause.** Nothing relays inside a site, and both leaders kept their quorums.

**Fix.** The [handover rule](bug-unfit-leader-keeps-leading.md), which runs for the ledger too. The site's rule alone is not enough: a ledger's leader
that loses all links inside its site keeps its quorum from the other two, and no follower at its site is any fitter.

**Tests.** The cases `select_link_to_ledger_leader` and `select_local_links_of_ledger_leader` of `tests/simulation/test_handover.py`.

**Cost.** That of the rule.
