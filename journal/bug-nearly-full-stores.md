# A site with nearly full stores kept its blocks (2.16)

**Found by** an independent tester (a model) of durability. With 2 MB free on each store and packs of 3 MB, the site neither worked nor gave up its blocks, and `status` rarely showed a problem.

**Cause.** The probe wrote 1 MiB, so a store was writable again a second after each failure, which restarted the stall's timer.

**Fix.** The probe needs room for the file that failed: it compares the free space, and writes up to 32 MiB, which also detects a quota.
A minute after the last such failure, 32 MiB suffice, so that one oversized file does not keep smaller ones away for ever.

**Test.** `test_store_without_room_for_a_failed_file_stays_unwritable`.

**Cost.** Such a store fetches no small files either, and each of its probes may write 32 MiB.
