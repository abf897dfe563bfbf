# 1.16: a release file that was deleted before its first listing was never restored

**Found by** an independent tester (a model) of storage, on a shared filesystem and on S3.

**Cause.** Stores compared each listing's count of files with the previous count, so whatever the first listing found became the baseline.

**Fix.** The counts are gone. On site storage, the leader checks the documents, manifests and published outputs that the site must hold, at five blocks a second in passes
a minute apart. A missing file starts an audit of the site, which `status` shows. The pass itself fetches nothing: it would refill a purged site one block at a time, unreported.

**Test.** `test_file_deleted_from_site_storage_just_after_publication_is_restored`.

**Cost.** One small read for each such file in each pass.
