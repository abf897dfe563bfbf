# Files waited behind eight stores without links (2.8)

**Found by** an independent tester (a model) of the [fix for stores without links](bug-store-without-links.md). With 14 of a site's 16 stores cut off from the other sites, some files were never fetched.

**Cause.** A caller tried only the first eight stores of a file's fixed ranking, and all refused to coordinate.

**Fix.** A refusal for lack of routes uses no attempt. Other errors still do, so a site that is down fails as quickly as before. The message identifies the refusal, because earlier builds cannot decode a new error code.

**Tests.** `test_stores_without_routes_use_no_coordinator_attempts`, `test_other_refusals_use_coordinator_attempts`.

**Cost.** One local call for each refusing store that ranks before the coordinator.
