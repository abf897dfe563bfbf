# A file that was purged from site storage stayed absent after a read had missed it

**Found by** an independent tester (a model) of storage, and again when its script was rerun. A release's document was deleted, and an export at that site read it from another. It was still absent after 140 s.

**Cause.** Only the leader's pass over its holdings finds such a deletion, and it pauses for 600 s. A store cannot act on a miss, because most misses are of files that its site need not hold.

**Fix.** A heartbeat names up to 32 documents, manifests and published packs that reads have missed. The leader checks those that the site holds, and audits everything if one is absent.

**Rejected.** A shorter pause costs requests on S3 while nothing changes. A new contents token for each miss would audit the site at each export.

**Cost.** One field in heartbeats. A file that nobody reads still waits for the pass, or for a drain, retirement or rebuild.

**Test.** `test_file_deleted_from_site_storage_is_restored_once_a_read_has_missed_it`.
