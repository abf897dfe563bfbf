# 1.6: a drain returned while another site still lacked its files

**Found by** two independent testers (models), of storage and operations. `site drain` said that Northmoor was safe to switch off while Westhaven was
refilling its stores from it.

**Cause.** The drain took the ledger's holders, minus the blocks whose repair had already failed. Unchecked blocks counted as held, and documents were not considered.

**Fix.** For each drained site, every site reports how many of that site's blocks, and of the campaigns' documents, it has not confirmed. The drain needs a zero
from both. A site whose copy of the ledger lacks the drain reports nothing, which also blocks it.

**Rejected.** Waiting for `repair_block_count` to reach 0 would block a drain for ever on a lost block that the drained site never held.

**Test.** `test_drain_and_status_wait_for_a_repair_that_starts_with_a_new_leader`, for packs and for documents.

**Cost.** A drain waits for the other sites' running audits, and for a store that has just gone down. Site reports have a new field.
