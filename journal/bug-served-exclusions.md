# 5.5: `exclusions.jsonl` is served truncated with status 200

**Found by** an independent tester (a model) of releases: behind nginx, a cut-off site's server delivered 97 of 214 lines as a complete reply.

**Cause.** The file was streamed while its manifests were read, without a length. A failure closed the connection, which is the normal end of an HTTP/1.0 body.

**Fix.** The server builds the file in `$TMPDIR` first, and serves it like any other, with a length, an `ETag` and ranges. A failed read gives 503.
The other replies without a length, cone searches and pages, read nothing after their first byte.

**Test.** `test_exclusions_are_served_whole_or_not_at_all`.

**Cost.** The first request waits for every manifest that has an exclusion, and each process keeps a copy of the file.
