# The loss of an expired or briefly restarted store was never repaired

**Found by** an independent tester (a model) of histories. In one case a store could not reach the registry for 35 s and was then destroyed. In the other it ran
for some seconds during its own repair. `status` was clean after both, and the next lost store destroyed files.

**Causes.** The audit after a store's expiry still counted that store's copies, because other stores could reach it, and its later loss changed no token.
A restart and a second expiry within one pass left the same tokens as before it.

**Fix.** Admission is a lease of 20 s from the sending of an accepted heartbeat, so it ends before the leader's expiry. Without it a store takes no upload and coordinates no repair, and
its copies serve only as sources. The second case ended with the passes, in [1.4](bug-hidden-repair.md).

Two more ways to count a copy that did not exist were found by reading. A check could join a replication that had started before a store's loss, and now looks at the stores
again afterwards. One store behind two spellings of its address confirmed both copies, so a node now states its name, and a caller refuses the reply of another.

**Tests.** `test_copies_on_a_store_that_the_leader_no_longer_hears_are_replaced`, `test_request_that_joins_a_running_repair_does_not_count_a_copy_lost_meanwhile`
and `test_reply_of_another_node_at_the_address_of_the_target_is_refused`. `test_stores_that_missed_a_fence_or_lost_their_disks_enforce_it` needs a store that takes an upload
without heartbeats, so it now admits that store once, for 60 s.

**Cost.** After 20 s without a registry leader, a site's uploads wait in the workers. A new leader's first checks wait for every store's heartbeat, for about 3 s at most in a site of up to 100 stores.
