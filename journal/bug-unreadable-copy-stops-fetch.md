# One unreadable copy stopped a site from fetching that file (2.12)

**Found by** an independent tester (a model) of storage. With one store's reads failing and the other copy gone, the site never fetched the file, and publication timed out.

**Cause.** The fetch loop ended for every state but `IN_FLIGHT`, and the coordinator's own copy was `UNREADABLE`.

**Fix.** It ends only for `HELD` and `REFUSED`. The verified bytes replace the unreadable copy. There is no cost.

**Test.** `test_unreadable_copy_at_the_coordinator_is_replaced_from_another_site`.
