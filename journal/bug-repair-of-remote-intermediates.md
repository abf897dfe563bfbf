# 1.4 and 1.6, second round: a repair and a drain waited for packs that the site never had

**Found by** an independent tester (a model) of the repair fixes, as a regression. A successor reused results at a site other than their writer.
With one of that site's three stores down, `status` said that it could not repair its copies, and another site's drain never returned.

**Causes.** The site's holdings included reused INTERMEDIATE packs, which stay with their writer, and no absence can be proved while a store is down.
A drain also waited for failed repairs of intermediates, although those never use another site's copies.

**Fix.** `BlockFiles.remote_origins` names the reused blocks that another site owns, and repair skips their INTERMEDIATE packs.
Of the failed repairs, a drain waits only for those of replicas and documents.

**Tests.** `test_repair_with_a_stopped_store_skips_intermediates_of_other_sites` and `test_drain_ignores_intermediates_that_another_site_cannot_repair`.
A first version of the former stopped one of only two stores, after which no repair can finish.

**Cost.** One field in a message. Seals of cluster version 1 do not list their reused blocks, so `status` can still show the false problem for those. It blocks no drain.
