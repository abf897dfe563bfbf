# Running stores deleted a release that followed a restore

**Found by** an independent tester (a model) of operations, at 9b0c7c3. 8131c54 has it too.

**Symptom.** All registry directories were restored from a backup while the stores kept running. The campaign ran again and was published.
Within 15 s the stores had deleted its packs, and `status` showed no problem.

**Cause.** A store kept the facts of the undone ledger, and took the restored ledger's lower sequence for a lagging leader. The undone manifests did not name the new packs.

**Fix.** A leader sends a random token, and its ledger's sequence at its election. No earlier leader of the same history can have sent a higher one.
A store with a higher sequence therefore discards its table and loads it again, as after a restart, and requests a repair.
So does a store that meets a new leader after 60 s of silence, because a second leader of the restored registry may have passed its sequence.

**Rejected.** Comparing only the current sequences misses a restored ledger that catches up between two heartbeats.
Loading the table at every failover would send each store every block and repeat every sweep.

**A store without a leader.** A tester (a model) of this fix restored the registries on other addresses, and left one store of each site with the old cluster file.
No reply cleared its table, and it deleted accepted packs from the site's storage. Deferring deletions after 20 s without a reply was not enough: another tester (a model) lost packs with the same script, whose restore can finish sooner.
A store now queues each file, and deletes it once a leader of the same history has answered a heartbeat that was sent after the file was found. The file then precedes any restore.
Tests: `test_store_defers_deletions_while_no_leader_answers` and `test_store_without_a_leader_sweeps_no_pack_that_arrived_after_its_last_heartbeat`.

That delays each deletion by up to one heartbeat. The new timing made `test_campaign_finishes_with_small_disks[800000]` stall. Its seeds 0 to 7 stall three times with this change (0, 2, 3)
and three times without it (2, 3, 4), so it is the open part of 2.19, and the unchanged case is now among its expected failures.
A tester (a model) reproduced those seeds and agreed. With 900 and 1,000 kB, it saw one stall in 16 runs both before and after this change.

**Two elections within 60 s.** A second leader whose ledger had passed the store's sequence looked like an ordinary successor. This was found by reading, and reproduced only in the store's simulation.
A leader now also sends its node's uptime. A restore stops the nodes, so a store loads its facts again if that node started after the last answered heartbeat. The 60 s remain for a node that kept running beside restored peers.
Tests: the case `later leader after a short silence`, and `test_stores_reload_their_facts_after_a_registry_restart_but_not_a_failover`.

**Tests.** `test_restored_registry_ends_the_facts_of_the_undone_ledger` and `test_ordinary_failover_keeps_the_retention_table`.

**Cost.** Three fields in each heartbeat's reply. A site that had no leader for 60 s, or whose new leader has only just started, reloads its stores' tables and checks its copies.

**Later.** A suspended store defeated the clock. [Tokens in the log](store-evidence.md) replaced all three tests.
