# 5.5: the statistics in `_metadata` cover only part of a table

**Found by** an independent tester (a model) of releases: hats reported a maximum flux of 1 for a catalog that has 1000.

**Cause.** Merged partitions had statistics for every column, and leaves only for `_healpix_29`. Readers aggregate whichever they find.

**Fix.** A column has statistics in all of a table's partitions or in none. If any partition is a leaf, only `_healpix_29` has them. Otherwise numbers, booleans and times do,
but not text, whose bounds Parquet omits for long values. `per_partition_statistics.parquet` was right, and stays.

**Test.** `test_metadata_has_a_columns_statistics_for_all_rows_or_none`.

**Rejected.** Statistics in leaves would not cover reused or already accepted leaves. pyarrow cannot remove statistics from a footer.

**Cost.** Release format 4, whose `index/collection.json` has `has_uniform_statistics`. Earlier releases must export with the same bytes, so they keep the partial statistics.
Readers can skip fewer row groups of merged partitions.
