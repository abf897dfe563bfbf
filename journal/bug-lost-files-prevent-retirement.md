# Files that were lost for good prevented every retirement

**Found by** an independent tester (a model) of the core. After two rebuilds with `--confirm-lost-blocks`, `site retire` of a site that held nothing waited for ever.

**Cause.** The command waited for the whole cluster's count of short blocks, and a drain for documents that were gone from every site.

**Fix.** Both count only the site's own blocks (`bug-unchecked-copies-count.md`). A document that a new check proves lost at every site, the drained one included, no longer counts. The campaign's other documents still do, and `status` still reports the loss.

**Test.** `test_document_that_is_gone_from_every_site_prevents_no_drain`.
