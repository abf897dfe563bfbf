# A follower's fault moved the ledger's leader (regression from the fix of 2.1)

**Found by** an independent tester (a model), on the leadership fixes.

**Symptom.** Whenever a node that led nothing lost its links to the other sites, the ledger's leadership moved to that node's site.

**Cause.** The number of unreachable nodes alone justified a handover, and the faulty node's own site still reached it.

**Fix.** That number no longer counts for the ledger. Counting only the sites' leaders was rejected: one that cannot reach the ledger's leader
[hands over itself](bug-link-between-two-leaders.md), so one cut link would still cause two elections.

**Test.** `test_shared_fault_or_overload_causes_no_election[cut_remote_links_of_follower]` in `tests/simulation/test_handover.py` fails without the fix.

**Cost.** If a site's leader cannot reach the ledger's leader and each of its peers has a worse deficit, neither group hands over.
