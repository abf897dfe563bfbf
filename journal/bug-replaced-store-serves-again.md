# 1.12: a replaced store served again after a failover

**Found by** an independent tester (a model) of the known limits. The replacement went down, the registry restarted, and the old machine resumed. Up to 19 jobs became done with a copy on it.

**Cause.** Only the leader's memory had the stores' incarnations.

**Fix.** The leader commits `StoreReplaced` before it admits a higher incarnation. Reading showed two more cases. An old machine that reached workers but no leader stayed admitted for up to 20 s,
possibly past the replacement's audit, so the leader now lets that admission expire first. And `replace-node` with an outdated cluster file could repeat a store's incarnation, so registry nodes now report it.

**Tests.** `test_a_new_leader_refuses_a_replaced_store` and `test_two_incarnations_of_a_store_are_never_admitted_together`.

**Cost.** One entry type and one snapshot field in cluster version 4. On the stores' own disks, a replacement is admitted 20 s after the old machine's last heartbeat or the leader's election, whichever is later.
A store that an earlier build replaced waits once too.

**Second round.** An independent tester (a model) of the fix found that a committed incarnation outlives the removal of its store, so a later store of that name is refused.
A leader now resets the incarnations of stores that it does not list, once a store reports a list of the same length (`test_only_the_incarnation_of_a_removed_store_is_reset`).
Waiting for the repair after the removal was rejected, since the store may be added again before it ends. The cost is that the removed store's earlier machines are no longer refused under that name.
