# 1.10: a gateway's maintenance page was taken for data loss

**Found by** an independent tester (a model) of storage. For 30 s a gateway answered every S3 request with a page and status 200. All 20 done jobs were revoked, and their intact packs deleted.

**Cause.** Any reply with status 200 counted as the object. The page passed as the marker, whose contents nothing reads, and then as a corrupt copy of every pack.

**Fix.** The S3 backend turns an HTML reply to any request, and an object without `Content-Range` or `ETag`, into an I/O error. Those two headers alone would not do, because a web server
sends both for a static page. On every backend, a store now reports a file as absent only if it then reads the [recorded generation](bug-old-storage-copy.md), so a page of another type proves no loss either.
The same mistake confirmed writes: a store only opened the file, so a page that swallowed the PUT also passed as the file. It now compares the size, which needs no further request.
Comparing the header was rejected, because one store that reads wrong bytes would then stop all writes of a site with two stores.

**Tests.** `test_gateway_page_is_not_an_object`, `test_gateway_page_confirms_no_write_deletion_or_listing`, `test_other_contents_at_the_storage_url_prove_no_loss` and
`test_object_of_another_size_confirms_no_write`. The scripted server's default reply gained an `ETag`.

**Cost.** One more read for each request that reports a file as absent.

**Second round.** An independent tester (a model) of the fix lost packs to an empty HTML page with an `ETag`, which read as an empty marker.
An HTML reply to a read is now an I/O error even without a body (`test_gateway_page_is_not_an_object`).
