# 2.20: a cached failed lookup denied a valid write

**Found by** the simulation, whose mount never revalidates a failed lookup. The search before a fetch cached the file's absence at the witness.

**Fix.** After a failed lookup, a store creates a temporary file in that directory and lists it. A listing with that file cannot be stale, which was the defect of [the first attempt](storage-views.md).

**Tests.** `test_write_is_confirmed_by_stores_that_cached_a_failed_lookup` and `test_stale_listing_does_not_show_that_a_deleted_blob_exists`. Neither runs on real NFS.

**Cost.** A creation, a listing and a deletion, only after a failed lookup. The size of such a file is not checked.
