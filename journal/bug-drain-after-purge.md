# 1.6 and 1.16, second round: a drain returned although another site's files had been deleted

**Found by** an independent tester (a model) of the repair fixes. Published packs were deleted from Westhaven's site storage, and a drain of Northmoor returned 10 s later.

**Cause.** A drain counted confirmations of any age, and only the slow pass over site storage notices such a deletion.

**Fix.** When a drain enters a site's copy of the ledger, that site checks the documents and every block that both sites hold again.

**Test.** `test_drain_restores_files_deleted_from_the_storage_of_another_site`, for packs and for documents.

**Cost.** Each drain waits for one audit of those blocks at both other sites. `status` shows it if it takes over 5 to 10 s.
A file that is deleted after its check is still found only by the next pass.
