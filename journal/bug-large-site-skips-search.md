# A site with over 12 stores never searched a live source

**Found by** an independent tester (a model) of the core. With full disks at the source and silent stores at the third site, it accepted nothing in 100 s.

**Cause.** While any source was silent, a large site omitted every search, because a search of a site without the file connects to all its stores.

**Fix.** A request names the sites that the ledger lists as holders, and those are searched. Such a search ends at the first copy. Requests without that list, for documents and publication, search every live site.

**Test.** `test_only_the_live_holder_is_searched_while_a_source_is_silent`.
