# Sending stores with an MTU black hole stalled a campaign (2.8)

**Found by** an independent tester (a model) of the [fix for stores without links](bug-store-without-links.md). Two of a site's three stores lost their large segments towards the other sites.
The campaign stopped at 49 of 1,802 accepted jobs, and `status` named neither store.

**Cause.** A store probed only after a call of its own had failed, and these stores only answered. Their small replies kept clearing the fetching store's record of the outage, so it chose them again.

**Fix.** For 120 s after a fetch got no reply, each fetch from that store says so, and makes it probe the caller's site. Once it is known to have fewer routes than another store, it refuses such fetches.
The caller moves down the file's ranking to a store that relays the file.

**Rejected.** Refusing every fetch would also stop a store that cannot dial but can be dialled. Padding the leader's probe tests only one store of the site.

**Test.** `test_failed_fetch_makes_senders_with_an_mtu_black_hole_probe_and_refuse`. It injects failed calls; the tester's script, on real processes, stalled the connections.

**Cost.** One byte per requested file in each read, and up to 120 s of probes after a failed fetch. While the fault lasts, one fetch from each such store stalls again every 120 s, until its connection times out.
