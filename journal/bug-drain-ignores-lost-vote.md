# `site drain` called a site safe to switch off although the ledger needed it

**Found by** an independent tester (a model) of sites.

**Symptom.** A grown registry had two of its first three nodes down, and kept working. The drain of another voting site ended, and switching that off left the ledger without a quorum.

**Cause.** `describe_drain_blockers` took a site with a live registry leader for a vote. That holds only if the registry and the ledger have the same members, in the same state.

**Fix.** Each leader already polls its site's nodes. It now applies the ledger's own quorum rule to them, and reports the members without which the site has no vote. The drain names those, and waits.

**Cost.** One field in each report. A drain also waits for a new leader's first poll.

**Test.** `test_drain_waits_while_another_site_works_without_its_vote` in `tests/simulation/test_nodes_without_replicas.py`.
