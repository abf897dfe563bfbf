# A store or worker without links was chosen for every retry (2.8)

**Found by** independent testers (models) of histories and of the fleet. One store of three without remote links, or without links to its peers, stopped a campaign.
So did one worker that could not reach two stores. `status` named neither.

**Cause.** A file's first-ranked store coordinates its transfer, and was replaced only after a failed call, not after the result `UNREACHABLE` or `DEGRADED`.
The worker reported its inputs as unreadable, the stores found them intact, and the youngest idle worker got the jobs again.

**Fix.** After a failed call, a store probes its route to that site, and its heartbeat has the result. If one fails, the leader has every store probe. A store that has fewer routes
than another for two probes refuses to coordinate, and `status` names it. A worker that fails to read a block again in a later lease reports a local fault.
It also ends its running fetches, which small replies kept alive on a path that drops large packets. The other stores relay its files to the sites that it cannot reach.
An offer that has failed for 10 s alternates between both other sites.

**Rejected.** Repeating each `UNREACHABLE` at the next store multiplies the time to give up on a silent site. Remembering the failed store for each file
fails once per file, and blames a block's coordinator for its packs' coordinators.

**Tests.** `tests/simulation/test_store_routes.py`, `tests/handoff/test_routes.py`, `test_a_worker_that_cannot_read_inputs_does_not_take_every_retry`, `test_border_goes_to_the_third_site_once_its_reader_has_long_failed`.

**Cost.** During an outage, up to four probes of 4 KiB per store and site every 2 s (20 s with 1,000 stores). The store is avoided after about 15 s.

**Limit.** A store that can dial, but [cannot be dialled](bug-stores-that-cannot-be-dialled.md), passes its probes.
