# A site whose stores could take no file kept its blocks

**Found by** an independent tester (a model) of the core, in two ways. In both, the campaign waited for as long as it was watched, although it completed if a store was killed instead.

- Only the link between a site's two stores was cut. Both counted as writable, so the site never counted as stalled.
- One of three stores, with `pack_copies = 3`, took 14 s for each fsync. It failed every upload, but returned to service after each fsync, which reset the stall timer.

**Fix.** A site cannot hand off once no writable store has reached enough others for two probe intervals and 5 s, which `StoreIsolation` already knew. After a hang, a store stays out of service until a whole probe takes at most 10 s.

**Not changed.** Registry nodes still return when the call does, because a slow majority is better than none. A store whose slow fsyncs overlap, so that one ends every 10 s, counts as busy.

**Cost.** A store returns from a hang up to a second later.

**Tests.** `test_site_whose_stores_cannot_reach_each_other_gives_up_its_blocks`, `test_store_stays_out_of_service_until_a_probe_is_fast`.
