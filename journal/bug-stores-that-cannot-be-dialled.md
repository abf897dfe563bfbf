# Files waited on stores that other sites could not dial (2.8)

**Found by** reading the [fix for stores without links](bug-store-without-links.md), and reproduced in the simulator. With two of a site's three stores behind a firewall that
blocks only incoming connections from other sites, the campaign stopped at 41 or 63 of 67 accepted jobs.

**Cause.** A store relayed files only while a store of its own site had failed a probe, and probes are outgoing.

**Fix.** The fetching store asks for the relay once `pack_copies` of a file's likely holders have failed its calls. Relaying every absent file was rejected:
each store that lacks a lost file would search its whole site.

**Tests.** `test_stores_that_other_sites_cannot_dial_stop_no_campaign`, `tests/handoff/test_routes.py`.

**Cost.** One byte per requested file in each read. While that many stores are really down, a fetch of their files also waits for the failed relay.

**Open.** `status` does not name such stores. If their own site's stores cannot dial them either, nothing can relay their files, and it names the store that fails to reach them
(`tests/known_bugs/test_store_routes.py`).
