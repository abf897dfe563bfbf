# A drain ignored the routes between stores

**Found by** an independent tester (a model) of histories.

**Symptoms.** A drained or fenced site refused every offer while the third site's stores were cut off, so nothing was accepted.
And `site drain` called a site safe to switch off while its stores relayed the other two sites' files.

**Causes.** The refusal counted the third site's writable stores, and not their routes. A link's route was that of the leaders' connection only.

**Fixes.** The refusal uses the third site's `can_hand_off`. Every 5 s, a leader has up to three of its stores probe each other site, and reports the link as `relayed` if none has a direct route.

**Tests.** The last two of `tests/simulation/test_store_routes.py`.

**Cost.** Two probes for each site every 5 s, also without a campaign.

**Limit.** A drain does not notice a firewall that is under about 10 s old.
