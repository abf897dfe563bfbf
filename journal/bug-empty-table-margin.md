# An empty table had no margin

Found by an independent tester (a model) of releases. The documented `margin_cache="dr1/margins/NAME"` raised for a table without rows.

**Cause.** `Table.has_margin` required a leaf.

**Fix.** Such a table gets a margin without partitions. The setting `has_empty_margins` in `index/collection.json` says so, because an earlier release's export must keep its files.

**Test.** `test_empty_table_opens_with_its_margin` in `tests/release/test_collection.py`. **Cost.** A new key in release format 4.
