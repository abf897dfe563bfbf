# A store without routes to other sites kept being chosen to build the release

**Found by** `test_store_without_links_stops_no_campaign[lyra-store-2-remote]`, after other changes had shifted its timing.

**Symptom.** Every `release publish` was refused with "the release's metadata files cannot be built".

**Cause.** The builder is the first store for the plan's key, and it calls the other sites' stores.

**Fix.** A store that lacks routes which others have refuses the build, as it does a transfer, so the next one is asked.
