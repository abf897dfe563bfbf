# Files waited on stores that other sites could not dial (2.8)

**Found by** reading the [fix for stores without links](bug-store-without-links.md), and reproduced in the simulator. With two of a site's three stores behind a firewall that
blocks only incoming connections from other sites, the campaign stopped at 41 or 63 of 67 accepted jobs.

**Cause.** A store relayed files only while a store of its own site had failed a probe, and probes are outgoing.

**Fix.** The fetching store asks for the relay once `pack_copies` of a file's likely holders have failed its calls. Relaying every absent file was rejected:
each store that lacks a lost file would search its whole site.

**Tests.** `test_stores_that_other_sites_cannot_dial_stop_no_campaign`, `tests/handoff/test_routes.py`.

**Cost.** One byte per requested file in each read. While that many stores are really down, a fetch of their files also waits for the failed relay.

## `status` did not name them

A caller cannot tell a firewall from a stopped store. So while a campaign is open, every 12 s (longer above 100 stores), each store asks one store of each site to call it back, and up to three more if that fails.
After two rounds in which some answered and none got through, its leader names it. If its own site's stores cannot dial it either, it is as good as down, and files with no other holder wait.

**Test.** `test_status_names_stores_that_other_stores_cannot_dial`.

**Cost.** Each store keeps two more connections for each site.
